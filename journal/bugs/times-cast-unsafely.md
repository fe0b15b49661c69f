# A file's dates wrapped round, or were cut short

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

In a variable of a million dates or more, 2360-09-08 read as 1776-02-18. Whole seconds that had been stored as fractions of a day read a second short.
`xr.decode_cf` cut times short on the mesh at any size.

## Cause

xarray declares the dtype of times from an attribute, or from the first and last elements. It then decodes each block to whatever holds it:
a finer unit, or cftime's objects. We cast the block to the declared dtype, and did not look at what that did to it.

## Fix

`packing.exact_times` makes that cast for files and for `decode_cf`, and raises unless every time survives it. The message names the `time_unit=` that holds them.
An array on the mesh has one dtype, which is fixed before any block is read, so it cannot follow xarray to another.

## Cost

A read is refused if any time in its block does not fit, even one that the script would have masked.
Durations in seconds that were stored as fractions of a day must be opened with `time_unit="ns"`. They are not rounded, as xarray does not round them.

## Tests

`tests/io/formats/test_decoded_times.py`, which also follows the message's advice.
