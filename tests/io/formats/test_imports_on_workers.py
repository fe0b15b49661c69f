"""Everyday analyses make no worker import xarray, flox or SciPy, which no memory plan counts."""

import sys
from pathlib import Path

import flox.xarray
import numpy as np
import pytest
import xarray as xr

import skerry as sk

BINS = {
    "expected_groups": np.array([-1, -0.25, 0, 2]),
    "isbin": True,
    "func": "mean",
    "fill_value": 9,
}
CLASSES = {"func": "count", "expected_groups": np.array([-2, 0, 1, 7])}
ANALYSES = {
    "quantile": lambda x: x.groupby("time.month").quantile(0.9, skipna=False),
    "quantiles": lambda x: x.groupby("time.month").quantile([0.1, 0.5, 1]),
    "median": lambda x: x.groupby("time.season").median(),
    "median with gaps": lambda x: x.resample(time="MS").median(skipna=False),
    "daily quantile": lambda x: x.groupby("time.dayofyear").quantile([0.3, 0.9]),
    "bins": lambda x: flox.xarray.xarray_reduce(x, x.rename("by"), dim=("lat", "lon"), **BINS),
    "classes": lambda x: flox.xarray.xarray_reduce(x, x.round().rename("by"), **CLASSES),
    "parabola": lambda x: x.assign_coords(time=np.arange(400)).polyfit("time", 2, skipna=True),
    "in time": lambda x: x.resample(time="17h").interpolate("linear"),
    "regrid": lambda x: x.interp(lat=[-99, -60, -3.3, 0, 60, np.nan], lon=np.arange(0.5, 12)),
    "section": lambda x: x.interp(lat=xr.DataArray([20.0, -7.0], dims="station")),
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


def test_files_and_functions_need_none_of_the_drivers_modules(tmp_path):
    """Every worker would import them at the first call, which takes longer than a small job."""

    def imported(_):
        names = [name.split(".")[:2] for name in sys.modules]
        return np.array([names.count(["skerry", "driver"]) + names.count(["skerry", "api"])])

    xr.Dataset({"a": (("t", "y"), np.ones((40, 9)))}).to_zarr(tmp_path / "in")
    with sk.Mesh(2, shard_above=0, audit=0):
        a = xr.open_zarr(tmp_path / "in", chunked_array_type="skerry").a * np.arange(9)
        xr.apply_ufunc(np.sinc, a, dask="parallelized").to_zarr(tmp_path / "out")
        assert not sk.map_blocks(imported, sk.ones(2).rechunk(1), dtype=int).any()
