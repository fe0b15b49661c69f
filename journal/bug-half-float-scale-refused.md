# A new HDF5 file whose scale is a half float is taken to have been replaced

Kind: promise. State: open.

Found by a tester of the fixes to opening files.

## How it shows

A script writes a file with h5py, gives a variable a `scale_factor` of `float16`, and opens it for Skerry with `engine="h5netcdf"`. That raises `StoreError`.
It ran before [files were checked once stamped](bug-replaced-while-opening.md).

## Cause

A file that has changed since the script began is described again by NetCDF's library, whatever engine opened it. That library has no half floats,
and leaves the attribute out, so the file seems to have lost its scale.

## What a fix needs

The second description should come from the library that gave the first. That has not been tried. To skip the comparison would let a real replacement pass.

## Tests

`a_new_file_whose_scale_is_a_half_float_can_be_opened` in `tests/io/formats/cases_opening.py`.
