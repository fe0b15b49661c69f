# A template of h5netcdf's is refused once netCDF4 has written the same units in it

Kind: crash. State: fixed.

Found by a tester of the fixes to caches and moved arrays.

## How it showed

A template was made with `engine="h5netcdf"`, and plain xarray added a variable with its default engine. The delayed write then raised that the template had been written over. 212931b was right.

## Cause

h5netcdf stores text as a string, and netCDF4 wrote the coordinate's units and calendar again as characters. [The check of a template](netcdf-template-written-over.md) took those to differ.

## Fix

Text is compared as bytes.

## Cost

None.

## Tests

`test_another_engine_may_write_the_same_units_in_a_template` in `tests/io/formats/test_leftovers.py`.
