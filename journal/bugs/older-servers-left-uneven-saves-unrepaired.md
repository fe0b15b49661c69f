# After a rollback, unevenly cut saves were not repaired

Kind: lost. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A slice was saved, and the servers were rolled back to 212931b. Its disks were replaced one at a time, each after `repair` and `verify` had
exited with 0. All 24 of its chunks were lost.

## Cause

The record of an unevenly cut array had [a ninth field](load-recuts.md). 212931b takes such a record for nonsense, and leaves it out of every listing.

## Fix

The cuts are written as text after the first block's homes. Every release passes over a home that is none of its disks, so 212931b loads, shares
and repairs such a save. The round in which a save asked the servers whether they knew the field is gone.

## Cost

An array with no elements has no blocks, so its cuts are not kept. A record with the ninth field, which no release has written, is still read,
but must be saved again before a rollback.

## Tests

`tests/io/store/test_cuts.py`: `test_a_record_with_cuts_has_only_the_fields_that_212931b_knows`.
