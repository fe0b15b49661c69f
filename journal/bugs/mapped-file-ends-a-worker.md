# A NetCDF 3 file that was rewritten as it was read ended the mesh

Kind: crash. State: fixed.

Found by a model tester of 444eece.

## How it showed

A worker died of SIGBUS.

## Cause

SciPy maps the file, and ran in the worker.

## Fix

It runs in the reader process.

## Cost

With `engine="scipy"`, values pass through a pipe, and that process imports xarray.

## Tests

- `a_netcdf_3_file_that_is_rewritten_as_it_is_read_spares_the_mesh`
