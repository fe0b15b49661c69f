# `verify` passed a dataset whose Zarr metadata was damaged

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

One bit flipped in the units of a saved dataset's dates. `verify` and `repair` found nothing, and `xarray.open_zarr` gave dates that were a year late.

## Cause

Only the shape, the type and the codecs were compared with the manifest.

## Fix

A dataset's `zarr.json` is compared with all that the manifest would write there. It may have further attributes. Bare arrays have no labels, and earlier releases wrote their metadata in other forms, so they are checked as before.

## Cost

A listing makes each dataset's metadata again in memory, and reads no more than before. `repair` undoes a change that was made by hand to a saved attribute.

## Tests

`tests/io/store/test_dataset_round_trips.py`: `test_every_flipped_bit_that_changes_a_datasets_metadata_is_found` and `test_verify_finds_damaged_labels_but_allows_added_attributes`.
