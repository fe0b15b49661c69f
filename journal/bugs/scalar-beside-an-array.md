# `to_zarr` of an array and a scalar from one file raises `IndexError`

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/values-fixes.md).

## How it showed

`xr.Dataset({"kelvin": sst + 273.15, "hottest": sst.max()}).to_zarr(...)` raised `IndexError: tuple index out of range`.
So did writing what `map_blocks` made of a file with a scalar coordinate.

## Cause

Values that share a pass over a file take turns by rows, and a scalar has none.

## Fix

A scalar takes no turn.

## Cost

None.

## Tests

tests/api/adapters/test_as_without_us.py: `test_a_scalar_is_written_beside_an_array_from_the_same_file`.
