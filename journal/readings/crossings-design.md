# A reading of the places where the fixes cross

It was made from outside, by running whole scripts, after the fixes that followed 650ea22. Each result was compared with NumPy's.

## What held

- The earlier audits' reproductions: all 58 on faults, sites, files and spill, and 119 of the 122 on values. Two of the others are documented limits that fail at
  212931b too, and one needs Bottleneck, which was not installed.
- An ocean analysis (`open_mfdataset`, anomalies, rolling means, gsw and SciPy from a module, `polyfit` under `try`), explained and then run, with and without spill and a store.
  Its sources were persisted and then removed or overwritten, and its workers killed.
- 73 writes of seven kinds that met Ctrl-C, `cancel()` or a killed worker at a random moment. Each file was wholly old or wholly new, and no draft was left.
- 68 random programs of files, `persist`, `release`, kills, `explain` and writes over sources, under random limits. 116 of moves and writes in place, with cancellations and a full spill disk.
- An array that was given up for room, and then written over its source. `mode="w"` is refused for Zarr. The other modes write the right file; after NetCDF's, reading the array raises.
- Calls under a handler gave the same bits as without one, for random numbers, writes in place, linear algebra and files. An unseeded function agreed with its own reads, and ran once.
- Functions that use `open`, `netCDF4.Dataset`, `h5py.File` or `os.system`, imported before, during or after a look, or sent while one was open. Recoveries within a look.
- Delayed writes with Dask hidden, for each engine, mode and kind of object. 28 all-to-alls with `FEW_PEERS` at 1. Products of views that had been written to, whenever their base went.
- About 90 of xarray's calls on booleans and integers. Where xarray makes objects, `logical_and` and `logical_or` give True where it passes NaN on, and a sum is a float.
  `where(..., None)` is refused.

## What broke

- [A function was called hundreds of times on each chunk](../bugs/function-called-for-every-tile.md) once its result passed the limit.
- `to_netcdf` from four threads at once crashed the script, inside the NetCDF library, in one run of about ten. It crashed at 650ea22 too, and xarray fails at it with NumPy's data too,
  with an HDF error. Such writes [now take turns](../bugs/netcdf-writes-from-threads.md).
- When a worker is killed as it reads chunked NetCDF, its second process prints a `BrokenPipeError`. That does no harm, and was left.

No existing test was changed or judged.
