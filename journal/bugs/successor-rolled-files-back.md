# A successor put a function's files back to an earlier turn

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

After a lost worker, a restart file was back at turn 1, or a finished experiment's file had a later one's values. Nothing raised.

## Cause

A promoted successor ran every function of its epoch again, even those whose results had been dropped. It did so unasked, so the script's end could stop it halfway.

## Fix

It now repeats users' code only as a restart would. It is held before the first such batch until the script waits for the workers. It then goes on only if live arrays need every one of those calls, and otherwise all restart.

To skip the needless calls would not do, as later batches and the peers' checksums depend on them. To have no successor after any function would cost the jobs that gain most from one.

## Cost

A job that has dropped, or copied, a function's result since its epoch began restarts all its workers after a loss. A job with functions tries for a new epoch after every save. Neither was timed.

## Tests

`tests/driver/recovery/cases_replacements.py`: `successor_that_fails_halfway_leaves_a_functions_files_at_their_last_turn`, `successor_spares_the_files_of_a_function_whose_result_was_dropped`, `successor_spares_the_files_of_a_function_whose_result_was_persisted`, `close_during_a_succession_leaves_a_functions_files_at_their_last_turn`, `successor_repeats_a_needed_function_only_once_the_script_waits`.
