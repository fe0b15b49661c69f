# With two meshes open, `fillna` and `where` fail on the one that is not the default

Kind: promise. State: open.

Found by a tester of the core.

## How it showed

`a.fillna(0)`, `xr.where(c, 1, 0)`, `weighted(...).mean()` and `zeros_like(a) + a` raise that the arrays belong to two different meshes. 212931b does the same.

## Cause

xarray makes arrays of scalars with `asarray` and `full`, and names no device, so they go to the default mesh.

## Fix

None was tried. It would take two more patches to xarray. `with mesh.as_default():` avoids it.

## Cost

None.

## Tests

Expected to fail, in `tests/api/adapters/cases_adapters.py`: `a_data_array_on_another_mesh_than_the_default_can_be_filled`.
