# A delayed NetCDF write fills a file that another writer has put in its template's place

Kind: lost. State: partly fixed.

Found by a developer, in the course of fixing other bugs.

## How it showed

A script made a template with `compute=False`. Plain xarray then wrote another year to that path, and returned. The delayed write returned too, and left its own values under the other year's dates.

## Cause

A template is known by its inode's number. If xarray has closed it, as it does under a Dask `Client` or with over 128 files open, and it is deleted, the next file can be given that number.
And the libraries of NetCDF write over a file by emptying it, which keeps the inode. HDF5 refuses that while the template is open, but NetCDF 3 has no lock.

## Fix

The template is held by a descriptor until it is filled, so no file made on this machine gets its number. Skerry's own writes, and any that rename, were always noticed.

A file that is emptied and written again is still filled. To refuse every template that has changed was tried, and it refused a second group's delayed write, which joins the first's file.
It would refuse a plain append too. A mark within the file would stay in the user's data. A comparison of coordinates would tell some, but the script's stale handle must first be closed,
and SciPy's then writes the whole template over the other file. That was not tried.

## Cost

One more descriptor for each template, until it is filled.

## Tests

`tests/io/formats/test_leftovers.py`: `test_a_file_is_not_taken_for_the_template_whose_number_it_has_been_given`.
`tests/io/formats/cases_writes.py`: `a_delayed_write_does_not_fill_a_netcdf_file_that_was_written_over_its_template`, which is expected to fail.
