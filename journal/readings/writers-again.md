# A third reading of the write protocol

Read whole: the writers in `io/formats`, `api/files.py`, `api/adapters/{writing,xarray_writers}.py` and `driver/data/sinks.py`.

## What broke

| What | Now |
|---|---|
| A worker that was paused, and given up by a recovery, could write in the new store | [Fixed](../bugs/paused-worker-reaches-the-new-store.md) |
| Delayed NetCDF writes lost old files: at exit, in a batch, beside Dask's variables, and over their sources | [Fixed](../bugs/netcdf-template-outlives-its-failure.md) |
| A delayed Zarr write filled the store that had replaced its template, as a check of the promises found | [Fixed](../bugs/delayed-write-into-a-replaced-store.md) |
| Under a Dask `Client`, a delayed NetCDF write hung if a future was dropped meanwhile | [Fixed](../bugs/delayed-write-deadlocks-a-client.md) |
| A delayed write went on after a signal had ended `compute()`, as that check found too | [Fixed](../bugs/delayed-write-goes-on.md) |
| An open temporary file read as empty, and an append to it was refused | [Fixed](../bugs/temporary-file-reads-as-empty.md) |
| A script that was suspended for 15 s as it published to S3 left its store half deleted | [Fixed](../bugs/suspended-driver-blames-the-bucket.md) |
| A script that was killed as it deleted chunks blocked the whole store | [Only those chunks now](../bugs/late-copy-in-an-object-store.md) |
| A write after Ctrl-C entered HDF5 beside the one that was left running | [Fixed](../bugs/netcdf-writes-from-threads.md) |
| A write from under the `lock=` of its own source hung | [Fixed](../bugs/write-to-a-silent-store.md) |

## What held

About 110 ordinary scripts were run with Dask's arrays and with ours, here and at 212931b: mappers, URLs, zip, memory, groups, trees, regions, appends, delayed writes,
threads, and NetCDF with each engine. But for the temporary files, none that ran rightly then fails now. A store that is wrapped, or obstore's local one, is still
refused if its path is relative and the script has changed its folder.

A script was really stopped for 35 s as it deleted, and for 200 s as it copied, and both writes then finished. Three scripts wrote their own columns of the same chunks in S3, with leases of 3 s,
and were stopped at random as they held them. Of 43 writes 29 returned, and none of those was lost.

Of the sweep's 70 combinations on S3, 69 have passed at every step, some before the changes to leases and all those that pause the script after them.
The last, a template whose worker is paused, was run without the longer limit that `make thorough` gives it. It was cut off at 300 s, having passed 14 steps of 20 s each.

## Changed tests

- `test_an_exchange_that_fails_is_undone` now sees that the new folder was in place, and that the old one is back. Its neighbour passed if no exchange was made, and now wants two.
- The sweep's excuse for a missing `.zmetadata` was right, but let the rest of the store be any mixture. It now holds only if all else is as both writes would leave it.

## A reading of those fixes

| What broke | Now |
|---|---|
| A delayed write went on beside another thread's work in Dask, with `callbacks=`, or when fused | [Fixed](../bugs/delayed-write-goes-on.md), and the global callback is gone |
| A delayed Zarr write filled a replacement in a bucket, on overlayfs, or one that was under way as it began | [Fixed](../bugs/delayed-write-into-a-replaced-store.md) |
| A delayed NetCDF write filled a file that had its template's inode | [Fixed if the file is new, and open if it was rewritten where it lay](../bugs/netcdf-template-written-over.md) |
| A writer that was paused as it waited for a lease could get in beside another | [Fixed](../bugs/late-copy-in-an-object-store.md) |
| A temporary file's descriptor could be replaced after its number had gone to another file | [Fixed](../bugs/temporary-file-reads-as-empty.md) |
| Ctrl-C did not stop xarray between NumPy's variables | [Fixed](../bugs/write-to-a-silent-store.md) |

Two or three leases were played against each other on a made-up clock, with pauses of up to a minute at random requests, but with no drafts. Before the fix, two writers acted at once in 10 plays of 6,977.
After it they did so in none of over 15,000. `_move_to_new_folders` and the repeats after `Suspended` were only read, and nothing was found.

Delayed writes were computed twice, thirty at once, persisted, optimised, nested, under a progress bar, with each local scheduler and with a `Client`. Three things there are not new. Dask's `bind` and `clone` raise, as at 8863be6.
With the scheduler of processes, a NetCDF write raises that it cannot be pickled, though now only after the file is filled. Under a `Client`, a NetCDF write of Dask's variables can stall, as it does without Skerry.

The check of the promises ran seed 6103 on `bucket` for 4 minutes at c3d4584, with both analysts and only the two episodes of templates: 289 calls, 58 faults, and no violation.

The sweep ran at every step, with no failure:

- At 023b9d4: `template` on S3 with a paused worker, which takes 460 s. With the script paused, killed and interrupted: `w`, `w 2` and `group w` on `nfs`, and `template` on `folder`, `nfs` and `fsspec`. And `template` on S3, paused.
- At c3d4584: `template` with every store and harm, but for a paused worker on `fsspec`, which was stopped for lack of time. And on S3 with the script paused, every other kind but `group append` and `array`.

Of the changed tests, the two on exchanges and the excuse for `.zmetadata` are stricter than they were. `test_leases.py` was only added to, and `test_leftovers.py` is new.

## A last reading

No lost data or wrong answer was found. Delayed writes were made in 34 ways with the local schedulers, and in 20 with a `Client`, each to Zarr, to NetCDF and beside Dask's variables.
None wrote twice, or returned unwritten. Tokenising, optimising, drawing and pickling wrote nothing. Twenty uses of templates on tmpfs and in an object store met no false refusal. Overlayfs was not tried.

What broke, all with other versions than those of CI, and all fixed:

- On Python 3.12, a script that left a template unfilled [ended with a traceback, and left its marks](../bugs/delayed-write-into-a-replaced-store.md).
- With Dask 2024.12 or older, [every delayed write failed](../bugs/delayed-write-goes-on.md). With 2025.5 or older, so did one with some variables of Dask's, for want of its newer pool of threads.

`test_leases.py` and `test_leftovers.py` lost no check. `MOST_PATCHES` rose by one, for the patch that lets Ctrl-C stop a write.
