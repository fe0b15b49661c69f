# Values that were packed for one Zarr store were written into its replacement

Kind: wrong. State: fixed.

Found by a developer who settled [these suspects](../suspects-writers.md).

## How it showed

A template with `scale_factor=0.25` was replaced by a store with 0.5, and its delayed write then returned. Every value read
twice too large. A region did the same, if the store was replaced after xarray had opened it and before our draft was there.

## Cause

A write checked that the array's layout was the one that it had seen, and took attributes for labels. Some say what a stored number means.

## Fix

Under the claim, the attributes for packing, missing values and dates must be those that the values were encoded for, or the
write is refused. See `MetadataLast._check_is_decoded_alike`.

## Cost

Two more reads for each array. A write through consolidated metadata that is stale in those attributes is refused too.

## Tests

`tests/io/formats/test_crossed_writes.py`: `test_a_delayed_write_does_not_fill_an_array_that_is_packed_otherwise`,
`test_a_region_is_not_filled_if_it_has_been_packed_otherwise_since_it_was_opened`.
