# Under a Dask `Client`, a delayed write that is computed again reports the earlier outcome

Kind: lost. State: open.

Found by the second tester of [the fixes to NetCDF](reading-netcdf-fixes.md). The developer who followed that lead found that it also hides failures.

## How it shows

What `to_zarr(compute=False)` or `to_netcdf(compute=False)` returned is computed twice under a `Client`, while a future of the first time still lives.

- **A write that fails returns as if it had succeeded**, which breaks P54. A job that keeps the future from `client.compute(later)` is explained, and then run. Its function raises, the store holds only fill values, and the script hears nothing.
  So it is if the first time was a real success and the file has since gone, as it was at 212931b.
- **A write that succeeds raises the earlier error**, such as a dry run's refusal. After a plain `later.compute()` that happens in most runs, but not all.

No write was skipped. A second one filled a Zarr store again, Dask's variables too, after a success and after an explanation.
Nor was a failure hidden after a plain `later.compute()` had been explained, in one run with each of Zarr and NetCDF.

## Cause

`DelayedWrite` writes as the client pickles the graph, and sends the outcome as a task. Its key is chosen once, with the template.
The scheduler keeps the result that it already has for a key, and ignores the new task.

## What a fix needs

No fix has been tried. Each attempt needs a key of its own, or must give its outcome to the caller by another way than the scheduler.

## Tests

In `tests/io/formats/cases_writes.py`, all expected to fail:

- `a_delayed_write_that_fails_says_so_though_a_future_of_its_explanation_lives`
- `a_delayed_write_that_fails_says_so_though_a_future_of_its_success_lives`
- `a_delayed_write_that_succeeds_does_not_raise_a_dry_runs_refusal_again`
