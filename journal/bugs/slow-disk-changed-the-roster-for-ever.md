# One slow disk made a save and a repair change the roster in turns

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

With one disk's `seat` 1.5 s late, a first save raised after 26 s, in three runs of three. The store had had up to 46 rosters.

## Cause

A survey had the quick disks' seats from before the other's change, and the slow one's from after it. So the quick ones seemed to be behind, which called for another change.

## Fix

Voters that seem to be behind are asked once more before a change.

## Tests

`test_disks_that_answered_before_anothers_change_cause_no_further_one`.
