# A table that a later call has cached is given to an earlier one

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

A module of `imports=` reads a table under `functools.cache`. The script applies its function, rewrites the table, applies it again, and reads the second result first. NumPy gives 1, 1, and we give 2, 2.
The second call fills the workers' cache, so the first opens no file and nothing is held against it. The audit fills the script's cache just as late.

With a module that is not declared, each call has its own cache, and the earlier is refused. `persist()` at each call avoids it.
A fix might hold a call to the files of any later call that has run before it and shares a declared module. That was not built.

## Tests

Expected to fail, in `tests/shipping/cases_kept_tables.py`: `table_that_a_later_call_has_cached_is_not_given_to_an_earlier_one`.
