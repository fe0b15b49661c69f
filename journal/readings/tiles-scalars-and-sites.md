# A reading of the fixes to a formula's tiles, SciPy's scalars and renamed stores

One old bug was found, and no new one. No source was changed.

## What broke

[A load that meets a throttled bucket has no pin for a while](../bugs/throttled-load-has-no-pin.md). 212931b does the same.

## What held

**[A flattened formula's tiles](../bugs/product-recomputes-flattened-maps.md).** 1,080 random programs ran with the change to `running.py` and without it: products, writes, saves, moves and reductions,
of four dtypes and uneven shapes, on two or three workers, with no limit or with 8 or 24 MiB. Seven were refused by both for want of memory. The rest agreed with NumPy, and had the same bits in both.
A build that logged its tiles showed that 121 took the new ones, 92 of them under a limit. In those, a worker's peak was at most 3 MiB higher.
So too 48 runs of products and writes on 256 MB, with no limit or with 32 MiB, had the same bits (of a sample, for the writes). Their peaks were up to 12 MiB higher, and within the limit's margin.

**[SciPy's scalars](../bugs/scipy-writes-a-scalar-over-a-record.md).** Four datasets were written in 20 ways, and read by SciPy and by netCDF4. They had scalars of several types, with and without records.
No file was wrong, and nothing failed that e6a87bc wrote rightly. `save_mfdataset` with that engine, an unlimited coordinate and more files than xarray keeps open raises `ValueError`, as it does with Dask's arrays.

**[Nameless files](../bugs/netcdf-to-a-nameless-file.md).** SciPy's engine fills one through `/dev/fd`, `/proc/self/fd` and `/proc/PID/fd`. A link to one is refused, and so is `/proc/thread-self/fd`.
The HDF5 engines raise, as they do without Skerry. A real file whose name ends in " (deleted)" can be written through a link.

**[A renamed store](../bugs/save-began-a-renamed-store-again.md).** The store, or the folder above it, was renamed 5, 30 and 100 ms into a save. All six saves were refused, and the old version was whole once it was put back.
A store that was deleted at those moments could be used again. One that was moved to another folder was begun again, [as is known](../bugs/unmounted-store-taken-for-new.md).

## Leads

- [The fix for a failed prolog](../bugs/failed-prolog-taken-for-a-cancellation.md) was only read. The holder looks for drained nodes again after the epilog,
  so a job that somebody cancels as it starts should also be replaced if its epilog drains a node. If `sinfo` takes over 3 s, a failed prolog should still pass for a cancellation.
- The new tiles were not tried with recovery, or on a mesh of several machines or axes. The ledger's count of a writer's passes was only read.
