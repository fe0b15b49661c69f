# A write deleted a folder that a killed writer had swapped away

Kind: lost. State: fixed.

Found by a model tester of 444eece.

## How it showed

A folder that had just taken the store's name was gone after the next write.

## Cause

Only the living writer knew which two folders might be in its lobby.

## Fix

Their inodes are in its name. Any other is moved out, as is whatever an earlier release left in one.

## Cost

None.

## Tests

- `the_next_writer_deletes_no_stranger_that_a_killed_one_swapped_away`
