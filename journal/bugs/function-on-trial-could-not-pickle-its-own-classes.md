# A function on trial could not pickle an object of a module that it imports

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P40. `pickle` raised, or `isinstance` was false for an unpickled model. It came in with [the stand-ins for a trial's imports](trial-leaves-made-up-data-in-a-module-that-the-function-imports.md): the copy got the stand-in's class, while `pickle` found the real one in `sys.modules`.

## The fix

While a function that imports a module of the user's is tried, the real modules give the trial's thread, and no other, those of their stand-ins' attributes that were sent (`trial_imports.forward`). An assignment reaches both.
A module with a class of its own is left alone. A signal's handler that runs in that thread meanwhile also reads the copies, if it goes through the module's attributes.

## Tests

`tests/shipping/cases_trials.py`: `function_on_trial_may_pickle_an_object_of_a_module_that_it_imports`.
Siblings are in `tests/shipping/test_trials.py`.
