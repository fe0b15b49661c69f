# A file that was copied over as it was opened kept its old units, names and dates

Kind: wrong. State: fixed.

Found by a tester of the mends to opening files.

## How it showed

`cp` wrote a new version over a NetCDF 4 file while xarray opened it. The dataset had the new values beside the old attributes, so that 10 degrees Celsius read as 10 K.
It also kept the old strings, and the old dates of a variable that is not an index. The same change by a rename was refused. That broke P53. 212931b has it too.

## Cause

[The checks](replaced-while-opening.md) know for certain of a replacement only if another inode has the name. Otherwise the change is only "possible", and they compared less.
Attributes and strings were skipped. Dates were compared only if the stamp had changed, but that was taken after the copy, and xarray's handle answered from its cache.

## Fix

A possible change now gets the same comparisons as a certain one, in `xarray_files.Opened`. That means every file that has been written since the script began,
because we first hear of a file after xarray has described it. Such comparisons have [refused sound files](../readings/opening-checks.md) when two libraries read one file differently.
So `rereading` reads the file again with the library that xarray used, in the sandbox, where no cache can answer.
What cannot be read there, as when a writer holds HDF5's lock, counts against a file only if it has certainly been replaced.

Two relatives are fixed with it. A dataset of nothing but scalars was never compared. Nor was a NetCDF tree's group that had no lazy array, such as a root with only attributes.

## Limits

A new version that has grown or gained a variable is taken for an append, so of its attributes only the packing and the units must be the same.
After a copy, dates and names of fixed length are compared only up to 4 million to a variable.

## Cost

Only a file that has been written since the script began pays. For h5netcdf and SciPy, the sandbox now imports xarray, which took 0.6 s once.
SciPy reads all of a gzipped file again. Medians of five openings on a busy machine:

| File | Before | After |
|---|---|---|
| 20 arrays and 10 scalars, by netCDF4 | 0.15 s | 0.12 s |
| The same by h5netcdf | 0.20 s | 0.26 s |
| 300 scalars | 0.49 s | 0.70 s |
| A tree of 60 groups | 4.6 s | 2.9 s |

171 openings of new and sound files, by three engines and eight sets of options, were all accepted. They included Iris's samples, and files with odd attributes, strings and scalars.

A NetCDF file whose attributes are edited in place just as it is being opened, by anything but an append, is now refused, and must be opened again.

## Tests

`a_file_that_is_copied_over_as_it_is_opened_does_not_keep_its_old_units` and
`a_file_that_is_copied_over_as_it_is_opened_does_not_keep_its_old_dates` in `tests/io/formats/cases_opening.py`.
In `test_opening.py`, `test_nor_if_that_is_before_any_of_it_is_stamped` and the three tests after it.
