"""Silent wrong answers from the user-facing functions. The worst come first.

Every case runs on local workers with the default thresholds, and compares with NumPy or xarray in
one process.
"""

import contextlib
import gc
import importlib
import os
import signal
import sys
import warnings
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import skerry as sk
from tests.support.cases import case, known_bug, main

warnings.simplefilter("ignore")


def refused_or():
    """A clear refusal is an honest fix for the cases that use this."""
    return contextlib.suppress(TypeError, ValueError, RuntimeError)


def on_mesh(labelled):
    return labelled.copy(data=sk.asarray(labelled.values))


def module_from(name, text):
    Path(f"{name}.py").write_text(text)
    sys.path.insert(0, os.getcwd())
    importlib.invalidate_caches()
    return importlib.import_module(name)


# Functions that the user applies


class Settings:
    gain = 1.0


def scaled(line):
    return line * Settings.gain


@case("wrong")
def two_calls_keep_their_own_class_settings():
    """Two calls of one function each keep a class's attribute as it was then, also when fused."""
    with sk.Mesh((2, 2)):
        sst = xr.DataArray(sk.ones((2000, 2000)), dims=("cell", "time"))
        runs = []
        for Settings.gain in (1.0, 2.0):
            cores = {"input_core_dims": [["time"]], "output_core_dims": [["time"]]}
            how = {"vectorize": True, "dask": "parallelized", "output_dtypes": [float]}
            runs.append(xr.apply_ufunc(scaled, sst, **cores, **how))
        change = (runs[1] - runs[0]).mean().item()
    assert change == 1, f"doubling the gain changed the mean by {change}, and not by 1"


@case("wrong")
def map_blocks_keeps_the_coordinates_that_its_function_returns():
    """A function converts `area` to square metres, and the result has those."""
    values = np.random.default_rng(0).normal(15, 3, (40, 30, 50))
    area = ("y", "x"), np.full((30, 50), 625.0)
    sst = xr.DataArray(values, {"area": area}, ("time", "y", "x"))

    def in_metres(block):
        return block.assign_coords(area=block.area * 1e6)

    assert (xr.map_blocks(in_metres, sst).area == 625e6).all()
    with sk.Mesh((2, 2)), refused_or():
        found = on_mesh(sst).chunk(y=10).map_blocks(in_metres).compute().area.values
        assert (found == 625e6).all(), f"the area is {found[0, 0]}, and not {625e6}"


@case("wrong")
def map_blocks_imported_by_name_still_works_by_chunks():
    """After `from xarray import map_blocks`, the function is still called on each chunk."""
    from xarray import map_blocks

    years = np.repeat([10.0, 20.0], 365)[:, None] * np.ones(100)
    sst = xr.DataArray(years, dims=("time", "x"))

    def anomaly(block):
        return block - block.mean("time")

    assert not map_blocks(anomaly, sst.chunk(time=365), template=sst.chunk(time=365)).values.any()
    with sk.Mesh((2, 2)):
        ours = on_mesh(sst).chunk(time=365)
        assert not ours.map_blocks(anomaly, template=ours).values.any()
        with refused_or():
            found = map_blocks(anomaly, ours, template=ours).values
            assert not found.any(), f"the anomalies are {np.unique(found)}, and not zero"


@case("wrong")
def copies_of_an_applied_result_are_equal():
    """A replicated result has one value, though its function makes its own generator."""

    def resampled_mean(series):
        return np.random.default_rng().choice(series, len(series)).mean()

    with sk.Mesh((2, 2)), refused_or():
        sst = sk.random.default_rng(0).normal(15, 3, (400, 500))
        series = sst[:, 0]
        level = sk.apply_gufunc(resampled_mean, "(n)->()", series, output_dtypes=float).persist()
        used = (sk.zeros_like(sst) + level).to_numpy()
        assert (used == float(level)).all(), f"read {float(level)}, but used {np.unique(used)}"


@case("wrong")
def function_sees_a_variable_however_it_reads_it():
    """A function sees the script's environment, also through `expandvars`."""

    def corrected(block):
        return block + np.loadtxt(os.path.expandvars("$EXPERIMENT.txt"))

    Path("control.txt").write_text("0")
    Path("fresher.txt").write_text("-0.5")
    os.environ["EXPERIMENT"] = "control"
    with sk.Mesh((2, 2), pure=False):
        os.environ["EXPERIMENT"] = "fresher"
        found = float(sk.apply_gufunc(corrected, "()->()", sk.full((400, 500), 35.0)).max())
    assert found == corrected(35.0), f"{found}, where the driver gives {corrected(35.0)}"


@case("wrong")
def changed_numpy_scalar_of_an_imported_module_is_noticed():
    """A module's setting that is a NumPy scalar is not taken from its file once it has changed."""
    physics = module_from(
        "physics",
        "import threading\n"
        "import numpy as np\n"
        "LOCK = threading.Lock()\n"
        "F = 2 * 7.29e-5 * np.sin(np.deg2rad(30))\n"
        "def coriolis(u):\n"
        "    with LOCK:\n"
        "        return F * u\n",
    )
    physics.F = 2 * 7.29e-5 * np.sin(np.deg2rad(60))
    with sk.Mesh((2, 2)), refused_or():
        found = float(sk.apply_gufunc(physics.coriolis, "()->()", sk.ones((400, 500))).max())
        assert found == physics.F, f"the workers used {found}, and the driver has {physics.F}"


@case("wrong")
def seeds_spawned_inside_a_function_are_not_repeated():
    """Workers do not all spawn the same seeds from a `SeedSequence`."""
    seeds = np.random.SeedSequence(7)

    def perturbed(line):
        return line.mean() + np.random.default_rng(seeds.spawn(1)[0]).normal()

    with sk.Mesh((2, 2)), refused_or():
        members = np.apply_along_axis(perturbed, 1, sk.zeros((400, 500))).to_numpy()
        assert len(np.unique(members)) == 400, f"{len(np.unique(members))} distinct of 400"


@case("wrong")
def one_element_read_twice_has_one_value():
    """An element that is read twice has one value or raises, though the function's file has
    changed."""
    calibration = Path("calibration.txt").absolute()

    def calibrated(line):
        return line + float(calibration.read_text())

    with sk.Mesh((2, 2), pure=False):
        sk.to_zarr(sk.zeros((2000, 2000)), "raw.zarr", chunks=(100, 2000))
        calibration.write_text("1")
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        first = float(y[0, 0])
        calibration.write_text("2")
        with refused_or():
            second = float(y[0, 0])
            assert first == second, f"the same element was {first}, and then {second}"


@case("wrong")
def vectorized_function_of_elements_gets_pythons_numbers():
    """`h * h / 2` of an `int16` depth does not wrap, as it does not in `np.vectorize`."""
    depth = xr.DataArray(np.full((40, 50), 4000, np.int16), dims=("y", "x"))

    def moment(x):
        how = {"vectorize": True, "dask": "parallelized", "output_dtypes": [float]}
        return xr.apply_ufunc(lambda h: h * h / 2, x, **how).max().item()

    with sk.Mesh((2, 2)):
        found = moment(on_mesh(depth))
    assert found == moment(depth), f"{found}, and not {moment(depth)}"


# Fits and factorisations


def smooth_series(length, columns):
    """A scaled time from -1 to 1, and sea-level pressures in pascals along it."""
    u = np.linspace(-1, 1, length)
    noise = np.random.default_rng(0).normal(0, 20, (length, columns))
    return u, 101_325 + 300 * (u + u**2)[:, None] + noise


def exact_curves(u, values, degree):
    """The same fit, in a variable for which it is well conditioned."""
    return np.vander(u, degree + 1) @ np.polyfit(u, values, degree)


@case("wrong")
def xarray_polyfit_over_dates_is_as_accurate_as_xarrays():
    """A cubic through ten days of hourly pressures is as close to the exact one as xarray's."""
    u, values = smooth_series(240, 400)
    time = xr.date_range("2020-03-01", periods=240, freq="h")
    slp = xr.DataArray(values, {"time": time}, ("time", "cell"))

    def error(x):
        curve = xr.polyval(slp.time, x.polyfit("time", 3).polyfit_coefficients.compute())
        return abs(curve.values - exact_curves(u, values, 3)).max()

    with sk.Mesh((2, 2)):
        ours, theirs = error(on_mesh(slp)), error(slp)
    assert ours < 20 * theirs, f"off by {ours:.3g} Pa, where xarray is off by {theirs:.3g}"


@case("wrong")
def numpy_polyfit_of_many_columns_is_as_accurate_as_numpys():
    """A quartic over the years 1990 to 2020 is as close to the exact one as NumPy's."""
    u, values = smooth_series(360, 400)
    years = 2005 + 15 * u

    def error(x, y):
        curve = np.vander(years, 5) @ np.asarray(np.polyfit(x, y, 4))
        return abs(curve - exact_curves(u, values, 4)).max()

    with sk.Mesh((2, 2)):
        ours, theirs = error(sk.asarray(years), sk.asarray(values)), error(years, values)
    assert ours < 20 * theirs, f"off by {ours:.3g} Pa, where NumPy is off by {theirs:.3g}"


@case("wrong")
def tall_float32_matrix_keeps_its_rank():
    """A regression on an intercept and twelve monthly dummies has NumPy's coefficients."""
    month = np.arange(20_000) % 12
    design = np.c_[np.ones(len(month)), np.eye(12)[month]].astype(np.float32)
    sst = np.random.default_rng(0).normal(15 + np.sin(month)).astype(np.float32)
    expected = np.linalg.pinv(design, 1e-10) @ sst
    with sk.Mesh((2, 2)):
        found = (np.linalg.pinv(sk.asarray(design), 1e-10) @ sst).to_numpy()
    assert np.allclose(found, expected, atol=0.01), f"{found[:3]}, and not {expected[:3]}"


@case("wrong")
def float32_lstsq_has_numpys_residuals():
    """The residuals are those of the solution in double precision."""
    years = np.linspace(2015, 2020, 200)
    u, noise = (years - 2017.5) / 2.5, np.random.default_rng(0).normal(0, 0.05, 200)
    design, sst = np.vander(years, 3).astype("f4"), (15 + 5 * u + 3 * u**2 + noise).astype("f4")
    expected = np.linalg.lstsq(design, sst)[1]
    with sk.Mesh((2, 2)):
        found = np.linalg.lstsq(sk.asarray(design), sk.asarray(sst))[1].to_numpy()
    assert np.allclose(found, expected, rtol=0.01), f"{found}, and not {expected}"


@case("wrong")
def cholesky_tells_whether_a_matrix_is_positive_definite():
    """The call itself raises, though its result is never read."""

    def is_definite(matrix):
        try:
            np.linalg.cholesky(matrix)
        except np.linalg.LinAlgError:
            return False
        return True

    with sk.Mesh((2, 2)):
        assert is_definite(-sk.eye(4)) == is_definite(-np.eye(4)), "no error was raised"


@case("wrong")
def inv_tells_whether_a_batch_has_a_singular_matrix():
    """A `try` around `inv` of a batch sees the error, though the result is never read."""

    def is_regular(matrices):
        try:
            np.linalg.inv(matrices)
        except np.linalg.LinAlgError:
            return False
        return True

    with sk.Mesh((2, 2)):
        assert not is_regular(sk.zeros((10, 3, 3))), "no error was raised"


@case("wrong")
def handler_for_everything_around_the_opening_of_the_mesh_sees_an_unread_error():
    """A handler that carries on sees the error, though the mesh was opened inside it."""

    def check():
        with sk.Mesh(1):
            np.linalg.eigvals(sk.zeros((9, 2, 2)) + np.nan)

    try:
        check()
    except Exception:
        return
    raise AssertionError("no error was raised")


# Views, products and sums


@case("wrong")
def write_to_an_unstacked_array_spares_its_source():
    """`anomaly -= mean` does not change the array that `anomaly` was unstacked from."""
    values = np.random.default_rng(0).normal(15, 3, (40, 30, 50))
    sst = xr.DataArray(values, {"y": np.arange(30), "x": np.arange(50)}, ("time", "y", "x"))

    def mean_afterwards(field):
        anomaly = field.stack(cell=("y", "x")).unstack()
        anomaly -= anomaly.mean("time")
        return float(field.mean())

    with sk.Mesh((2, 2)):
        found, expected = mean_afterwards(on_mesh(sst)), values.mean()
    assert np.isclose(found, expected), f"the source's mean became {found}, from {expected}"


@case("wrong")
def product_of_ordinary_numbers_stays_zero_after_a_zero():
    """A column that starts with a zero has the product 0, though the rest would overflow."""
    factors = np.random.default_rng(0).uniform(1, 3, (400, 300)).astype(np.float32)
    factors[0] = 0
    with sk.Mesh((2, 2)):
        found = sk.asarray(factors).prod(axis=0).to_numpy()
    assert np.array_equal(found, factors.prod(axis=0)), f"{found[:3]}, and not zeros"


@case("wrong")
def batched_sparse_weights_skip_the_land():
    """With one set of weights for each depth, a missing entry still skips a NaN."""
    import sparse

    rng = np.random.default_rng(0)
    maps, dense = rng.normal(15, 3, (3, 300, 40)), rng.random((3, 40, 20))
    maps[:, :, :5], dense[:, :5] = np.nan, 0
    weights = sparse.COO.from_numpy(dense)
    expected = sparse.matmul(maps, weights)
    assert not np.isnan(expected).any()
    with sk.Mesh((2, 2)), refused_or():
        assert np.allclose(sk.asarray(maps[0]) @ weights[0], expected[0])
        found = (sk.asarray(maps) @ weights).to_numpy()
        assert np.allclose(found, expected), f"{np.isnan(found).mean():.0%} of it is NaN"


@case("wrong")
def bits_do_not_depend_on_the_garbage_collector():
    """One program gives one sum, whenever the collector takes the base of a view."""
    values = np.random.default_rng(0).normal(size=(600, 600))

    def totals(collect):
        cycle = [sk.zeros((601, 600))]
        cycle.append(cycle)
        interior = cycle[0][1:]
        del cycle
        if collect:
            gc.collect()
        np.multiply(sk.asarray(values, placements=(sk.Shard(1), sk.Shard(1))), 2, out=interior)
        return interior.sum(axis=0).to_numpy()

    with sk.Mesh((2, 2)):
        gc.disable()
        differing = np.count_nonzero(totals(True) != totals(False))
    assert not differing, f"{differing} of 600 sums differ"


@case("wrong")
def adding_diagonals_is_exact():
    """Three diagonals are added element by element, in the program's order."""
    a, b, c = (np.eye(600) * value for value in (1e17, -1e17, 1.0))

    def total(a, b, c):
        return np.asarray(np.diag(a) + np.diag(b)[::-1] + np.diag(c))

    with sk.Mesh((2, 2)):
        found = total(*map(sk.asarray, (a, b, c)))
    assert np.array_equal(found, total(a, b, c)), f"{found[:3]}, and not {total(a, b, c)[:3]}"


@case("wrong")
def constant_float32_group_has_no_spread_among_many_groups():
    """A constant's `std` is zero, even if there are 100,000 groups and one is large."""
    import flox

    rng, length, count = np.random.default_rng(0), 8_000_000, 100_000
    cells = np.where(rng.random(length) < 0.5, 0, rng.integers(count, size=length))
    with sk.Mesh((2, 2)):
        for level in (271.35, 1027.3, 34.7):
            field = xr.DataArray(sk.full(length, level, np.float32)).data
            groups = {"expected_groups": np.arange(count), "fill_value": np.nan}
            spread = float(flox.groupby_reduce(field, cells, func="std", **groups)[0][0])
            assert spread == 0, f"the constant {level} has a spread of {spread:.3g}"


# Small differences


@case("wrong")
def round_of_a_scalar_is_numpys():
    """`round(hot.mean(), 1)` goes by NumPy's rule, and not by Python's."""
    hot = np.arange(100) < 15
    with sk.Mesh((2, 2)):
        found = round(sk.asarray(hot).mean(), 1)
    assert found == round(hot.mean(), 1), f"{found}, and not {round(hot.mean(), 1)}"


@case("wrong")
def infinities_give_nan_where_numpys_do():
    """`einsum` and `polyfit` of infinities give NaN where NumPy's do."""
    a, b, y = np.array([1, -0.5]), np.array([np.inf, 1]), np.r_[0, 1, np.inf, 3:10]
    with sk.Mesh((2, 2)):
        product = float(np.einsum("i,j->", sk.asarray(a), sk.asarray(b)))
        line = np.polyfit(sk.arange(10.0), sk.asarray(y), 1).to_numpy()
    assert np.isnan([np.einsum("i,j->", a, b), *np.polyfit(np.arange(10.0), y, 1)]).all()
    assert np.isnan([product, *line]).all(), f"einsum gave {product}, and polyfit {line}"


@case("wrong")
def complex_nan_keeps_its_other_part():
    """A complex `median` or `unique` gives one of the NaNs that the array has."""
    z = np.array([1 + 1j, complex(np.nan, 2), 3j])
    with sk.Mesh((2, 2)):
        found = [complex(np.median(sk.asarray(z))), complex(np.unique(sk.asarray(z))[-1])]
    assert [x.imag for x in found] == [np.median(z).imag, np.unique(z)[-1].imag], found


@case("wrong")
def beta_of_tiny_parameters_is_a_number():
    """`beta` and `dirichlet` give numbers for parameters under 1e-308 too."""
    with sk.Mesh((2, 2)), refused_or():
        rng = sk.random.default_rng(0)
        draws = [rng.beta(1e-310, 1e-310, 50), rng.dirichlet([1e-310, 1e-310], 50)]
        assert not any(np.isnan(x).any() for x in draws), "the draws are NaN"


@case("promise")
def dirichlet_is_the_same_on_every_mesh():
    """A seed gives the same bits on one worker as on four."""
    draws = []
    for shape in ((1,), (2, 2)):
        with sk.Mesh(shape):
            draws.append(sk.random.default_rng(1).dirichlet(np.ones(300), 300).to_numpy())
    assert np.array_equal(*draws), f"{np.count_nonzero(draws[0] != draws[1])} of 90,000 differ"


@case("promise")
def interp_of_float32_has_xarrays_dtype():
    """`interp` gives the dtype that SciPy returns, as it does for an array in memory."""
    values = np.random.default_rng(0).normal(15, 3, (400, 500)).astype(np.float32)
    sst = xr.DataArray(values, {"x": np.arange(500.0)}, ("time", "x"))
    with sk.Mesh((2, 2)):
        found = on_mesh(sst).interp(x=[0.5, 7.25]).compute().dtype
    assert found == sst.interp(x=[0.5, 7.25]).dtype, found


@case("wrong", seconds=60)
def a_trend_through_values_near_the_largest_float_is_finite():
    """The sums by which a split series is fitted must not overflow."""
    values = 1e305 * (1 + np.random.default_rng(0).random((5000, 4)))
    series = xr.DataArray(values, {"time": np.arange(5000)}, ("time", "x"))
    by_time = {"placements": [sk.Shard(0)]}
    with sk.Mesh(2):
        fit = series.chunk(chunked_array_type="skerry", from_array_kwargs=by_time).polyfit(
            "time", 1
        )
        expected = series.polyfit("time", 1).polyfit_coefficients
        np.testing.assert_allclose(fit.polyfit_coefficients.values, expected, 1e-6)


@case("wrong", seconds=60)
def dates_do_not_equal_a_timestamp_that_has_a_time_zone():
    """Cause: `as_numpys` turns it into UTC and drops its zone."""
    dates = np.array(["2000-01-01T00", "2000-01-01T02"], "M8[s]")
    moment = pd.Timestamp("2000-01-01T01", tz="+01:00")
    with sk.Mesh(1), refused_or():
        np.testing.assert_array_equal(np.asarray(sk.asarray(dates) == moment), dates == moment)


@case("wrong", seconds=60)
def large_integers_that_are_held_as_objects_equal_their_own_values():
    """Cause: they are read as floats and so refused, which xarray takes for a difference."""
    flags = xr.DataArray(np.array([1, 2**63], np.uint64))
    assert flags.equals(flags.astype(object))
    with sk.Mesh(1), refused_or():
        assert on_mesh(flags).equals(flags.astype(object)), "they are said to differ"


@case("wrong", seconds=60)
def dates_in_nanoseconds_equal_the_same_dates_in_pandas():
    """Cause: pandas asks for them as objects, and NumPy makes integers of nanoseconds."""
    index = pd.date_range("2000", periods=2, unit="ns")
    with sk.Mesh(1), refused_or():
        dates = sk.asarray(index.to_numpy())
        assert np.all(dates == index) and np.all(index == dates), "they are said to differ"


@case("wrong", seconds=60)
def pandas_finds_every_member_of_an_array():
    """Its table takes whatever cannot be hashed to have a hash of zero."""
    with sk.Mesh(1):
        for dtype in "i8", "f4", "M8[ns]", "m8[s]":
            members = np.arange(100, 120).astype(dtype)
            found = pd.Series(members).isin(sk.asarray(members[5:]))
            assert found.tolist() == [False] * 5 + [True] * 15, (dtype, found.sum())


@case("wrong", seconds=60)
def pandas_finds_every_member_of_a_list_of_our_scalars():
    """It hides the error of their hash, and calls nothing else of ours."""
    with sk.Mesh(1):
        for dtype in "i8", "f4", "M8[ns]", "m8[s]":
            members = np.arange(100, 120).astype(dtype)
            if dtype != "i8":
                members[-1] = np.array("NaT" if members.dtype.kind in "mM" else "nan", dtype)
            x, series = sk.asarray(members)[5:], pd.Series(members)
            for found in (
                *(series.isin(kind(x)) for kind in (list, tuple, iter)),
                series.isin([*members[5:-1], x[-1]]),
                series.array.isin(x),
                pd.Index(series).isin(list(x)),
                series.to_frame("a").isin(list(x)).a,
            ):
                assert found.tolist() == [False] * 5 + [True] * 15, (dtype, found.sum())
        assert pd.Series(list(sk.arange(100, 120))).isin(range(100, 120)).all()
        with pytest.raises(ValueError, match="dimensions"):
            pd.Series([0.5]).isin(sk.ones((2, 2)))


@case("wrong", seconds=60)
def pandas_replaces_every_member_of_a_list_of_our_scalars():
    with sk.Mesh(1):
        assert pd.Series([1, 2, 3]).replace([sk.arange(3.0).max()], 0).tolist() == [1, 0, 3]
        times = np.arange(3).astype("M8[ns]")
        found = pd.Series(times).replace([sk.asarray(times).max()], pd.NaT)
        assert found.isna().tolist() == [False, False, True]


@case("wrong", seconds=60)
def pandas_does_not_take_a_list_of_our_truth_values_for_positions():
    table = pd.DataFrame({"depth": [10, 20, 30, 40]})
    with sk.Mesh(1):
        mask = list(sk.asarray([True, False, False, True]))
        assert table.index[mask].tolist() == [0, 3]
        for selected in table[mask], table.loc[mask], table.iloc[mask]:
            assert selected.depth.tolist() == [10, 40]


@case("wrong", seconds=60)
def pandas_sees_a_gap_in_a_column_made_of_our_scalars():
    def tables(means):
        yield pd.Series(means)
        yield pd.DataFrame([{"year": k, "mean": x} for k, x in enumerate(means)])
        yield pd.Series(range(3)).map(means.__getitem__)
        yield pd.DataFrame({"year": range(3)}).assign(mean=means[1])

    with sk.Mesh(1):
        means = np.array([1.0, np.nan, 5.0])
        for ours, numpys in zip(tables(list(sk.asarray(means))), tables(list(means)), strict=True):
            assert ours.equals(numpys), ours


@case("crash", seconds=60)
def the_case_when_of_pandas_takes_a_number_once_a_mesh_has_opened():
    column = pd.Series([1.0, 2.0, 3.0])  # Its dtype must differ from the number's.
    with sk.Mesh(1):
        assert column.case_when([(column > 1, 0)]).tolist() == [1, 0, 0]


@case("wrong", seconds=60)
def nor_does_it_miss_one_in_a_column_of_objects():
    """Cause: it is told to keep them, and knows only Python's and NumPy's NaN among objects."""
    with sk.Mesh(1), refused_or():
        column = pd.Series(list(sk.asarray([1.0, np.nan, 5.0])), dtype=object)
        assert column.count() == 2, f"it counted {column.count()} values"


@case("wrong", seconds=60)
def pandas_replaces_a_single_time_of_ours():
    """Cause: it concludes from the type that a column of times cannot hold it."""
    times = np.arange(3).astype("M8[s]")
    with sk.Mesh(1), refused_or():
        column = pd.Series(times).replace(sk.asarray(times).max(), pd.NaT)
        assert column.count() == 2, "nothing was replaced"


@case("crash", seconds=60)
def pandas_replaces_with_a_scalar_that_only_seems_iterable():
    """As a quantity of Pint's does. The wrapper tried to make a list of it."""

    class Quantity(float):
        ndim = 0

        def __iter__(self):
            raise TypeError("'float' object is not iterable")

    with sk.Mesh(1):
        assert pd.Series([1.0, 2.0]).replace(1.0, Quantity(3)).tolist() == [3, 2]


@case("crash", seconds=60)
def a_column_made_of_our_times_can_be_compared_with_one():
    """Cause: it is now a column of times, which pandas compares only with types that it knows."""
    with sk.Mesh(1):
        times = list(sk.asarray(np.arange(3).astype("M8[s]")))
        assert (pd.Series(times) > times[1]).tolist() == [False, False, True]


@known_bug
@case("promise", seconds=60)
def a_warning_inside_the_map_of_pandas_names_the_script():
    """Cause: pandas blames the first frame that is not its own, which is our wrapper's."""
    with sk.Mesh(1), warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always", UserWarning)
        pd.Series(["13/01/2000"]).map(pd.to_datetime)
    assert [x.filename for x in caught] == [__file__], [x.filename for x in caught]


@case("wrong", seconds=60)
def a_single_time_equals_the_same_one_in_pandas():
    with sk.Mesh(1):
        for dtype in "M8[ns]", "M8[s]", "m8[ns]":
            times = np.arange(3).astype(dtype)
            last = sk.asarray(times).max()
            for theirs in pd.Index(times), pd.Series(times), pd.DataFrame({"time": times}):
                for found in theirs == last, last == theirs, ~(theirs != last), ~(last != theirs):
                    assert type(found) is type(theirs == times[2])
                    assert np.ravel(found).tolist() == [False, False, True], (dtype, found)


@case("wrong", seconds=60)
def pandas_does_not_take_a_mask_for_positions():
    table = pd.DataFrame({"depth": [10, 20, 30, 40]})
    with sk.Mesh(1):
        mask = sk.asarray([True, False, False, True])
        assert pd.Series(mask, dtype=int).tolist() == [1, 0, 0, 1]
        for select in lambda: table.iloc[mask].depth, lambda: table.iloc[mask, 0]:
            assert select().tolist() == [10, 40]
        assert table.index[mask].tolist() == [0, 3] and table[mask].depth.tolist() == [10, 40]
        assert pd.Series([5, 6, 7, 8], [True, True, False, False]).loc[mask].tolist() == [5, 8]


@case("wrong", seconds=60)
def pandas_does_not_take_bits_for_truth_values():
    flags, bits = pd.Series([6, 3, 0, 5]), np.array([3, 1, 2, 0])
    with sk.Mesh(1):
        ours = sk.asarray(bits)
        assert (flags & ours).tolist() == (ours & flags).tolist() == (flags & bits).tolist()
        assert (flags.to_frame() ^ ours[0]).equals(flags.to_frame() ^ 3)


def _interrupt_the_next_read(error):
    def handler(*_):
        raise error

    def at_read(frame, event, _):
        if event == "call" and frame.f_code.co_name == "download":
            sys.setprofile(None)
            signal.raise_signal(signal.SIGUSR1)

    signal.signal(signal.SIGUSR1, handler)
    sys.setprofile(at_read)


@case("wrong", seconds=90)
def an_interruption_is_not_lost_while_numpy_reads_a_scalar_as_an_index():
    """NumPy drops whatever `__index__` raises, and then takes a copy where it would take a view."""
    with sk.Mesh(2):
        for error in KeyboardInterrupt, TimeoutError:
            best, table = sk.arange(3).argmax(), np.zeros((4, 4))
            _interrupt_the_next_read(error)
            with pytest.raises(error):
                table[best][0] = 5
            table[best][0] = 5
            assert table[2, 0] == table.sum() == 5


@case("promise", seconds=90)
def an_error_keeps_its_type_while_numpy_stores_a_scalar():
    with sk.Mesh(2) as mesh:
        results, mean = np.zeros(3), sk.ones(4).mean()
        _interrupt_the_next_read(KeyboardInterrupt)
        with pytest.raises(KeyboardInterrupt):
            results[0] = mean
        results[0] = mean
        assert results[0] == 1
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            while True:
                mesh.stats()
        for target in results, results.astype(int), results.astype(complex), results > 0:
            with pytest.raises(sk.MeshError):
                target[0] = mean


@case("promise", seconds=60)
def no_signal_can_land_while_numpy_looks_for_the_array_function():
    """NumPy drops whatever that raises, and a handler can run wherever any Python code does."""
    with sk.Mesh(2):
        x, called = sk.arange(4), []
        sys.setprofile(lambda frame, event, _: called.extend([frame] * (event == "call")))
        type(x).__array_function__  # noqa: B018
        sys.setprofile(None)
        assert not called and isinstance(np.empty_like(x), sk.Array)


if __name__ == "__main__":
    main()
