# One Ctrl-C in a hundred was lost in a loop of NumPy's functions

Kind: promise. State: fixed.

Found by a tester of the core.

## How it showed

Of 1,500 real interruptions of a loop of `np.empty_like(x)`, 17 were lost, and NumPy could then gather the array to run its own function. 212931b loses them too.

## Cause

`__array_function__` was [a descriptor written in Python](../patches-on-request.md), so a signal's handler could run in it. NumPy clears any error from that look-up.

## Fix

It is a property that can be called. NumPy looks on the class, where a property runs no Python. xarray looks on the array, and is noticed as before.
Pint looks on the class too, so it is now noticed by its search for `_magnitude`. None of 1,500 was then lost.

## Cost

None.

## Tests

`tests/api/cases_values.py`: `no_signal_can_land_while_numpy_looks_for_the_array_function`.
`test_xarray_is_adjusted_if_it_first_meets_us_inside_a_quantity` could no longer fail, since a dry run adjusts xarray anyway. It now has a real mesh.
