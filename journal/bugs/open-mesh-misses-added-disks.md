# An open mesh could not save after machines were added to the store

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

After a `disks://` store grew from two machines to four, a mesh that was already open had no quorum,
for good.

## Cause

It asked the servers for their list once.

## Fix

It asks at the start of every operation, over the links that the operation then uses.

## Cost

One more round to the servers in each operation.

## Tests

`tests/io/store/cases_store.py`: `open_mesh_can_save_after_machines_are_added`.
