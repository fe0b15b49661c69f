# Transform along the split axis holds two shards

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P9. Plain use: the FFT's transposition keeps its source, though nothing else needs that.

## What has been tried

No fix is in the library.

## Tests

`tests/driver/cases_caches.py`: `transform_along_the_split_axis_holds_two_shards`.
