# Dates can be moved in place by a timedelta index

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P12. Not a regression: a sibling of the fix to in-place operators. `dates += TimedeltaIndex`
raises RecursionError, as does +: pandas's __radd__ hands the sum back to our array.

## Fix

An in-place operator on times takes the values of pandas's or xarray's operand. For `+`, see [its sibling](dates-cannot-be-stacked-or-meet-an-index-of-pandas.md).

## Cost

None.

## Tests

`tests/integrations/cases_encodings_and_operands.py`: `dates_can_be_moved_in_place_by_a_timedelta_index`. The siblings are in `tests/api/test_numpys_ways.py`.
