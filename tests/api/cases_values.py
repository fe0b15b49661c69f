"""Silent wrong answers from the user-facing functions. The worst come first.

Every case runs on local workers with the default thresholds, and compares with NumPy or xarray in
one process.
"""

import contextlib
import gc
import importlib
import os
import sys
import warnings
from pathlib import Path

import numpy as np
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


@known_bug
@case("wrong")
def map_blocks_keeps_the_coordinates_that_its_function_returns():
    """A function converts `area` to square metres, and the result has the old square kilometres.

    docs/xarray.md: "`xr.map_blocks` calls its function on the workers, once for each chunk". On
    NumPy's arrays and on Dask's, the result has the coordinates that the function gave it. On ours,
    any change to a coordinate without an index is dropped, with or without `template=`. So a
    coordinate such as the date of each maximum comes back as the template's blanks, and a new
    scalar one has the value that it got in the trial on empty arrays.

    Cause (confirmed by a trial fix): `_map_blocks` in src/skerry/api/adapters/xarray_blocks.py
    takes coordinates from the template, and `_from_trial` puts the arguments' own in their place.
    `_OneBlock` compares only the indexes with what the function returned.

    Fix: take every numeric coordinate without an index from the blocks, as xarray does for Dask.
    Compare the others, as the indexes are.
    """
    values = np.random.default_rng(0).normal(15, 3, (40, 30, 50))
    area = ("y", "x"), np.full((30, 50), 625.0)
    sst = xr.DataArray(values, {"area": area}, ("time", "y", "x"))

    def in_metres(block):
        return block.assign_coords(area=block.area * 1e6)

    assert (xr.map_blocks(in_metres, sst).area == 625e6).all()
    with sk.Mesh((2, 2)), refused_or():
        found = on_mesh(sst).chunk(y=10).map_blocks(in_metres).compute().area.values
        assert (found == 625e6).all(), f"the area is {found[0, 0]}, and not {625e6}"


@known_bug
@case("wrong")
def map_blocks_imported_by_name_still_works_by_chunks():
    """After `from xarray import map_blocks`, each year's anomaly is from the mean of all years.

    docs/xarray.md: "`xr.map_blocks` calls its function on the workers, once for each chunk", and
    docs/packages.md says that xarray needs no `enable()`. The name that the script imported is
    xarray's own function, which sees no Dask array and silently calls the function once, on the
    whole. So does `xr.map_blocks(f, xr.open_zarr(...))` if those are the script's first arrays, as
    the name is looked up before the arguments are made.

    Cause (confirmed by the control, which is the method): `Switch._install` in
    src/skerry/api/adapters/patching.py binds the wrapper late, and only in xarray's own modules.

    Fix: take over from inside the function, so that it does not matter how it was reached. It
    calls `is_dask_collection` first.
    """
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
    with sk.Mesh((2, 2)):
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

    with sk.Mesh((2, 2)):
        sk.to_zarr(sk.zeros((2000, 2000)), "raw.zarr", chunks=(100, 2000))
        calibration.write_text("1")
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        first = float(y[0, 0])
        calibration.write_text("2")
        with refused_or():
            second = float(y[0, 0])
            assert first == second, f"the same element was {first}, and then {second}"


@known_bug
@case("wrong")
def vectorized_function_of_elements_gets_pythons_numbers():
    """`h * h / 2` of an `int16` depth of 4,000 is 4,608, where xarray gives 8,000,000.

    README: integers "match NumPy bit for bit". Dask gives the same wrong number, so only a script
    that was written for arrays in memory meets it.

    Cause (inferred): with no core dimensions, `np.vectorize` passes Python's numbers, which do not
    wrap. `Looped._loop` in src/skerry/ops/captured.py passes NumPy's scalars.

    Fix: pass `item()` if no operand has a core dimension.
    """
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


@known_bug
@case("wrong")
def xarray_polyfit_over_dates_is_as_accurate_as_xarrays():
    """A cubic through ten days of hourly pressures is off by 8 Pa. xarray's is off by 0.003.

    README: "the rest has a stated tolerance". docs/accuracy.md: factorisations are "as accurate as
    LAPACK's". No warning is given, as the design has full rank. The error is about a hundred times
    xarray's and Dask's for degree 2, and thousands of times above that, with or without `skipna`. A
    quintic through a year of daily temperatures in kelvin is off by 0.1 to 0.4 K.

    Cause (confirmed by a trial fix): `_fit` in src/skerry/api/adapters/xarray_adjustments.py forms
    `pinv(design)` and multiplies the data by it. That is not backward stable: the curve's error is
    `eps` times the condition number times the data's mean, and dates since 1970 make the condition
    number huge.

    Fix: keep the factors apart. Multiply the data by U*, and only then by V / s, as `lstsq` does.
    """
    u, values = smooth_series(240, 400)
    time = xr.date_range("2020-03-01", periods=240, freq="h")
    slp = xr.DataArray(values, {"time": time}, ("time", "cell"))

    def error(x):
        curve = xr.polyval(slp.time, x.polyfit("time", 3).polyfit_coefficients.compute())
        return abs(curve.values - exact_curves(u, values, 3)).max()

    with sk.Mesh((2, 2)):
        ours, theirs = error(on_mesh(slp)), error(slp)
    assert ours < 20 * theirs, f"off by {ours:.3g} Pa, where xarray is off by {theirs:.3g}"


@known_bug
@case("wrong")
def numpy_polyfit_of_many_columns_is_as_accurate_as_numpys():
    """The same loss in `np.polyfit`, which has its own copy of the mistake.

    README: "the rest has a stated tolerance". A quartic over the years 1990 to 2020 is 1 Pa from
    the exact curve, and NumPy's is 0.00003 Pa from it.

    Cause (confirmed by a trial fix): `polyfit` in src/skerry/api/functions/polynomials.py makes
    `fit = pinv(terms / scale)` and multiplies `y` by it.

    Fix: as above, apply U* first.
    """
    u, values = smooth_series(360, 400)
    years = 2005 + 15 * u

    def error(x, y):
        curve = np.vander(years, 5) @ np.asarray(np.polyfit(x, y, 4))
        return abs(curve - exact_curves(u, values, 4)).max()

    with sk.Mesh((2, 2)):
        ours, theirs = error(sk.asarray(years), sk.asarray(values)), error(years, values)
    assert ours < 20 * theirs, f"off by {ours:.3g} Pa, where NumPy is off by {theirs:.3g}"


@known_bug
@case("wrong")
def tall_float32_matrix_keeps_its_rank():
    """A regression on an intercept and twelve monthly dummies gives coefficients of 40,000.

    README: a value is NumPy's within a stated tolerance. The journal's "Left" has this for the
    default cut-off, and says to give `rtol`. It happens with a cut-off too, as here, and the docs
    do not mention it. `matrix_rank(tol=1e-8)` gives 13 for 12, and `cond` and `svdvals` are wrong
    likewise. A matrix that is small enough to be factorised whole is right.

    Cause (confirmed by a trial fix): NumPy factorises `float32` in double precision, and rounds the
    results. The tree in src/skerry/ops/tall.py keeps its triangles in the operand's dtype, so a
    singular value of 1e-13 comes out as 7e-7. Only `lstsq` widens first.

    Fix: work the tree in double precision for `qr`, `svd`, `svdvals` and `pinv`, and round last.
    """
    month = np.arange(20_000) % 12
    design = np.c_[np.ones(len(month)), np.eye(12)[month]].astype(np.float32)
    sst = np.random.default_rng(0).normal(15 + np.sin(month)).astype(np.float32)
    expected = np.linalg.pinv(design, 1e-10) @ sst
    with sk.Mesh((2, 2)):
        found = (np.linalg.pinv(sk.asarray(design), 1e-10) @ sst).to_numpy()
    assert np.allclose(found, expected, atol=0.01), f"{found[:3]}, and not {expected[:3]}"


@known_bug
@case("wrong")
def float32_lstsq_has_numpys_residuals():
    """The sum of squared residuals is twice NumPy's, though the solution is the same.

    docs/accuracy.md: factorisations are "as accurate as LAPACK's".

    Cause (confirmed by a trial fix): `lstsq` in src/skerry/api/linalg/solving.py rounds the
    solution to `float32`, and then works out `columns - a @ x` in `float32`, where it cancels.

    Fix: take the residuals in double precision, before rounding.
    """
    years = np.linspace(2015, 2020, 200)
    u, noise = (years - 2017.5) / 2.5, np.random.default_rng(0).normal(0, 0.05, 200)
    design, sst = np.vander(years, 3).astype("f4"), (15 + 5 * u + 3 * u**2 + noise).astype("f4")
    expected = np.linalg.lstsq(design, sst)[1]
    with sk.Mesh((2, 2)):
        found = np.linalg.lstsq(sk.asarray(design), sk.asarray(sst))[1].to_numpy()
    assert np.allclose(found, expected, rtol=0.01), f"{found}, and not {expected}"


@known_bug
@case("wrong")
def cholesky_tells_whether_a_matrix_is_positive_definite():
    """The usual test says that minus the identity is positive definite. It is documented.

    docs/limits.md lists it as a trap. It is a wrong answer with a label: the result is never read,
    so no error ever comes, and the script takes the wrong branch. A `try` around `inv` that falls
    back on `pinv` fails too, though with an error later on.

    Cause (inferred): `each` in src/skerry/api/linalg/matrices.py does not wait, and a fault is
    raised only by a read.

    Fix: wait for the faults of `cholesky`, `inv` and `solve`, as a write through an index does, at
    least for a single matrix. Every worker has that whole, so it costs one round trip.
    """

    def is_definite(matrix):
        try:
            np.linalg.cholesky(matrix)
        except np.linalg.LinAlgError:
            return False
        return True

    with sk.Mesh((2, 2)):
        assert is_definite(-sk.eye(4)) == is_definite(-np.eye(4)), "no error was raised"


# Views, products and sums


@known_bug
@case("wrong")
def write_to_an_unstacked_array_spares_its_source():
    """`anomaly -= mean` also changes the array that `anomaly` was unstacked from.

    docs/accuracy.md: "All other views behave as NumPy's do". On NumPy's arrays `unstack` gives a
    copy, and on Dask's no write is shared either. Only ours is overwritten.

    Cause (confirmed by a trial fix): for our arrays xarray takes `Dataset._unstack_full_reindex`,
    which is a `reshape` if no label is missing. That suits arrays without views, but ours have
    NumPy's. src/skerry/api/adapters/xarray_adjustments.py has no wrapper for it.

    Fix: wrap that method, and copy our arrays in its result. A copy of a dense value is free.
    """
    values = np.random.default_rng(0).normal(15, 3, (40, 30, 50))
    sst = xr.DataArray(values, {"y": np.arange(30), "x": np.arange(50)}, ("time", "y", "x"))

    def mean_afterwards(field):
        anomaly = field.stack(cell=("y", "x")).unstack()
        anomaly -= anomaly.mean("time")
        return float(field.mean())

    with sk.Mesh((2, 2)):
        found, expected = mean_afterwards(on_mesh(sst)), mean_afterwards(sst.copy())
    assert np.isclose(found, expected), f"the source's mean became {found}, from {expected}"


@known_bug
@case("wrong")
def product_of_ordinary_numbers_stays_zero_after_a_zero():
    """A column that starts with a zero has the product NaN, where NumPy's is 0. It is documented.

    docs/limits.md shows it with 1e200, as if only extreme data met it. Here every factor is from 1
    to 3. NumPy never overflows, the exact answer is 0, and `cumprod(axis=0)[-1]` gives 0 too. So
    this is a wrong answer with a label, and no rounding error.

    Cause (inferred): `_Pairwise` in src/skerry/ops/reductions.py, and the fold of partials,
    multiply branches that hold no zero up to infinity, and then meet zero times infinity.

    Fix: reduce "has a zero" and "has an infinity or a NaN" beside the product, and give zero where
    only the first is true. That is the exact answer. Or carry each branch's exponent apart.
    """
    factors = np.random.default_rng(0).uniform(1, 3, (400, 300)).astype(np.float32)
    factors[0] = 0
    with sk.Mesh((2, 2)):
        found = sk.asarray(factors).prod(axis=0).to_numpy()
    assert np.array_equal(found, factors.prod(axis=0)), f"{found[:3]}, and not zeros"


@known_bug
@case("wrong")
def batched_sparse_weights_skip_the_land():
    """With one set of weights for each depth, every regridded value is NaN.

    docs/packages.md: a sparse matrix "can be an operand of `@`, `dot`, `tensordot`, `einsum` and
    `xarray.dot`". The weights give land no entry, so the `sparse` package's product has no NaN, and
    nor has ours for each depth alone.

    Cause (inferred): `_einsum` in src/skerry/api/sparse.py makes the matrix dense if it shares a
    dimension with the result. Its missing entries become zeros, and zero times NaN is NaN. Above
    2**23 elements the same call is refused.

    Fix: treat the batch as a block-diagonal matrix, or refuse at every size.
    """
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


@known_bug
@case("wrong")
def bits_do_not_depend_on_the_garbage_collector():
    """One program gives two sums, according to when Python's collector happens to run.

    README: "The same program on the same mesh shape gives the same bits, whatever the timing".

    The base of a view is garbage in a cycle, as it is once it has been in a DataArray with a cached
    accessor. The case chooses the moment of collection. Otherwise the count of allocations would,
    and reads on the way and other threads change that.

    Cause (confirmed by a trial fix): `Handle._write` in src/skerry/api/handle.py moves a new value
    to the root's layout if the view has living relatives, and leaves it where it is if
    `Family.leave` has dissolved the family. Layouts fix the order of adding.

    Fix: give a written array the same layout in both cases.
    """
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


@known_bug
@case("wrong")
def adding_diagonals_is_exact():
    """Three diagonals add up to 0 where NumPy gives 1, though the program takes no sum.

    README: "data movement and real `+ - * /` ... match NumPy bit for bit". docs/accuracy.md excuses
    only the adding of "two sums".

    Cause (confirmed by a trial fix): the rule `diagonal` in src/skerry/ops/products.py gives a
    `Partial("sum")` whose other terms are -0.0. `PASSES` in src/skerry/plan/partials.py lets `add`
    through it, so elements that lie on the same worker are added first.

    Fix: reduce a diagonal at once, unless it goes straight into a trace.
    """
    a, b, c = (np.eye(600) * value for value in (1e17, -1e17, 1.0))

    def total(a, b, c):
        return np.asarray(np.diag(a) + np.diag(b)[::-1] + np.diag(c))

    with sk.Mesh((2, 2)):
        found = total(*map(sk.asarray, (a, b, c)))
    assert np.array_equal(found, total(a, b, c)), f"{found[:3]}, and not {total(a, b, c)[:3]}"


@known_bug
@case("wrong")
def constant_float32_group_has_no_spread_among_many_groups():
    """A constant's `std` is 24 `eps` of its mean, if there are 100,000 groups and one is large.

    docs/accuracy.md: "The error in `std` is at most a few `eps` of the mean ... A constant has
    none". That held for every other use of the one-pass variance that was tried.

    Cause (confirmed by a trial fix): `_statistic` in src/skerry/api/grouping.py tells
    `scatter_from_sums` that a run has at most `BLOCK` terms. `_Totals` in
    src/skerry/ops/grouping.py takes runs of eight times the number of groups, so the sum of squares
    drifts further than the allowance.

    Fix: pass the real length of a run. To keep the bound, add long groups' squares pairwise.
    """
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


@known_bug
@case("wrong")
def round_of_a_scalar_is_numpys():
    """`round(hot.mean(), 1)` is 0.1 where NumPy's is 0.2, and in `float64` too.

    README: "Shapes and dtypes are NumPy's". The journal's "Left" has only that the result for
    `float32` is a Python float. The digit differs as well, and from our own `np.round`.

    Cause (confirmed by a trial fix): `Array.__round__` in src/skerry/api/array.py rounds `item()`,
    by Python's rule.

    Fix: round `to_numpy()[()]`.
    """
    hot = np.arange(100) < 15
    with sk.Mesh((2, 2)):
        found = round(sk.asarray(hot).mean(), 1)
    assert found == round(hot.mean(), 1), f"{found}, and not {round(hot.mean(), 1)}"


@known_bug
@case("wrong")
def infinities_give_nan_where_numpys_do():
    """`einsum` and `polyfit` give infinities where NumPy gives NaN. This one is documented.

    It is in docs/accuracy.md's list of differences, and is outside every tolerance. Neither result
    is finite, so it misleads only code that looks for gaps with `isnan`.

    Cause (inferred): `_summed` in src/skerry/api/functions/products.py sums an index before it
    multiplies. `polyfit` multiplies by a pseudo-inverse.

    Fix: for floats, sum early only if `optimize` is given, as NumPy does. Give NaN for a column of
    `polyfit` that has any coefficient which is not finite.
    """
    a, b, y = np.array([1, -0.5]), np.array([np.inf, 1]), np.r_[0, 1, np.inf, 3:10]
    with sk.Mesh((2, 2)):
        product = float(np.einsum("i,j->", sk.asarray(a), sk.asarray(b)))
        line = np.polyfit(sk.arange(10.0), sk.asarray(y), 1).to_numpy()
    assert np.isnan([np.einsum("i,j->", a, b), *np.polyfit(np.arange(10.0), y, 1)]).all()
    assert np.isnan([product, *line]).all(), f"einsum gave {product}, and polyfit {line}"


@known_bug
@case("wrong")
def complex_nan_keeps_its_other_part():
    """A complex `median` or `unique` gives `nan+0j` for NumPy's `nan+2j`. It is documented.

    README: "data movement" matches NumPy bit for bit. It is harmless unless `.imag` is then read.

    Cause (inferred): `Quantiles.spoiled` in src/skerry/ops/quantiles.py and `unique` in
    src/skerry/api/functions/sorting.py make a new NaN.

    Fix: take the NaN that sorts last for a median, and the one that sorts first for `unique`.
    """
    z = np.array([1 + 1j, complex(np.nan, 2), 3j])
    with sk.Mesh((2, 2)):
        found = [complex(np.median(sk.asarray(z))), complex(np.unique(sk.asarray(z))[-1])]
    assert [x.imag for x in found] == [np.median(z).imag, np.unique(z)[-1].imag], found


@known_bug
@case("wrong")
def beta_of_tiny_parameters_is_a_number():
    """`beta` and `dirichlet` give NaN for parameters under 1e-308, where NumPy gives 0 or 1.

    docs/numpy-functions.md: the generator has "all of NumPy's methods". It is in the journal's
    "Left", and no real data has such parameters.

    Cause (inferred): `log_gamma` in src/skerry/ops/sampling.py overflows to minus infinity for
    both, and one is taken from the other.

    Fix: scale the logarithms by the smallest parameter before they are compared.
    """
    with sk.Mesh((2, 2)), refused_or():
        rng = sk.random.default_rng(0)
        draws = [rng.beta(1e-310, 1e-310, 50), rng.dirichlet([1e-310, 1e-310], 50)]
        assert not any(np.isnan(x).any() for x in draws), "the draws are NaN"


@known_bug
@case("promise")
def dirichlet_is_the_same_on_every_mesh():
    """A third of the draws differ in their last bits between one worker and four.

    docs/numpy-functions.md: "A seed gives the same arrays on every mesh and placement".

    Cause (inferred): `Generator.dirichlet` in src/skerry/api/random/generator.py divides by a sum
    along a dimension that may be split. `multivariate_normal` has a product of the same kind.

    Fix: draw with the last dimension whole, and move the result afterwards.
    """
    draws = []
    for shape in ((1,), (2, 2)):
        with sk.Mesh(shape):
            draws.append(sk.random.default_rng(1).dirichlet(np.ones(300), 300).to_numpy())
    assert np.array_equal(*draws), f"{np.count_nonzero(draws[0] != draws[1])} of 90,000 differ"


@known_bug
@case("promise")
def interp_of_float32_has_xarrays_dtype():
    """`interp` of `float32` gives `float32`, where xarray gives `float64`.

    README: "Shapes and dtypes are NumPy's, `eig` aside". The journal's "Left" puts it down to
    xarray, but Dask's result is `float64` too once it is computed. No page of the docs has it.

    Cause (inferred): xarray states the operand's dtype for the result, and
    src/skerry/api/adapters/xarray_ufuncs.py rounds to it.

    Fix: give xarray's own interpolation the dtype that SciPy returns.
    """
    values = np.random.default_rng(0).normal(15, 3, (400, 500)).astype(np.float32)
    sst = xr.DataArray(values, {"x": np.arange(500.0)}, ("time", "x"))
    with sk.Mesh((2, 2)):
        found = on_mesh(sst).interp(x=[0.5, 7.25]).compute().dtype
    assert found == sst.interp(x=[0.5, 7.25]).dtype, found


if __name__ == "__main__":
    main()
