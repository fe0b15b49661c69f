# A folder that was declared new was taken for a copy

Kind: promise. State: fixed.

Found by a model developer, in the history's `full_disk`.

## How it showed

A server's mount was given up, and it refused to start even after `mkdir -p FOLDER/versions`, which its error had asked for.

## Cause

Any folder that was not blank counted as a copy under a missing mount.

## Fix

Only one that has a disk's files does.

## Tests

`tests/io/store/cases_copies_left_behind.py`: `server_starts_on_a_folder_that_is_declared_new_where_a_mount_was`.
