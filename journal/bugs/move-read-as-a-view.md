# A reshape, a sort or a roll held over two shards

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A reshape that moves rows took 2.02 shards, a sort along an axis that is split in two 2.5, and `x = x + x.T` 2.05 to 2.5. A survey by
`VmHWM` found as much for a roll by a quarter, `pad`, `delete`, `concatenate`, `stack`, `rot90`, an FFT down columns, and a stored transpose or ravel.

## Cause

A move that receives up to half a shard was read as a view and a halo, and a stage frees nothing until it ends. If it could not write over the source,
then the source, the halo and the result were held at once. An exchange also released no source that two of its operands were views of.

## Fix

- The pass `thick_moves` runs an exchange by itself if its halo is thick and an array of its size is stored next. That releases the source, and the plan counts it.
- A stage that rearranges a dying input gives back its pages as the tiles pass them (`worker/stages/releasing.py`). It goes by the same reads as
  delayed write-back. Formulas and stencils do not, as they are the bodies of loops. The plan takes no credit for this.
- `x + x.T`, and any elementwise step of an array and a move of it, is one `CombiningExchange`. Each chunk is combined as it arrives, and a page goes
  when both of its uses are over. Between rows and columns, mirrored blocks are swapped in turn; in plain slices, 16 workers still took 2.01.
  A stack of matrices goes a few matrices at a time instead, since their rows may have under a page: swapped in turn, `x + x.mT` took 2.08.

Only a value that the instruction drops anyway is released, so a cancellation or a fault loses no more than it did.

| Shards of 64 MB, on 2 workers | Before | After | Seconds before | After |
|---|---|---|---|---|
| `sort` down columns | 2.54 | 1.10 | 0.26 | 0.24 |
| `roll` by a quarter | 2.49 | 1.11 | 0.05 | 0.09 |
| `reshape` | 1.99 | 1.05 | 0.04 | 0.06 |
| `pad` | 1.99 | 1.06 | 0.03 | 0.06 |
| `rfft` down columns | 2.51 | 1.19 | 0.37 | 0.52 |
| `x.T.copy()` | 2.01 | 1.20 | 0.08 | 0.26 |
| `x + x.T` | 2.51 | 1.55 | 0.16 | 0.34 |

Some work that moves nothing between workers still holds its source and its result, as "any other operation" may: a formula that is fused with a
transpose of short rows, a roll of one long line that is fused likewise, and `take` along a long axis that is not split.

## Cost

See the table, which is of single runs on a busy machine. A result that grows as its source shrinks needs fresh pages, and often small ones, so such a
step takes up to two or three times as long.

## Tests

`tests/plan/cases_bounds.py`: `a_reshape_that_moves_rows_passes_two_shards`, `adding_a_transpose_passes_two_shards`, `adding_the_transposes_of_a_stack_passes_two_shards`. `tests/driver/cases_core.py`:
`sorting_along_an_axis_that_is_split_in_two_takes_two_and_a_half_shards`. `tests/plan/test_moves.py`: the first six.
