# Testing the fixes to NetCDF and delayed writes

A tester who had not written them tried the guarded openers, the checksums of a template, the order of Dask's locks, and the hour for which a dead script's chunks are spared.

## What was tried

Two scripts ran the same writes at e6a87bc and with the fixes, and compared the files with what NumPy's arrays give.

- One crossed seven pairs of engine and format with 21 orders of writes, appends, groups, trees and `save_mfdataset`, and with seven kinds of dataset. It also tried five unusual modes.
  That made about 1,100 runs on Dask's threads, and 470 under a `Client` with a process.
- The other tried links, temporary files, a change of folder, compression, sources that Dask reads, threads, `persist` and file objects.
  It ran on threads, under a `Client` in the same process, and under one with two processes of two threads.

Time limits were aimed at large templates, delayed writes were explained, and a job was killed as it cleared a store in an imitation of S3.

## What broke

Fixed:

- [A time limit during the checksums](../bugs/stopped-as-it-checks-its-template.md) lost the old file under a `Client`, or was swallowed.
- [A write to a file that has no name](../bugs/netcdf-to-a-nameless-file.md) went elsewhere.
- [To explain a delayed write](../bugs/explaining-undid-a-template.md) took its template away.
- [SciPy wrote a scalar over a record](../bugs/scipy-writes-a-scalar-over-a-record.md), with our arrays as with any.

Left, each with an expected failure:

- [A job that fills a template in S3](../bugs/late-copy-in-an-object-store.md) cannot be run again for an hour if it is killed as it deletes.
- [Two needless refusals of a delayed write](../bugs/netcdf-template-written-over.md).

## What held

Neither script's ordinary writes gave a wrong value or hung. Several appends to NetCDF 3 templates, which e6a87bc spoiled, came out right.

## Leads

- A delayed append of Dask's to a template of SciPy's is refused as "written over". At e6a87bc it passed once, though each of the two handles writes the whole file. We did not find out why.
- A mode that the library does not know, such as `"w-"` for netCDF4, now makes a new template as `"w"` would.
- `contents.py` uses h5py's `chunk_iter`, which a build against an old HDF5 lacks. Its `AttributeError` would not be caught. That was not run.
- Under a `Client` with processes, a write to a file object is slow to fail, as it was before.
- No older Dask, second machine or network file system was tried.

## A second test, of the mends

Another tester tried 50b9e675 and 8e06eeb7, with netCDF4 in both formats, h5netcdf and SciPy. All but SciPy ran under a `Client` in the same process too.

- Ctrl-C and a time limit were aimed at the reading of a template's header, and at its checksums. Each was raised, the old file came back, no draft was left, and a second try was refused.
- A delayed write was explained with and without `past_reads`, before and after it was made, and with a variable of Dask's in it. It was also computed in a dry run's block, which refused it. The real write then gave the right file.
- A file with no name was written by seven spellings of its path, at once and later. HDF5 cannot create such a file, with NumPy's arrays or ours, and says so.

One thing broke, and is fixed: [a link to a file that has no name](../bugs/netcdf-to-a-nameless-file.md), or a rarer spelling of its descriptor's path, still sent the data elsewhere.

One lead is left. Under a `Client`, a write that followed the dry run's refusal filled its file rightly, but in two runs of three raised that refusal again. The client probably still had the failed task under the same key.
A failure that follows a success could be hidden in the same way, while the first future lives. Both have since been shown, and are [an open bug](../bugs/stale-outcome-under-a-client.md).
