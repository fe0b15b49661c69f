# The first and last rows were swapped on a long mesh axis

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

On a mesh axis of over 64 workers, `y[-1] - y[0]` used each row's offset for the other, if the offsets came from a file and lay on one worker.

## Cause

A region that touches both ends of a dimension had its two intervals reversed, so that the halo of a roll stays one shift. Selections
got the same order when one worker held the whole dimension. An `Exchange` is told where each interval lies, but a `TreeGather` is not.

## Fix

Only `Widening`, which serves halos, reverses intervals. A selection's regions always ascend. The length from which a tree is used is now
`Policy.long_axis`, and a third of the small random programs of every kind lower it to 1.

## Cost

None.

## Tests

`tests/driver/cases_core.py`: `first_and_last_rows_are_swapped_on_a_long_mesh_axis`.
`tests/driver/passes/test_selections.py`: `test_both_ends_of_what_one_worker_holds_keep_their_order`.
`tests/programs/test_random_programs.py`: `test_programs_reach_the_paths_for_long_mesh_axes`.
