# After `.chunk(time=-1)`, `interp` put the whole array on one worker

Kind: promise. State: fixed.

Found by a tester of the core.

## How it showed

`interp(lat=..., method="nearest")` asked for 124 GiB on one worker, and so was refused, though it ran without the `.chunk`. 212931b does the same.

## Cause

An interpolation ignored chunks only if its own dimension was split. Otherwise it was given whole chunks, and the other dimensions were one chunk each.

## Fix

Nearest and linear interpolation always ignore them. Splines still take the chunks that were asked for, as with Dask, since one NaN spoils a whole block for SciPy, and other blocks gave other results.

## Cost

None.

## Tests

`test_an_interpolation_does_not_gather_what_has_one_chunk` in `tests/api/adapters/test_chunks.py`.
