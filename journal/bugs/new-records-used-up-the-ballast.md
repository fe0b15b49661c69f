# New records used up the room that `rm` needs

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

On disks that something else had filled, `rm` failed after two dozen refused saves, or nine shares.

## Cause

Each new record kept a block of the ballast for good.

## Fix

Half of the ballast is put by again before a new record is written.

## Tests

`tests/tools/cli/cases_stores.py`: `rm_works_on_full_disks_after_a_few_names_have_been_shared` and `rm_works_on_full_disks_after_saves_of_many_new_names_have_been_refused`.
