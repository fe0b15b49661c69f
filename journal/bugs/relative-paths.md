# Every run's folder gives the first run's data

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A loop changed into each run's folder and opened a file by its bare name, with a backend that keeps
the name as it is given.

## Cause

Workers resolved the name in their own working folder.

## Fix

`Watched` notes the driver's folder for any backend or store that may use a relative path, and reads
from there.

## Cost

Such stores, which include Icechunk's and reference file systems, are not read ahead.

## Tests

`each_folder_gives_its_own_file_whatever_the_backend` in `tests/driver/cases_whole_scripts.py`;
`test_a_store_with_a_relative_path_is_read_where_it_was_opened` in `tests/io/formats/test_stale.py`.
