# Beginning a store raced with its change into stand-in disks

Kind: promise. State: fixed.

Found by a model tester, before any release had it.

## How it showed

Two scripts called `sk.init_store` in a loop on a new folder, while a third opened a mesh of two machines there.
Both raised "Open the mesh again" in 10 rounds of 10. In 1 round of 20 the folder became plain again, and the mesh's save was refused. No save was lost.

## Cause

The call chose the folder's kind first, and raised if that had changed. And the folder was empty for a moment between its two kinds.

## Fix

The call is content with a store of the other kind. The stand-in disks' folders are made before the unused store is removed. 25 rounds then gave no error.

## Tests

`tests/io/store/test_beginning.py`: `test_a_store_may_become_stand_in_disks_while_another_script_begins_it_again`
and `test_a_script_begins_no_plain_store_in_one_that_is_becoming_stand_in_disks`.
