# Removing the old version lost a save that was waiting for its workers

Kind: lost. State: partly fixed.

Found by a tester of the fixes to the store, to cancelling and to comparisons.

## How it showed

A script was in `sk.save`, waiting for a small diagnostic. The name's old version was removed, as one does to make room. The save then returned, and nothing was saved. It did not show at e6a87bc.

## Cause

[A waiting save had begun to keep its place](bug-waiting-save-lost-its-place.md), and a removal outranks whatever began before it.

## Fix

A save that has written nothing yet gives up its place if the name has since been removed, and takes a new stamp.

## Cost

With its new stamp it outranks a save that began after the removal and has not yet committed, which at e6a87bc any waiting save did. A stamp just above the removal's would mend that, but two waiting saves must not get the same one. That was not tried.

A removal that comes once the save has reached the store still counts as coming after it, and removes it too.

## Tests

`tests/io/store/test_one_store.py`: `test_a_removal_does_not_take_a_save_that_is_still_waiting_for_the_workers`.
Expected to fail, in `tests/tools/cases_crossings.py`: `the_later_of_two_waiting_saves_wins_though_the_name_was_removed_between`.
