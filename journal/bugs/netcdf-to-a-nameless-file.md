# A NetCDF write to a temporary file's descriptor went to another file

Kind: lost. State: fixed.

Found by the tester who wrote [this review](../readings/netcdf-fixes.md).

## How it showed

A script wrote to `/proc/self/fd/N` of a `TemporaryFile`, or of a file in memory. The call returned, that file was empty, and the data was in a new one whose name ended in `(deleted)`.

## Cause

We follow a path's links ourselves, and took the text of that one for a name. A write with `compute=False` began to do so with [the guard against swapped links](netcdf-opened-by-name.md).

## Fix

`io/formats/file_drafts.py`. Such a path is left to xarray, as a file object is. It has no name at which a link could be put.

A second tester reached the same file by a link to that path, and by `/proc/thread-self`. `destination_of` now refuses those, as a link cannot safely be left to xarray.

## Cost

Such a file has no draft, so a write that fails leaves it half written.

## Tests

`tests/io/formats/cases_writes.py`: `a_file_that_has_no_name_is_written_through_its_descriptor` and `a_link_to_a_file_that_has_no_name_is_refused`.
