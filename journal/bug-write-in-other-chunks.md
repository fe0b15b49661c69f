# A write in other chunks holds a second copy

Kind: promise. State: open.

## How it showed

`to_zarr` in chunks that cross the shards takes 2.07 to 2.26 shards.

## Cause

The whole array is redistributed beside the original.

## Fix

None has been tried yet, as lost data and wrong answers came first. It should go a slab at a time, as `save` does.

## Cost

None yet.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `a_write_in_other_chunks_holds_a_second_copy`.
