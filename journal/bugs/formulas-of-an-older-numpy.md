# Some formulas were those of an older NumPy

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

With NumPy 2.5 a descending sort had NaN at the wrong end. With 2.6, `unwrap` of unsigned integers, `outer` with a bare number and `quantile` at a half differed. `at` differed before 2.6.

## Cause

Each rule was written down once, and NumPy then changed it.

## Fix

A descending sort negates its keys within the kernel. To negate the array first was simpler, but a dry run showed one shard more. The others ask the installed NumPy, as do `linspace` between infinities and `intersect1d`.

## Cost

A descending sort passes over its line twice more.

## Tests

`a_descending_sort_puts_gaps_last_as_numpy_does`, `unsigned_directions_are_unwrapped_as_numpy_does`, `a_python_scalar_in_outer_and_at_is_promoted_as_by_the_installed_numpy`, `tests/api/functions/test_installed_numpy.py`.
