# A few moves still hold two shards

Kind: promise. State: partly fixed.

Found by the reader who wrote [this review](../readings/moves-design.md).

## How it showed

- A write in which each writer has only one chunk takes 3.5 shards.
- `x = x + x.T` took 2.1 to 2.3 if the rows of a block have under a page, as for a shape of (64, 8000, 64). It took 2.2 for (1000, 12, 1000) on a mesh of 2 x 2. It still takes 2.03 for blocks of 11 MiB that are split both ways, on a mesh of 2 x 8.
- An all-to-all of 2 MiB shards among 256 workers takes 8.7 MiB, where the bound and its floor allow 7. A run of moves of several shapes
  among 512, with shards of 8 MiB, peaked at 17.4 to 18.4 MiB, where 15.9 is allowed. Each is within the bound but for the cipher's 4 MiB of code.

## Cause

A chunk must be whole in memory to be encoded, beside the array that the program keeps. Memory goes back only in whole pages. And the first link to
another machine maps the cipher's code, which a machine's workers share, but which alone takes all of the floor.

## Fix

None is known for the first: the chunk alone is a second shard. For the second, rounds now follow the dimensions that the transpose leaves
in place, wherever they are, as they did [leading ones](move-read-as-a-view.md). That takes 1.1 to 1.4 shards, but only if those dimensions have eight elements on a worker.
Otherwise mirrored blocks are swapped a phase at a time, and a phase's results are now written over its blocks. Over 31 shapes on 2 to 8 workers the worst fell from 2.21 shards to 1.74.
Following shorter dimensions too (2890c495) left 2.04, and was taken out. For the third,
[what is kept for each peer](memory-for-each-link.md) was cut by more than half. Mapping the code as a worker starts would only move it out of the measure.

## Cost

None.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `a_write_of_one_chunk_for_each_worker_passes_two_shards` and `adding_a_transpose_on_two_by_eight_passes_two_shards`.
Passing there: `adding_a_transpose_of_a_few_matrices_of_short_rows_passes_two_shards`, `adding_a_transpose_of_short_rows_passes_two_shards`, and `test_a_transpose_round_its_middle_is_right` in `tests/plan/test_moves.py`.
In `tests/cluster/cases_scale.py`, only with `--thorough`: `an_all_to_all_of_tiny_shards_among_hundreds_of_workers_passes_the_floor`.
