# A save returned though `rm` had removed it

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

Somebody removed a name while a job was saving it. The save returned, and nothing was saved.

## Cause

A removal counted as a later save.

## Fix

The save raises `StoreError`.

## Tests

- `tests/io/store/cases_commits.py`: `save_returns_though_rm_has_removed_it`
- `tests/io/store/test_one_store.py`: `test_a_removal_still_takes_a_save_that_is_being_written`
