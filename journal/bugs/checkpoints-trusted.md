# A released mesh loses its arrays with a checkpoint that was removed or damaged

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

`skerry store rm` of a live mesh's checkpoint took its only copy. A second `release()` ended the
workers though the old checkpoint had a damaged chunk.

## Cause

Checkpoints were not pinned, and a release trusted the driver's notes.

## Fix

Each checkpoint is pinned, as a load is. A release first reads back every checkpoint and pinned
version that a live array relies on, and checkpoints again what fails. A value with no lineage whose
checkpoint fails now always keeps the workers.

## Cost

A release reads all that it had stored earlier, once. Each checkpoint makes a pin.

## Tests

`clearing_checkpoints_spares_a_released_mesh` and
`release_keeps_an_array_whose_checkpoint_is_damaged` in `tests/io/cases_disks.py`;
`test_a_release_keeps_a_loaded_array_whose_save_is_damaged` in `tests/io/formats/test_persist.py`.
