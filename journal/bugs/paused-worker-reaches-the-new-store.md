# A machine that was paused during a write wakes, and overwrites a later one

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/writers-again.md).

## How it showed

By reading, and then in a test. A mesh recovers without a paused worker, and its write of a new or replaced Zarr store returns. Another write changes some chunks,
and returns too. The worker wakes, and puts the first write's chunks back. A worker that was killed left its half-written `.partial` files in the store.

## Cause

A worker writes each chunk through an open folder of the draft. The draft of a whole array or group is renamed into place, so that folder became the store's own.
The earlier tests only woke workers whose write had been given up, so that their draft had been deleted.

## Fix

If a mesh has recovered since the draft was begun, the driver first moves the draft's whole files to new folders, and deletes the old ones.

## Cost

After a recovery, one more rename for each chunk.

## Tests

`tests/io/formats/test_leftovers.py`: `test_a_worker_that_a_write_went_on_without_cannot_reach_the_new_store`.
