# Sparse weights for each depth give NaN everywhere

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

`maps @ weights` with a batch of weights spread the land's NaNs.

## Cause

A matrix that shared a dimension with the result was made dense, and zero times NaN is NaN.

## Fix

It is never made dense. Such a dimension makes it block-diagonal.

## Cost

That dimension must be whole on a worker, as the contracted ones are.

## Tests

tests/api/cases_values.py: `batched_sparse_weights_skip_the_land`. tests/api/test_hard_values.py:
`test_sparse_weights_skip_nan_however_they_are_contracted`.
