# A rerun replaced its checkpoint with an empty one

Kind: promise. State: fixed.

Found by [a fresh test of resuming](../readings/resuming-successors-and-chunks.md).

The log of a rerun of 120 cycles, on busy cores, showed a checkpoint before the first cycle. That run still had the old one pinned. Had it died early, the third would have started afresh.

## Cause

A run may not checkpoint while its latest call is one that the last run got past. Before its first call there was none. Reading a long record counts as work, and 1.5 s of it made a checkpoint due.

## Fix

A run begins as one that is catching up.

## Test

`tests/driver/recovery/test_resuming.py::test_a_rerun_keeps_the_checkpoint_however_long_it_took_to_read`
