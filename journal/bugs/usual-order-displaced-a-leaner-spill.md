# The usual order displaced a leaner spill

Kind: promise. State: fixed.

Found by two tests of random programs, in a full run of CI. No release had it.

## How it showed

On two machines, under a tight memory limit, a program spilled up to 4% more than its dry run on one machine had said, and read up to 1.9 times as much. The answers were right.

## Cause

When no schedule fits, the last three that were tried are planned again with spill. Between machines, [one more is now tried](../long-tail.md#what-was-built), in the usual order, for the sake of its bundles. It took the place of a leaner one among those three.

## Fix

Only the reordered schedules are planned again with spill, since a spill rules out bundles in any order.

## Test

`test_dry_runs_of_programs_over_files[prediction]` and `test_programs_that_once_went_wrong[42000021]`, in `tests/programs/test_random_programs.py`. Both fail without the fix. Sixty seeds of the first pass with it.
