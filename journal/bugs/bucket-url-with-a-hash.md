# Two buckets' paths that differed after a `#` were one store

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A save to `s3://lab/run#2` replaced that in `s3://lab/run#1`.

## Cause

A URL's path ends at `#` or `?`.

## Fix

Such a URL is refused, with the place where earlier releases saved.

## What else was tried

Taking the sign literally was rejected, as what had been saved under it would seem to have gone.

## Tests

- `tests/io/store/cases_mounts.py`: `buckets_paths_that_differ_after_a_hash_sign_are_one_store`
