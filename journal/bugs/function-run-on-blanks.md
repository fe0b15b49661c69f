# A user's function overwrote its good files

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

After a damaged source or a lost worker it was given zeros, or a mean of them. A slow machine's successor wrote old turns over new ones.

## Cause

A fault stayed on its own rank until a read, and steps ran on blanks meanwhile. A successor on trial held back only for `local_map`.

## Fix

Ranks vote before a function whose operands came through a collective, and none calls it for a spoilt operand. A successor fails at the first fault that is new, and runs no function before its promotion. Marking each message was the other way, but would touch every transport.

One gap is left, by reading: a successor's stage may send blanks in a halo ahead of its end, to a rank on its own machine.

## Cost

One tiny all-reduce before such a function. No slow machine is tried in an epoch that has run a function. Not timed.

## Tests

- `damaged_source_has_a_function_overwrite_its_files_with_wrong_values`
- `trial_of_a_slow_machine_rolls_back_a_functions_files`
- `recovery_runs_a_function_on_zeros_and_so_overwrites_its_files`
- `changed_file_behind_a_function_costs_a_recovery_all_other_arrays`
