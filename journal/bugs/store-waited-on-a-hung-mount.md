# Three looks at a folder waited for ever on a hung mount

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

A save to stand-in disks, `skerry store verify PATH`, and a save to a cluster while the home folder hung never ended.

## Cause

Listing the stand-ins, testing the path and reading the secret had no limit.

## Fix

Each has the store's usual one. A driver that has the key stops reading the secret again once that has hung.

## Tests

`tests/io/store/cases_missing_and_hung_mounts.py`: its three cases of the kind `hang`. Each waits out a limit of 20 s, so they are marked `long`.
