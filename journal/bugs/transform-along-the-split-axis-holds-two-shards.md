# Transform along the split axis holds two shards

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P9. Plain use: the FFT's transposition keeps its source, though nothing else needs that.

## Fix

That guess was wrong: the move did free its source. The transform then ran as a stage, which frees its input too, but when it does depends on strides, so the plan took no credit for that.
`passes/thick_moves.py` now has a kernel of ours that alone reads a moved array, and whose result is stored, free it block by block. The plan counts on that.

## Cost

Such a transform is not fused with its neighbours. It was not timed. One along an axis that is not split is still planned at two shards.

## Tests

`tests/driver/cases_caches.py`: `transform_along_the_split_axis_holds_two_shards`.
