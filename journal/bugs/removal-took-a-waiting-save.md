# Removing the old version lost a save that was waiting for its workers

Kind: lost. State: fixed.

Found by a tester of the fixes to the store, to cancelling and to comparisons.

## How it showed

A script was in `sk.save`, waiting for a small diagnostic. The name's old version was removed, as one does to make room. The save then returned, and nothing was saved. It did not show at e6a87bc.

## Cause

[A waiting save had begun to keep its place](waiting-save-lost-its-place.md), and a removal outranks whatever began before it.

## Fix

At first, such a save took a new stamp. It then replaced a save that had begun later and was waiting too.

Now a removal takes a stamp just above the name's record and the versions that are being written (`records.reserve_removal`).
That is below the places of waiting saves, which so keep their order.

A removal may still outrank a place: if it removes a save that began later, or comes from an earlier release. The waiting save then moves to just above the removal,
and stays below any save that began after that.

## Cost

A removal lists the store's versions, and reads its record, once more. No format or message has changed.

A removal that comes once the save has begun to write still counts as coming after it, and removes it too.
If two waiting saves have both lost their places, as above, [the earlier may win](outranked-saves-lose-their-order.md).

## Tests

`tests/io/store/test_one_store.py`: the three tests of a removal.
`tests/io/store/cases_names.py`: `the_later_of_two_waiting_saves_wins_though_the_name_was_removed_between`.
