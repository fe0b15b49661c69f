# A worker's copy of a package's state loses its ties to other state

Kind: wrong. State: partly fixed.

Found by the tester who wrote [this review](reading-replaced-values.md).

## How it showed

A package has `both = options, 1`, changes `options` and reads `both[0]`. Once the script had called it, a worker's answer used the script's old entry, with no error. e7555b1 does the same, and 212931b was right.

## Cause

Where a worker's plain data differ from the script's, it is given a copy (`_replacing` in `ops/shipping/settings.py`). Whatever was tied to its own data is not tied to the copy.

## Fix

A function is tried on a sample if such data hold a global collection that the reached code changes. A named tuple that holds one [is not replaced](bug-named-tuple-not-sent.md).

## What is left

The sample has [the limits of any sample](bug-options-set-at-import.md). These were wrong or raised, with a plain tuple or a named one, and are not tried:
an array of which the package keeps a view, and a list that was made from a set and lies beside a list of connections in the same order.
So was a plain tuple that holds a temporary folder or a list of its owner's, and a named tuple with a descriptor under a name that does not say so. The named tuples were right at e7555b1, which sent none.
A key that says what a package has worked out can still be sent without the result, if it is a plain tuple or begins as `None`. That is tried on a sample, as at e7555b1.
A number that says "open" or "loaded" is sent alone if only a getter or another module's class assigns it. A worker then raises, or uses its empty table if the sample does not show that. e7555b1 does the same, and 212931b was right.
To leave all such data behind would lose the script's settings in silence. To try every function that reaches any would cost each application some 0.4 s.

## Cost

Such a function is tried on a sample at each application.

## Tests

In `tests/api/cases_shipping.py`: `copy_of_a_dict_that_a_package_changes_is_tried_on_a_sample`, and `dict_that_a_package_holds_twice_stays_one` and `number_by_which_a_getter_says_loaded_is_not_sent_alone`, which are expected to fail.
