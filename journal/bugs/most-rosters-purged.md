# A store that has lost most of its rosters, but not all, cannot be repaired

Kind: lost. State: fixed.

Found by a tester of the order of saves and of lost rosters.

## How it showed

Two of three disks had lost `records/roster`, and nothing else. Loads and `skerry store repair` said that those disks were empty. Once the third roster was deleted too, the repair brought every save back. 212931b refuses as well.

## Cause

A disk with no roster counts as empty, and [a salvage](purged-roster.md) begins only if none has one.

## Fix

If too few voters have the roster for it ever to be read, `skerry store repair` clears the rosters that are left, oldest first, and salvages the store.
It does so only if every disk answers, [enough voters have each record](salvage-trusts-too-few-records.md), and [the salvage's checks](salvage-cannot-tell-whose-disks.md) pass. The roster that was left may be out of date, so nothing is built on it.

The model checker found a race in the first attempt: a second repair cleared a roster that the first was still installing. Now the seats must look the same twice.

## Cost

That of a salvage. Until the repair, a load still says only that the disks are empty.

## Tests

`tests/io/store/cases_memberships_and_order.py`: `store_outlives_two_of_its_three_rosters`.
`tests/io/store/test_joining.py`: the two tests of the last roster. `tests/io/store/test_protocol_model.py`: the scenarios of two rosters in three.
`tests/io/store/test_standalone.py`: `test_a_guest_loads_though_a_disk_is_from_before_most_rosters_were_lost`.
