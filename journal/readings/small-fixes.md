# A reading of the last small fixes

Read: our functions on a worker's blocks, the spill of `unique`, the leanest schedule, the stand-in's limit on open files, and the
fixes from [the second reading of security](security-fixes.md).

## What held

- About 170 pieces of ordinary xarray work, on Python 3.13 with the newest NumPy and xarray and no Dask, flox or bottleneck. They ran on a Zarr store,
  on joined NetCDF files and on wrapped arrays, against xarray on NumPy. None was wrong. One differs from 212931b, by design: `explain`
  no longer writes, so a function that it is given cannot open its own output. `ffill`, `bfill` and `interpolate_na(max_gap=)` ran, but xarray had nothing to compare them with.
- `unique` and `isin` of a file under seven limits and none, with and without spill. Nothing was refused that had run.
- Replacing, appending and writing regions as an ordinary account, in 30 arrangements of folders and links and under two umasks.
- The limit on open files, the withheld credentials and the tickets for later saves were only read.

## What broke

- [A chunk whose write was cancelled](../bugs/cancelled-chunk-goes-astray.md) could land in another folder.
- [Our functions gave other answers on a worker](../bugs/each-worker-starts-a-mesh-for-a-block.md) than in the script.
- [`to_netcdf` failed in a deleted folder](../bugs/netcdf-from-a-deleted-folder.md).
- [`interp` and `compute=False` need Dask](../bugs/xarray-needs-dask.md), as they always did. That is open.

## Refused on purpose, though 212931b ran it

None of these can be told from an attack, and each error says what to do.

- A write through a colleague's link to a folder of ours that they cannot change, or to a NetCDF file that is yet to be made.
- `mode="w"` through a colleague's link to a store of ours.
- Replacing a member of a group that others may write to, and that has a closed member.

## Tests that the fixes changed

The two cases in `cases_bounds.py` lost only their marks and part of their docstrings. `test_shipping.py` only gained tests.
