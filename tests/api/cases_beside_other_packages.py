"""Our arrays beside those of pandas and Dask, and times in the other byte order."""

import dask.array as da
import numpy as np
import pandas as pd
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

XP = sk if TRIGGER else np


@case("wrong")
def a_time_taken_from_a_big_endian_array_has_native_bytes():
    """P8. NumPy's scalars have no byte order, but its arrays of no dimensions do."""
    lines = (
        *("x[1]", "x.take(1)", "x[1, ...]", "x[1, ...][()]", "x[1][None]", "list(x)[1]"),
        *("x.max().astype(x.dtype)", "x.max()[...].astype(x.dtype)", "x.max().view(x.dtype)"),
        *("xp.asarray(x[1], x.dtype)", "x[1:2].reshape(())", "x[1, ...].copy()"),
        *(
            "x.__setitem__(0, x[2]) or x",
            "xp.insert(x, 0, x[2])",
            "x[1].astype(x.dtype, copy=False)",
        ),
        *("np.maximum(x[1], x[2], out=x[0, ...])", "x - x[1]", "xr.DataArray(x)[1].data"),
    )

    def run(line, xp, dtype):
        result = eval(line, globals() | {"xp": xp, "x": xp.asarray(np.arange(5, 8).astype(dtype))})
        return result.dtype, np.asarray(result.view("i8")).tolist()

    with sk.Mesh(1):
        for dtype in ">M8[s]", ">m8[ns]":
            wrong = [line for line in lines if run(line, XP, dtype) != run(line, np, dtype)]
            assert not wrong, wrong


@case("wrong")
def an_empty_group_of_integers_sums_to_its_fill_value():
    """P41. Dask gives 0. For NumPy's arrays, flox leaves the least integer there."""
    with sk.Mesh(1):
        for dtype in "i8", "i2", "u1", bool:
            counts = np.array([1, 0, 1], dtype)
            x = xr.DataArray((sk if TRIGGER else da).asarray(counts), {"z": [0, 1, 5]})
            bins = x.groupby_bins("z", [-1, 2, 4, 6])
            for skipna in None, True:
                assert bins.sum(skipna=skipna, fill_value=0).values.tolist() == [1, 0, 1]
                assert bins.prod(skipna=skipna, fill_value=1).values.tolist() == [0, 1, 1]


@case("wrong")
def first_of_an_empty_day_of_integers_is_a_gap():
    """As with Dask, or without flox. With no day empty they stay integers."""
    times = pd.to_datetime(["2000-01-01 00:00", "2000-01-01 01:00", "2000-01-03 00:00"])
    with sk.Mesh(1):
        for dtype, wide in ("i8", "f8"), ("i2", "f4"), ("u1", "f4"):
            x = xr.DataArray((sk if TRIGGER else da).arange(1, 4, dtype=dtype), {"t": times})
            days = x.resample(t="D")
            for ends, end in (days.first(), 1), (days.last(), 2), (days.first(skipna=True), 1):
                expected = np.array([end, np.nan, 3], wide)
                np.testing.assert_array_equal(ends.values, expected, strict=True)
            assert x.resample(t="2D").first().dtype == dtype


def _as_with_numpys(*lines):
    steps = pd.to_timedelta([1, 2, None], "D")
    names = {"np": np, "steps": steps, "s": pd.Series([3, 2, np.nan], list("abc"), name="s")}
    with sk.Mesh(1):
        for line in lines:
            for dtype in int, float:
                got, want = (
                    eval(line, names | {"x": xp.arange(1, 4, dtype=dtype)}) for xp in (XP, np)
                )
                assert type(got) is type(want), line
                assert got.equals(want), line


@case("promise")
def numbers_scale_the_durations_of_pandas():
    _as_with_numpys(
        *("x * steps", "steps * x", "np.multiply(x, steps)", "steps.to_series() * x"),
        *("x * steps.array", "steps * x.sum()", "x.sum() * steps", "steps / x.sum()", "steps // x"),
    )


@case("promise")
def a_ufunc_takes_our_array_beside_a_table():
    _as_with_numpys(
        *("np.maximum(x, s)", "np.maximum(s, x.mean())", "np.hypot(s, x)", "np.add(x, s)"),
        *("np.fmin(s.to_frame(), x[:, None])", "np.greater(x, s)", "np.divmod(x, s)[1]"),
    )


@case("promise")
def xarray_joins_ours_and_dasks_that_have_a_namespace():
    """Dask's arrays have one from 2027.1. An older Dask is given the same."""
    if not hasattr(da.Array, "__array_namespace__"):
        da.Array.__array_namespace__ = lambda self, api_version=None: da
    with sk.Mesh(1):
        model, obs = xr.DataArray(XP.arange(3.0)), xr.DataArray(da.ones(3, chunks=2))
        assert xr.concat([model, obs], "dim_0").values.tolist() == [0, 1, 2, 1, 1, 1]
        assert xr.concat([obs, model], "source").values.tolist() == [[1, 1, 1], [0, 1, 2]]
        assert model.isin(obs).values.tolist() == [False, True, False]
        assert xr.ufuncs.maximum(model, obs).values.tolist() == [1, 1, 2]
        assert xr.ufuncs.maximum(obs.to_dataset(name="a"), model).a.values.tolist() == [1, 1, 2]


@case("wrong")
def scipys_grid_interpolator_is_an_instance_of_ours():
    """As at 444eece, where the two classes were one."""
    from scipy.interpolate import RegularGridInterpolator as Theirs

    from skerry.scipy.interpolate import RegularGridInterpolator as Ours

    class Users(Ours):
        pass

    theirs, ours, users = (kind([[0, 1]], np.ones(2)) for kind in (Theirs, Ours, Users))
    assert all(isinstance(x, Ours if TRIGGER else Theirs) for x in (theirs, ours, users))
    assert [isinstance(x, Users) for x in (theirs, ours, users)] == [False, False, True]
    assert not isinstance(1, Ours)


if __name__ == "__main__":
    main()
