# Numpys polynomial evaluators pair points with coefficients

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P1 and P19: a NumPy function gives NumPy's answer, or raises `TypeError`.

Plain use: `np.polynomial.polynomial.polyval(x, c)`, `legval` and their like, with a column of
`c` for each polynomial, and `polyvalfromroots(x, roots)`. Expected every polynomial at every
point. If the last length of `x` broadcasts with the number of columns or roots, they give
another shape and other values with no error: one number for three points and three roots.
With other lengths, `polyval` raises `ValueError` about shapes.

Cause: these have no dispatch, and add their axes only `if isinstance(x, np.ndarray)`. Our array
passes for a scalar, and its operators then broadcast. The control reads `x` first.

## Fix

Once a mesh has opened, the seven evaluators are wrapped, however they were imported. For our points, the wrapper gives the coefficients the axes that NumPy would, and the work stays on the mesh.

## Cost

One more patch, and the first of NumPy. No protocol reaches these functions, and our operators cannot tell who calls them.

## Tests

`tests/api/cases_numpys_ways.py`: `numpys_polynomial_evaluators_pair_points_with_coefficients`. The siblings are in `tests/api/test_numpys_ways.py`.
