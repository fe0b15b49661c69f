# Damage to spill during a sort fails the whole mesh

Kind: crash. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

K43. Pages of the spill files are overwritten while an array is being sorted. A worker dies,
and takes the mesh's other arrays with it.

P60: spill "raises `StoreError` only for the array that is damaged". It is rare: a failing disk.

Expected: `StoreError` or the right answer, and a sound mesh. Got: `MeshError`.

Cause: ops/sorting.py computes sizes and places from what it reads back, as in `_grouped`, and
raises `ValueError` or the like before ops/conservation.py `checked` has looked. Such a step may
not fault, so worker/executor.py `_whole` ends the worker. Other tasks with spilled scratch that
steers them may do the same.

## Fix

Nothing that is read back steers a sort unchecked. The members agree that their cuts are in order before any bucket is sent, and otherwise all raise together, which the executor turns into a fault of the result. A member that finds damage later notes it, and still sends as much as it had said. Places are kept within the line.

## Cost

One more small reduction for each line. Not timed.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `damage_to_spill_during_a_sort_fails_the_whole_mesh`.
