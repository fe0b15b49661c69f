# The watcher could deny a worker's own read or write

Kind: crash. State: fixed.

Found by a model that read the tests and their subjects for causes of chance failures. It has not been seen in a run of the unchanged library.

## How it showed

A lazy function is streamed from one Zarr array to another. With a pause of 4 ms put into the watcher, and another into the worker, the write raised `StoreError` for "Operation not permitted" in 4 runs of 4. A busy machine can make both pauses.

## Cause

The worker's own threads read and write while a function runs, and the watcher passes over those that are on a list. The worker empties that list and fills it again before each block. The watcher saw that a block was running, and could then read the list between two blocks, while it was empty. It did check that the block had not changed, but took the block's number only after it had read the list.

## Fix

The watcher takes the block's number first, and denies a call only if that block is still running at the end. A function's own call keeps its block from ending, so it is judged as before. With the same pauses, 4 runs of 4 passed.

## Cost

None. The watcher reads one number fewer for each call.

## Test

`tests/shipping/test_watcher.py`.
