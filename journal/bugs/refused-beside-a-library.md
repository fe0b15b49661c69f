# After a group-by that imports flox, work is refused where it should spill

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/limit-design.md).

## How it showed

Under a limit of 200 MiB, after one `argmax` by group, a shard of 110 to 190 MiB is refused though spill is on. The `.dt` fields of dates had the opposite
fault: they made each worker import pandas and xarray, 77 MiB, which nothing counted.

## Cause

The import was counted as an array that is held. The passes take it that any array which they do not read can be moved to disk, so they spilled only down to the
whole limit, and the batch then did not fit beside the library. That could happen under any limit.

## Fix

An import now lowers the limit under which batches are planned. pandas counts for 32 MiB, since the rest fits in the margin.

## Cost

`.dt` of dates that are on the mesh is refused under a limit of less than 32 MiB. A recovery still plans without the imports, so it may pass the limit by their size.

## Tests

`tests/plan/test_limit.py`: `test_what_has_no_room_beside_that_library_is_spilled`, `test_so_does_pandas_for_the_fields_of_dates`.
