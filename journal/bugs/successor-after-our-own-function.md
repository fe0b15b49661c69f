# Successors failed after a dropped result of SciPy's

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

After a dropped result of `scipy.special` or `sk.scipy`, a loss restarted all the workers, though the job had no function of the user's. P130 promises a successor.

## Cause

Those steps are shipped as users' functions are, so they counted among [the calls that may write files](successor-rolled-files-back.md).

## Fix

[Closed functions](own-operations-taken-for-the-users.md) open no file, and are not counted.

## Cost

None is known.

## Tests

`tests/driver/recovery/cases_repeats_and_locks.py`: `successor_follows_skerrys_own_special_function`, `successor_follows_skerrys_own_filter`.
