# Ctrl-C at the end of a save left its array with no way back

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A job loaded its state, worked on it, and saved it under the same name. Ctrl-C landed as the save ended. After the next lost worker, the mesh could not be recovered.

## Cause

`Lineage.cut` forgot the operands and the old sources, and only then added the new source. To free a long lineage takes milliseconds, and nothing held signals back.

## Fix

`Lineage.give_up` is now the only function that takes a way back from a value. It adds the new sources first, with signals held back, and takes nothing from a value that would be left with no way that lasts.

## Cost

None that could be measured.

## Tests

`ctrl_c_as_a_save_frees_the_lineage_leaves_the_save_as_the_way_back` in `tests/driver/recovery/cases_ways_back.py`, and `tests/driver/recovery/cases_way_back_sweeps.py`.
