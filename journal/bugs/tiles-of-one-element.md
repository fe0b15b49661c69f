# A difference of a long series took sixteen shards

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

`diff` of a series from a file took 1,230 MiB under a limit of 64, and the mesh could fail with a `MemoryError`.

## Cause

A lazy stage cut its tiles to suit its first read. For a halo that is one element, and the stage keeps a table with a row for each tile.

## Fix

A stream's tiles have at least an eighth of the planned elements.

## Cost

A thin halo computes an eighth of a tile, where it computed only itself.

## Tests

`tests/plan/cases_bounds.py`: `a_difference_of_a_long_series_takes_sixteen_shards`.
