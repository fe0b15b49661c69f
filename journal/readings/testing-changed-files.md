# A test of the fixes to reading files

A model that wrote none of the fixes tested them, on one shared machine.

## Found

- [An older chunk passes if versioning began after the array was made](../bugs/bucket-versioned-after-its-array.md), on moto and on MinIO.
- [A pickled Zarr dataset forgot its attributes and the coordinates that had been read](../bugs/pickled-store-forgot-what-was-read.md).
- [Scaled singles from Zarr differed in the last bit](../bugs/scaled-singles-of-zarr-rounded-otherwise.md).
- `sk.open_netcdf` now refuses a flushed `NamedTemporaryFile` that is still open. Its message gives the remedy, and xarray's opening works.

## What held

- The 16 first cases that were run again.
- 90 reads of folders of 1,200 and 120,000 possible chunks, after deletions, moves, links, older copies and appends, and 60 reads while a folder was moved away and back.
- 150 random joins of nine dtypes, persisted or not.
- 28 reads of files that were open for writing, and 7 of files that had just been written.
- 10 ways to open a raster by a relative path before a change of folder.
- 561 of 570 comparisons of scaled variables with xarray, once mended. The other nine have an integer scale, for which xarray gives integers and `sk.open_netcdf` and `sk.open_zarr` give doubles.

## Not tried

Amazon's own S3, a file server, GRIB, and `resume=` with a pickled dataset.
