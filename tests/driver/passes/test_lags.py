"""Products at many lags move their array once, and have the bits that each has by itself."""

import random
import warnings
from unittest import mock

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.driver.passes import lags, schedule
from skerry.tools.checking.checker import TIGHT
from skerry.tools.checking.samples import scattered_array

S = sk.Shard


def correlation(a, b):
    a, b = a - a.mean(0), b - b.mean(0, keepdims=True)
    return (a * b).mean(0) / np.sqrt((a * a).mean(0) * (b * b).mean(0))


def shifted(x, k):
    return (field := xr.DataArray(x)), field.shift(dim_0=k)


def weighted(x, k):
    weights = x.__array_namespace__().linspace(1, 2, len(x) - k)
    weights = weights.reshape(-1, *[1] * (x.ndim - 1))
    return (x[k:] * x[:-k] * weights * np.linspace(2, 3, x.shape[-1])).sum(0)


LAGGED = {
    "mean": lambda x, k: (x[k:] * x[:-k]).mean(0),
    "sum": lambda x, k: (x[k:] * x[:-k]).sum(0, keepdims=True),
    "roll": lambda x, k: (x * np.roll(x, k, 0)).mean(0),
    "structure": lambda x, k: (abs(x[k:] - x[:-k]) ** 2).mean(0),
    "last axis": lambda x, k: (x.T[..., k:] * x.T[..., :-k]).mean(-1),
    "complex": lambda x, k: ((x[k:] + 1j) * x[:-k]).sum(0),
    "max": lambda x, k: (x[:-k] - x[k:]).max(0),
    "count": lambda x, k: (x[k:] * x[:-k] > 0).sum(0),
    "weighted": weighted,
    "correlation": lambda x, k: correlation(x[k:], x[:-k]),
    "xarray": lambda x, k: np.multiply(*shifted(x, k)).mean("dim_0").data,
    "xr.corr": lambda x, k: xr.corr(*shifted(x, k), "dim_0").data,
}


def moved_by(work, shape=(87552, 721, 1440), mesh=(4, 8), **options):
    """In arrays of that shape, which is split by time."""
    with sk.Mesh(mesh, dry_run=True, sandbox=False, **options) as dry:
        x = sk.random.default_rng(0).random(shape, placements=[S(0)] * len(mesh)).persist()
        _results = work(x)
        dry.wait()
        return dry.stats().bytes_moved / x.nbytes


@pytest.mark.parametrize("name", LAGGED)
def test_long_lags_move_the_array_once(name):
    assert moved_by(lambda x: [LAGGED[name](x, k) for k in range(4000, 40_000, 4000)]) < 1.1


@pytest.mark.parametrize("name", ["mean", "roll", "xarray"])
@pytest.mark.parametrize("step", [10, 100])
def test_short_lags_share_the_deepest_halo(name, step):
    least = moved_by(lambda x: LAGGED[name](x, 12 * step))
    assert moved_by(lambda x: [LAGGED[name](x, k * step) for k in range(1, 13)]) < 1.25 * least


@pytest.mark.parametrize("mesh", [(16,), (4, 4)])
def test_the_longest_lags_share_that_move_though_their_products_lie_otherwise(mesh):
    def work(x):
        return [LAGGED["mean"](x, k) for k in range(730, 8760, 730)]

    assert moved_by(work, (8760, 40_000), mesh) < 1


def test_one_lag_or_a_few_short_ones_move_only_their_shifts():
    assert moved_by(lambda x: [LAGGED["mean"](x, k) for k in (1, 2)]) < 0.01
    assert moved_by(lambda x: LAGGED["mean"](x, 2000)) < 0.75


def test_an_array_that_only_just_fits_is_still_moved_once():
    def work(x):
        return [LAGGED["mean"](x, k) for k in range(4000, 40_000, 4000)]

    assert moved_by(work, memory_limit="30 GiB") < 1.1


@pytest.mark.parametrize("name", [*[*LAGGED][:-1], pytest.param("xr.corr", marks=pytest.mark.long)])
def test_lags_together_have_the_bits_of_each_alone(meshes, monkeypatch, thorough, name):
    draw, rng, passes = random.Random(name), np.random.default_rng(0), []
    monkeypatch.setattr(schedule, "observers", [lambda name, *_: passes.append(name)])
    for trial in range(50 if thorough else 2):
        mesh = meshes(draw.choice([(2, 3), (3,), (1, 4), (2, 2, 2)] if thorough else [(2, 3)]))
        shape = draw.choice([5, 61, 100]), *draw.choice([(50,), (7, 30), (1, 24)])
        data = rng.normal(size=shape if trial else (100, 7, 30)).astype(draw.choice(["f4", "f8"]))
        data.flat[rng.integers(0, data.size, 4)] = np.nan, np.inf, -np.inf, -0.0
        where = [draw.choice([S(0), S(0), S(1), sk.Replicate()]) for _ in mesh.shape]
        steps = [draw.randrange(1, len(data) - 1) for _ in range(8 if thorough else 4)]
        steps = steps if trial else [20, 30, 45, 60, 75, 90]
        tight = mock.patch.object(mesh._program, "policy", TIGHT._replace(tile=200))
        with mesh.as_default(), tight, warnings.catch_warnings(action="ignore"):
            x = sk.asarray(data, placements=where if trial else [S(0)] * len(where))
            if trial % 3 == 1:
                x = scattered_array(rng, mesh, data, where)
            with mock.patch.object(lags, "move_once", return_value=False):
                alone = [LAGGED[name](x, k).to_numpy() for k in steps]
            with mesh._program.lock:  # so that they leave in one batch
                together = [LAGGED[name](x, k) for k in steps]
                mesh.wait()
            for found, one, k in zip(together, alone, steps):
                assert found.to_numpy().tobytes() == one.tobytes(), (trial, k)
                np.testing.assert_allclose(one, LAGGED[name](data, k), 1e-3, 1e-4)
    assert "lags" in passes
