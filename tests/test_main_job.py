"""benchmarks/reanalysis.py, unchanged and with no hints, against NumPy."""

import numpy as np
import pytest
import reanalysis

import skerry as sk


def results_of(xp, size):
    return reanalysis.run(xp, **reanalysis.inputs(xp, size, seed=1))


def assert_matches_numpy(results, size):
    for name, want in results_of(np, size).items():
        got = results[name].to_numpy()
        assert (got.shape, got.dtype) == (want.shape, want.dtype)
        assert np.abs(got - want).max() <= reanalysis.RTOL * np.abs(want).max(), name


@pytest.mark.parametrize(
    "shape", [(1, 1), (2, 3), pytest.param((7,), marks=pytest.mark.long), (2, 2, 2)], ids=str
)
def test_tiny(shape):
    with sk.Mesh(shape, shard_above=0):
        assert_matches_numpy(results_of(sk, "tiny"), "tiny")


def test_many_workers(thorough):
    """`make main-job` runs this at full size."""
    with sk.Mesh((16, 32) if thorough else (3, 6), shard_above=0):
        assert_matches_numpy(results_of(sk, "tiny"), "tiny")


def test_default_placements(thorough):
    shape, size = ((4, 8), "small") if thorough else ((2, 3), (6, 2, 128, 200))
    with sk.Mesh(shape):
        assert_matches_numpy(results_of(sk, size), size)
