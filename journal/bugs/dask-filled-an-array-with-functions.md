# Dask's `full_like` of one of our scalars gave functions

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

`xr.full_like(dask_backed, ours.max())` held Python functions, with no error.

## Cause

`np.full_like` calls `copyto`, and ours raised `TypeError` for a NumPy target. Dask's curried task took that for a missing argument.

## Fix

`copyto` reads its operands for such a target, within the limit on implicit reads, as `total += x` does.

## Cost

None.

## Tests

In `tests/integrations/cases_scalars.py`: `dasks_full_like_takes_a_mesh_scalar_or_raises`.
