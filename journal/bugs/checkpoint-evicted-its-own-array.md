# A checkpoint that evicted one of its own arrays raised an AssertionError

Kind: crash. State: fixed.

Found by a model tester.

## How it showed

Six arrays nearly filled the limit, under `spill=False`. The mesh checkpointed by itself, and the script's next operation raised a bare `AssertionError`.

## Cause

To make room for one array's write, the plan evicted another that had been written already. Its lineage was then cut, though it was pending.
With that mended, the array could not be fetched: a load needs a few MiB of buffers, which the job had never left free. A recovery had the same trouble with any checkpoint.

## Fix

An evicted array gains the source and keeps its lineage, and is computed if there is no room to fetch it. Where the array itself fits and could otherwise be lost, the buffers that read it may pass the limit.

## Cost

For that one load, a worker may pass its limit by 24 MiB, or by a quarter of the shard if that is more.

## Tests

In `tests/driver/recovery/cases_ways_back.py`: `checkpoint_may_evict_one_of_its_own_arrays` and `checkpoints_come_back_though_later_arrays_have_filled_the_limit`.
