import itertools

import numpy as np
import pytest

from skerry.kernels.base import Wanted
from skerry.kernels.reductions import Reduce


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
