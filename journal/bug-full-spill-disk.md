# A full spill disk lets workers grow without bound

Kind: promise. State: open.

## How it showed

If the disk fills after the mesh has opened, workers reach 640 MiB under a limit of 64, and go on until they are killed.

## Cause

A stored array that cannot be moved to disk stays in memory, and the driver is not told. It fills that room again.

## Fix

None has been tried yet, as lost data and wrong answers came first. The results that needed the room should carry the error, and the driver must learn where the array is.

## Cost

None yet.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `a_full_spill_disk_lets_workers_grow_without_bound`.
