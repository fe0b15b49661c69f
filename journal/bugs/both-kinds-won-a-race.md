# Both kinds of store could win the race to found one

Kind: promise. State: fixed.

Found by `test_only_one_kind_wins_a_race_to_found_a_store`, which failed once on a busy machine.

## How it showed

A plain store and one of stand-in disks were founded in one folder at once, and neither was refused. e7555b1 has the same code.

## Cause

The stand-ins were listed before their folders were made, and the file that announces them was sought after it had been removed. So the folder seemed to be no store.

## Fix

They are listed again before that is concluded.

## Cost

One more listing of a folder that is no store yet.

## Tests

`tests/io/store/test_one_store.py`: `test_stand_ins_that_are_made_during_a_look_are_seen`.
