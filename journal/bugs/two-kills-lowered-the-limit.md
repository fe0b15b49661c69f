# Two kills lowered the memory limit

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A job that applied a function in a loop lost two workers, and its limit fell from 2 GiB to 92 MiB.

## Cause

Every replacement that failed was counted as a round of kills, even one that was only given up because it would have run a function again.

## Fix

Only a replacement that is killed counts. `mesh.recovery_counts` has those as `"killed successors"`.

## Cost

None.

## Tests

`two_kills_do_not_lower_the_limit`, in `tests/driver/recovery/cases_ways_back.py`.
