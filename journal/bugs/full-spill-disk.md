# A full spill disk lets workers grow without bound

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

If the disk fills after the mesh has opened, workers reach 640 MiB under a limit of 64, and go on until they are killed.

## Cause

A stored array that could not be moved to disk stayed in memory, and the driver filled that room again. Besides, an upload, a sort, a gather or a mask
whose result the disk had refused was made whole in memory.

## Fix

The worker keeps such an array as *stranded*, and tries the move again with each batch. Meanwhile, a result that would take it 24 MiB past its limit goes
to the disk in that array's place, or else carries the disk's error. So the driver need not know. A result that replaces a stranded operand, as in `x += 1`,
is stranded in its turn, so that `x` is not lost; both are then in memory for the length of that step.

Sorts, gathers, masks and searches now forget what they write to a refused array, as exchanges did. A sort whose run has been refused sends zeros. Whatever
is written over a refused array carries its error, even if it was not computed from it.

## Cost

With a full disk, results that used to be made over the limit now raise `StoreError`. None otherwise.

## Tests

`tests/plan/cases_bounds.py`: `a_full_spill_disk_lets_workers_grow_without_bound`.
`tests/plan/test_limit.py`: `test_a_result_that_the_disk_refuses_is_not_made_in_memory`, `test_stranded_arrays_stay_usable_and_move_once_the_disk_has_room`.
