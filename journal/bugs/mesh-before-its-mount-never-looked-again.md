# A mesh that opened before its drive was mounted never looked at the store

Kind: promise. State: fixed.

Found by a model tester, before any release had it.

## How it showed

A mesh warned that its folder had no store, and the drive was then mounted. Hours later, its first save of each old name would be refused, as if another script had saved it.

## Cause

`Store.watch` tried again only if the store was there and in trouble.

## Fix

It also tries again while the folder has no store.

## Tests

`tests/io/store/test_order.py`: `test_a_mesh_that_opens_before_its_drive_is_mounted_looks_again`.
