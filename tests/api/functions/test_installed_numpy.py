"""Corners in which NumPy's versions differ, or in which we take another way than for most calls."""

import numpy as np
import pytest

import skerry as sk

BITS = np.random.default_rng(0).integers(0, 2, (4, 131))[[0, 1, 2, 1, 3, 0]]
BITS[:, :100] = 1
GAPPY = np.where(BITS, np.nan, -0.0)


def scaled_at(x, key):
    np.multiply.at(x, key, 0.1)
    return x


CALLS = [
    (np.array([20, 10, 350, 5], "u2"), lambda x: np.unwrap(x, period=360.0)),
    (np.array([100, -100, 3], "i1"), lambda x: np.unwrap(x, period=90.0)),
    (np.array([np.inf, 1]), lambda x: np.linspace(x, x, 4)),
    (np.array([1, 5, -3]), lambda x: np.intersect1d(x, np.array([5, 1], "u8"))),
    (np.arange(9, dtype="f4"), lambda x: np.multiply.outer(0.1, x)),
    (np.arange(99, dtype="f4"), lambda x: scaled_at(x, slice(None))),
    (np.arange(99, dtype="f4"), lambda x: scaled_at(x, np.arange(99))),
    (np.arange(-2, 4), lambda x: np.power(2, x, out=x * 0, where=x > 0)),
    (np.ones((500, 3), "f4"), lambda x: np.add.reduceat(x, [3, 9, 9, 400])),
    (np.full((2, 500), -1, "f4"), lambda x: np.multiply.reduceat(x, [3, 8, 8], 1)),
    (np.ones((2, *[1] * 40, 3)), lambda x: np.add(x[0], x, out=x).sum(0)),
    *((x, lambda x: np.unique(x, axis=0, return_inverse=True)[1]) for x in (BITS, BITS > 0)),
    *((x, lambda x: np.unique(x, axis=0)) for x in (GAPPY, BITS * 1j)),
]


@pytest.mark.parametrize("number", range(len(CALLS)))
def test_a_corner(mesh, number):
    data, call = CALLS[number]
    with np.errstate(invalid="ignore"):
        found, expected = call(sk.asarray(data)).to_numpy(), call(data.copy())
    np.testing.assert_array_equal(found, expected, strict=True)


@pytest.mark.parametrize("dtype", ["f2", "f8", "c8", "m8[s]"])
def test_gaps_come_last_in_a_descending_sort(mesh, dtype):
    data, order = np.array([1, np.nan, 3, 1, np.nan, -2]).astype(dtype), [2, 0, 3, 5, 1, 4]
    x = sk.asarray(data)
    assert sk.argsort(x, descending=True).tolist() == order
    x.sort(descending=True)
    np.testing.assert_array_equal(x.to_numpy(), data[order])
