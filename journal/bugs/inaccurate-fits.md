# Fits and factorisations are less accurate than NumPy's

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A cubic over dates was off by 8 Pa. A tall `float32` matrix gained rank, so `pinv` gave coefficients of
40,000. `lstsq` had twice NumPy's residuals. A trend through a short record at the end of a long series had six digits.
`polyfit` with an `rcond` of 1 or more gave zeros, and its covariance over long complex abscissas was not NumPy's.

## Cause

Both `polyfit`s multiplied the data by a pseudo-inverse, which is not backward stable. The tree of QRs worked
in single precision. The residuals came from the rounded solution.

## Fix

The factors are applied in turn, and rounding comes last. The tree works in double precision, and rounds only
the first level's reflections. With its default cut-off, `pinv` also drops singular values that are only
the tree's rounding, as told from the triangle with its columns scaled. A trend's times are counted in whole steps, whose squares
add up exactly. Every fit reads `rcond` as LAPACK does.

## Cost

A long `float32` matrix is factorised at the speed of `float64`, and its triangles take twice the room. Its `svd` peaks at 2.53 shards,
where it took 2.27 (a dry run of 8,000,000 by 200, on 2x4). A fit takes a second, small product. A trend over uneven times takes two more sums.

## Tests

tests/api/cases_values.py: the two on `polyfit`, `tall_float32_matrix_keeps_its_rank`,
`float32_lstsq_has_numpys_residuals`. tests/api/test_hard_values.py: the tests on singles and on a fit over
years, on a cut-off and on a complex fit. tests/api/adapters/test_trends.py: the test on a short record.
