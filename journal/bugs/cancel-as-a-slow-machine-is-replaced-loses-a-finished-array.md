# Cancel as a slow machine is replaced loses a finished array

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P86: "workers are never replaced at the cost of a live array", and P26. It is rare: the
cancel must come during the takeover, and the array's file must have gone since the successor
read it.

Expected: the array, which sound workers held. Got: all restart, and it raises `StoreError`.

Cause: `Session.cancel` in cluster/session.py fails the session if any succession is pending, so
`_settle` in driver/recovery/supervisor.py never comes to `_check_replaceable`.

## What has been tried

No fix is in the library.

## Tests

`tests/driver/recovery/cases_copies_and_logs.py`: `cancel_as_a_slow_machine_is_replaced_loses_a_finished_array`.
