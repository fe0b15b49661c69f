"""Calls of xarray's and pandas's whose answers for NumPy's arrays depend on more than the call."""

import operator

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import skerry as sk


def assert_same(found, expected):
    found, expected = np.array(found), np.array(expected)
    if expected.dtype.kind in "mM":
        np.testing.assert_array_equal(found, expected, strict=True)
    else:
        np.testing.assert_allclose(found, expected, 1e-12, 1e-12, strict=True)


@pytest.mark.parametrize("dtype", ["m8[D]", "m8[h]", "m8[ms]", "M8[D]", "M8[M]", "M8[ns]"])
def test_times_get_the_units_of_pandas(mesh, dtype):
    times = np.arange(6).astype(dtype)
    assert_same(xr.DataArray(sk.asarray(times)), xr.DataArray(times))


@pytest.mark.parametrize("middle", [7, "NaT"])
def test_division_by_a_duration_of_pandas(mesh, middle):
    def quotients(x):
        day = pd.Timedelta("1D")
        return x // day, operator.floordiv(day, x), *divmod(x, day), x // day.to_numpy()

    hours = np.array([36, middle, -5], "m8[h]").astype("m8[ns]")
    with np.errstate(all="ignore"):
        for pair in zip(quotients(sk.asarray(hours)), quotients(hours)):
            assert_same(*pair)


@pytest.mark.parametrize("method", ["cubic", "quadratic", "slinear"])
@pytest.mark.parametrize("chunks", [None, {"t": 4}, {"y": 2, "x": 4}])
def test_a_gap_spoils_the_same_part_of_a_spline_on_every_placement(mesh, method, chunks):
    values = np.random.default_rng(0).random((12, 5, 7))
    values[3, 2, 5] = np.nan
    maps = xr.DataArray(values, {"t": np.arange(12.0)}, ["t", "y", "x"])
    places = [3.5, 20], 2.5, xr.DataArray(np.arange(5) + 0.5, dims="y")
    for d, at in enumerate(places):
        for split in 0, 1 + d % 2:
            ours = maps.copy(data=sk.asarray(values, placements=[sk.Shard(split)] * 2))
            pair = (
                (ours.chunk(chunks), maps.chunk(chunks | {"t": -1}, chunked_array_type="dask"))
                if chunks
                else (ours, maps)
            )
            assert_same(*(x.interp(t=at, method=method, kwargs={"fill_value": 0}) for x in pair))


@pytest.mark.parametrize("name", ["sum", "prod"])
@pytest.mark.parametrize("edges", [[-1, 4, 10], [-1, 10, 20]])
def test_integers_by_bins_wrap_only_where_flox_does(mesh, name, edges):
    x = xr.DataArray(np.full((2, 10), 2**62 - 1), {"k": np.arange(10)}, ["x", "k"])
    ours = x.copy(data=sk.asarray(x.data))
    assert_same(*(getattr(y.groupby_bins("k", edges), name)() for y in (ours, x)))
