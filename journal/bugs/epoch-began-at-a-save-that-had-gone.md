# A successor began from a save that another mesh had replaced

Kind: promise. State: fixed.

Found by a model tester, in the record of seed 94104.

## How it showed

A successor failed with "its version has been replaced or removed", and everyone would have restarted. The record does not show the cause. A test that stages the one below ends in a restart too.

## Cause

A save is pinned only when the next epoch begins. If another mesh had saved over it by then, the pin was refused, and the epoch began all the same.

## Fix

The pins are taken first. If one is refused, the old epoch stays.

## Cost

None.

## Tests

`tests/driver/recovery/test_epochs.py`: `test_no_epoch_begins_at_a_save_that_another_mesh_has_replaced`.
