# `verify` passed bad headers, and records with too few copies

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

It said "ok" of a header by which Zarr read zeros, of a save of three copies with two manifests, and of a store in which only one disk knew of a removal.

## Cause

It compared only the shape, chunks and dtype of a header. It used the store's number of copies for every save, and looked only at names that have arrays.

## Fix

It checks the keys' encoding and the codecs too, and uses each save's own number. It offers a removal to the voters that lack it, and fails if too few then have it.

## Tests

- `tests/io/store/cases_backups.py`: `verify_passes_a_header_by_which_zarr_reads_zeros`
- `tests/io/store/cases_backups.py`: `verify_passes_three_copies_with_two_manifests`
- `tests/io/store/cases_repair.py`: `verify_passes_a_removal_that_only_one_disk_has`
