# A script that was paused as it published to S3 overwrites a later write

Kind: lost. State: fixed.

## How it showed

A script is paused for over 20 s while it publishes, and another takes over its lease, writes the same chunks and
returns. The first wakes, and the requests that it had already begun, 32 at most, land.

## Cause

The lease is checked before each request, and the object store knows nothing of it.

## Fix

`io/formats/leases.py`. A copy fails once its source has gone. So a writer names its draft in its lease before it copies from
it, and whoever takes the lease over first takes that draft away. One that may be the only copy is kept, under a name that ends in `-kept`.

Nothing can make a late deletion harmless, nor a late upload, which is how a store that cannot copy is written. A lease says
when those may be on their way. It is then taken over only if its process is known to have ended, and otherwise the next
writer is refused. A replacement no longer deletes the chunks that it will overwrite, so that moment is short.

Conditional puts were rejected: all the data would pass through the driver, and obstore has no conditional deletion.

Three siblings went with it. A renewal that landed too late still counted. Consolidation checked no lease at all. And a
writer whose request had timed out withdrew its lease, so nobody took its draft away.

## Cost

Up to four more small writes to each lease. To take a draft away copies it within the store. A script that is killed on
another machine, as it deletes or within a second after, blocks its store until someone deletes the lease that the error names.
Leases are now JSON. An earlier version's says nothing, and is taken over as before.

## Tests

`tests/io/formats/cases_files.py`: `a_copy_that_was_sent_before_a_pause_spoils_no_later_write`. `tests/io/formats/test_leases.py`.
