"""Everyday analyses make no worker import xarray, flox or SciPy, which no memory plan counts."""

from pathlib import Path

import flox.xarray  # noqa: F401
import numpy as np
import pytest
import xarray as xr

import skerry as sk

ANALYSES = {
    "quantile": lambda x: x.groupby("time.month").quantile(0.9, skipna=False),
    "quantiles": lambda x: x.groupby("time.month").quantile([0.1, 0.5, 1]),
    "median": lambda x: x.groupby("time.season").median(),
    "median with gaps": lambda x: x.resample(time="MS").median(skipna=False),
}


@pytest.fixture(scope="module")
def fresh():
    with sk.Mesh(2, shard_above=0) as mesh:
        yield mesh


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("name", ANALYSES)
def test_it_is_xarrays_answer_from_numpy_alone(fresh, name, dtype):
    data = np.random.default_rng(0).normal(size=(400, 5, 11)).astype(dtype)
    data[:40, 0], data[::50, 1], data[:, 3, 4] = np.nan, np.nan, np.nan
    coords = {"lat": np.linspace(60, -60, 5), "lon": np.arange(11)}
    x = xr.DataArray(data, {"time": xr.date_range("2000", periods=400), **coords}, attrs={"a": 1})
    ours = ANALYSES[name](x.copy(data=sk.asarray(data, device=fresh))).compute()
    theirs = ANALYSES[name](x)
    xr.testing.assert_allclose(ours, theirs, atol=1e-6)
    assert ours.attrs == theirs.attrs
    for worker in fresh.workers:
        libraries = Path(f"/proc/{worker.pid}/maps").read_text()
        assert "/pandas/" not in libraries and "/scipy/" not in libraries
