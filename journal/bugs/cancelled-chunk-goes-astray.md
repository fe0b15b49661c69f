# A chunk of a failed Zarr write could land in another folder

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/small-fixes.md).

## How it showed

Only in a test that cancels the write of a chunk. zarr 3.5 does that to the others when one of them fails.

## Cause

It came with [the fix for links in drafts](write-led-to-closed-files.md). A chunk is written by a thread, to a path that
holds the number of its folder's descriptor. Cancelling closed the descriptor and left the thread running. The next folder
to be opened took that number and got the chunk, and that might be the array's own.

## Fix

The write of a local file is shielded from cancelling, so its folder stays open and clearing up waits for it.

## Cost

One more task on zarr's event loop for each chunk.

## Tests

`tests/io/formats/test_failed_writes.py`: `test_a_chunk_whose_write_is_cancelled_lands_in_no_other_folder`,
`test_no_chunk_lands_elsewhere_when_its_neighbour_fails`.
