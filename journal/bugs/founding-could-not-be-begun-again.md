# A store whose founding was cut short was refused, with advice that did not work

Kind: promise. State: fixed.

Found by a tester of the fixes to changes of roster.

## How it showed

Three servers were killed during their first save, and two were then emptied. Every save was refused. The error said to use `repair --forget`, which failed too. e7555b1 founds the store and saves.

## Cause

[The new refusal](disk-missed-the-end-of-a-change.md) covers a founding, but a store with no roster has nobody to forget.

## Fix

The refusal stays, since those two may have had saves. For a founding it says to delete `records/roster` on the other disks.

## Cost

None.

## Tests

`tests/io/store/test_lost_disks.py`: `test_a_founding_that_was_cut_short_says_how_to_begin_again`.
