# A trial left made-up data in a module that it was the first to import

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1, P40. The function has no dtype, and imports a module of the user's that the script has not. That has no stand-in, so the trial filled the real one, which the next capture sent.

## The fix

The user's undeclared modules that the trial's thread has loaded are kept only if the trial succeeded, they have not changed since their import, and they imported nothing that has a stand-in (`trial_imports.vetting`). Otherwise they are dropped, and a worker refuses them, as it does when a dtype is given.

Cost: some programs that ran rightly are refused, such as one that sets a constant of one module and then first imports another that reads it. The manual already said to declare a module that a function imports before the script has.

## Failed attempts

Importing them anew after the trial ran their top level outside the function. A model tester showed that they silently lost a setting or a variable of the environment that the function had made, or were no longer on the path.

Dropping them always would refuse every such function. Keeping them always would leave them holding parts of the trial's stand-ins.

## Tests

`tests/shipping/cases_trials.py`: `trial_leaves_nothing_in_a_module_that_only_the_function_imports`,
`a_module_keeps_the_setting_that_the_function_imported_it_with`, `a_module_keeps_the_variable_that_the_function_imported_it_with`,
`a_function_may_import_from_a_folder_that_it_puts_on_the_path_for_a_while`, `a_module_that_the_trial_imports_shares_no_table_with_a_stand_in`.
Siblings are in `tests/shipping/test_trials.py`.
