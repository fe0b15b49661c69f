# A save went to disks that few servers listed

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A save was made while machines were being added. The one server that listed them was lost, and the save could not be read.

## Cause

Such disks were given no votes, but were given chunks.

## Fix

A save uses only the disks that every answering voter lists, if those are enough for its copies.

## Cost

A new machine's room is of no use to saves until the voters have restarted. Repair may still give it copies, and servers with long lists do not show them.

## Tests

- `tests/io/store/cases_moves_and_copies.py`: `save_made_while_machines_are_being_added_outlives_one_lost_machine`
