# A third reading of the write protocol

Read whole: the writers in `io/formats`, `api/files.py`, `api/adapters/{writing,xarray_writers}.py` and `driver/data/sinks.py`.

## What broke

| What | Now |
|---|---|
| A worker that was paused, and given up by a recovery, could write in the new store | [Fixed](bug-paused-worker-reaches-the-new-store.md) |
| Delayed NetCDF writes lost old files: at exit, in a batch, beside Dask's variables, and over their sources | [Fixed](bug-netcdf-template-outlives-its-failure.md) |
| A delayed Zarr write filled the store that had replaced its template, as a check of the promises found | [Fixed, but for some object stores](bug-delayed-write-into-a-replaced-store.md) |
| Under a Dask `Client`, a delayed NetCDF write hung if a future was dropped meanwhile | [Fixed](bug-delayed-write-deadlocks-a-client.md) |
| A delayed write went on after a signal had ended `compute()`, as that check found too | [Fixed](bug-delayed-write-goes-on.md) |
| An open temporary file read as empty, and an append to it was refused | [Fixed](bug-temporary-file-reads-as-empty.md) |
| A script that was suspended for 15 s as it published to S3 left its store half deleted | [Fixed](bug-suspended-driver-blames-the-bucket.md) |
| A script that was killed as it deleted chunks blocked the whole store | [Only those chunks now](bug-late-copy-in-an-object-store.md) |
| A write after Ctrl-C entered HDF5 beside the one that was left running | [Fixed](bug-netcdf-writes-from-threads.md) |
| A write from under the `lock=` of its own source hung | [Fixed](bug-write-to-a-silent-store.md) |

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
