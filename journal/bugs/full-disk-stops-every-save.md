# One full disk that had missed some saves stopped all others

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A machine came back with a full or read-only disk, and every save and `rm` was refused until it was
switched off.

## Cause

`Catalog.ready` needed every disk that answered to catch up.

## Fix

A disk that fails to store the records loses its vote, as an absent one does, and is offered it
again after 30 s. A store's very first save still needs every disk to be writable.

## Cost

Two changes of the roster every 30 s while such a disk is there.

## Tests

`tests/io/store/cases_store.py`: `one_full_disk_that_is_behind_does_not_stop_every_save`.
`tests/io/store/test_protocol_model.py` has two scenarios with a disk that refuses writes.
