# A product with a masked array does not mask later steps

Kind: wrong. State: open.

Found by the model developer who mended [division by a masked array](dividing-by-a-masked-array-with-nothing-masked-gives-infinities.md).

## How it shows, and why

netCDF4 gives a masked array even if nothing is masked. NumPy's `x * area` is then masked too, so a later logarithm or division masks what is undefined, and a mean skips it.
Ours is a plain array, so those elements are infinite or NaN, and so is the mean. Sums and other arithmetic are alike.

## What was weighed

Neither was built.

- To refuse every masked operand would stop `x * area`, which is common and nearly always right.
- To mark such results, and check their later steps, needs the mark to follow every function, view and write just as NumPy's subclass does, and makes each such step wait. That is the fix left to try.

## Still failing

`tests/api/cases_numpys_ways.py`: `a_product_with_a_masked_array_does_not_mask_later_steps`.
