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

## Cost

A matrix of over about 600 columns is refused under a limit that is 24 MiB less than its block, which it used to pass.

## Tests

`tests/plan/test_limit.py`: `test_a_dry_run_counts_the_block_of_rows_that_is_being_factorised`. Three of its four forms failed without the fix. The program passes again.
