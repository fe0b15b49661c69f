# A disk that could list nothing was excused for ever

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

One sector went bad in the folder `versions` of one disk. No copy was made in twenty times `--repair-after`, and the next lost machine took 7 saves of 12.

## Cause

Every disk that answered at the start of a pass was excused, in case it restarted during the pass. One that then gave no listing was taken to have all its files, at every pass.

## Fix

A disk that gave no listing in the last pass counts as away, so its excuse expires after `--repair-after`. One whose server [reports a sick drive](../sick-drives.md) has no excuse at all.
If a file has no other copy, a disk that cannot list it is asked for it even so.

## Cost

While such a disk's excuse lasts, there is a pass at every look.

## Tests

`tests/io/store/cases_sick_drives.py`: `disk_with_a_bad_sector_in_a_folder_is_never_repaired_and_the_next_loss_takes_saves`, `only_copy_on_a_sick_drive_is_read_and_copied`.
