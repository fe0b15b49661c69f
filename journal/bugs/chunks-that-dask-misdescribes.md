# A Dask array lost its mask, or was cut to the dtype that it declared

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

The mean of `sk.asarray(dask.array.from_array(variable))`, for a variable of netCDF4's with land, was 3e19.
With `unchanging=True`, `map_blocks(lambda x: x / 2, dtype=int)` lost its fractions.

## Cause

What Dask had computed went through `np.asarray`, and on workers through a cast to the declared dtype. Dask enforces neither its type of array nor its dtype.

## Fix

Both readers look at the chunks themselves. A masked element raises, as it does for NumPy's masked arrays. So does a value that the declared dtype cannot hold, though floats may be rounded.
The first fix missed operands, lists of Dask arrays, and those that a function returns. A second model tester found the last two.

## Cost

One comparison for each block whose dtype is not the declared one.

## Tests

`tests/integrations/test_moving_from_dask.py`.
