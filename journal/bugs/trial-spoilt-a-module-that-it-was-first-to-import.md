# A trial left made-up data in a module that it was the first to import

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1, P40. The function has no dtype, and imports a module of the user's that the script has not. That has no stand-in, so the trial filled the real one, which the next capture sent.

## The fix

The user's undeclared modules that the trial's thread has loaded are dropped, and imported anew if the trial succeeded (`trial_imports.renewing`). So such a module's top level runs twice. Only dropping them would have refused programs that are right today.

## Tests

`tests/shipping/cases_trials.py`: `trial_leaves_nothing_in_a_module_that_only_the_function_imports`.
Siblings are in `tests/shipping/test_trials.py`.
