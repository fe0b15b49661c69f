# A salvage that had been refused held up every later one

Kind: promise. State: fixed.

Found by a tester of the order of saves and of lost rosters.

## How it showed

Every roster was lost, and a blank disk had been added, so `skerry store repair` refused. With that disk taken away it refused still, saying that "only 3 of 3 have records".

## Cause

The disks keep the first roster that was proposed, and its members were counted.

## Fix

The members that are wanted now are counted.

## Cost

The salvaged roster still names the disk that has gone. The same repair takes its vote away, if a majority is left.

## Tests

`test_a_refused_salvage_does_not_hold_up_the_next` in `tests/io/store/test_joining.py`.
