# The store deleted files that were in `--data` before it

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

A folder called `writers` in `--data` was emptied by the first save, and a file called `ballast` was
padded.

## Cause

The store took whatever had one of its names for its own.

## Fix

A folder that is not yet a disk is refused if it has any name that the store uses.

## Cost

That refusal.

## Tests

`tests/io/store/cases_store.py`: `data_folder_keeps_the_files_that_were_in_it`.
