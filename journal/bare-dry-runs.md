# A bare dry run must be asked for

## The problem

A dry run's block runs the user's own code, and stops at the first read. A library that has emptied its output by then leaves nothing in its place.
Each report added a guard: netCDF4, h5py, pandas, and then 25 of Arrow's names, for which compiled classes had to be altered. A tester then emptied a table through SQLite, and blanked a GeoTIFF through GDAL.
The page on sizing a job recommended just such a block.

## Options

| Option | Outcome |
|---|---|
| Two more guards | Not built. The list has no end, and Arrow's had caused two bugs of their own |
| Fork into the sandbox as the block is entered | Not built. The block's variables could not come back |
| Refuse `Mesh(dry_run=True)` itself | It would also refuse `job_script()` and `device=`, which claim to guard nothing |
| Refuse the block, unless it is in the sandbox or says `sandbox=False` | Chosen. Nine patches went, and the means of patching compiled classes |

`sk.explain` used to start the default mesh if none was open, so sizing a job on it would have started workers. It now takes a dry run of that mesh, with the same limit on memory.

## What went wrong

- xarray's `to_netcdf` of NumPy data, in a thread of the block's, had been stopped only by the guard of netCDF4. An old test found that, and xarray's wrapper now asks for itself.
- `with suppress(PlanError), Mesh(dry_run=True)` passes by the refusal alone. So the older tests of that form say `sandbox=False`, and the new ones also run their jobs in the sandbox.
- A `groupby` could not be explained if no cache could be written, since Numba raises then. Its error was lost too: Dask has errors pickled through tblib, which the caller had not imported.

## Tests

`tests/tools/test_dry_runs.py` and `tests/tools/cases_dry_runs.py`. The GeoTIFF's case needs rioxarray, and is skipped without it.
