# No store could be begun on btrfs

Kind: crash. State: fixed.

Found by a model tester.

## How it showed

`sk.init_store` tried for 20 s, and raised "the disk is stuck".

## Cause

A writer takes its turn by making a folder, and then listing the folder above. btrfs lists only what was there when the descriptor was opened, so the writer never saw its own.

## Fix

Each listing opens the folder again. That takes the place of the opening which was done for NFS, and so costs nothing.

## Tests

`tests/io/store/cases_file_systems.py`: `store_works_on_btrfs`. It is skipped where `mkfs.btrfs` is missing.
