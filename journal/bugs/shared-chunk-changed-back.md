# A slow write to a region brought back a value that another had replaced

Kind: lost. State: fixed.

Found by a tester of the connectors.

## How it showed

Two programs wrote different rows of one blank chunk. While the first was paused, the second wrote 5 to its row, and then NaN again. All three writes
returned, and the row held 5. It needed that order, and did not show in 2,640 unforced writes. 212931b has no drafts for regions, and passes.

## Cause

The driver notes the version of each chunk that a write only partly fills, and merges those whose version has changed when it publishes. The worker
reads the chunk between those two looks, and a version could come back. A chunk of fill values is deleted, so it was absent both times. In an object
store the version was the size and the ETag, so there any content that was put back did the same.

## Fix

Workers take a chunk that the driver found absent to be absent, whatever has come since. An object's version now includes its time of change. That counts whole seconds,
so if such a chunk was written in the same second as our draft began, or later, the driver waits a second before the workers start.

Merging every such chunk would also be right, but an append of one day to chunks of thirty would then send them all through the driver, under the claim.

## Cost

In an object store, a write into part of a chunk that has only just been written waits for up to a second for each array. A store that tells no time of change is compared by size and ETag, as before.

## Tests

`tests/io/formats/test_crossed_writes.py`: `test_a_shared_chunk_may_change_and_change_back`.
