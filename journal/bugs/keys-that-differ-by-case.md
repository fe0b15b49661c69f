# Keys that differ only by case overwrote each other

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

`{"T": ..., "t": ...}` was saved to a file system that ignores case. The save returned and removed
the old version, and neither array loaded.

## Cause

Both arrays had one folder there.

## Fix

A disk is always told of such arrays together, by a save, a worker or a repair, and refuses them
unless it then lists a folder for each. A save goes around that disk, or is refused before it writes
a chunk. Escaping capitals would have renamed the arrays for Zarr's readers everywhere else.

## Cost

Such keys are refused on such a file system.

## Tests

`tests/io/store/cases_store.py`: `keys_that_differ_by_case_survive_a_file_system_that_folds_it`.
