# A dry run counts nothing for a delayed NetCDF write

Kind: promise. State: open.

Found by a tester of the fixes to region writes.

## How it showed

A job ended in `to_netcdf(compute=False).compute()`. It moved 12,000 bytes and had a peak of 1,604,000. Its dry run gave 0 for both, as exact, and so did
`sk.explain`, with no word of having stopped. That breaks P42. With `to_zarr` the bytes moved are not too few. 212931b raised `PlanError` at the write.

## Cause

`dry_writing._to_netcdf` ends the plan as a read does only if the write is not delayed. Otherwise it gives a delayed call that plans nothing, and the result is dropped uncounted.

## What was tried

Nothing yet. *A fix is left to try:* that call could `plan_reading`, as the direct write does. A dry run's block would then raise there again, where it now goes on to its end.

## Tests

`tests/tools/cases_crossings.py`: `a_dry_run_counts_a_delayed_netcdf_write_or_stops_there`.
