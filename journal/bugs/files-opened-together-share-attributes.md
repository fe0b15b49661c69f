# Files that were opened together shared their attributes

Kind: wrong. State: fixed.

Found by a model tester of 444eece.

## How it showed

`preprocess=` converted one range once more for each file, and undecoded bounds had the first file's units.

## Cause

Each copy of the model got the model's own objects, among them attributes that xarray had derived.

## Fix

Attributes, encodings and small variables are copied deeply. A dataset that shows an attribute which is not stored is no model.

## Cost

Those copies, for each file.

## Tests

- `bounds_that_are_left_undecoded_keep_their_own_files_units`
- `preprocess_changes_each_files_attributes_once`
