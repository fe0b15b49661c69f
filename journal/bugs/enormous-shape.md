# An enormous length in a header raises OverflowError

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A Zarr shape of 10**400 raised `OverflowError`, and not `StoreError`. Two fuzzers failed on it now
and then.

## Cause

`from_file` laid the array out before it checked the file.

## Fix

It checks the file first.

## Cost

None.

## Tests

`an_enormous_length_in_a_header_is_a_store_error` in `tests/io/formats/cases_files.py`.
