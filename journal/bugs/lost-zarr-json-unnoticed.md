# `verify` passed a save that had lost a `zarr.json`

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

One array of a dict in a plain folder lost its `zarr.json`. `verify` said `ok`, `repair` mended nothing, and xarray opened the save without that array.

## Cause

A load never reads those files, and the tools looked only at chunks and records.

## Fix

In a folder or a bucket, the tools read each `zarr.json`, and compare its shape, chunks and dtype with the record. If one is missing or differs, the save is `AT RISK`.
`skerry store repair` and the daily reading write it again from the record. Machines' own disks are not checked so, as no other program can read them.

## Cost

`ls`, `verify` and `repair` read one more small file for each array.

## Tests

`tests/io/store/test_surroundings.py`: `test_lost_zarr_metadata_fails_verify_until_it_is_repaired`.
