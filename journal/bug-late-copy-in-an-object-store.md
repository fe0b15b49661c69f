# A script that was paused as it published to S3 overwrites a later write

Kind: lost. State: open.

## How it showed

A script is paused for over 20 s while it publishes, and another takes over its lease, writes the same chunks and
returns. The first wakes, and the requests that it had already begun, 32 at most, land.

## Cause

The lease is checked before each request, and the object store knows nothing of it.

## Fix

None. It would take a copy that is conditional on its target's version, which obstore does not offer. Never taking a
lease over would close it, but then each killed job would block its store until someone deleted a file. That is the
choice to make if this is ever seen in use.

## Cost

None.

## Tests

`tests/io/formats/cases_files.py`: `a_copy_that_was_sent_before_a_pause_spoils_no_later_write`, which is expected to fail.
