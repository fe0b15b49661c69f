# A reading of the fixes to held datasets, scalars' errors, NumPy's look-up and writes over a store

Each was tried on a real mesh, and compared with e7555b1.

## What was found

- [A closed file was left open](../bugs/held-dataset-left-open.md), with three smaller faults of the same fix. They are mended.
- [A store in S3 could still be deleted](../bugs/write-over-a-store-in-s3.md). That is mended.
- Each application lists every chunk of a held Zarr dataset. For 80,000 local chunks it took 1.5 s in place of 0.09 s, though the function used only an attribute. For 100 small variables it took 0.5 to 0.9 s in place of 0.2 to 0.3 s. Hold only what the function needs.
- `dir(sk.Array)` lists `_magnitude`, which cannot be read, and `sk.Array.__array_function__` has no `__name__`. `inspect`, `pydoc` and `mock` are not troubled, so this was left.

## What held

- Held datasets of four engines, small and large, gave xarray's values for 24 reads of numbers, strings, dates, scalars and empty variables. They were also in trees, Dask's arrays, file objects, zips and Icechunk. Appends, templates, regions and dry runs were tried too.
- About 19,000 calls of NumPy, pandas and the standard library were given a failed scalar. None raised twice or left tracing on. Nor did `catching.py` alone on Python 3.12 and 3.13, in generators, coroutines and threads, or under a profiler. pdb goes on stepping if the error arrives by itself, and otherwise stops, as the entry says.
- xarray was noticed just as before in 21 ways of meeting it. Pint, Dask and sparse gave the same types.
- A store in a folder was spared through a link, a URL, a group, a tree and a template. A dataset with none of our arrays still deletes it, as that is plain xarray.

## Changed tests

- `access_list_shares_a_store_with_an_account_outside_the_group` was wrong, since it listed a folder that a removal now deletes on purpose. A folder can go only when it is empty, so the new line is stricter. It passes.
- `test_xarray_is_adjusted_if_it_first_meets_us_inside_a_quantity` is stricter with a real mesh, and its assertion is the same. It fails if `_magnitude` is taken away.
- The `Servers` fixture was wrong to free its ports, and no assertion has changed. None of 300 held ports was given to 3,000 listeners or 1,000 connections, and a held port still refuses a connection. The `Servers` of `cases_store.py` now holds its ports too.

## Not settled

- e7555b1 once stalled in a script that read `open_mfdataset` with Dask's threads, on the driver and in a function. It did not repeat in 15 tries of the present code.
- Recovery, samples, unreadable folders, coverage and the documentation's build were not tried.
