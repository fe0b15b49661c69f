# An appended noon is not stored as another day

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P121. Not a regression. A store's time is in whole days, xarray's default for midnights. Noon
of 3 January is appended beside our array, and reads back as 1 March. For NumPy's times xarray
warns and counts in hours (60), while the store keeps its units of days. Our own times raise.

## Fix

The kind: a stored variable keeps attributes that are not those by which the new numbers were encoded. `integrations/xarray/meanings.py` compares the two, and raises before anything is published.
That also covers regions, durations, `cftime`, and undecoded numbers from another origin or calendar.

NetCDF's `mode="a"` had four siblings. An old `scale_factor` or `add_offset` stayed over unpacked values. Gaps were written as a fill value that the variable does not have.
New units of time moved the stored bounds that inherit them. Those raise. And a square variable was written transposed, which is now put in the stored order.

To encode again as the file says was rejected: it would round values that the script asked to have stored whole.

## Cost

One more patch, which makes 80. A variable that is written over with another fill value is computed twice.

## Tests

`tests/integrations/cases_encodings_and_operands.py`: `an_appended_noon_is_not_stored_as_another_day`.
`tests/io/formats/test_meanings.py` has its siblings.

A model tester found three that the first fix missed, which are in `tests/io/formats/cases_appended_numbers.py` and now raise: a calendar that only one side names, the proleptic calendar from an epoch before 1583, and `_Unsigned`.
