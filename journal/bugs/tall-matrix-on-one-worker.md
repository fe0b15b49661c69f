# A tall matrix is refused on a mesh of one worker

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/limit-design.md).

## How it showed

Random program 57000024: `lstsq` of a matrix of 8 MiB needs 84 on one worker, and is refused under a small limit, though two workers solve it.

## Cause

A matrix was factorised by blocks of rows only if there were more workers than matrices. Otherwise LAPACK was given all of it, and its workspace cannot be spilled.

## Fix

A single tall matrix goes by blocks on one worker too.

## Cost

On one worker, its factors now round as they do on several, and no longer as NumPy's do.

## Tests

`tests/plan/test_limit.py`: `test_a_tall_matrix_is_factorised_in_blocks_on_one_worker_too`. `tests/programs/kept/57000024.txt`.
