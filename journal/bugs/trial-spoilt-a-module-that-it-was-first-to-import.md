# A trial left made-up data in a module that it was the first to import

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1, P40. The function has no dtype, and imports a module of the user's that the script has not. That has no stand-in, so the trial filled the real one, which the next capture sent.

## The fix

The import runs where the function asks for it, but against the real modules. The function is then captured again, and the trial goes on with the new stand-ins (`Trial` in shipping/snapshots.py). So made-up data never meets the module. If the trial then raises, it is repeated from the new capture, since its older half lacks what the import has registered.

Cost: one more capture for each such import. A function is refused if it has changed something in the user's modules or globals, and then first imports a module that imports an older one.

## Failed attempts

Keeping a module only if its digest had not changed missed what caches hold, and refused harmless imports of a package's constants.

Importing them anew after the trial ran their top level outside the function. A model tester showed that they silently lost a setting or a variable of the environment that the function had made, or were no longer on the path.

Dropping them always would refuse every such function. Keeping them always would leave them holding parts of the trial's stand-ins.

## Tests

`tests/shipping/cases_trials.py`: `trial_leaves_nothing_in_a_module_that_only_the_function_imports`,
`a_module_keeps_the_setting_that_the_function_imported_it_with`, `a_module_keeps_the_variable_that_the_function_imported_it_with`,
`a_function_may_import_from_a_folder_that_it_puts_on_the_path_for_a_while`, `a_module_that_the_trial_imports_shares_no_table_with_a_stand_in`.
Siblings are in `tests/shipping/test_trials.py`.
