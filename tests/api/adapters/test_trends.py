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
