"""The kinds of call in flox's documentation, and every statistic."""

import tracemalloc

import flox
import flox.xarray
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from xarray.groupers import BinGrouper

import skerry as sk
from tests.compat.support import check, examples, field

RNG = np.random.default_rng(0)
REGIONS = RNG.integers(0, 5, (6, 8))


def data(on):
    x = field(time=30, lat=6, lon=8)
    x = x.where(x < 1.5).assign_coords(region=(("lat", "lon"), REGIONS))
    return on(x, time=7)


def reduce(x, *by, **options):
    return flox.xarray.xarray_reduce(x, *by, **options)


def last_over_first(codes, values, *, axis=-1, size=None, fill_value=None, dtype=None, **kwargs):
    import numpy_groupies

    options = {"axis": axis, "size": size, "fill_value": fill_value, "dtype": dtype}
    return numpy_groupies.aggregate_numpy.aggregate(codes, values, func=np.ptp, **options)


OWN = flox.Aggregation("ptp", numpy=last_over_first, chunk=None, combine=None, fill_value=-1)


@examples(
    {
        "climatology": lambda x: reduce(x, x.time.dt.month, func="mean", method="cohorts"),
        "regions": lambda x: reduce(
            x, "region", func="sum", expected_groups=np.arange(7), fill_value=-1
        ),
        "names": lambda x: reduce(x, x.time.dt.season, func="std", ddof=1),
        "two variables": lambda x: reduce(x.to_dataset(), "region", x.time.dt.year, func="max"),
        "bins": lambda x: reduce(
            x, "lat", func="mean", expected_groups=[-70, 0, 30, 99], isbin=True
        ),
        "histogram": lambda x: reduce(
            x,
            x.rename("t"),
            func="count",
            dim=["lat", "lon"],
            fill_value=0,
            expected_groups=pd.IntervalIndex.from_breaks(np.arange(-3.0, 3)),
        ),
        "labels on the mesh": lambda x: reduce(x, (x > 0).astype(int).rename("warm"), func="mean"),
        "quantiles": lambda x: reduce(x, x.time.dt.year, func="quantile", q=[0.1, 0.5]),
        "own aggregation": lambda x: reduce(x.fillna(0), x.time.dt.year, func=OWN),
        "all dimensions": lambda x: reduce(x, x.time.dt.year, func="var", dim=...),
        "xarray's, by the data": lambda x: (
            x.assign_coords(t=x.variable).groupby(t=BinGrouper(np.arange(-3.0, 3))).mean()
        ),
        "xarray's, by two": lambda x: x.groupby(["time.year", "region"]).mean(),
        "xarray's cumsum": lambda x: x.groupby("time.year").cumsum(),
        "scan": lambda x: [
            flox.groupby_scan(x.data, np.arange(8) % 3, func=f) for f in ("nancumsum", "ffill")
        ],
    }
)
def test_flox(mesh, downloads, example):
    check(lambda on: example(data(on)), downloads, most=6)  # the labels that occur


def test_groups_may_be_a_range_with_a_step(mesh):
    groups = {"expected_groups": pd.RangeIndex(0, 6, 2), "fill_value": 0}
    sums, _ = flox.groupby_reduce(sk.arange(6), np.arange(6), func="sum", **groups)
    assert sums.tolist() == [0, 2, 4]


FUNCTIONS = [
    "sum",
    "prod",
    "min",
    "max",
    "mean",
    "var",
    "std",
    "argmax",
    "argmin",
    "first",
    "last",
    "median",
]


@pytest.mark.long
@pytest.mark.parametrize(
    "func", ["count", "any", "all", *FUNCTIONS, *(f"nan{f}" for f in FUNCTIONS)]
)
@pytest.mark.parametrize("dtype", ["f8", "f4", "i2", "?"])
def test_every_statistic(mesh, downloads, func, dtype):
    values, labels = (3 * RNG.random((3, 4, 12)) - 1).astype(dtype), RNG.integers(0, 3, (4, 12))
    if dtype[0] == "f" and "arg" not in func:
        values[0, labels == 1] = values[1, 2, 3] = np.nan
    if func in ("any", "all"):
        values = values > 0
    more = {
        "expected_groups": np.array([0, 1, 5]),
        "fill_value": False if values.dtype == bool else 7,
    }

    def example(on):
        found = [
            flox.groupby_reduce(on(values), np.arange(12) // 5, func=func),
            flox.groupby_reduce(on(values), labels[0], func=func, **more),
            flox.groupby_reduce(on(values), on(labels), func=func, axis=-1, **more),
        ]
        if "arg" not in func:
            found.append(flox.groupby_reduce(on(values), labels, func=func, min_count=15, **more))
        return [own[0] for own in found]

    check(example, downloads, rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("statistic", ["mean", "max", "std", "count"])
def test_a_group_by_of_all_dimensions_repeats_its_labels_on_the_mesh(statistic):
    """On the driver they would take four times as much as the array."""
    values = np.random.default_rng(0).random((400, 110, 100))
    values[:31], values[values > 0.9] = np.nan, np.nan
    days = {"time": np.datetime64("2001-01-01", "ns") + np.arange(400).astype("m8[D]")}
    plain = xr.DataArray(values, days, ("time", "lat", "lon"))
    basins = xr.DataArray(np.arange(11000).reshape(110, 100) // 1900, dims=("lat", "lon"), name="b")
    ways = lambda x: x.groupby("time.month"), lambda x: x.groupby_bins(basins, [-1, 1, 9])
    with sk.Mesh((2, 2)):
        ours = plain.copy(data=sk.asarray(values)).persist()
        for grouped in ways:
            found, want = (getattr(grouped(x), statistic)(...) for x in (ours, plain))
            xr.testing.assert_allclose(found.compute(), want)
            tracemalloc.start()  # only now, when all that it needs has been imported
            try:
                getattr(grouped(ours), statistic)(...)
                assert tracemalloc.get_traced_memory()[1] < values.nbytes / 2
            finally:
                tracemalloc.stop()


@pytest.mark.parametrize("func", ["any", "all"])
@pytest.mark.parametrize("engine", [None, "numpy", "flox", "numbagg"])
@pytest.mark.parametrize("dtype", [float, complex])
def test_a_gap_is_as_true_as_the_callers_engine_has_it(mesh, func, engine, dtype):
    ice = xr.DataArray([0, np.nan, 1, np.nan, np.nan], {"month": ("t", [1, 1, 2, 2, 3])}, "t")
    ice = ice.astype(dtype)
    ours = ice.copy(data=sk.asarray(ice.values))
    found, expected = (getattr(x.groupby("month"), func)(engine=engine) for x in (ours, ice))
    xr.testing.assert_identical(found.compute(), expected)


@pytest.mark.filterwarnings("ignore:overflow")
@pytest.mark.parametrize("dtype", ["i1", "u1", "i4", "i8", "u8", "f4", "f8"])
def test_a_product_of_a_group_overflows_as_numpys_does(mesh, dtype):
    values, months = np.full(60, 101, dtype), np.repeat([1, 2], [4, 56])
    ours = xr.DataArray(sk.asarray(values), {"month": ("t", months)}, "t").groupby("month").prod()
    expected = np.array([values[months == month].prod() for month in (1, 2)])
    np.testing.assert_allclose(ours.values, expected, rtol=1e-6 * ("f" in dtype), strict=True)


@pytest.mark.filterwarnings("ignore::numpy.exceptions.ComplexWarning")
@pytest.mark.parametrize("func", ["any", "all"])
@pytest.mark.parametrize("dtype", [float, complex])
def test_a_group_with_too_few_numbers_is_neither_true_nor_false(mesh, func, dtype):
    days = np.datetime64("2001-01-01", "ns") + np.array([0, 1, 2, 3, 6, 7], "m8[D]")
    ice = xr.DataArray(np.array([1, np.nan, np.nan, np.nan, 0, 5], dtype), {"t": days}, "t")
    ours = ice.copy(data=sk.asarray(ice.values))
    found, expected = (getattr(x.resample(t="2D"), func)() for x in (ours, ice))
    xr.testing.assert_identical(found.compute(), expected)
    options = {"func": func, "min_count": 2, "fill_value": -1}
    pairs = np.arange(6) // 2
    found, expected = (flox.groupby_reduce(x.data, pairs, **options)[0] for x in (ours, ice))
    np.testing.assert_array_equal(np.asarray(found), expected, strict=True)


@pytest.mark.parametrize("func", ["any", "all"])
@pytest.mark.parametrize("dtype", [bool, float])
@pytest.mark.parametrize(
    ("engine", "fill"), [(None, None), (None, np.nan), (None, 9), ("numpy", None), ("numpy", True)]
)
def test_an_empty_group_is_as_true_as_the_callers_engine_has_it(mesh, func, dtype, engine, fill):
    values, labels = np.array([1, 0, 3, 0], dtype), np.array([0, 0, 2, 3])
    options = {"expected_groups": np.arange(5), "fill_value": fill, "min_count": 0}
    expected, _ = flox.groupby_reduce(values, labels, func=func, engine=engine, **options)
    for by in (labels, sk.asarray(labels)):
        found, _ = flox.groupby_reduce(sk.asarray(values), by, func=func, engine=engine, **options)
        np.testing.assert_array_equal(np.asarray(found), expected, strict=True)
