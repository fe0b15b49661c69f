# Dates can be moved in place by a timedelta index

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P12. Not a regression: a sibling of the fix to in-place operators. `dates += TimedeltaIndex`
raises RecursionError, as does +: pandas's __radd__ hands the sum back to our array.

## What has been tried

No fix is in the library.

## Tests

`tests/integrations/cases_encodings_and_operands.py`: `dates_can_be_moved_in_place_by_a_timedelta_index`.
