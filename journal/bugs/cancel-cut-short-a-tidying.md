# Ctrl-C in a finaliser or at xarray's lock left a worker unfit

Kind: crash. State: fixed.

Found by a tester of the core.

## How it showed

A function read NetCDF through xarray. After a few presses of Ctrl-C, every function was refused for having "caught the cancellation". Or the next one deadlocked, and the mesh failed 16 s later, as at 212931b.

## Cause

The worker raised the cancellation wherever the signal landed: in a `__del__`, where Python drops it, or between two of the locks that xarray takes together.

## Fix

It is not raised beneath a finaliser, within xarray's locks, or [beneath an `__enter__` or `__exit__`](cancel-left-a-lock-held.md). The agent signals again.

## Cost

A function that stays in such a place counts as one that does not stop, and its workers are replaced. An object whose `__init__` was cut short may still print an error as it goes.

## Tests

`tests/chaos/test_cancelling.py`: `test_a_cancel_spares_code_that_would_leave_a_worker_unfit`.
