# A dry run counts nothing for a delayed NetCDF write

Kind: promise. State: fixed.

Found by a tester of the fixes to region writes.

## How it showed

A job ended in `to_netcdf(compute=False).compute()`. It moved 12,000 bytes and had a peak of 1,604,000. Its dry run gave 0 for both, as exact, and so did
`sk.explain`, with no word of having stopped. That breaks P42. With `to_zarr` the bytes moved are not too few. 212931b raised `PlanError` at the write.

## Cause

`dry_writing._to_netcdf` ended the plan as a read does only if the write was not delayed. Otherwise it gave a delayed call that planned nothing, and the result was dropped uncounted.

## Fix

That call now plans a read, as the direct write does, and so does one from `save_mfdataset`. It has the same place in Dask's graph as a real write, so it runs on the thread that computes it, and cannot outlast the look.
Under a Dask `Client` it used to raise a `TypeError`, and now acts as it does without one.

## Cost

A dry run's block raises `PlanError` where such a write is computed, as it did at 212931b, and `explain` stops there. Making the template stops neither.

## Tests

`tests/tools/cases_dry_run_blocks.py`: `a_dry_run_counts_a_delayed_netcdf_write_or_stops_there`. `tests/tools/test_looks.py`: `test_a_delayed_netcdf_write_ends_a_plan_once_it_is_computed`.
