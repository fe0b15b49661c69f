"""xarray's interpolations, and what they have the workers import."""

import numpy as np
import pytest
import xarray as xr

import skerry as sk

DAYS = np.arange("2000-01-01", "2000-01-21", dtype="M8[D]").astype("M8[ns]")
PLACES = {
    "time": DAYS[0] + np.array([-12, 0, 12, 36, 13, 456, 457]) * np.timedelta64(1, "h"),
    "lat": np.array([0.15, -1, 0.25, np.nan, 0.35, 1.1, 0, 7]),
    "lon": np.array([1, 3, 8, 9]),
}


def field(dtype="f8"):
    data = np.random.default_rng(0).random((20, 12, 5)).astype(dtype)
    data[3, 2] = np.nan
    lat = np.arange(12, dtype="f4") / 10
    return xr.DataArray(data, {"time": DAYS, "lat": lat, "lon": np.arange(8, -1, -2)}, [*PLACES])


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("name", PLACES)
def test_the_nearest_along_one_dimension_is_xarrays(mesh, name, dtype):
    for plain in field(dtype), field(dtype).isel({other: 1 for other in PLACES if other != name}):
        ours = plain.copy(data=sk.asarray(plain.data, placements=[sk.Shard(0)] * mesh.ndim))
        got, expected = (x.interp({name: PLACES[name]}, method="nearest") for x in (ours, plain))
        assert isinstance(got.data, sk.Array) and got.dtype == expected.dtype
        xr.testing.assert_identical(got.compute(), expected)


@pytest.mark.parametrize(
    ("work", "library"),
    [
        (lambda x: x.interp(lon=[1.0, 2.0], method="nearest"), None),
        (lambda x: x.interp(lon=[1.0, 2.0], kwargs={"fill_value": 0}), "xarray"),
        (lambda x: x.interp(lon=[1.0, 2.0], method="cubic"), "scipy.interpolate"),
        (lambda x: x.interpolate_na("lat"), "pandas"),
        (lambda x: x.interpolate_na("lat", method="cubic"), "scipy.interpolate"),
        (lambda x: x.rolling_exp(time=3).mean(), "numbagg"),
    ],
)
def test_work_is_refused_only_if_the_limit_is_too_small_for_its_imports(work, library):
    with sk.Mesh(2, memory_limit="16 MiB", dry_run=True, sandbox=False):
        x = field().copy(data=sk.asarray(field().data))
        if library is None:
            assert work(x).shape == (20, 12, 2)
            return
        with pytest.raises(sk.PlanError, match=f"must import {library}, which needs"):
            work(x)
