# Some of xarray's methods raise off the default mesh

Kind: promise. State: open.

Found by a model tester.

## How it showed

`reindex`, outer joins, `idxmax`, `integrate` and `unstack` say that the arrays belong to two meshes.

## Cause

xarray makes arrays through our namespace and names no device. `_beside_operands` covers only three such places.

## Fix

None has been tried.

## Cost

None.

## Tests

Expected to fail, in `tests/api/cases_masked.py`: `a_data_array_on_another_mesh_than_the_default_can_be_reindexed_and_integrated`.
