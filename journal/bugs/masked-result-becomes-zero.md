# A vectorised function's masked result becomes zero

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/values-again.md).

## How it showed

Under `xr.apply_ufunc(vectorize=True)` with `output_dtypes`, the mean of a masked series gave 0 over land, where xarray gives NaN.
A NaN stated to be an integer became the least one, and 70,000 in `int16` wrapped, where xarray raises.

## Cause

Each result was made an array and cast to the stated dtype, before the check that refuses masks. `np.vectorize` assigns it.

## Fix

It is assigned. A masked float is NaN, and any other masked result is refused.

## Cost

None.

## Tests

tests/api/adapters/test_as_without_us.py: `test_a_vectorized_functions_masked_result_is_nan_and_no_nan_becomes_an_integer`.
