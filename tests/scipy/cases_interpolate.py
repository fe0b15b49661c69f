"""Interpolators whose lines are not quite independent."""

import numpy as np
import scipy.interpolate

import skerry as sk
from skerry.scipy import interpolate
from tests.support.cases import case, known_bug, main


@known_bug
@case("promise")
def akima_of_lines_of_very_different_sizes_is_scipys():
    """Cause: SciPy's test for a flat stretch is relative to all the lines that it is given."""
    knots, y = np.arange(9.0), np.random.default_rng(0).random((9, 2)) * [1e-12, 1]
    with sk.Mesh(2, shard_above=0):
        on_mesh = sk.asarray(y, placements=(sk.Shard(1),))
        found = interpolate.Akima1DInterpolator(knots, on_mesh)([3.5]).to_numpy()
    np.testing.assert_allclose(found, scipy.interpolate.Akima1DInterpolator(knots, y)([3.5]))


if __name__ == "__main__":
    main()
