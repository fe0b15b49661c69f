# Doubles were rounded to the singles that were stated for Dask's sake

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`apply_ufunc(gsw.rho, ..., output_dtypes=[salt.dtype])` and `map_blocks(f, template=salt)` gave `float32`, so weak steps of density became zero. So did xgcm's `transform`.
NumPy's arrays ignore what is stated, and Dask's blocks are whatever the function returns. Our arrays need their dtype beforehand, and only stated integers were distrusted.

## Fix

If a narrow float is stated, the function is tried, as it is when nothing is stated. The trial may only widen the dtype. Whether it succeeds or not, a block that would lose a value raises.
To widen every such result would have changed the dtype of those that are right, and to go by the operands' dtypes misses gsw.
`sk.apply_gufunc` and `sk.map_blocks` still cast to what is stated, as does `vectorize=True`, where NumPy does too.

## Cost

One more call of the function, in the script. One that fails on made-up data, returns doubles and is stated to return singles is now refused.

## Tests

`tests/integrations/test_stated_dtypes.py`.
