# A store is not salvaged if its last roster was being changed

Kind: promise. State: fixed.

Found by [a reading of the salvage](../readings/stamps-and-lists.md).

## How it shows

Some disks missed the end of a change of roster, and all the others later lost their rosters and nothing else. Loads and `skerry store repair` say that the change was cut short, and that those disks are empty.
They advise `--forget` if the data is gone, but it is not. Nothing wrong was loaded.

## Cause

Enough disks have the old roster for a read, so `salvaging.give_up_roster` keeps it. `succession.check_seats` then rightly refuses it.

## Fix

That refusal now counts as a reason to give the roster up. The next roster's members must all be there, and as many of them must know each name as a read of it needs, just as for the old one.

## Tests

In `tests/io/store/cases_memberships_and_order.py`: `repair_salvages_a_store_whose_last_roster_was_being_changed`.
