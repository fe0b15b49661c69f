# `save_mfdataset` writes wrong values if it names one NetCDF 3 file twice

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

`xr.save_mfdataset([a, b], [path, path], mode="a")` returned, and all of `a`'s values in the file were wrong. That breaks P54 and P41. 212931b has it too.

## Cause

xarray opens a handle for each dataset, defines all their variables, and only then has us fill them. In NetCDF 3 the second's variable moves the first's, whose handle fills the old place.

## Fix

If a file is named twice, the datasets are written one after another. They share its draft as before, so no file is replaced until all are whole.
With `mode="w"` the second dataset would replace the first, so that is refused.

## Cost

`mode="w"` with a path that is named twice raises `ValueError`. With NetCDF 4 it had raised `PermissionError`.

## Tests

`test_so_are_two_datasets_of_one_netcdf_3_file` and `test_one_dataset_does_not_replace_another_of_the_same_call` in `tests/io/formats/test_failed_writes.py`.
