# `unique_counts` miscounted booleans whose bytes are not 0 or 1

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

A mask from a Zarr file, with bytes from 0 to 3, had 225 True where NumPy counts 631. The inverse, the first places and distinct rows were wrong too, and so they were for an uploaded mask.

## Cause

`unique` looks each element up among the distinct values. Sorts and searches compare bytes, while `==` compares truth.

## Fix

`unique` first makes every True a 1. Some 110 expressions were then compared with NumPy on such bytes, from a file and uploaded, compiled and not.

To mend the bytes as they enter was rejected. It would cost a pass in every reader and after every function, and `mask.view("u1")` would no longer give NumPy's bytes.
`argsort`, `lexsort` and `searchsorted` order the bytes, exactly as NumPy's do, and are left so.

## Tests

`tests/api/test_odd_bytes.py`.
