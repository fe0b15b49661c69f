"""The bounds of docs/accuracy.md, against sums that are exact or far more precise."""

import math

import numpy as np
import pytest

import skerry as sk
from skerry import Replicate, Shard

PLACEMENTS = [(Shard(0), Shard(0)), (Shard(0), Shard(1)), (Replicate(), Shard(1))]
pytestmark = [
    pytest.mark.parametrize("dtype", ["f4", "f8"]),
    pytest.mark.parametrize("placements", PLACEMENTS, ids=str),
]


def cancelling(shape, dtype):
    """Terms of many sizes, whose sum is far smaller than they are."""
    rng = np.random.default_rng(0)
    half = rng.normal(size=shape) * 10.0 ** rng.integers(-6, 7, shape)
    return rng.permutation(np.concatenate([half, 1e-3 - half])).astype(dtype)


def assert_within(got, want, count, magnitude):
    error = np.abs(got.to_numpy() - want)
    assert (error <= count * np.finfo(got.dtype).eps * magnitude).all()


@pytest.mark.parametrize("rows", [4, 100_000])
def test_sums(mesh, placements, dtype, rows):
    data = cancelling((rows, 3), dtype)
    x, fine, n = sk.asarray(data, placements=placements), data.astype(np.longdouble), len(data)
    exact, size = np.array([math.fsum(column) for column in data.T]), np.abs(fine).sum(0)
    assert_within(x.sum(0), exact, n, size)
    assert_within(x.sum(0) + x[::-1].sum(0), 2 * exact, 2 * n, 2 * size)
    assert_within(x.mean(0), exact / n, n, size / n)
    assert_within(x.cumsum(0), fine.cumsum(0), n, np.abs(fine).cumsum(0))
    assert_within(x.T @ x, fine.T @ fine, n, np.abs(fine).T @ np.abs(fine))


def test_a_long_sum_is_far_better_than_the_bound(mesh, placements, dtype):
    x = sk.full((2000, 1000), 0.1, dtype, placements=placements)
    exact = float(np.dtype(dtype).type(0.1)) * x.size
    assert_within(x.sum(), exact, 32, exact)


def test_a_variance_survives_a_large_mean(mesh, placements, dtype):
    offset = np.finfo(dtype).eps ** -0.5  # the mean of the squares would keep no digit of it
    data = (offset + np.random.default_rng(0).normal(size=(60, 5))).astype(dtype)
    exact = data.astype(np.longdouble).var(0)
    assert_within(sk.asarray(data, placements=placements).var(0), exact, len(data), exact)


def test_products(mesh, placements, dtype):
    data = np.random.default_rng(0).uniform(0.8, 1.25, (300, 3)).astype(dtype)
    x, exact = sk.asarray(data, placements=placements), data.astype(np.longdouble).cumprod(0)
    assert_within(x.prod(0), exact[-1], len(data), exact[-1])
    assert_within(x.cumprod(0), exact, len(data), exact)


def test_a_spread_of_a_few_roundings_is_not_taken_for_a_constant(mesh, placements, dtype):
    data = (1e7 + np.tile([[-3], [3]], (4096, 2))).astype(dtype)
    assert_within(
        sk.asarray(data, placements=placements).var(0), np.full(2, 9), 2**16, np.full(2, 9)
    )


@pytest.mark.parametrize("spread", [sk.std, sk.nanstd])
def test_a_spread_is_as_good_as_its_mean_and_a_constant_has_none(mesh, placements, dtype, spread):
    noise = np.random.default_rng(1).normal(size=(999, 6)) * [1e3, 10, 1, 0.1, 0.01, 0]
    data = (101325.1 + noise).astype(dtype)
    got = spread(sk.asarray(data, placements=placements), 0)
    assert_within(got, data.astype(np.longdouble).std(0), 2, np.full(6, 101325.1))
    is_split = (
        dtype == "f4" and Shard(0) in placements and mesh.shape[placements.index(Shard(0))] > 1
    )
    assert not is_split or got.to_numpy()[-1] == 0
