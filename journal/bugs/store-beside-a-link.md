# A store that was named `link/../st` went beside the link

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

The system, and `sk.to_zarr`, follow a link before `..`. A store did not, so it was in another folder than every other program found at that path.

## Cause

The path was made absolute by its text alone.

## Fix

Links before the last `..` are followed. If a store is where earlier releases put it, the path is refused and the error gives both folders, so that no script begins again in an empty store.

## Cost

A script with such a path and such a store must be given the store's plain path.

## Tests

`tests/io/store/test_urls.py`: `test_two_dots_follow_a_link_as_the_system_does`.
