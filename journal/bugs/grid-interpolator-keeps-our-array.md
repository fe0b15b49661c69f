# `RegularGridInterpolator` raised for latitudes that fall

Kind: promise. State: fixed.

Found by a model tester of the connectors.

## How it showed

A map on the mesh gave "No matching signature found".

## Cause

SciPy converts its values, but then flips the original, and gives that to compiled code.

## Fix

Our arrays are read first.

## Cost

One more patch under `sk.compat.enable()`.

## Tests

In `tests/api/cases_dtypes.py`: `a_regular_grid_interpolator_takes_a_map_that_is_on_the_mesh`.
