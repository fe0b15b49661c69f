# A product of matrices that spills could have blocks of zeros

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/memory-again.md).

## How it showed

With `memory_limit="16 MiB"`, after a function had loaded a table of 40 MiB on the worker, the product of 4,000 x 256 and 256 x 2,060 singles was wrong. Nothing raised.

## Cause

The kernel took each block of its result with `read`. That gives a copy of a small block which lies on more spilled pages than may be mapped at once, so the
product went into the copy. It takes a worker that has used up most of its margin over the limit.

## Fix

The block is taken as a view. No other kernel writes to what `read` gives.

## Cost

None.

## Tests

`tests/io/formats/test_spill.py`: `test_a_product_on_disk_loses_no_block_when_few_pages_may_be_mapped`.
