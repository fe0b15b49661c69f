# A write in other chunks held a second copy

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

`to_zarr` in chunks that cross the shards took 2.07 to 2.26 shards, `to_netcdf` of an array that is split by columns 2.3, and `to_numpy` of a flattened array 2.05.

## Cause

The whole array was redistributed beside the original.

## Fix

`sinks._parts` moves and writes up to eight slabs in turn, each of whole chunks from every writer's share, for Zarr, Icechunk and NetCDF alike. That
takes 1.2 to 1.3 shards of 128 MB, most of the excess being blocks on their way to the disk. What is read from files as it goes, or is too large to keep,
still goes in one step, as it holds no first copy. `to_numpy` reads a flattened array with a dimension for each factor, and so moves nothing: 1.06 shards.

A writer with only one chunk has nothing to cut. Planning slabs of a dimension that was flattened compared every pair of its parts, which took 46 s for 512,
so a save moved such a line whole. `_held_before` in plan/exchange.py now counts for all parts at once: 0.4 s to plan, and 1.33 shards.

## Cost

Each slab waits for the slowest writer. For 512 MB on four workers and a local disk, a write took 0.6 to 1.3 s, where it had taken 0.4 to 0.7.

## Tests

`tests/plan/cases_bounds.py`: `a_write_in_other_chunks_holds_a_second_copy`, `saving_a_line_that_was_flattened_from_many_parts_holds_a_second_copy`. `tests/plan/test_moves.py`: `test_a_write_or_a_read_makes_no_second_copy`,
`test_slabs_fill_just_the_region_that_is_written`, `test_a_function_runs_once_however_many_slabs_are_written`.
