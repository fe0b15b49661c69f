# A log that kept its records kept arrays too

Kind: promise. State: fixed.

Found by CI, as a chance failure of `test_a_job_ends_though_no_workers_last_as_long_as_its_replay`. It had [two earlier causes](replay-left-old-checkpoints.md).

## How it showed

The store held four checkpoints where three may be, and the log said that a recovery began "from 2 arrays" where the script held one.
The same program, as a plain script, never showed that in over 150 runs. Our wrong guesses were a slow removal, and a save that the kill had abandoned.

## Cause

"Trying again" was logged with the error itself among its arguments. pytest keeps records, as any buffering handler does. The error's frames then kept an old array alive, on the workers and in every later checkpoint.
With such a handler, the script showed four in 4 runs of 16. The source of 12385896 logs in the same way, but showed at most three in its 16.

## Fix

Recovery logs an error's text.

## Tests

That test, unchanged, and `test_a_log_that_keeps_its_records_keeps_no_array`.
