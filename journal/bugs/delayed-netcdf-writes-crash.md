# Delayed writes of several NetCDF files crashed the script

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

`save_mfdataset(..., compute=False).compute()` ended in a segmentation fault.

## Cause

Dask ran each write in a thread, and `writing._to_netcdf` called HDF5 without xarray's lock.

## Fix

Those calls hold the lock. Workers now write only in drafts, so the driver fills a template.

## Cost

The data of a NetCDF write with `compute=False` passes through the driver.

## Tests

`tests/io/formats/cases_files.py`: `delayed_writes_of_several_netcdf_files_do_not_crash_the_script`.
