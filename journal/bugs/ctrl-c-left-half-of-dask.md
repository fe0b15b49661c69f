# Ctrl-C in xarray's first import of Dask broke every later `to_netcdf`

Kind: promise. State: fixed.

Found by the tester who checked the promises.

## How it showed

In a campaign with seed 7011, a driver's later writes raised "module 'dask' has no attribute 'utils'". xarray does the same without Skerry.

## Cause

Python drops a package whose import is cut short, and keeps its finished modules. The next import does not bind those again.

## Fix

A write through xarray first binds Dask's modules to it, if they are missing. It imports Dask again itself: at first it relied on that having been done, and with no pins it had not.
Other packages that Ctrl-C catches in their import are left as Python leaves them.

## Cost

None.

## Tests

`tests/compat/test_neighbours.py`: `test_a_write_goes_on_after_ctrl_c_has_cut_dasks_import_short`.
