# A file that a function opens in C changes between two reads that share no element

Kind: wrong. State: open.

Found by the author of the checksums, and given its case in [the reading of the audit](../readings/audit.md).

## How it showed

A function added a number from a NetCDF file to the rows above 1,000 of an array that was not stored. Row 5 was read, the file was changed, and row 1,500 came from the new file.
No element ever has two values, but the array mixes two versions of the file. 1df7273 refused the second read, as its workers watched a function's files.

## Cause

Checksums compare only elements that are computed twice. One earlier block is audited again at each read, which notices only a change that matters to that block.
Versions are kept only of the files that an audited block opens through Python, and netCDF4 opens its own in C.
`persist()` on the result makes it right.

## What has been narrowed

The wrappers by which a dry run hears of netCDF4's and h5py's files now raise Python's own audit event, so the audit hears of them too. That closed the case above, which is now
`test_so_they_do_if_the_file_is_opened_in_c`. Other C libraries are left, and so are files that only unaudited blocks open. The failing case now uses Arrow's reader.

## Tests

Expected to fail, in `tests/api/cases_shipping.py`: `file_opened_in_c_that_changes_between_reads_of_other_elements_is_noticed`.
