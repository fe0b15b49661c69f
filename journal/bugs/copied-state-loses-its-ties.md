# A worker's copy of a package's state loses its ties to other state

Kind: wrong. State: fixed.

Found by the tester who wrote [this review](../readings/replaced-values.md).

## How it showed

A package has `both = options, 1`, changes `options` and reads `both[0]`. Once the script had called it, a worker's answer used the script's old entry, with no error. e7555b1 does the same, and 212931b was right.

## Cause

Where a worker's plain data differ from the script's, it is given a copy (`_replacing` in `ops/shipping/settings.py`). Whatever was tied to its own data is not tied to the copy.

## Fix

A function is tried on a sample if such data hold a global collection that the reached code changes. A named tuple that holds one [is not replaced](named-tuple-not-sent.md).

It is also tried if two of the package's arrays share memory, or a list is as long as one beside it that stays behind, as a list of connections does. So it is if a tuple holds a temporary folder,
a collection of its owner's, or the number of an open file where code uses descriptors (`_doubt_if_tied` and `_tied_to_lost`). The named tuples among these were right at e7555b1, which sent none.

A number that says "open" or "loaded" was sent alone if only a getter or another module's class assigned it. A worker then raised, or used its empty table. e7555b1 does the same, and 212931b was right.
A worker whose number differs now refuses the function, if that number alone guards the loading, and the function can set it to nothing else (`says_loaded` in `ops/shipping/guards.py`).
If the number is merely written together with something beside it that stays behind, the function is tried on a sample.

## What is left

The sample has [the limits of any sample](options-set-at-import.md). A worker that raises on it is let pass, and then raises on the real data.
A key that says what a package has worked out can still be sent without the result, if it is a plain tuple or begins as `None`. That is tried on a sample, as at e7555b1.
A number that says "loaded" is still sent alone to a function that may also reset it, as by `close()`. To refuse that would stop one that closes first and loads again, which is right.
To leave all such data behind would lose the script's settings in silence. To try every function that reaches any would cost each application some 0.4 s.

## Cost

Such a function is tried on a sample at each application. Of 69 functions of real packages that ran before, these checks and those for [lists](reordered-list-not-sent.md) and [Numba](packages-numba-constant.md) refused none, and only one of PyYAML's is newly tried.
A function whose getter has loaded a table in the script is refused, where 212931b ran it. So is one that names such a getter and never calls it.

## Tests

In `tests/api/cases_shipping.py`: `copy_of_a_dict_that_a_package_changes_is_tried_on_a_sample`, `array_of_which_a_package_keeps_a_view_is_tried_on_a_sample`, `tuple_that_holds_its_owners_list_is_tried_on_a_sample`,
`list_that_gives_the_order_of_connections_is_tried_on_a_sample`, `tuple_that_holds_a_temporary_folder_is_tried_on_a_sample`, `descriptor_within_a_named_tuple_is_tried_on_a_sample`,
`number_by_which_a_getter_says_loaded_is_not_sent_alone`, `table_that_a_getter_has_loaded_on_workers_too_is_used` and `table_that_the_function_loads_again_is_used`.
Expected to fail: `dict_that_a_package_holds_twice_stays_one`, `number_that_says_loaded_is_not_sent_alone_to_a_function_that_closes` and `function_that_never_calls_a_getter_that_has_loaded_runs`.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`.
