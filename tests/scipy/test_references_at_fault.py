"""Where a reference is at fault or arbitrary, our answer is held to one from elsewhere."""

import numpy as np
import pytest
import scipy.stats
import xarray as xr

import skerry as sk
from skerry.scipy import stats


def test_the_first_time_of_a_group_skips_gaps(mesh):
    dates = np.tile(np.array(["NaT", "2001", "2002", "2003"], "M8[ns]"), (3, 1))
    x = xr.DataArray(sk.asarray(dates), {"k": [0, 0, 1, 1]}, ["x", "k"])
    assert np.array_equal(x.groupby("k").first(skipna=True).values, dates[:, 1:3])


def test_interp_at_times_in_another_unit_gives_the_values(mesh):
    times = np.arange("2001-01-01", "2001-01-11", dtype="M8[D]").astype("M8[s]")
    x = xr.DataArray(sk.arange(30.0).reshape(10, 3), {"time": times}, ["time", "x"])
    found = x.interp(time=np.array(["2001-01-05T12"], "M8[ns]"))
    assert found.values.tolist() == [[13.5, 14.5, 15.5]]


def test_coarsen_keeps_halves_as_xarray_does_without_numbagg(mesh):
    halves = np.arange(8, dtype="f2")
    found = xr.DataArray(sk.asarray(halves), dims="x").coarsen(x=2).mean()
    with xr.set_options(use_numbagg=False):
        expected = xr.DataArray(halves, dims="x").coarsen(x=2).mean()
    np.testing.assert_array_equal(found.values, expected.values, strict=True)


@pytest.mark.parametrize("count", [1, 2**17], ids=["alone", "fused"])
def test_hypot_of_infinity_and_a_signalling_single_is_as_numpys(mesh, count):
    nans = np.tile(np.array([0x7F800001, 0x7FC00000, 0], "u4").view("f4"), count)
    with np.errstate(invalid="ignore"):
        expected = 2 * np.hypot(nans, np.float32("inf")) + 1
    found = 2 * np.hypot(sk.asarray(nans), np.float32("inf")) + 1
    np.testing.assert_array_equal(found.to_numpy(), expected, strict=True)


def test_a_constant_column_does_not_disturb_fligner_of_the_others(mesh):
    counts = np.random.default_rng(0).integers(0, 99, (40, 3))
    counts[:, 0], x = 7, counts[:, 1:]
    found = stats.fligner(*np.split(sk.asarray(counts), 2)).pvalue
    np.testing.assert_allclose(found[1:], scipy.stats.fligner(x[:20], x[20:]).pvalue)
