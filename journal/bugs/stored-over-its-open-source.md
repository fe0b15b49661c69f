# `dask.array.store` wrote over a file that it had yet to read

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A NetCDF variable of over 64 MiB was stored over itself, flipped. The first block changed the file, so the next read raised, and that block's old values were nowhere.

## Fix

`store` refuses a variable of netCDF4's, h5py's or h5netcdf's whose file any of its sources has yet to read, unless all is read in one block.

## Cost

None.

## Tests

`netcdf_variable_can_be_stored_over_itself`, in `tests/integrations/cases_other_writers.py`.
