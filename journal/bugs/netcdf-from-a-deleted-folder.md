# `to_netcdf` failed if the script's working folder had been deleted

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/small-fixes.md).

## How it showed

It raised `FileNotFoundError` even for an absolute path, where 212931b wrote the file.

## Cause

The check for planted links called `getcwd` for every path.

## Fix

It asks `working_folder.current`, as reading does.

## Cost

None.

## Tests

`tests/io/formats/test_failed_writes.py`: `test_netcdf_is_written_from_a_folder_that_has_been_deleted`.
