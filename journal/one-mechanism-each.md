# One mechanism for each job, and two corners that became refusals

The design review counted nine files that leave a stuck call behind, four that hold signals back and three that hold folders by descriptor.
It hoped for 800 lines from merging them, and for thousands from retiring corners. The merging gave under 100, and the two refusals about 190.

## What was merged

| Job | Now | What stays apart, and why |
|---|---|---|
| Leaving a stuck call behind | `attended` in `system/threads.py`, with the kept threads and the pool. Three loops became one | Each caller's test of progress. Opening goes by processor time, publishing by a probe of the file system, a disk by its counters, and a round by the other disks' answers. One test would change when each gives up. `reader_process.py` contains crashes, and `driver/foreign.py` must run a function on the main thread |
| Holding signals back | `system/signals.py`, which took in the driver's module | `system/catching.py` keeps a raised error from being swallowed, and `worker/interrupts.py` chooses where a cancellation may land. Neither defers a handler |
| Holding folders | `system/beneath.py` and `system/rights.py`, beneath both the store and the other formats | What each makes and removes there. The store removes only its own names, and raises if a sync is unsupported. The other writers do neither |

The review's estimate counted whole files. Most of their lines are those policies, and not the mechanism.

## What became a refusal

- **A write through zarr's cache or fsspec's.** It rewrote the cache's private files, needed several fixes, and still left old blocks in a `blockcache::`. Reading through a cache is unchanged.
  This retires the half of P201 that is about writes, with the tests of appends through caches that the entries in `bugs/` name.
- **A delayed write with a Dask from before 2025.1.** It put the write into a queue that it found among another thread's local variables.

## What was read and kept

| Candidate | Why it stays |
|---|---|
| The guards of xarray's writers in a bare dry run | Without them, a block that is safe today would overwrite a file |
| Carrying the state of Numba, Pint and `lru_cache` | A refusal needs the same detection, and with neither the answer can be wrong |
| Reading the caller's source for `try` | Without it, a script takes the wrong branch in silence |
| Proving a file that was opened before any mesh | A script's first call would be refused for any file that it had just written |
| Delayed writes beside a Dask `Client` | Most published notebooks open a client |

vulture found nothing unreached but hooks of other packages, and names that tests or benchmarks use.

## Layers

The lint now checks layers within `driver`, `io`, `io/formats` and `io/store`. Four groups still import each other, and share a layer:
`data` and `recovery`; `memory` and `program`; the four folders of `formats`; and `disks`, `mounts` and `owners`. To part them needs files to move, which was [done later](superseded-fallbacks.md#layers).

## Two suspicions, both real

- **A write to h5py could hang.** It took the mesh's lock and then h5py's, while a thread inside `visititems` took them in the other order. It now reads each block as an operation of its own.
- **Reading ahead from a server is blamed on a function.** The connections are made by zarr's thread, which a function could use too. If the result is read in two parts, the second raises and asks for `persist()`.
  This is not mended. Taking turns at that thread, as writes do, would make every block wait for the requests in flight, and so end the reading ahead. The worker's requests need a loop of their own.
