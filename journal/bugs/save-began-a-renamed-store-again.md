# A running save began a renamed store again

Kind: lost. State: fixed.

Found by a tester of the fixes to the store.

## How it showed

A store's folder was renamed while a save was running. The save returned, with a warning about the roster, and the mesh then said that nothing was saved under the store's other names.
Once the folder was put back, a load gave the older version. A rename just before the save was refused, as it should be.

## Cause

To [tell a rename from a deletion](unmounted-store-taken-for-new.md), a mesh looked for the store under another name in the nearest folder that was left on its path.
But a save's lease and chunks make the missing folders again, so it looked in one of those, and found nothing. The chunks then passed for a store that had [lost its roster](purged-roster.md).

## Fix

A `Site` notes the inode of every folder on the path. The search is made in the nearest one that is still the same folder.
What it finds must have a roster, since a deleted folder's inode is reused. Without that, a store that was deleted and begun again was now and then refused.

## Cost

The refused save leaves a folder under the old name, which must be removed before the store is moved back.

## Tests

`tests/io/store/test_surroundings.py`: `test_a_save_does_not_begin_a_store_that_is_renamed_under_it`, and the test of a folder that has a deleted store's inode.
