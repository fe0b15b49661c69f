# The sign of a rolling sum's or a transform's NaN depended on fusion

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

`fuse=False`, or a selection, gave NaNs of other signs from rolling sums and FFTs.

## Cause

Of two NaNs, NumPy's vector loop keeps one and its scalar loop the other, and tiles decide which loop an element meets.

## Fix

Every rolling kernel and every transform makes its NaNs alike, as reductions and products already did.
So does the square of a complex number, which a sweep of 65 expressions over NaNs and zeros of both signs then found.
A sweep of 105, with tiles of 7 and 100 elements, then found `fmax`, `fmin`, running sums and complex sums, which now do the same.
The rule checker's data do not yet have NaNs of both signs, so another such kernel could remain.

## Cost

One more pass over each result's tile, while it is in the cache. Not timed.

## Tests

`tests/driver/cases_core.py`: `the_sign_of_a_rolling_sums_nan_depends_on_fusion`, `the_signs_of_a_transforms_nans_depend_on_fusion`.
`tests/api/test_hard_values.py`: `test_the_nans_of_a_complex_square_do_not_depend_on_the_selection`, `test_the_signs_of_nans_do_not_depend_on_the_tiles`.
