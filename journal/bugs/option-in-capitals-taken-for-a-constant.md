# An option that is named in capitals is taken for a constant

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/openings-and-buffers.md).

## How it showed

A package has `if LEVELS is _unset`. The script set `package.LEVELS = levels`, and its function also used `levels`. It was refused, and told to write `package.LEVELS`. It was right at e7555b1, and wrong at 212931b.

## Cause

A name in capitals now [counts as a constant on the left of `is` too](is-on-a-copied-value.md), and a worker has another value under that name.

## Fix

None. `LEVELS is _unset` and `AUTO is _mode` look alike, and to let the second pass gives a wrong answer.

## Cost

None.

## Tests

`tests/api/cases_shipping.py`: `function_may_hold_the_value_of_an_option_that_is_named_in_capitals`, which is expected to fail.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`.
