# Some of xarray's methods raise off the default mesh

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

`reindex`, outer joins, `idxmax`, `integrate` and `unstack` say that the arrays belong to two meshes.

## Cause

xarray makes arrays through our namespace and names no device. `_beside_operands` covers only three such places.

## Fix

It covers four more. Of some 70 other uses of xarray that were tried there, `cumulative_integrate`, `interpolate_na(max_gap=)` and `concat` with a missing variable had failed in the same places.

## Cost

Those four functions look for our arrays among their arguments.

## Tests

In `tests/api/cases_masked.py`: `a_data_array_on_another_mesh_than_the_default_can_be_reindexed_and_integrated`.
