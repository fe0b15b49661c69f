# `persist()` left a variable that had no chunks in its file

Kind: lost. State: fixed.

Found by a tester of files and connectors.

## How it showed

A dataset had `sst` on the mesh, and an `area` of 360 by 720 that xarray had opened without chunks. It was persisted and its store was removed. `area` then read as zeros, with no error. 212931b does the same at any size, and so does Dask.

## Cause

`persist_on_driver` read such a variable only if it had at most 65,536 elements.

## Fix

It now reads up to 256 MiB of them, smallest first. Each read of any other in a Zarr store is checked, and raises if that has changed.
One that cannot be read stays in its file, and raises when it is used.

At first NetCDF files were checked too. That [refused right reads](../readings/persist-and-kept-tuples.md) of a file that was open or had only been added to, and a short variable was [scrambled](short-variable-is-scrambled.md) again.

## What is left

A larger one still needs its file. To read it on the driver, or to move it to the mesh, would take memory that a script which never uses it does not need today, and it may be terabytes.
If its NetCDF file is written over, or closed and replaced, it has the new values with no error, as it has without Skerry. A Zarr store that cannot be pickled is not checked either.

## Cost

Up to 256 MiB on the driver for each dataset that is persisted.
A checked variable raises once the dataset has been written back to its own store, though its values are the same. Open it again.
If it is chunked after `persist()`, the mesh does not know its source, so a write of it with `compute=False` replaces no existing file.

## How it was closed

What is described above as left is gone. Larger variables move to the mesh, and `persist()` raises if any cannot be read or copied. See [the design](../only-copies.md).

## Tests

`tests/io/formats/test_held_datasets.py`: `test_persist_reads_a_variable_that_has_no_chunks` and `test_or_else_moves_it_to_the_mesh`, and the tests after those.
In `tests/io/formats/cases_opening.py`: `a_huge_variable_without_chunks_outlives_its_store_once_persisted` and `persisted_variable_is_not_read_from_what_replaces_its_closed_netcdf_file`.
