# With two meshes open, `fillna` and `where` fail on the one that is not the default

Kind: promise. State: fixed.

Found by a tester of the core.

## How it showed

`a.fillna(0)`, `xr.where(c, 1, 0)`, `weighted(...).mean()` and `zeros_like(a) + a` raise that the arrays belong to two different meshes. 212931b does the same.

## Cause

xarray makes arrays of scalars with `asarray` and `full`, and names no device, so they go to the default mesh.

## Fix

During xarray's `where`, `as_shared_dtype` and `_full_like_variable`, the operands' mesh is the calling thread's default.

## Cost

One more patch to xarray.

## Tests

In `tests/api/adapters/cases_adapters.py`: `a_data_array_on_another_mesh_than_the_default_can_be_filled`.
