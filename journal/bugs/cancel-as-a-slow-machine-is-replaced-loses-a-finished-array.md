# Cancel as a slow machine is replaced loses a finished array

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P86: "workers are never replaced at the cost of a live array", and P26. It is rare: the
cancel must come during the takeover, and the array's file must have gone since the successor
read it.

Expected: the array, which sound workers held. Got: all restart, and it raises `StoreError`.

Cause: `Session.cancel` in cluster/session.py fails the session if any succession is pending, so
`_settle` in driver/recovery/supervisor.py never comes to `_check_replaceable`.

## Fix

If nothing has failed, the driver stops sending at once, but tells the workers only when the successor has caught up. If that takes over 10 s, the usual rule says whether they may be replaced.

## Cost

Such a cancellation waits for the batches that were in flight.

## Tests

`tests/driver/recovery/cases_copies_and_logs.py`: `cancel_as_a_slow_machine_is_replaced_loses_a_finished_array`.
