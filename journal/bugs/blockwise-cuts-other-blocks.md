# `blockwise` cuts other blocks than Dask's

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`shared_chunks` cuts a dimension wherever any operand's chunk ends, even one of length 1 that is broadcast. So a block of six rows becomes one and five.
And `align_arrays=False` is ignored, so an operand with one element for each block is aligned by its elements.

## What has been tried

To leave broadcast operands out of `shared_chunks` made `_split` raise, since it stretches an operand only if the blocks are irregular. Dask would not stretch it at all.
To refuse `align_arrays=False` for unequal chunks passed its case. It was not kept, as no time was left for anyone to try to break it.

## Fix

A dimension that is broadcast now has a name of its own, and so goes whole to every call. `align_arrays=False` is refused unless the chunks are equal.

## Tests

`tests/integrations/cases_blockwise.py`.
