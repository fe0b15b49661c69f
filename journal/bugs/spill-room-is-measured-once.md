# A mesh that recovers while its spill disk is full never spills again

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/limit-design.md).

## How it showed

A worker is lost while something else has filled the spill disk, and the mesh recovers. The disk is then freed, but whatever needs spill is still refused.

## Cause

Each worker's share of the disk is measured as it starts, and never again.

## Fix

A recovery keeps the earlier share if that is larger, as a mesh that had not failed would. If more workers now share a machine, the earlier share is divided among them first.

## Cost

If the disk is still full, or the new machines have smaller ones, the result that has no room raises `StoreError`, where the work used to be refused beforehand.

## Tests

`tests/plan/cases_bounds.py`: `a_mesh_that_recovers_without_its_spill_disk_never_spills_again`.
