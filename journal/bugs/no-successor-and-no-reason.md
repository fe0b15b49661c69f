# Everyone restarted soon after a save, and no reason was logged

Kind: promise. State: fixed.

Found by model testers, in their records of requests.

## How it showed

A lost worker had no successor, though the job had just saved or checkpointed. Nor did the log say why, as in seed 94103, where work had been cancelled.

## Cause

After one slow attempt to begin an epoch, the next could wait for 120 s. Meanwhile the old one grew too long to be worth repeating, or had been ended by a cancel. Only a successor that had been started logged its end.

## Fix

A save or a checkpoint ends that rest if the last epoch is of no use. Every reason is logged, and recovery.md lists the two that it had left out.

## Cost

At most one more attempt for each save. Not timed.

## Tests

`tests/driver/recovery/test_epochs.py`: `test_a_save_begins_an_epoch_if_the_last_is_of_no_use` and `test_the_log_says_why_no_successor_was_tried`.
