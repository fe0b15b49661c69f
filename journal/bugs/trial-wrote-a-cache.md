# The trial for dtypes left made-up data in a cache on disk

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A function kept its land mask in a file if there was none. The trial made that file of made-up data, and the workers and the audit all read it. A sum was -5970 for 24, and stayed so in later runs.

## The fix

A trial that would change a file, open a database or start a program now raises first, and says to state the dtype. Python's audit events show those, and xarray's NetCDF writer asks for itself.
It costs an audit hook in the script, from its first trial on. [Other writers in C are still missed](trial-writes-through-c.md).

## Tests

`made_up_data_of_the_trial_stays_out_of_a_cache_on_disk`, in `tests/shipping/cases_outside.py`. `trial_makes_no_cache_through_xarray`, in `tests/shipping/cases_left_open.py`.
