# A folder that was once served hid a later save of 444eece

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Stand-in disks had been served, and 444eece then saved to them as a folder. After the upgrade a load gave the version before.

## Cause

Such a folder now has namespaces, and a person's own name came before the common one, under which 444eece had saved.

## Fix

In such a folder a name stands for the common one if that is the same person's, and later. Removing it removes both.

## Cost

One more read for each load there.

## Tests

- `tests/io/store/cases_caches_and_upgrades.py`: `last_save_of_444eece_loads_from_a_folder_that_was_once_served`
