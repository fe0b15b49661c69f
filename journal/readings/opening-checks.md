# A reading of the checks that are made as a dataset is opened

The fixes to [files replaced as they are opened](../bugs/replaced-while-opening.md), [scalars](../bugs/scalars-read-unchecked.md) and [times](../bugs/times-cast-unsafely.md)
lie on every job's path. So this test looked chiefly for sound files that they refuse or slow, and compared each result with plain xarray's.

## What broke, and was mended

All four came with those fixes. Each has a test at the end of `tests/io/formats/test_opening.py`, which failed without its mend.

- **A tree was refused if a group had its own copy of its parent's coordinate**, with another `long_name`, dtype or `missing_value`.
  xarray shows the parent's in its place, and we compared that with the group's. The group's own description is now the one compared, and equal labels of another dtype pass.
- **A Zarr store with cftime's dates was refused under `cache=True`.** The decoded dates in xarray's cache were taken for stored strings. What has been cached is no longer compared as strings.
- **A NetCDF file that had been written since the script began was opened again for each variable**, and each opening reads about them all.
  One of 300 variables took 12 s to open against 0.4, and a tree of 60 groups 14 s against 0.3. A file is now described once for each stamp, and they take 0.6 s and 3.7 s.
- **A new HDF5 file of `float16` or `float128` was refused** with `engine="h5netcdf"`, since NetCDF's library takes those for strings.

## What broke, and is open

[A scale that is a half float](../bugs/half-float-scale-refused.md), and [scalars in a writable Icechunk session](../bugs/scalars-of-a-writable-session.md).
The three limits that the fixes' own entries named can each give a wrong answer, and now have expected failures.

## What held

- 270 openings of Iris's sample files, by four engines and six sets of options, but for the five with `cache=True`.
- 749 openings of files with odd fills, scales, `_Unsigned`, units and calendars, as coordinates, scalars and arrays.
- Links, bytes, file objects, gzip, zip files, references, stores in memory or with only consolidated metadata, S3, Icechunk's snapshots, groups, and `open_mfdataset` with `preprocess` or threads.
- Scalars that were selected from arrays, pickled, copied, assigned to, or decoded later.
- Twelve variables of a million times or durations, in floats, with gaps or with early epochs, both opened and given to `decode_cf`.
- With `cache=True`, the tests of replaced files still passed.

## Leads

- `guard_scalars` walks a whole tree for each variable that is chunked. `chunk()` of 300 groups in memory took 3 s against 0.6, and that grows with the square.
- Each index of a newly written NetCDF file opens the file once more, which is the rest of the tree's 3.7 s.
- A scalar of a later `chunk()` that is disturbed as it is read is tried again, and might then come from xarray's cache. That was not shown.
- OPeNDAP, GRIB and NFS were not tried.
