# A disk that takes no write for good keeps its vote

Kind: promise. State: open.

Found by a model tester.

## How it showed

One of four disks was frozen. `ls` said ok, and the loss of another stopped all saves.

## Cause

`Stalls` forgets a call once `unless_hung` has given it up. So the disk is absent for 5 s at a time, and each return begins its grace again.

## Fix

No code was tried.

## Tests

`tests/tools/cli/cases_stores.py`: `disk_that_hangs_for_good_loses_its_vote`.
