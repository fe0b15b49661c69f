# `skerry store verify` passed a `file://` URL that had no store

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

The command said that nothing was saved, and exited with 0. Given the same folder as a path, it failed. So a nightly check did not notice a store that had gone.

## Cause

The commands looked for the folder only if it was given as a path.

## Fix

They look for a URL's folder too.

## Cost

`ls` and `repair` also fail for such a URL now, as they do for a path. A folder that is there and empty still passes.

## Tests

`tests/io/store/test_surroundings.py`: `test_verify_fails_for_a_url_that_has_no_store`.
