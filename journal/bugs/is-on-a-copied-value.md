# `is` on a string is true in the script and false on a worker

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/shipping-again.md).

## How it showed

A function had `how=package.AUTO` as a default, and the package tested `how is AUTO`, where `AUTO` was `"auto"`. Workers took the other branch, as they did at 212931b.
So they did for `"<auto>"`, a tuple, a number or `object()`, for `limit is np.inf`, for an option after `set_mode(AUTO)`, and for the script's own `fill is FILL`.

## Cause

A pickle copies a value. It does not note that Python had interned a string, nor that two numbers were one object.

## Fix

A string that is one word, and is interned on the driver, is interned on the worker too.

Anything else that the function holds is looked for among the globals of the modules that it uses, and one level inside those that their code names (`ops/shipping/constants.py`).
Sending it by name alone would not do: equal constants are often one object by accident, and the name may hold something else on a worker, as a version or a path does. So the copy
goes too, and a worker takes its own object only if that pickles to the same bytes. No value can change by this.

A worker may be left with the copy: the script has changed the list, or the array passes 1 MiB, or the set has another order there. If code tests for that name by `is`, the function is
then refused. A global that the code which is reached assigns to is a cache, as in `if grid is not _last_grid`, and does not count.

In `mode is AUTO` only the second name counts, as an option that the script had set was at first taken for a constant, and refused.

A constant that has members of its own, such as a list of objects, stays a copy unless code tests for it by `is`. At first a worker took its own list, and the function's copy of a member was not in that.

An option that is set to a bare `object()` cannot be sent. If one is met under two names, the function is [tried on made-up data](options-set-at-import.md), and refused if that shows it.

An option that is set to its package's own list, dict, set or small array is the worker's own of those too, if that has the same contents (`_Value.homes` in `ops/shipping/settings.py`).
If the constant has been changed, or is an item of the options, and code tests for it by `is`, the function is tried on made-up data. See also [the other way round](option-changed-its-default.md).

If the user's own code uses `is`, a number that the function holds twice stays one object.

A constant that is named in capitals also counts if it is on the left, as in `AUTO is self.mode`, or is tested through a local variable. One that is tested as `Grid.Edges.Kinds.OPEN` is found up to three levels down.
Other names do not count there, as they may be options.

What is left is such a copy, if it is tested in a helper that is passed both sides, or by a package whose code is not followed. So is a constant that lies deeper, or deep within dicts, or has no name in capitals.
We tried refusing the copy of any named constant if the code that is reached has an `is` whose sides we cannot name. That refused a function which only held a package's large table, and is right today.
Taking the worker's own would lose the script's change if that is not among the settings that are sent, and even if it is, the function is unpickled before they are in place.
Following each value through a package's code would take an analysis of any program's data flow. More spellings would narrow this without closing it, so no fix is left to try.

An option that is set to a constant `slice` or `range` gets a copy of it too. If code tests for that constant by `is`, the function is tried on a sample, which shows only some of these.
The driver cannot refuse it outright, as a worker whose option is that constant already is right. 212931b was also wrong, as it sent neither.

## Cost

One byte for each interned word. From Python 3.12 an interned string is never freed, and the test interns those words of a function that were not yet.
A function that holds such a constant, be it only `np.pi`, is pickled twice. On a busy machine, pickling a small function went from about 3 ms to 6, and one with a list of 200,000 floats from 50 ms to 135.

## Tests

`tests/api/test_constants.py`. `tests/api/test_patches_and_aliases.py` ("a word"). `tests/api/cases_shipping.py`: `phrase_that_a_package_knows_by_its_identity_is_that_on_workers`, `option_that_is_set_to_a_bare_object_is_not_ignored`, `option_that_is_an_item_and_the_packages_own_list_is_not_ignored`,
`changed_list_that_a_package_tests_under_another_name_is_its_own`, `changed_list_on_the_left_of_is_is_the_packages_own`, `option_that_is_set_to_a_constant_range_is_tried_on_a_sample`, and as known bugs, `changed_list_that_a_package_passes_to_a_helper_is_its_own` and `option_that_is_set_to_a_constant_slice_is_that_constant`.

## How it was closed

[An undeclared package is refused](../declared-imports.md). A declared one's constant is the worker's own object if that is equal, as it is once `setup` has made the same change. The scenarios are in `tests/api/shipping/states_of_packages.py`.
