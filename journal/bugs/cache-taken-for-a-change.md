# A second read is refused because a cache has grown

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/preamble-fixes.md).

## How it showed

A function read a cache that another worker then added to, or Numba compiled a cached function for one more type. The next
read of the result raised, saying that a file had changed.

## Cause

The [check on the files that a function has read](element-read-twice.md) spared only those written in the same call,
and did not count a rename as a write.

## Fix

A file that the function has ever written or replaced on a worker is not checked there, and nor are Numba's caches.
A worker that has only ever read a cache cannot tell it from data, and still refuses, with a message that says what to do.

## Cost

A change to such a file is noticed only by repeating a block.

## Tests

`tests/api/test_files_read.py`.
