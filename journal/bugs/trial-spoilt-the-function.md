# The trial of dtypes left made-up data in the user's function

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

A filter kept a window of length 1 from the trial, and the workers used it. Apart from that, integers over 2**53 were rounded to a guessed float64.

## Cause

The trial called the user's own object, before the capture. And NumPy calls that cast safe.

## Fix

The function is captured first, and the trial calls a copy. A fork would isolate more, but can hang in a script with threads. A guessed float must give the integers back. The cost is that Numba compiles once more in the script.

## Tests

`made_up_data_of_the_trial_ends_up_in_the_result`, `large_integers_are_rounded_to_a_guessed_float`, `tests/shipping/test_trials.py`.
