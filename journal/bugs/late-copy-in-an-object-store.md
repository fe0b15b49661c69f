# A script that was paused as it published to S3 overwrites a later write

Kind: lost. State: partly fixed.

Found by the reader who wrote [this review](../readings/writer-fixes.md).

## How it showed

A script is paused for over 20 s while it publishes, and another takes over its lease, writes the same chunks and
returns. The first wakes, and the requests that it had already begun, 32 at most, land.

## Cause

The lease is checked before each request, and the object store knows nothing of it.

## Fix

`io/formats/leases.py`. A copy fails once its source has gone. So a writer names its draft in its lease before it copies from
it, and whoever takes the lease over first takes that draft away. One that may be the only copy is kept, under a name that ends in `-kept`.

Nothing can make a late deletion harmless, nor a late upload, which is how a store that cannot copy is written. A lease says
when those may be on their way. At first such a lease was taken over only if its process was known to have ended. So a script that was killed on another machine,
as it deleted a region's blank chunks, blocked every other job. Now the lease names the chunks, a thousand at a time. It is taken over, and stays under a name that ends in `-late`.
Only a write of one of those chunks is refused, and the same job deletes them again and writes none. That covers a deletion that got no answer too.

The chunks that a script which is known to be dead was deleting were at first taken to be safe after 20 s. Now its `-late` file stays until it has been silent for an hour,
which is four times as long as S3 accepts a signed request. The same job can still be run again at once: the sweep's kills at every step of six kinds of write to S3 passed with such a file kept for good.
That is not so for a job that puts a template in a store's place and then fills it, as it deletes the very chunks that it will write. If it is killed as it deletes them,
its next run leaves a blank template and is refused, for an hour or until the file that the error names is deleted.

Two things are left, as a dead script cannot be told from a paused one, nor a lost request from a slow one:

- A late upload or deletion of metadata would spoil any later write, so that lease still keeps all writers out.
- A dead script's deletion of metadata, or its upload, is taken to have landed after 20 s. We tried doubting that too. It passed the case, but the sweep's kill of a replacement in S3 then failed,
  as the job could not be run again. Every such kill would block its store.

The two pull against each other, and no fix for both is left to try with obstore. The lease and the store's keys look the same whether a request is lost or slow, so the next writer must either wait or take the risk.
A deletion that is conditional, or signed to expire, would mend both. But obstore can send neither, and no store here would enforce one in a test.

Conditional puts were rejected: all the data would pass through the driver, and obstore has no conditional deletion.

Three siblings went with it. A renewal that landed too late still counted. Consolidation checked no lease at all. And a
writer whose request had timed out withdrew its lease, so nobody took its draft away.

A writer that was paused as it *waited* could wake and get in just as another, which had found it silent, deleted its lease. Both then published at once.
It now takes a new name after any such pause, as a holder does.

## Cost

Up to four more small writes to each lease. To take a draft away copies it within the store. A script that is killed on
another machine as it publishes leaves a small `-late` file. If it was deleting, some writes are refused until someone deletes the file that the error names.
One that is killed on this machine as it deletes chunks has other values for those chunks refused for an hour, unless that file is deleted.
Leases are now JSON. An earlier version's says nothing, and is taken over as before.

## No more expiry

No request is now taken to have landed because time has passed. Deletions of metadata are [fenced](../fencing.md) where the store allows it, and any other lease of that kind stays until a person deletes it.
So nothing is lost, and `a_dead_scripts_slow_deletion_of_metadata_spoils_no_write` passes. The two other cases below that fail are refusals. See also `tests/io/formats/test_object_stores.py`.

## Tests

`tests/io/formats/cases_files.py`: `a_copy_that_was_sent_before_a_pause_spoils_no_later_write`. `tests/io/formats/test_leases.py`.
`tests/io/formats/cases_writes.py`: `a_dead_scripts_deletion_that_the_store_is_slow_to_make_spoils_no_write`; and `a_script_that_was_killed_elsewhere_as_it_deleted_metadata_blocks_nobody`,
`a_delayed_write_that_was_killed_as_it_cleared_a_store_can_be_run_again` and `a_dead_scripts_slow_deletion_of_metadata_spoils_no_write`, which are expected to fail.
