# A named tuple that is replaced in a package did not reach the workers

Kind: wrong. State: fixed.

Found by the tester who wrote [this review](../readings/units-and-tables.md).

## How it showed

A script ran `package.constants = package.constants._replace(g=3.7)`. A function that read `constants.g` used 9.81 on the workers, with no error. 212931b has this too.
We tried 47 kinds of value, and 38 were lost in silence. Frozen dataclasses and plain frozen sets were not.

## Cause

`settings._within` compared the items only of a plain `tuple`. A subclass was taken for an object, whose attributes are compared, and it has none.
Objects of Python's, NumPy's or pandas's own classes were not compared at all. Neither led to a sample.

## Fix

The items of a package's subclass of `tuple` are described one by one (`ops/shipping/contents.py`), and so is the value of a subclass of `frozenset`, `str`, `bytes` or a number.
A worker whose own differ makes a new object, and keeps those of its items that are right, such as a sentinel. Ranges, slices, timestamps and time spans are sent as values.

Nothing of a tuple is sent if one item cannot be, or describes the process, since a path may say what the connection beside it has opened. Nor is a tuple of the standard library's or of psutil's, such as `sys.version_info`.
A package's own tuple that notes the number of processors is sent, as a plain number would be.

That [made right answers wrong](../readings/replaced-values.md). A worker was given the script's key of what a package had opened, beside its own connection. A new tuple also held a copy of a dict that code changed by another name, or was no longer the constant that `is` tests for.
So these are only tried on a sample: a value under a name or a constant key that the reached code assigns to, one that shares a collection with a global or with its owner, and one with an attribute that cannot be sent.
So is a constant in capitals that is tested by `is`. An option that is set to one, and that no such code assigns to, gets the worker's own.

## What is left

Other data is only tried on a sample, with [the limits of any sample](options-set-at-import.md). That is a subclass of `list`, `set` or `ndarray`, a set of objects, a deque, a `bytearray`, a view of a dict, a `partial`, a polynomial,
a quantity, a parsed time or URL, and the objects of pandas and xarray. So is a named tuple that is private and has no setter, or that holds what cannot be sent.
A named tuple, a range or a timestamp also stays behind if the reached code assigns to anything else of its name, as by `out["params"] = ...`, or if it holds an array that is a global too. 212931b was wrong there as well.
We did not send copies of those. A worker may have filled one for itself, and other objects may hold the one that it has.
An object of any other class of the standard library's, or of a package with known options, is still neither sent nor tried.

## Cost

A function that reaches such data is tried on a sample at each application. Of 43 functions that use real packages, all still ran, and only the one of xrft's was newly tried.

## Tests

`tests/api/test_replaced_values.py`. In `tests/api/cases_shipping.py`: `named_tuple_that_is_replaced_in_a_package_holds`, `other_data_that_is_replaced_in_a_package_is_tried_on_a_sample`,
and `series_that_is_replaced_in_a_package_holds` and `named_tuple_whose_name_is_also_a_key_holds`, which are expected to fail.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`.
