# `map_overlap` of a long chunked series fills the driver

Kind: promise. State: fixed.

## How it showed

The driver takes five or six times the size of the whole series.

## Cause

It made an index with an entry for every position along the axis. So did `map_blocks`, for uneven chunks.

## Fix

Beyond a million positions, both take one run for each chunk, by an exchange.

## Cost

None. The exchange was quicker: 0.1 s against 1.7, for 128 MiB in four chunks.

## Tests

`tests/plan/cases_bounds.py`: `map_overlap_of_a_chunked_series_fills_the_driver`.
`tests/plan/test_limit.py`: `test_long_series_in_chunks_give_each_chunk_its_halos`.
