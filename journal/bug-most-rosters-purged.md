# A store that has lost most of its rosters, but not all, cannot be repaired

Kind: lost. State: open.

Found by a tester of the order of saves and of lost rosters.

## How it shows

Two of three disks had lost `records/roster`, and nothing else. Loads and `skerry store repair` said that those disks were empty. Once the third roster was deleted too, the repair brought every save back. 212931b refuses as well.

## Cause

A disk with no roster counts as empty, and [a salvage](bug-purged-roster.md) begins only if none has one.

## What a fix needs

None was tried. A repair could take the records of such disks as a salvage does, and keep the roster that is left. But that roster may be out of date, and it is a new way to change one, which the model checker should see first.

## Tests

Expected to fail, in `tests/io/store/cases_rosters_and_order.py`: `store_outlives_two_of_its_three_rosters`.
