# `map_overlap` of a long chunked series fills the driver

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

The driver takes five or six times the size of the whole series.

## Cause

It made an index with an entry for every position along the axis. So did `map_blocks`, for uneven chunks.

## Fix

Beyond a million positions, the workers make that index from one entry for each chunk. The plan is the same, and so the result's cuts. An exchange of
runs was tried first: it took less memory, but cut some results elsewhere, which would change their sums' bits, and was slow to plan for many chunks.

## Cost

None.

## Tests

`tests/plan/cases_bounds.py`: `map_overlap_of_a_chunked_series_fills_the_driver`.
`tests/plan/test_limit.py`: `test_long_series_in_chunks_give_each_chunk_its_halos`, `test_an_index_that_the_workers_make_changes_no_layout`.
