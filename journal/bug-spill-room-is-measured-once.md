# A mesh that recovers while its spill disk is full never spills again

Kind: promise. State: open.

## How it showed

A worker is lost while something else has filled the spill disk, and the mesh recovers. The disk is then freed, but whatever needs spill is still refused.

## Cause

Each worker's share of the disk is measured as it starts, and never again.

## Fix

None yet. Keeping the larger of the old share and the new is wrong where the workers now share fewer machines: a clear refusal would become a disk that fills
in the middle of the recovery. The driver should ask again before it refuses, but it refuses while it is planning a batch, and cannot send another then.

## Cost

None.

## Tests

`tests/plan/cases_bounds.py`: `a_mesh_that_recovers_without_its_spill_disk_never_spills_again`, which is expected to fail.
