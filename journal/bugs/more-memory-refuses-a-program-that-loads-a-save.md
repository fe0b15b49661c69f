# More memory refuses a program that loads a save

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

K48. A program runs under a `memory_limit` of 15 to 24 MB, and of 30, but not of 26 or 27.

P61. It takes plain use, with `spill=False`. This is seed 8200456, with the default policy.
Expected: it runs. Got: `PlanError`, as 27.3 MiB are needed "of which 23.5 MiB is held already".
Cause: not traced. That is two whole arrays, which the smaller limit has no room to keep; see
`fit` in driver/passes/fitting.py.

## Fix

It has [the same cause and fix](unasked-array-is-not-given-up.md) as another case.

## Cost

None.

## Tests

`tests/io/store/cases_commits.py`: `more_memory_refuses_a_program_that_loads_a_save`.
