# The block of rows that a tall QR works on was in no plan

Kind: promise. State: fixed.

Found by the random program with seed 81000626.

## How it showed

A dry run of `lstsq` gave a peak of 15.9 MB, and the workers held 16.2. For `qr(mode="r")` of 16,000 by 700 on two workers, it gave 57 MB against 75.
The memory limit goes by the same figure.

## Cause

`Triangulate` and `Project` copy a block of rows to factorise it, and neither declared it. It is 1 MiB for a narrow matrix, but eight times the triangle for a wide one.
`Project` also kept each block until it had made the next.

## Fix

Both declare the block as their scratch, and `Project` holds one at a time. No bits have changed.

A second reader compared 210 calls with e7555b1 on real meshes, in single and double precision and complex, and with wide, uneven and empty shards. The bits were the same.
But 36 of 960 dry runs under a limit were newly refused, and 24 of those had a spill disk, to which the block often used to go. One that we ran had stayed within its limit.
So the block now goes to disk with the step's results if it is large, and is counted so. The 24 are accepted again, and ten real calls that spill gave the same bits as before.

## Cost

With `spill=False`, a matrix is refused if its block does not fit, where the limit used to be passed.

## Tests

`tests/plan/test_limit.py`: `test_a_dry_run_counts_the_block_of_rows_that_is_being_factorised`. Three of its four forms failed without the fix. The program passes again.
`test_a_block_of_rows_that_is_far_over_the_limit_is_spilled` is in the same file.
