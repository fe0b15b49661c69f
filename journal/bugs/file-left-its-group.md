# A file that went round a slow or full disk left its group

Kind: lost. State: fixed.

Found by a model developer, who wrote it down as a limit.

## How it showed

The copy went to any disk of the store, so more pairs of machines could lose the save together.

## Cause

Readers and repair were told the groups, and a save's workers were not.

## Fix

They are told too, and try the group's other disks first. A file leaves its group only if none of those takes it.

## Cost

In a store of 18 disks or more, each save's order names every disk once more.

## Tests

`tests/io/store/test_racks.py`: `test_a_file_that_goes_round_a_full_disk_stays_in_its_group`.
