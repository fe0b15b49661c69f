# `save_mfdataset` writes wrong values if it names one NetCDF 3 file twice

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

`xr.save_mfdataset([a, b], [path, path], mode="a")` returned, and all of `a`'s values in the file were wrong. That breaks P54 and P41. 212931b has it too.

## Cause

xarray opens a handle for each dataset, defines all their variables, and only then has us fill them. In NetCDF 3 the second's variable moves the first's, whose handle fills the old place.

## Fix

If a file is named twice, the datasets are written one after another. They share its draft as before, so no file is replaced until all are whole.
With `mode="w"` the second dataset would replace the first, so that is refused. So it is with `compute=False`, where two spellings of one NetCDF 4 file's path had returned and kept only the second dataset.

## Cost

`mode="w"` with a path that is named twice raises `ValueError`. It already had, unless it was spelt in two ways and `compute=False` was given.

## Tests

`test_so_are_two_datasets_of_one_netcdf_3_file`, `test_one_dataset_does_not_replace_another_of_the_same_call` and `test_nor_does_one_template_by_another_name` in `tests/io/formats/test_failed_writes.py`.
