# `map_overlap` of a long chunked series fills the driver

Kind: promise. State: open.

## How it showed

The driver takes five or six times the size of the whole series.

## Cause

It makes an index with an entry for every position along the axis.

## Fix

None has been tried yet, as lost data and wrong answers came first. It should use one run for each chunk.

## Cost

None yet.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `map_overlap_of_a_chunked_series_fills_the_driver`.
