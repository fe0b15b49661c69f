# The first of each group adds 170 MiB to every worker

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

`groupby(...).first()` of 1 MB passes a limit of 32 MiB by 140, for good.

## Cause

Statistics that have no rule of ours make each worker import flox, with pandas, SciPy and Numba.

## Fix

`first` and `last` of numbers have a kernel of our own, which gave flox's results for 2,304 combinations of options. For the rest, such as `argmax`, `mode` and scans,
the import is counted: 128 MiB of each worker's limit is taken to be held from then on. The remainder fits in the margin of 64.

## Cost

Those statistics are refused under a limit of less than 128 MiB, and leave less room under any other.

## Tests

`tests/cluster/cases_scale.py`: `the_first_of_each_group_keeps_to_the_memory_limit`.
`tests/plan/test_limit.py`: `test_the_ends_of_groups_are_floxs_and_workers_need_no_flox`, `test_a_library_that_workers_must_import_counts_against_the_limit`.
