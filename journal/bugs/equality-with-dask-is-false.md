# `==` with one of Dask's arrays was False everywhere

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

One store was opened with Skerry and with Dask. `==` found none of its elements equal, and xarray's `equals` said False. So did `==` with a sparse matrix. 212931b does the same.

## Cause

Each side left the comparison to the other, and Python then compares identities.

## Fix

Dask's arrays are compared as the other operators take them. Any other array that does not answer for itself raises `TypeError`.
xarray's `equals` takes that for a difference, as it did for an array of numbers that are held as objects. Those are now compared as numbers.

Objects that no one dtype was known to hold, such as integers of 2**63 or more beside smaller ones, were still refused, so `equals` said False though they were equal.
They are now first cast to the array's own dtype, where that changes none of them. If it changes one, the arrays do differ.
So a comparison that `test_a_large_integer_is_not_rounded_to_equal_an_object` expected to raise now has the exact answer, and the test requires that answer.

## Cost

None.

## Tests

`tests/api/test_comparing_with_others.py`: `test_equality_with_dasks_arrays_goes_by_their_elements` and `test_equality_with_an_array_that_neither_side_knows_raises`, and `test_numbers_that_are_held_as_objects_are_compared_as_numbers`.
`test_objects_that_fit_our_own_dtype_are_compared_in_it`, there too. In `tests/api/cases_values.py`: `large_integers_that_are_held_as_objects_equal_their_own_values`.
