# A new HDF5 file whose scale is a half float was taken to have been replaced

Kind: promise. State: fixed.

Found by a tester of the fixes to opening files.

## How it showed

A script wrote a file with h5py, gave a variable a `scale_factor` of `float16`, and opened it for Skerry with `engine="h5netcdf"`. That raised `StoreError`.
It ran before [files were checked once stamped](replaced-while-opening.md).

## Cause

A file that has changed since the script began is described again by NetCDF's library, whatever engine opened it. That library has no half floats,
and leaves the attribute out, so the file seemed to have lost its scale.

## Fix

If the packing seems to differ, and h5netcdf opened the file, h5netcdf describes it again in the sandbox. It is refused only if that differs too, or cannot be read.

## Cost

The file is opened once more for each such variable.

## Tests

`a_new_file_whose_scale_is_a_half_float_can_be_opened` in `tests/io/formats/cases_opening.py`, and
`test_a_file_of_half_floats_is_not_refused_unless_it_is_replaced` in `test_opening.py`.
