# An emptied disk's refill waited for another machine's restart

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

Files kept one copy for as long as an unrelated machine was restarting.

## Cause

[Waiting for a restarting disk](repair-copied-what-a-restarting-machine-had.md) took no account of racks, so it awaited disks that could never have been given the file.

## Fix

A disk is awaited only if the racks allow it as a choice, and not if its rack is unknown. None is awaited from when a disk is seen to be empty until every file is safe.

## Cost

Where a store has racks but is too small to record them, or has an empty disk, a restart can again leave a few copies too many.

## Tests

- `tests/io/store/cases_moves_and_copies.py`: `emptied_disk_is_refilled_while_another_machine_restarts`
