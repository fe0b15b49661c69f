# New values got a coordinate that xarray had cached

Kind: wrong. State: fixed.

Found by a model tester of 444eece.

## How it showed

The values of run 2 were labelled as run 1.

## Cause

Only the reads of an opening were recorded, and not those that the script made before it chunked.

## Fix

The script's reads of coordinates and scalars are recorded too, and are repeated as the dataset is chunked.

## Cost

A hash of each such read.

## Tests

- `new_values_do_not_get_the_scalar_coordinate_that_xarray_has_cached`
- `test_a_coordinate_that_xarray_has_cached_does_not_label_new_values`
