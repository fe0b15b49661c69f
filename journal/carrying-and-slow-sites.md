# Another mesh, saved times, slow sites and files of many variables

Figures are from a few cores of a crowded machine.

## `to_device`

It was refused, with advice to gather the array. Now the second mesh allocates the result, and the driver passes it on in tiles of 8 MiB.
The driver never has the whole, so the copy for a recovery is taken from the workers afterwards, as for a persisted array: to the store, or else the driver's disk, or else it is pinned.

| Option | Outcome |
|---|---|
| Tiles through the driver | Chosen. It needs no store and no link between the meshes. 512 MiB take 3.2 to 4.2 s, spent on round trips. Tiles of 32 MiB were no quicker |
| Gather, and upload | 0.6 to 1.2 s, but the driver must hold the array |
| A temporary save | Not built. It needs a store that both meshes share. It is what a user should do for terabytes |
| Keep the first mesh as the lineage | Not built. The result would be lost when that closes |

A failure of the first mesh is a `MeshError` too, and would have made the second recover. So it is carried past that handler in another exception.

## Saved times

The format had no place for them. An array of times is saved as its `int64` ticks, with a field `times` and a feature of that name. So an earlier release refuses such a version, where it would otherwise load bare counts, and other saves are unchanged.
Zarr's metadata has the real dtype, so other programs see dates.

## A slow download

24 chunks that shared 250 kB/s ended the mesh after 15 s. There were two causes.

- The agent counts processor time in ticks of 10 ms, which so slow a download does not reach. It now asks `sock_diag` what a silent worker has taken from its TCP connections, or had acknowledged.
  `/proc/<pid>/io` leaves out `recv`. A finer clock was not tried, since any timer thread would then keep a stuck worker alive.
  Unread bytes do not count. Nor do fewer than 4 KiB on a connection: under MPI a live worker is given a turn to answer pings, and those would keep it alive for ever.
- obstore allows a whole request 30 s. A steady download of 40 s failed at 30 s, and now ends. URLs get a limit on silence instead. A store that the user has made keeps its own settings.

## A full queue

sbatch's "Resource temporarily unavailable" and "Unable to create job record" now count as waiting, within `queue_timeout`. A limit on a user's own jobs is still a rejection, as it may be zero.
This has met only a stub of sbatch.

## Files of many variables

Opening 40 files of 30 variables, in three alternating runs:

| | Seconds | Dask, in the same processes |
|---|---|---|
| Before | 4.8, 5.0, 5.8 | 1.3, 1.5, 1.4 |
| After | 3.3, 3.9, 3.7 | 1.3, 1.2, 1.0 |

The target of 1.5 times Dask's is missed. By a profile, which ran for 6.1 s before and 4.0 s after:

| Change | Before | After |
|---|---|---|
| One look at each file, on one thread, where each variable had its own | 1.9 s | 0.8 s |
| Counting chunks by arithmetic, and no narrowing of a single version | 1.16 s | 0.55 s |
| No view for a whole variable | 0.33 s | 0 |

The shared look still comes after the file is described and before the opening's check, so [every guarantee](file-versions.md) holds.
What is left is about 1.6 ms for each variable with no large part, and 9 ms for each file to rehearse its coordinates.
Most of the first makes a node that `concat` then throws away, so the next step is to make that node only when it is needed.

## A Dask array's chunks

`chunk()` fills in the whole length for each dimension that is left out, before it calls our manager. So a first fix in the manager kept the grain of reading but lost the labels.
The wrapper of `Variable.chunk` now names the array's own chunks. One that is too large for the driver still needs `unchanging=True`, as it has no version.
