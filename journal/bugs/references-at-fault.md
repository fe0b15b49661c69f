# Answers that differ where the reference is at fault, or arbitrary

Kind: wrong. State: open.

Found by a model tester.

## How it showed

| Call | The reference | Ours |
|---|---|---|
| `first(skipna=True)` of dates by group | NaT, as flox ignores `skipna` if numbagg is installed | The first date, as without it |
| `interp` at times in another unit | NaN in xarray 2026.9 | The values, as in 2026.12 |
| `fligner` of two constant samples | 0 / 0, as rounding leaves it | NaN |
| `tf2zpk` by the Array API | Roots in one order | The same in another, which SciPy chooses |
| `coarsen().mean()` of halves | Singles if numbagg is installed | Halves, as without it |
| The sign of `slogdet` beside NaN | As BLAS pivots | Either sign. Both logarithms are NaN |
| `std` or `var` of a column with NaN, after a product with an array whose `mask=False` | 0 | NaN |
| `hypot` of infinity and a signalling `float32` NaN | NaN, as the C library chooses | Infinity, as both give for a quiet NaN |

## Cause

See the table.

## Fix

None. To agree would be to copy a bug or an accident, and to refuse would stop programs that get a right answer.

## Cost

None.

## Tests

`first_time_of_a_group_skips_gaps_where_flox_does_not`, `interp_at_times_in_another_unit_gives_values_where_xarray_has_nan`, `fligner_of_constant_integers_differs_by_the_array_api`, `tf2zpk_gives_its_roots_in_another_order_by_the_array_api`, `coarsen_of_halves_has_another_dtype`, `sign_of_a_shared_slogdet_differs_beside_nan`, `spread_of_a_masked_column_with_nan_is_not_numpys_zero`, `hypot_of_infinity_and_a_signalling_single_is_not_nan`.

`tests/scipy/test_references_at_fault.py` holds the first two to answers that were worked out by hand.
