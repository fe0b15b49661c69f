# A missing value beyond the stored type forbids no number

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P41, P121. REGRESSION. With attrs missing_value=1e20 (or -999 beside int8), a variable stored
as integers is refused if it holds 0 (or 25) "as that is its fill value". xarray writes it and
reads it back rightly. `encoding._gap` wraps the attribute into the stored type, which xarray
does only to those in the encoding.

## Fix

A `missing_value` among the attributes counts only if the stored type has that number. Trials with plain xarray, on three NetCDF engines and both Zarr formats,
showed that it alone is never cast. `_FillValue` among the attributes is wrapped by three of the five, so that still counts.

## Tests

`tests/integrations/cases_encodings_and_operands.py`: `a_missing_value_beyond_the_stored_type_forbids_no_number`.
`tests/io/formats/test_meanings.py` has its siblings.
