# With xarray 2026.12, a replaced NetCDF file was unpacked by the old one's attributes

Kind: wrong. State: fixed.

Found by running the tests of sources on Python 3.13, before we listed that version's fingerprints. `make newest` had failed on the warning that it was untested.

## How it showed

A script has a NetCDF 4 file open. The file is replaced, and the script opens it again and chunks it. The mean was not the new file's.

## Cause

That version of xarray shares one handle among all the datasets that have a name open. So it described the old file, while we noted the version of the new one, which the workers read.

## The fix

The file's version is part of the key by which handles are shared. Turning the sharing off would also work, but would change more for datasets that are not ours.

## Tests

`test_a_replaced_netcdf_file_is_noticed_as_it_is_chunked` in `tests/io/formats/test_stale.py`, which `make newest` now runs.
