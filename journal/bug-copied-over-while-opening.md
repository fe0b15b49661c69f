# A file that is copied over as it is opened keeps its old units, names and dates

Kind: wrong. State: open.

Found by a tester of the mends to opening files.

## How it shows

`cp` writes a new version over a NetCDF 4 file while xarray opens it. The dataset has the new values beside the old attributes, so that 10 degrees Celsius reads as 10 K.
It also keeps the old strings, and the old dates of a variable that is not an index. The same change by a rename is refused. That breaks P53. 212931b has it too.

## Cause

[The checks](bug-replaced-while-opening.md) know for certain of a replacement only if another inode has the name. Otherwise the change is only "possible", and they compare less.

- `_check_group` and `_has_units_of` are skipped.
- xarray has read the ends of each variable of dates, so its handle seems to answer `OnDriver` from a cache. The stamp is taken after the copy,
  so `OnDriver.check_is_current` sees no change, and compares nothing.

## What a fix needs

None has been tried. *A fix is left to try:* make those comparisons for a possible change too. That would apply them to every file that has been written since the script began,
where such comparisons have [refused sound files](reading-opening-checks.md) before. A stamp that was taken before xarray opened the file would avoid that.

## Tests

`a_file_that_is_copied_over_as_it_is_opened_does_not_keep_its_old_units` and
`a_file_that_is_copied_over_as_it_is_opened_does_not_keep_its_old_dates` in `tests/io/formats/cases_opening.py`.
