# A product with a masked array does not mask later steps

Kind: wrong. State: fixed.

Found by the model developer who mended [division by a masked array](dividing-by-a-masked-array-with-nothing-masked-gives-infinities.md).

## How it shows, and why

netCDF4 gives a masked array even if nothing is masked. NumPy's `x * area` is then masked too, so a later logarithm or division masks what is undefined, and a mean skips it.
Ours is a plain array, so those elements are infinite or NaN, and so is the mean. Sums and other arithmetic are alike.

## What was weighed

- To refuse every masked operand would stop `x * area`, which is common and nearly always right.
- A mark alone, with a refusal wherever NumPy would mask, would stop `np.nansum(x * area / total)` over land, since `/` masks NaN.
- To let NaN stand for the mask cannot tell the NaN that NumPy masks from those that it keeps, as `sqrt` does.

## Fix

`api/masked.py`. Such a result has a subclass of its own, so plain arrays pay nothing. It carries its mask as a second array, and is NaN beneath it.
Ufuncs, views and the usual reductions follow NumPy. Any other operation raises if something is masked. We do not know whether its result is a masked array in NumPy,
so a later step raises if the two kinds would differ. The same goes for a mean along an axis, where NumPy masks NaN or not by how it holds the mask.

This also mends `s /= masked` for a scalar and `np.divide(masked, tiny)`, and lets `DataArray % masked` and NaN over a masked array run. The patch to `Variable._binary_op` has gone.

## Cost

A mask takes a byte for each element. A division no longer waits, but an operation that cannot keep the mask does. Beneath the mask NumPy leaves arbitrary numbers, which `np.where` and `np.asarray` show. Ours are NaN.

## Tests

`tests/api/cases_numpys_ways.py`: `a_product_with_a_masked_array_does_not_mask_later_steps`. The siblings are in `tests/api/test_masked.py`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
