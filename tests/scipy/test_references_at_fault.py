"""Where a reference is at fault, our answer is held to one that does not come from it.

The differences themselves are expected failures in `cases_science.py`.
"""

import numpy as np
import xarray as xr

import skerry as sk


def test_the_first_time_of_a_group_skips_gaps(mesh):
    dates = np.tile(np.array(["NaT", "2001", "2002", "2003"], "M8[ns]"), (3, 1))
    x = xr.DataArray(sk.asarray(dates), {"k": [0, 0, 1, 1]}, ["x", "k"])
    assert np.array_equal(x.groupby("k").first(skipna=True).values, dates[:, 1:3])


def test_interp_at_times_in_another_unit_gives_the_values(mesh):
    times = np.arange("2001-01-01", "2001-01-11", dtype="M8[D]").astype("M8[s]")
    x = xr.DataArray(sk.arange(30.0).reshape(10, 3), {"time": times}, ["time", "x"])
    found = x.interp(time=np.array(["2001-01-05T12"], "M8[ns]"))
    assert found.values.tolist() == [[13.5, 14.5, 15.5]]
