# Damage to spill during a sort fails the whole mesh

Kind: crash. State: open.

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

## What has been tried

No fix is in the library.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `damage_to_spill_during_a_sort_fails_the_whole_mesh`.
