# A replacement failed for want of a checkpoint that had been discarded

Kind: promise. State: fixed.

Found by a model tester, and traced by a model developer.

## How it showed

In two records a replacement failed because "its version has been replaced", which cost a restart and no value. It shows after a restart from a checkpoint, if the job makes another checkpoint and loses a machine before a new epoch has begun. Those records were not examined again, so they may have had another cause.

## Cause

The restart's epoch kept the first checkpoint by sharing that checkpoint's own pin. Discarding a checkpoint removes its pin by name, whoever else refers to it.

## Fix

The epoch takes a pin of its own, as one that begins from a checkpoint already did.

## Cost

One more pin for each checkpoint that a restart reads. That checkpoint stays in the store until the next epoch begins.

## Tests

`tests/driver/recovery/test_epochs.py`: `test_a_checkpoint_that_a_restart_has_read_stays_for_a_replacement`.
