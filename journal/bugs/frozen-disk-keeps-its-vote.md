# A disk that took no write for good kept its vote

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

One of four disks was frozen. `ls` said ok, and the loss of another stopped all saves.

## Cause

`Stalls` forgets a call once `unless_hung` has given it up. So the disk is absent for 5 s at a time, and each return begins its grace again.

## Fix

A drive's `Condition` remembers a call until it ends. Once one has waited for `--repair-after`, the drive is [sick](../sick-drives.md): its writes are refused at once, its copies are made again,
and its disk loses its vote. Its files are still read. The server writes every 10 s, so an idle store finds out too.

## Tests

`tests/tools/cli/cases_stores.py`: `disk_that_hangs_for_good_loses_its_vote`. `tests/io/store/cases_sick_drives.py`: `first_drive_whose_writes_hang_is_outlived`.
