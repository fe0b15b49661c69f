import itertools

import numpy as np
import pytest

from skerry.ops.reductions import Reduce
from skerry.ops.scans import Scan
from skerry.plan.kernel import Wanted


@pytest.mark.parametrize(
    "shape", [(30_011, 3), (3, 40_001), (700, 5, 2, 7), (2, 9001, 2, 3), (50, 1, 41, 40), (999, 6)]
)
def test_every_way_of_reducing_a_tile_gives_numpys_answer(shape):
    x = np.random.default_rng(shape).integers(-128, 128, shape, np.int8)
    for count in range(len(shape) + 1):
        for axes in itertools.combinations(range(len(shape)), count):
            for monoid, want in ("sum", x.sum(axes)), ("min", x.min(axes)), ("all", x.all(axes)):
                (got,) = Reduce(monoid, axes)([x], [Wanted(want.shape, want.dtype)])
                np.testing.assert_array_equal(got, want, strict=True)


@pytest.mark.parametrize("shape", [(300, 700), (3, 90, 20, 30), (70_000, 2)])
def test_every_way_of_scanning_a_tile_gives_numpys_bits(shape):
    x = np.random.default_rng(shape).standard_normal(shape)
    for axis in range(len(shape)):
        (got,) = Scan("sum", axis)([x], [Wanted(shape, x.dtype)])
        np.testing.assert_array_equal(got, x.cumsum(axis), strict=True)
