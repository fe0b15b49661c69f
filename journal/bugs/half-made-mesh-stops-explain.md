# A mesh that had failed to open stopped every explanation

Kind: crash. State: fixed.

Found by two tests that failed by their order.

## How it showed

`explain` raised `AttributeError` for `_store`, in two tests that passed alone.

## Cause

The sandbox turns every live mesh into a dry run. A traceback still held one whose `store=` had been refused.

## Fix

Such a mesh is passed over.

## Tests

`test_a_mesh_that_failed_to_open_does_not_stop_an_explanation`.
