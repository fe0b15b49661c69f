# A slow link is taken for a mesh that is stuck

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

A function of 32 MB went to two machines at 16 Mbit/s, and the mesh failed with "no rank has made progress".

## Cause

Only the workers' progress counted, and they are idle until a batch has arrived.

## Fix

A message on the control tree that has grown since the last tick counts as progress, in either direction.

## Cost

None.

## Tests

tests/driver/recovery/cases_hangs.py: `slow_link_is_taken_for_a_mesh_that_is_stuck`.
