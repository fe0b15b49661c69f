# An appended noon is not stored as another day

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P121. Not a regression. A store's time is in whole days, xarray's default for midnights. Noon
of 3 January is appended beside our array, and reads back as 1 March. For NumPy's times xarray
warns and counts in hours (60), while the store keeps its units of days. Our own times raise.

## What has been tried

No fix is in the library.

## Tests

`tests/integrations/cases_encodings_and_operands.py`: `an_appended_noon_is_not_stored_as_another_day`.
