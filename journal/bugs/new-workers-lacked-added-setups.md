# New workers did not run the `setup` of `add_imports`

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

Such a `setup` set the gain of a Zarr filter. After a worker was killed, the same array's mean was 0.25 for 1. It went to new workers only with the next function, so they read files without it.

## The fix

New workers run every added `setup` as they start. A replacement runs them before its baseline, or else repeats the step that first ran them. If one raises, that worker fails.
It costs each new worker the time of the setups, and `add_imports` one more round trip.

## Tests

`new_workers_run_the_setup_that_add_imports_was_given` and `replacement_that_begins_from_a_baseline_runs_the_setup_of_add_imports`, in `tests/shipping/cases_left_open.py`.
