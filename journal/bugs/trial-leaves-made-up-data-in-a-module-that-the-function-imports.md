# Trial leaves made up data in a module that the function imports

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1, P40. The function imports the user's module inside its body, and has no dtype=.

Cause: on trial, `Snapshot._enter` returns before the stand-ins are put in `sys.modules`, so the
copy gets the script's real module. What that remembers goes to the workers with the next call.

## What has been tried

No fix is in the library.

## Tests

`tests/shipping/cases_side_effects.py`: `trial_leaves_made_up_data_in_a_module_that_the_function_imports`.
