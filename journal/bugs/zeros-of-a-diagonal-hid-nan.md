# The stored zeros of a diagonal matrix hid NaN

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Land came out of a product as 0, where SciPy has NaN.

## Cause

SciPy drops those zeros as it converts the matrix.

## Fix

A matrix of the entries' places is converted instead.

## Cost

A temporary integer for each entry, as the matrix is placed.

## Tests

`stored_zeros_of_a_diagonal_matrix_hide_nan`.
