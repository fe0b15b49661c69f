# The first of each group adds 170 MiB to every worker

Kind: promise. State: open.

## How it showed

`groupby(...).first()` of 1 MB passes a limit of 32 MiB by 140, for good.

## Cause

Statistics that have no rule of ours make each worker import flox, with pandas, SciPy and Numba.

## Fix

None has been tried yet, as lost data and wrong answers came first. `first` and `last` need a kernel of our own.

## Cost

None yet.

## Tests

Expected to fail, in `tests/cluster/cases_scale.py`: `the_first_of_each_group_keeps_to_the_memory_limit`.
