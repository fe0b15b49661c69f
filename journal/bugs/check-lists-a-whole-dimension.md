# The check of a moved Dask array takes memory for a whole dimension

Kind: crash. State: fixed.

Found by a tester of the fixes to caches and moved arrays.

## How it showed

A worker that summed 32 MB of a moved array of 300 million observations reached 7.5 GB, against 0.4 GB before [such arrays were checked](dask-array-read-unchecked.md). With a longer dimension the mesh failed.

## Cause

Each read listed every position of each dimension, and then picked its own.

## Fix

Only the positions that are read are listed (`xarray_files.positions_of`). The same worker reaches 0.5 GB.

## Cost

The check still takes time for each position that is read, which shows for a long array of one dimension.

## Tests

`test_a_check_does_not_list_every_position_of_a_long_dimension` in `tests/io/formats/test_dask_sources.py`.
