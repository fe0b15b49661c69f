# A source of a virtual dataset that could not be opened read as zeros

Kind: wrong. State: fixed.

Found by a model tester of 444eece.

## How it showed

A source that the workers may not read gave zeros. So did an absent one, after an opening had been interrupted.

## Cause

HDF5 hides every failure to open a source. And a failure to list the sources was cached as a list of none.

## Fix

That failure raises. A worker opens each source, and tries its lock, before and after each read.

## Cost

Two openings of each source for each read. A file whose links h5py cannot list needs `unchanging=True`.

## Tests

- `virtual_source_that_workers_may_not_open_is_read_as_zeros`
- `test_an_opening_that_was_cut_off_does_not_hide_an_absent_source`
- `test_a_locked_source_of_a_virtual_dataset_is_not_read_as_zeros`
