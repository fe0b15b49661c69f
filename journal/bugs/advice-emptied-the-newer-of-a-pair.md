# An error's advice made a pair of disks give an older version

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

The operator deleted the roster that the error named. Until the next repair, loads gave a backup's version.

## Cause

For a tie, the error named the side with the later records, which then counted as empty.

## Fix

It names the other side, and says to run `repair` before any job starts, as both may have changes.

## Tests

`tests/tools/cli/cases_stores.py`: `pair_gives_no_older_version_once_the_errors_advice_is_followed`.
