# A Dask array cannot be moved to the mesh if a file that it does not read has been replaced

Kind: crash. State: fixed.

Found by a tester of the fixes to caches and moved arrays.

## How it showed

A script opened many files with Dask, selected the early days and moved those to the mesh. It raised `StoreError` if the latest file had meanwhile been replaced. It had been right before [such arrays were checked](dask-array-read-unchecked.md).

## Cause

The graph still names every file, and each was checked as the array was moved.

## Fix

A source that fails that check is replaced by one that raises the error if it is read.

## Cost

The error comes at the read, and no longer at the move.

## Tests

`test_a_file_that_a_selection_leaves_out_may_have_been_replaced` in `tests/io/formats/test_dask_sources.py`.
