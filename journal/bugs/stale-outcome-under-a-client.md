# Under a Dask `Client`, a delayed write that is computed again reports the earlier outcome

Kind: lost. State: partly fixed.

Found by the second tester of [the fixes to NetCDF](../readings/netcdf-fixes.md). The developer who followed that lead found that it also hides failures.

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

## Fix

Only a success is now reported under the graph's own keys, so whatever the scheduler has kept there is true of any attempt that succeeds.
If the write fails, the keys that need it are taken out of the client's request, and their futures are those of a new task that raises the error (`api/adapters/writing.py`).
So nothing that depends on the write runs, and the other results of the same call are not affected. A write that succeeds takes the same path as before.
The keys are found from the graph's layers. To ask Dask for its tasks was tried, but that changed the graph as it was being pickled, and so turned the write's error into a `TypeError`.
Where the write is not in a layer, as when a dataframe's expression or an argument of `submit` holds it, every result of that call fails.

What `persist()` returns has the old key whatever its future is, and so would still give an earlier success. There the failure is raised at once, if a success has been sent before.
Dask presents it as a `TypeError` that says "Could not serialize", with the write's error as its cause.

## What is left

No failure is hidden any more. But if the first attempt fails in `persist()`, and what that returned is computed, Dask puts the error under the write's own key. While the scheduler has it, a later attempt that succeeds raises it.
To raise every failure of `persist()` at once would end that, but the ordinary first failure would then be that `TypeError` too.

## Cost

When a write fails, the client walks its graph once. The future of a failed write has another key than the write, which begins with `report-`.

## Tests

In `tests/io/formats/cases_writes.py`:

- `a_delayed_write_that_fails_says_so_though_a_future_of_its_explanation_lives`
- `a_delayed_write_that_fails_says_so_though_a_future_of_its_success_lives`
- `a_delayed_write_that_succeeds_does_not_raise_a_dry_runs_refusal_again`
- `each_attempt_at_a_batch_of_delayed_writes_has_outcomes_of_its_own`
- `a_delayed_write_that_fails_as_it_is_persisted_says_so_though_its_success_lives`
- `a_delayed_write_that_succeeds_does_not_raise_the_error_of_a_persisted_one_again`, which is expected to fail
