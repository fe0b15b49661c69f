# Doubles were rounded to the singles that were stated for Dask's sake

Kind: wrong. State: open.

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
To widen every such result would change the dtype of those that are right, and to go by the operands' dtypes misses gsw. Taking the dtype from a real block, on a worker, has not been tried.

## Tests

`tests/integrations/test_stated_dtypes.py`, and the first four of `tests/integrations/cases_stated_dtypes.py`, which any fix must pass.

## Still failing

`doubles_are_not_rounded_to_output_dtypes`, `doubles_are_not_rounded_to_a_template` and `doubles_of_xgcms_transform_are_not_rounded`.
