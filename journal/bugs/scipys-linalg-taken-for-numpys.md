# SciPy's linear algebra was taken for NumPy's

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`norm` of large singles was infinite, and `svdvals` of a long matrix of `int16` gave doubles.

## Cause

SciPy's norm of a vector scales its squares, and SciPy casts short integers to singles.

## Fix

Singles are squared as doubles, and doubles are scaled by a power of two. A trial of SciPy's function gives the dtype.

## Cost

The norm of a vector of doubles takes two passes.

## Tests

`scipys_norm_of_a_vector_overflows`, `dtype_of_scipys_svdvals_depends_on_the_size`, `tests/scipy/test_stand_ins.py`.
