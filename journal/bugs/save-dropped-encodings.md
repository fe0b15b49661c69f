# A save dropped the names of an enumerated variable, and other encodings

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A NetCDF file's enumerated variable was saved, loaded and written again, and had only numbers. An encoding such as `dtype=int` was dropped in silence too, and a `DataTree` with only a root was saved as a dict.

## Cause

Only a dtype's `str` was kept, and not its metadata. Any encoding that JSON could not hold was left out. A tree was refused only if it had coordinates, attributes or children.

## Fix

A dataset keeps the metadata of its variables' dtypes and of those in its encodings, and Python's types. An encoding that decides a later file's values is kept, or the save is refused. Advice such as a compressor object is still left out, since every opened Zarr store has some. Any tree is refused.

## Cost

None in time. Saves of earlier releases load as before.

## Tests

`tests/io/store/test_dataset_round_trips.py`: `test_an_enumerated_variable_keeps_its_names`, `test_what_cannot_be_encoded_is_refused`, and `test_random_datasets_come_back`, which also passed on 150 seeds.
