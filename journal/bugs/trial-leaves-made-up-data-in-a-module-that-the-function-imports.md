# Trial leaves made up data in a module that the function imports

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1, P40. The function imports the user's module inside its body, and has no dtype=.

Cause: on trial, `Snapshot._enter` returns before the stand-ins are put in `sys.modules`, so the
copy gets the script's real module. What that remembers goes to the workers with the next call.

## The fix

During a trial, the copy's `import` statements and `importlib.import_module` give the stand-ins (`shipping/trial_imports.py`). Putting those in `sys.modules` would have handed them to the script's other threads, and a notebook always has some.
A function can still reach the real module by `vars(sys.modules[name])`. So if what was sent of the real modules has changed during the trial, the call raises, and says to reload the module and give a dtype.
That costs two digests, for a function that may import a module of the user's. Comparing whole snapshots did not work: a trial changes the filters of warnings, which are part of one.

## Tests

`tests/shipping/cases_side_effects.py`: `trial_leaves_made_up_data_in_a_module_that_the_function_imports`.
Siblings are in `tests/shipping/test_trials.py`, and `trial_that_reaches_the_real_module_raises_in_a_plain_script` is in `cases_trials.py`.
