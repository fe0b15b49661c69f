# `map_blocks` drops what its function does to coordinates

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A function converted `area`, and the result had the old values.

## Cause

Coordinates came from the template or the arguments, and only indexes were compared with the blocks'.

## Fix

Every numeric or dated coordinate without an index comes from the blocks, as with Dask. Strings are compared,
and a difference raises.

## Cost

Such coordinates are now arrays on the mesh. For a large one that lacks a chunked dimension, the function runs
again on the first blocks along that dimension, so that no block stores a copy of it.

A call with several results stores its operands and its results. So at first any such coordinate, even a scalar
depth, stopped a large file from being streamed. Now, over an unread file of more than 128 MiB, each coordinate
has a pass of its own, which runs if the coordinate is read. One that has every chunked dimension, such as a
day of the year, then costs as much as the data do. A block's coordinate must fit the template's dtype.

## Tests

tests/api/cases_values.py: `map_blocks_keeps_the_coordinates_that_its_function_returns`.
tests/api/adapters/test_as_without_us.py: `test_map_blocks_*`.
