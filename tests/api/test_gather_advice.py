"""A function that would gather a large array is refused, with advice that works."""

import numpy as np
import pytest

import skerry as sk


def doubled(x):
    return 2 * np.asarray(x)


def test_each_way_that_the_refusal_names_works(mesh):
    x = sk.ones((3000, 3000))
    with pytest.raises(
        sk.PlanError, match=r"sk\.apply_gufunc or sk\.map_overlap, or call to_numpy"
    ):
        doubled(x)
    for found in (
        sk.apply_gufunc(doubled, "(n)->(n)", x),
        sk.map_overlap(doubled, x, depth=1),
        doubled(x.to_numpy()),
    ):
        assert float(found.sum()) == 2 * x.size
