# A join of files is refused for a chunk of our own choosing

Kind: promise. State: open.

## How it showed

Two files can each be summed under a limit of 4 MiB, and their `concat` is refused.

## Cause

The join has a common chunk of up to 16 MiB whatever the limit, and needs three as buffers.

## Fix

None has been tried yet, as lost data and wrong answers came first. It should keep its layout, but decode by each file's own chunks.

## Cost

None yet.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `a_join_of_files_is_refused_for_a_chunk_of_our_own`.
