# An index that is damaged in spill while it is being used fails the whole mesh

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/memory-again.md).

## How it showed

Single bits of spill files were flipped at random moments of `x[order]`, where `order` was a NumPy array, under a limit of 4 MiB. Five times a worker
ended with `IndexError`, and the mesh with `MeshError`. [P60](../../tests/history/promises.md) asks for `StoreError`, and for that one array alone. No value was wrong. 8863be6 does the same.

## Cause

The driver checks such an index against its bounds, and the workers check its checksums before the step. Then `locate`, in `ops/rows.py`, trusts it.
An error there is taken for a fault of the library's, so the check after the step, which would have found the damage, is never reached.

## Fix

The other ranks wait for this one in a collective, so it cannot simply give up. An index that is on disk is clipped to its bounds, and if that changes it, the result carries `StoreError`.
So are the places that a mask on disk gives, since damage may add to its true elements. Nor is such an index given to NumPy's `take` to wrap, which subtracts the length until it fits, and so hung on a huge one.

## Cost

One more pass over each batch of an index that is on disk. That was not timed.

## Tests

`tests/history/cases_damaged_spill.py`: `index_that_is_damaged_in_spill_as_it_is_read_fails_no_mesh`.
`tests/io/formats/test_damaged_spill.py`: `test_a_damaged_index_spoils_only_its_result` and `test_so_does_a_mask_that_gains_true_elements`.
