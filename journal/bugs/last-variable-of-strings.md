# A file that ends with strings kept its old names if it was replaced as it was opened

Kind: wrong. State: fixed.

Found by a tester of the mends to opening files.

## How it showed

A NetCDF 4 file whose last variable, not counting indexes and scalars, held strings of varying length was replaced while xarray opened it.
The dataset had the old ships' names beside the new temperatures. With the variables in the other order it was refused. That broke P53. 212931b has it too.

## Cause

`checked_once_stamped` gave `_check_group` the backend of the last variable. xarray has already read such strings, so that was a NumPy array, with no file behind it.
So neither strings nor attributes were compared.

## Fix

The file is found by way of any variable that still has a backend.

## Cost

Such a file is now checked as any other is.

## Tests

`a_replaced_file_that_ends_with_strings_is_not_mixed_with_the_old` in `tests/io/formats/cases_opening.py`.
