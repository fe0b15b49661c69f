"""A replicated result that is too large to compare has one value, or none."""

import contextlib
import functools
import os

import numpy as np
import pytest

import skerry as sk

DIFFERS = "two different results"


def large(function):
    x = sk.zeros((9 * 2**10, 2**10), placements=(sk.Replicate(),))
    return sk.apply_gufunc(function, "(n)->(n)", x, output_dtypes=float)


def test_what_comes_from_a_function_that_differs_by_worker_stays_unreadable():
    offset = functools.cache(lambda: float(os.getpid()))
    with sk.Mesh(2) as mesh:
        y = large(lambda a: a + offset())
        total, other = y.sum(), sk.ones(3) + 1
        with contextlib.suppress(RuntimeError):
            mesh.wait()
        assert other.sum() == 6
        for read in (total.item, y[5].to_numpy, y.to_numpy, (y + 1).max().item):
            with pytest.raises(RuntimeError, match=DIFFERS):
                read()
        assert np.array_equal(large(lambda a: a + 2)[7].to_numpy(), np.full(2**10, 2))


@pytest.mark.parametrize("read", ["to_numpy", "max"])
def test_the_first_read_is_refused_too(read):
    with sk.Mesh(2), pytest.raises(RuntimeError, match=DIFFERS):
        np.asarray(getattr(large(lambda a: a + os.getpid()), read)())
