# Fuzzing every parser

**Problem.** Only the doors that strangers reach had been fuzzed. The reasoning was that a peer with
the secret can run any code anyway. That is true of malice, but not of accidents: a driver of another
release, a bit that TCP's 16-bit sum misses, a copy of a file that stopped halfway. We listed every
`recv`, `read` and `loads`, and gave each a fuzzer that spoils real messages and files.
[The table](../tests/chaos/README.md#fuzzing) has them.

## What was found

| Where | Before | Now |
|---|---|---|
| The broker | The 41st odd request ended it, and a mesh that was running. The queue raised on the main thread | Types and ranges are checked before a request is queued |
| A node | An odd or damaged answer from the head raised out of its loop | That is a head which did not answer |
| The control channel | 336 of 2,000 damaged streams gave a message that had not been sent; 16 ran out of memory | Checksums |
| A disk's link | 193 of 2,000 damaged requests were believed. A record would have been stored under a sound checksum | The same |
| Joining MPI | 153 of 2,000 gave a wrong command or environment; 244 ran out of memory | The same, and for `local_map`'s roll call |
| The driver | It believed a host that had finished batch 65,535 | Batches must finish in turn |
| Zarr chunks | Of 2,500, 30 gave wrong values and 10 ended the mesh. Blosc reads past the end of a short chunk | `formats/guards.py` |
| Zarr shards | One of no bytes, as a full disk leaves, was read as the fill value: 2 in 20,000, after the other fixes | `StoreError` |
| Zarr metadata | Ten kinds of exception, and a request for 1 TiB of stamps | `StoreError` |
| Packing attributes | With `_Unsigned`, a fill of 0.5 or 2**40 masked the zeros. Of two scales, the first was taken | Exact comparison, or `StoreError` |
| NetCDF 3 | Of 3,000, 95 were cut short and read without complaint, and 10 crashed the library | `formats/classic.py`, `formats/sandbox.py` |
| NetCDF 4 | Of 3,000, 2 never finished opening | `formats/sandbox.py` |
| A zip | A member's size was believed, and ran out of memory | It must fit in the file |
| A node's name | A damaged file gave a name full of zero bytes | It is refused |

The NetCDF counts are of the netCDF4 package alone, which the driver called directly. The store's own
files, S3's answers and MPI's tags gave nothing.

## Choices

**A checksum, and not a careful unpickler.** Restricting the classes would not stop a flipped bit in
a number, and a damaged opcode can still ask for gigabytes. The header has a checksum of its own, or
a wrong length would be waited for. CRC32C was already a dependency. Array data between workers
still relies on TCP: it is never parsed, and a pass over it would slow every exchange.

At first `asarray` of 512 MiB went from 2.7 s to 3.1 s. Pickling behind room for the header saved a
copy, which more than paid for it. On 8 workers, as medians of 5 runs, before and after: `asarray` of
256 MiB 1.27 s and 1.02 s, `to_numpy` 0.79 s and 0.70 s, and reading one sum 1.10 ms and 1.21 ms.
Other changes lay between those two commits.

**Types from the annotations.** The messages were already named tuples, so `cluster/schemas.py` reads
those. Catching exceptions around the queue was the other way, but it could not say whose request
was at fault, and the bad one would have stayed.

**A guard before each decompressor.** A wrapper around the store cannot see the chunks within a
shard. A codec that passes its bytes on can, and is Zarr's own way to be extended.

**One lasting process for NetCDF's metadata.** Nothing but HDF5 can tell that HDF5 will spin. A fork
for each file is unsafe in a driver with threads. A fresh process costs 0.2 s, which is now paid once;
later files take 1.1 ms, against 0.8 ms before. Its limit is on processor time, so a slow disk passes.

## Replacing a Zarr array

`to_zarr(overwrite=True)` deleted first. Renaming a folder into place works only on a file system, and
not if the path is a mount or its parent is closed to us. Writing everything twice works anywhere, at
twice the cost. So the new array is written within the old one, and then linked or copied on the
server. It is not moved, since half of a move leaves neither array whole.

## A cut in MPI's fabric

It was seen only when no rank at all made progress, so any long computation hid it. Heartbeats over
MPI would need a thread to answer, and one long call that holds the GIL would silence that. But the
driver already hears whom each rank waits for. A waiting rank keeps MPI moving, so a ring of them
that lasts means a lost message (`cluster/deadlocks.py`). Beside a computation of a minute, the test
took 70 s with a deadline of 2 s. It now takes 24 s with the default of 15 s. A wait for
the computing rank itself was [mended later](mpi.md#a-cut-from-a-rank-that-computes).

**A later run found two wrong arrays in 30,000 spoilt NetCDF 4 files**, which netCDF4 itself refused. We had turned
its cache of chunks off, to save memory. It then reads a plain chunk straight from the address in its index, and
ignores the size beside it. The cache now holds one chunk. Timing that showed a worse fault, in sound files: resizing
a variable's cache makes the library reopen it by name, so a variable `x(t)` beside a dimension `x` **read as zeros**.
The size is now set before the file is opened. Summing 1.7 GB of plain chunks on four workers takes 1.06 to 1.23 s, where it
took 0.95 to 1.11 (six warm runs each, on a busy computer), and no more memory.

## What is left

- A damaged index of chunks in NetCDF 4 can crash the worker that reads it, as it does the netCDF4
  package alone. It is a `MeshError`. Reading through another process would copy every byte.
- `xr.open_dataset` opens the file itself, in the driver. We only check its length afterwards.
- A header between two workers of one machine has an address to copy from, which nothing checks. It
  only ever crosses a Unix socket.

**Our own mistake.** The first checksummed channel left it to the garbage collector to release a view
of its buffer. One of xarray's tests showed a host dying of that, and no fuzzer did.
