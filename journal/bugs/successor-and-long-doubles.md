# A successor crashed on a checkpoint of long doubles

Kind: promise. State: fixed.

Found by a model tester of the fix that let them be checkpointed.

## How it showed

Every worker was restarted, where one should have been. The answer was right.

## Cause

The checkpoint holds 64-bit words, and `read_alone` made a shard of that dtype.

## Fix

The shard has the value's dtype, and is filled through a view.

## Cost

None.

## Tests

`successor_reads_a_checkpoint_of_long_doubles`, in `tests/driver/recovery/cases_replacements.py`.
