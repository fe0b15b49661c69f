# A file that ends with strings keeps its old names if it is replaced as it is opened

Kind: wrong. State: open.

Found by a tester of the mends to opening files.

## How it shows

A NetCDF 4 file whose last variable, not counting indexes and scalars, holds strings of varying length is replaced while xarray opens it.
The dataset has the old ships' names beside the new temperatures. With the variables in the other order it is refused. That breaks P53. 212931b has it too.

## Cause

`checked_once_stamped` gives `_check_group` the backend of the last variable. xarray has already read such strings, so that is a NumPy array, and `_change_to` finds no file behind it.
So neither strings nor attributes are compared. Packing, units, numeric indexes and scalars still are.

## What a fix needs

None has been tried. *A fix is left to try:* `_check_group` would be given the backend of any variable of that group that still has one.

## Tests

`a_replaced_file_that_ends_with_strings_is_not_mixed_with_the_old` in `tests/io/formats/cases_opening.py`.
