# Doubles were rounded to the singles that were stated for Dask's sake

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`apply_ufunc(gsw.rho, ..., output_dtypes=[salt.dtype])` and `map_blocks(f, template=salt)` gave `float32`, so weak steps of density became zero. So did xgcm's `transform`.
NumPy's arrays ignore what is stated, and Dask's blocks are whatever the function returns. Our arrays need their dtype beforehand, and only stated integers were distrusted.

## An attempt that was undone

In 24e68d0d, a function with a narrow float stated was tried in the script, as it is when nothing is stated. The trial could only widen the dtype, and a block that would lose a value raised.
But people state a dtype or a template just when their function cannot take made-up or empty arrays. A second model tester found four regressions:

| A function that | With the trial |
|---|---|
| Iterates until it converges | Never returned, as the mean of nothing is NaN |
| Keeps its weights in a file | Kept those of the empty arrays, so every result was 0 |
| Stops its process when given no levels | Ended the script |
| Fails on empty arrays and returns doubles, as `filtfilt` does | Was refused with `TypeError` |

Those are worse than rounding to the precision that was stated, so both the trial and the refusal were taken out.
To widen every such result would change the dtype of those that are right, and to go by the operands' dtypes misses gsw.

## A second attempt, which was not kept

`apply_ufunc` first computed the result's first element on a worker, and took doubles if the function gave them. That found the right dtype, with no made-up data. But:

| A program | With the first block tried |
|---|---|
| Selects a region of sea, and its function iterates until it converges | The function got the first block too, which was land, and did not converge |
| Applies a function to an anomaly, four times over | Each call waited, and the function ran 141 times instead of 80 |
| Has a dry run | That said `float32`, where the real run had `float64` |

## A partial fix, since replaced

A table widened what was stated for ufuncs, gsw's compiled routines and xgcm's two interpolations. The trial of a package's function, below, covers them all.

## Tests

`tests/integrations/test_stated_dtypes.py`, and the first four of `tests/integrations/cases_stated_dtypes.py`, which any fix must pass. `doubles_of_xgcms_transform_are_not_rounded` is there too.

## How it was closed

A block that would lose values in its stated dtype now raises, and the error says which dtype to state. That holds for `output_dtypes`, `template=`, `meta`, and the `dtype` of `map_blocks`, `blockwise` and `map_overlap`.
It needs no trial, so the first three regressions above do not return. The fourth is the price: `filtfilt` needs `template=x.astype("f8")`. `vectorize=True` still rounds, as it does for NumPy.

A user cannot change what a package states. With the refusal alone, GCM-Filters failed for singles. So a function from an installed package that is given no callable is tried, and its own dtype is used.
Two of four grids of GCM-Filters refuse made-up masks. Then the stated floats are widened to the operands', which holds every value.

The cases `doubles_are_not_rounded_to_output_dtypes` and `doubles_are_not_rounded_to_a_template` now accept the refusal.

A Dask array that was moved with `unchanging=True` was rounded to its declared singles in the same way, and is refused too.
