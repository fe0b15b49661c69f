# `generic_filter` left made-up data in the user's function

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1, P40. A function that remembers what it has seen gave results made from ones. `skerry.scipy` tried the script's own function, and captured it afterwards.

## The fix

Every trial of `skerry.scipy` goes through `scipy/_lines.py`, which now tries a copy of a call that has a user's function among its arguments. That costs such a call one more capture.

## Tests

`tests/shipping/cases_trials.py`: `generic_filter_leaves_no_made_up_data_in_its_function`.
Siblings are in `tests/shipping/test_trials.py`.
