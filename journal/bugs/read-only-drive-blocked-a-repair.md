# A read-only further drive blocked the repair onto its machine

Kind: promise. State: fixed.

Found by a model tester, who had it from an earlier one's reading.

## How it showed

One machine's second drive was read-only, and another machine was lost. After 40 s about 16 saves of 24 still had one copy.

## Cause

The drives took new files in turn, and no other was tried after a failure.

## Fix

A write that fails for a drive's own fault goes to the next drive. One that is [known to fail](../sick-drives.md) is given no turn.

## Tests

`tests/io/store/cases_sick_drives.py`: `read_only_further_drive_blocks_the_repair_onto_its_machine`, `further_drive_that_cannot_sync_is_outlived`.
