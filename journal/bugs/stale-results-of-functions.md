# A second run gave the stale result of a function

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Links, mapped files, libraries, variables and new files all changed unnoticed between two runs.

## Cause

`resume=` tried to watch all that a function reads.

## Fix

A function's call has no key, so it and all that follows are computed in every run. The salt and the files' versions are deleted.

## Cost

A second run repeats all the work from its first function on.

## Tests

- `rerun_gives_one_array_two_values_if_its_function_has_no_seed`
- `rerun_misses_that_a_link_leads_to_another_file`
- `rerun_misses_a_change_to_a_file_that_was_mapped`
- `rerun_misses_that_a_kernel_in_c_was_compiled_again`
- `rerun_misses_a_variable_that_workers_inherit`
- `rerun_does_not_wait_for_a_function_that_the_first_run_never_ran`
- `rerun_lets_a_persisted_function_list_a_later_folder`
- `rerun_misses_a_change_to_a_table_among_installed_packages`
- `rerun_misses_that_a_file_has_appeared`
- `resumed_job_ignores_a_changed_variable_of_the_environment`
- `resumed_job_ignores_a_link_that_now_leads_to_another_table`
