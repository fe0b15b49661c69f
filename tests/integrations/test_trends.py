"""Straight lines through series with gaps, against xarray on NumPy."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore:Polyfit may be", "ignore::RuntimeWarning")
COUNT = 400
TIMES = {
    "dates": pd.date_range("2001", periods=COUNT),
    "through zero": np.arange(COUNT) - 7.0,
    "shuffled": np.random.default_rng(0).permutation(COUNT) * 0.1 + 1990,
    "repeated": np.arange(COUNT) // 2,
}


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("times", TIMES)
def test_every_pattern_of_gaps(meshes, times, dtype):
    rng = np.random.default_rng(1)
    data = (280 + np.arange(COUNT)[:, None] / 50 + rng.normal(size=(COUNT, 8))).astype(dtype)
    kept = [[], [7], [COUNT - 1], [0, 1], [COUNT - 3, COUNT - 2, COUNT - 1], np.s_[::3], np.s_[:50]]
    for series, rows in zip(data.T, kept):
        series[np.delete(np.arange(COUNT), rows)] = np.nan
    plain = xr.DataArray(data, {"time": TIMES[times]}, ("time", "x"))
    ours = plain.copy(data=sk.asarray(data, device=meshes((3,)), placements=[sk.Shard(0)]))
    fitted, wanted = (x.polyfit("time", 1, skipna=True, full=True) for x in (ours, plain))
    xr.testing.assert_allclose(fitted.compute(), wanted, rtol=1e-7, atol=1e-18)


@pytest.mark.parametrize("jitter", [0, 0.1])
def test_a_short_record_at_the_end_of_a_long_series_is_fitted_as_well_as_by_numpy(meshes, jitter):
    count, rng = 80_000, np.random.default_rng(2)
    times, data = (
        np.arange(count) + rng.uniform(-jitter, jitter, count),
        np.full((count, 6), np.nan),
    )
    for length, series in enumerate(data.T, 2):
        series[-length:] = 3 * (times[-length:] - count) + 20
    plain = xr.DataArray(data, {"time": times}, ("time", "x"))
    ours = plain.copy(data=sk.asarray(data, device=meshes((3,)), placements=[sk.Shard(0)]))
    slopes = ours.polyfit("time", 1, skipna=True).polyfit_coefficients.sel(degree=1)
    np.testing.assert_allclose(slopes.values, 3, rtol=1e-9)


@pytest.mark.parametrize("size", [1e-305, 1e-300, 1e300, 1e305])
def test_values_may_be_near_the_ends_of_the_range_of_floats(meshes, size):
    data = size * (1 + np.arange(5000)[:, None] / 5000 + np.random.default_rng(3).random((5000, 3)))
    data[::3, 1] = data[:-500, 2] = np.nan
    plain = xr.DataArray(data, {"time": np.arange(5000)}, ("time", "x"))
    ours = plain.copy(data=sk.asarray(data, device=meshes((3,)), placements=[sk.Shard(0)]))
    fitted, wanted = (x.polyfit("time", 1, skipna=True).polyfit_coefficients for x in (ours, plain))
    np.testing.assert_allclose(fitted.values, wanted, rtol=1e-9)
