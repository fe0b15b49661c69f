# Opening a `file://` or `disks://` store waited on a hung mount

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

A job never ended if the folder of its `file://` store hung as it opened, or the home folder with its credentials.

## Cause

`open_store` and `Standalone` looked at those with no limit.

## Fix

Both go through `unless_hung`, and raise `StoreError`.

## Tests

`tests/io/store/cases_copies_left_behind.py`: `mesh_ends_though_the_folder_of_its_file_url_hangs` and `mesh_on_machines_own_disks_ends_though_the_home_folder_hangs` (long).
