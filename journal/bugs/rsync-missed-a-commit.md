# A second `rsync` missed a commit

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

After two passes, the copy had the older record beside the newer version.

## Cause

A record that is written twice in one second kept its size and its second, which are all that rsync compares.

## Fix

Spaces make each text of a record longer than the last. They start again after 1,024, and earlier releases read them.

## Cost

One `stat` for each write of a record.

## What else was tried

Moving the date on by a second at each write was rejected, as a busy name would soon be dated hours ahead.

## Tests

- `tests/io/store/cases_backups.py`: `last_rsync_of_a_stopped_store_misses_a_commit`
