# A function is called hundreds of times on each chunk, and the job seems to hang

Kind: hang. State: fixed.

Found by the reader who wrote [this review](../readings/crossings-design.md).

## How it showed

`apply_ufunc(lambda b: b * 2, ...)` on 10 MB of Zarr in chunks of (30, 50, 40) took 0.2 s with no limit, and a minute under a `memory_limit` of 11 MiB.
The answer was right. 212931b stalls in the same way.

## Cause

A result that is larger than the limit is computed again by each of its readers, a tile at a time. The chunks that a function returns are put together by a reshape,
and the tiling went on cutting in the hope of a smaller buffer, down to (1, 10, 10). Each tile called the function on its whole chunk.

## Fix

A tiling now says which users' functions it would call more than 8 times on each block. If the batch may spill, such a result is stored. The repeats also count
in a schedule's traffic, so one that streams and repeats is no longer preferred to one that spills.

At first that refused a job whose disk had room for a reordered copy of the source, but not for the result too. Such a batch is now planned once more, with the repeats.

With `spill=False`, or too little disk, the repeats at first remained. A tiling that never cuts inside a block was tried, but bounds inference could not tell that such tiles lie on the
chunks' edges. It counted eight blocks for each tile, and 38 MiB in the case, under a limit of 30. So it was taken out again.

Bounds inference now knows when a tile is whole blocks. If the result cannot spill, tiles grow until they are. If that has no room they are thinner along the file, for 2 calls on a block, and then for 8.
Work that does not fit even so is refused, with the memory that it needs.

Calls on each chunk of (30, 50, 40), for 78 MiB on two workers, with a limit of 30 MiB and no spill:

| | `sum(0)` | `sum(2)` | `max()` | `std(0)` | `diff` | `x[7:, 3:, 5:].sum(1)` |
|---|---|---|---|---|---|---|
| Before | over 45 | over 45 | over 45 | over 45 | over 45 | over 45 |
| Larger tiles alone | refused | refused | refused | refused | refused | refused |
| Now | 1.1 | 1.1 | 1.0 | 2.0 | 1.8 | refused; 4.3 under 40 MiB |

Tiles that lie across the blocks' edges add to the count that is planned. The most that we saw was 5.5, for a write of single maps.

## Cost

Such a result, and the reordered copy of it that a reader may need, takes room on the spill disk. A job on 78 MiB spilled one to four times that, and took 1 to 3 s.
Without spill, some work that used to end after hundreds of calls on each chunk is refused.

## Tests

`tests/plan/cases_bounds.py`: `a_function_is_called_about_once_a_chunk_if_its_result_does_not_fit`, `a_function_whose_result_fits_on_no_disk_is_not_refused`, and
`a_function_is_called_about_once_a_chunk_with_no_spill`.
`tests/driver/test_streamed_functions.py`.
