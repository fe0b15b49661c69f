# A table that a later call has cached is given to an earlier one

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

A module of `imports=` reads a table under `functools.cache`. The script applies its function, rewrites the table, applies it again, and reads the second result first. NumPy gives 1, 1, and we give 2, 2.
The second call fills the workers' cache, so the first opens no file and nothing is held against it. The audit fills the script's cache just as late.

With a module that is not declared, each call has its own cache, and the earlier is refused. `persist()` at each call avoids it.

## The fix

An unfinished call [answers for the files of others](../files-of-functions.md#tables-that-a-module-keeps) that may share its module, so both are refused.

## Tests

In `tests/shipping/cases_kept_tables.py`: `table_that_a_later_call_has_cached_is_not_given_to_an_earlier_one`.
