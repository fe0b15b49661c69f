"""SciPy, sparse operators and xarray on a mesh, against the same calls on NumPy's arrays."""

import contextlib
import os
import re
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main


def refusal_allowed():
    """A clear refusal is as good as the right answer."""
    return contextlib.suppress(sk.PlanError, TypeError, NotImplementedError)


def assert_close(got, expected, rtol=1e-9):
    got, expected = (np.array(x) for x in (got, expected))
    assert got.shape == expected.shape, f"shape {got.shape}, and not {expected.shape}"
    wrong = ~np.isclose(got, expected, rtol=rtol, atol=1e-12, equal_nan=True)
    assert not wrong.any(), (
        f"{wrong.sum()} of {wrong.size} differ: {got[wrong][:2]}, and not {expected[wrong][:2]}"
    )


def temperatures(*shape):
    return np.random.default_rng(0).normal(15, 2, shape)


@case("wrong")
def gradient_magnitude_over_some_axes_depends_on_the_shards():
    """P174, P161, P1. Plain use: the strength of fronts, `axes=(1, 2)` of (time, lat, lon).

    Expected SciPy's values. Got others almost everywhere, such as 0.049 or 0.079 for 0.035,
    according to the placement. They are not those of each map alone either.
    Cause: scipy/ndimage.py, `_term_by_term`, and scipy/_halos.py, `_filtered`, give a halo only
    along `axes`. SciPy 1.17's function differentiates along those, but smooths along every axis.
    Elsewhere: any row of the table whose reach is deduced from `axes` and never tried.
    """
    import scipy.ndimage

    from skerry.scipy import ndimage

    sst, axes = temperatures(60, 90, 180), (1, 2) if TRIGGER else None
    expected = scipy.ndimage.gaussian_gradient_magnitude(sst, 2, axes=axes)
    with sk.Mesh(3), refusal_allowed():
        x = sk.asarray(sst, placements=[sk.Shard(0)])
        assert_close(ndimage.gaussian_gradient_magnitude(x, 2, axes=axes), expected)


@case("wrong")
def scipys_norm_of_a_vector_overflows():
    """P174, P1. Plain use: `scipy.linalg.norm` of heat contents in joules, as `float32`.

    Expected 4.8e22, which SciPy finds by BLAS's `nrm2`, without squaring the values as they are.
    Got inf. The result is also a `float32` where SciPy's is a double.
    Cause: scipy/linalg.py, `_norm`, takes SciPy's function for NumPy's.
    Elsewhere: wherever else squares leave the range of their dtype.
    """
    import scipy.linalg

    from skerry.scipy import linalg

    heat = (temperatures(1_000_000) * (3.2e18 if TRIGGER else 1)).astype("float32")
    with sk.Mesh(3), refusal_allowed():
        assert_close(linalg.norm(sk.asarray(heat)), scipy.linalg.norm(heat), rtol=1e-4)


@case("wrong")
def repeated_entries_of_a_sparse_matrix_are_added_in_its_own_dtype():
    """P177, P1. Plain use: a matrix in `coo` format, of booleans or narrow integers, that lists a
    place more than once. Here a row is a float, and each entry a visit to a cell.

    Expected SciPy's product, which counts every entry. Got each place counted once. Narrow integers
    wrap round instead.
    Cause: api/sparse.py, `Use.of`: `csr_array(matrix, dtype=dtype)` adds the repeats up first, and
    only then converts them. The other branch of that function converts first, and is right.
    Elsewhere: all that places a matrix of SciPy's.
    """
    import scipy.sparse

    rng, field = np.random.default_rng(0), temperatures(200_000)
    floats, cells = rng.integers(0, 5, 2000), rng.integers(0, 40, 2000) * 5000
    ones = np.ones(2000, bool if TRIGGER else float)
    visits = scipy.sparse.coo_array((ones, (floats, cells)), shape=(5, field.size))
    with sk.Mesh(3), refusal_allowed():
        assert_close(visits @ sk.asarray(field), visits @ field)


@case("wrong")
def stored_zeros_of_a_diagonal_matrix_hide_nan():
    """P177, P1. Plain use: an operator from `diags_array`, whose weights are zero over land, times
    a field that is NaN there.

    Expected SciPy's product, in which land is still NaN. Got 0.0, which passes for a temperature.
    The same entries in `csr` or `bsr` format give NaN.
    Cause: api/sparse.py, `Use.of`, converts `dia` to compressed rows, which drops stored zeros.
    Elsewhere: all that places a matrix in that format.
    """
    import scipy.sparse

    field = temperatures(200_000)
    is_sea = field < 17
    field[~is_sea] = np.nan if TRIGGER else 1
    weights = scipy.sparse.diags_array(is_sea * 0.5)
    with sk.Mesh(3), refusal_allowed():
        assert_close(weights @ sk.asarray(field), weights @ field)


@case("wrong")
def zmap_takes_the_wrong_axis_of_a_baseline_with_fewer_dimensions():
    """P174, P1. Plain use: an ensemble (member, time, place) scored against one record
    (time, place), with the default `axis=0`.

    Expected SciPy's scores, by the mean and spread of the record over time. Got infinities.
    Cause: scipy/_samples.py, `Samples.__call__`, puts new dimensions in front of the shorter
    operand, and only then looks for `axis`. SciPy's `zmap` looks for it in `compare` as given.
    Elsewhere: other axes, and any function there that does not broadcast its operands first.
    """
    import scipy.stats

    from skerry.scipy import stats

    ensemble = temperatures(5, 120, 400)
    record = ensemble[0] + 1 if TRIGGER else ensemble + 1
    with sk.Mesh(3), refusal_allowed():
        got = stats.zmap(sk.asarray(ensemble), sk.asarray(record))
        assert_close(got, scipy.stats.zmap(ensemble, record))


@case("wrong")
def mean_by_group_ignores_its_dtype():
    """P41, P36. Plain use: `.mean(dtype="float64")` of `float32` by month, with flox installed.

    Expected the means to double precision, as on NumPy's arrays. Got doubles with seven right
    digits, about 10^7 times the bound for that dtype. Groups of over 128 are right.
    Cause: api/grouping.py, `_statistic`: `is_short` chooses `float32` for the sums without looking
    at `dtype`, and integrations/for_flox.py then widens the result.
    Elsewhere: every route to `reduce_groups`.
    """
    import xarray as xr

    kelvin = (temperatures(365, 1000) + 273.15).astype("float32" if TRIGGER else "float64")
    sst = xr.DataArray(kelvin, {"time": xr.date_range("2001", periods=365)}, ["time", "x"])
    expected = sst.groupby("time.month").mean(dtype="float64")
    assert_close(expected[0], kelvin[:31].mean(0, dtype="float64"), rtol=1e-13)
    with sk.Mesh(3), refusal_allowed():
        ours = sst.chunk(chunked_array_type="skerry")
        assert_close(ours.groupby("time.month").mean(dtype="float64"), expected, rtol=1e-12)


@case("wrong")
def durations_in_days_are_truncated_in_xarray():
    """P41, P159. Plain use: a count of days times `np.timedelta64(1, "D")`, and then its mean.

    xarray converts NumPy's times to seconds if their unit is coarser. Ours stay in days, so a mean
    or a quotient drops its fraction: expected 3.5 days as `timedelta64[s]`, and got 3 days as
    `timedelta64[D]`. xarray leaves Dask's arrays in days too.
    Cause: nothing in integrations/xarray/adjustments.py does for our arrays what xarray's
    `as_compatible_data` does for NumPy's.
    Elsewhere: any other way to times in minutes, hours or days within a DataArray.
    """
    import xarray as xr

    counts = xr.DataArray(np.tile([[3], [4]], (1, 6)), dims=["year", "x"])
    day = np.timedelta64(1, "D") if TRIGGER else np.timedelta64(86400, "s")

    def usual_length(counts):
        return (counts * day).mean("year") / day

    with sk.Mesh(2), refusal_allowed():
        assert_close(usual_length(counts.chunk(chunked_array_type="skerry")), usual_length(counts))


@case("wrong")
def einsum_with_a_sparse_operand_adds_the_others_in_their_own_dtype():
    """P177, P41, P12. Plain use: `xr.dot(is_hot, is_calm, areas)`, with two masks and a sparse
    table of each cell's area in each basin.

    Expected the area-days of each basin, as with the dense table. Got each cell counted for one day
    only. Narrow integers wrap round instead.
    Cause: api/sparse.py, `_einsum`, contracts the dense operands with each other, and then with the
    matrix, each step in the dtype of its own operands. NumPy promotes all of them first.
    Elsewhere: any product of three or more operands of which one is sparse.
    """
    import sparse
    import xarray as xr

    sst, dims = temperatures(100, 30, 40), ["time", "lat", "lon"]
    is_hot, is_calm = (x if TRIGGER else x * 1.0 for x in (sst > 16, sst[::-1] < 15))
    table = np.where(temperatures(30, 40, 4) > 17, 2.5, 0)
    expected = np.einsum("tyx,tyx,yxb->b", is_hot, is_calm, table)
    with sk.Mesh(3), refusal_allowed():
        masks = [xr.DataArray(sk.asarray(x), dims=dims) for x in (is_hot, is_calm)]
        areas = xr.DataArray(sparse.COO(table), dims=["lat", "lon", "basin"])
        assert_close(xr.dot(*masks, areas, dim=dims), expected)


@case("wrong")
def a_distribution_frozen_with_no_parameters_is_not_frozen():
    """P175: a call without our arrays is SciPy's own. Plain use: `stats.norm().rvs(1000)`.

    Expected a thousand numbers near zero. Got one number near 1000.
    Cause: scipy/stats.py, `Distribution.__getattr__`, tells a frozen distribution by its having
    arguments. With none, the call goes to the unfrozen method, whose first parameter is `loc`.
    Elsewhere: every other distribution, and every method that differs once it is frozen.
    """
    import scipy.stats

    from skerry.scipy import stats

    given = () if TRIGGER else (0, 1)
    ours, theirs = (x.norm(*given).rvs(1000, random_state=0) for x in (stats, scipy.stats))
    assert_close(ours, theirs)


@case("wrong")
def a_setting_of_a_distribution_is_ignored():
    """P175. Plain use: seeding a distribution by its `random_state`, as SciPy documents.

    Expected SciPy's draws for that seed. Got other draws at each run. Cause: scipy/stats.py,
    `Distribution`, has no `__setattr__`, so the setting stays on the wrapper. It also freezes
    SciPy's distribution anew at each use. Elsewhere: every attribute that SciPy lets a script set
    on a distribution.
    """
    import scipy.stats

    from skerry.scipy import stats

    def drawn(module):
        waves = module.weibull_min(1.5, scale=2)
        if not TRIGGER:
            return waves.rvs(5, random_state=3)
        waves.random_state = 3
        return waves.rvs(5)

    assert_close(drawn(stats), drawn(scipy.stats))


@case("wrong")
def a_missing_duration_divided_by_a_pandas_timedelta_is_zero():
    """P41, P159. Plain use: `(end - start) // pd.Timedelta("1D")`, where land is NaT.

    Expected NaN for land, as with NumPy's arrays, which leave the division to pandas. Got 0, so
    land counts as a season of no days, and the mean length is 5 and not 10.
    Cause: api/times.py, `_each`, turns pandas's scalar into NumPy's by `as_numpys`, whose
    `floor_divide` has no NaN.
    Elsewhere: any operator in which pandas's scalars differ from NumPy's.
    """
    import pandas as pd
    import xarray as xr

    lengths = np.array([10, "NaT" if TRIGGER else 10] * 50, "m8[D]").astype("m8[ns]")
    season, day = xr.DataArray(lengths, dims="x"), pd.Timedelta("1D")
    with sk.Mesh(2), refusal_allowed():
        ours = season.chunk(chunked_array_type="skerry")
        assert_close((ours // day).mean(), (season // day).mean())


@case("wrong")
def propagation_passes_through_a_mask_of_fractions():
    """P176, P174. Plain use: a flood from one cell, within a mask that is each cell's share of sea.

    SciPy casts the mask to bytes, so a cell that is half land stops the flood. Expected 800 cells,
    and got all 2,000. Our `binary_dilation` reads the same mask as SciPy does.
    Cause: scipy/_objects.py, `_grown`, takes `mask != 0`.
    Elsewhere: any other values that SciPy's cast makes zero.
    """
    import scipy.ndimage

    from skerry.scipy import ndimage

    seed, sea = np.zeros((40, 50), bool), np.ones((40, 50))
    seed[3, 3], sea[:, 20] = True, 0.5 if TRIGGER else 0
    with sk.Mesh(2), refusal_allowed():
        got = ndimage.binary_propagation(sk.asarray(seed), mask=sk.asarray(sea))
        assert_close(got.sum(), scipy.ndimage.binary_propagation(seed, mask=sea).sum())


@case("wrong")
def a_subclass_of_an_interpolator_converts_its_points_twice():
    """P174, P1. Rare: a subclass whose `__call__` converts its points and then calls `super()`,
    here to interpolate in the logarithm of pressure.

    Expected the values that it gives for NumPy's points. Got those at log(log(p)).
    Cause: scipy/interpolate.py, `_at_points`, is reached from the base class's method, but has the
    workers call the object, and so the subclass's method again.
    Elsewhere: the other methods of SciPy's classes that are wrapped.
    """
    from skerry.scipy import interpolate

    class InLogPressure(interpolate.CubicSpline):
        def __call__(self, pressure):
            return super().__call__(np.log(pressure) if TRIGGER else pressure)

    levels = np.log([1, 10, 50, 200, 1000, 4000])
    profile, pressure = InLogPressure(levels, [25, 24, 20, 12, 5, 2]), 30 * temperatures(1000)
    with sk.Mesh(2), refusal_allowed():
        assert_close(profile(sk.asarray(pressure)), profile(pressure))


@case("wrong")
def cubic_interp_beside_land_depends_on_the_placement():
    """P161, P41. Plain use: `sst.interp(time=..., method="cubic")` of maps with land.

    One NaN makes xarray's whole result NaN. Expected that, or at least one answer for every
    placement. Got 11% NaN with time split, and 100% with latitude split.
    Cause: integrations/xarray/ufuncs.py, `_ignores_chunks`, lets a spline be cut anywhere if its
    dimension is split, so a NaN spoils whichever block it falls in. `_recipe`, in
    scipy/interpolate.py, deals with this for `interp1d`.
    Elsewhere: the other methods and functions of xarray's that use SciPy's splines.
    """
    import xarray as xr

    sst = temperatures(60, 90, 180)
    sst[:, 70:, :50] = np.nan if TRIGGER else 0

    def at_noon(dimension):
        data = sk.asarray(sst, placements=[sk.Shard(dimension)])
        maps = xr.DataArray(data, {"time": np.arange(60.0)}, ["time", "lat", "lon"])
        return maps.interp(time=[3.5], method="cubic")

    with sk.Mesh(3), refusal_allowed():
        assert_close(at_noon(0), at_noon(1))


@case("wrong")
def hit_or_miss_has_no_halo_for_its_default_structure():
    """P174. Rare: only `structure2` is given, and it is one cell thick along a split dimension.

    Expected SciPy's matches. Got none in the rows at a shard's edge.
    Cause: scipy/ndimage.py, `_window`, allows for a default structure only if no other is given.
    Elsewhere: none known.
    """
    import scipy.ndimage

    from skerry.scipy import ndimage

    is_sea, west = temperatures(60, 80) > 12, np.array([[1, 0, 0, 0, 0]])
    cross = None if TRIGGER else scipy.ndimage.generate_binary_structure(2, 1)
    with sk.Mesh(3), refusal_allowed():
        got = ndimage.binary_hit_or_miss(sk.asarray(is_sea, placements=[sk.Shard(0)]), cross, west)
        assert_close(got, scipy.ndimage.binary_hit_or_miss(is_sea, cross, west))


@case("wrong")
def gaussian_laplace_pairs_its_radii_with_the_wrong_axes():
    """P174. Rare: `axes` together with several radii, of which SciPy wants one for each dimension.

    Expected SciPy's values. Got others near the edges of shards.
    Cause: scipy/ndimage.py, `_gaussian`, zips the radii with the sigmas, which go by `axes`.
    Elsewhere: none known.
    """
    import scipy.ndimage

    from skerry.scipy import ndimage

    sst, settings = temperatures(4, 30, 90), {"axes": (1, 2), "radius": (0, 2, 9) if TRIGGER else 9}
    with sk.Mesh(3), refusal_allowed():
        got = ndimage.gaussian_laplace(sk.asarray(sst, placements=[sk.Shard(2)]), 3, **settings)
        assert_close(got, scipy.ndimage.gaussian_laplace(sst, 3, **settings))


@case("wrong")
def out_of_a_special_function_is_not_filled():
    """P174, P37. Rare: `out=` for one of `special`'s functions that is not a ufunc.

    Expected `out` to have the result, or an error. Got `out` unchanged, whether ours or NumPy's.
    Cause: scipy/_lines.py, `Elementwise.__call__`, takes `out` for one more operand, so each worker
    fills a copy of a block of it.
    Elsewhere: the other functions of that row which take `out`.
    """
    import scipy.special

    from skerry.scipy import special

    x = temperatures(1000) / 5 + 1
    with sk.Mesh(2), refusal_allowed():
        out = sk.zeros(1000)
        returned = special.zeta(sk.asarray(x), out=out if TRIGGER else None)
        assert_close(out if TRIGGER else returned, scipy.special.zeta(x))


@case("wrong")
def an_output_of_a_function_left_to_scipy_is_not_filled():
    """P175, P37. Rare: the distance to the coast, written into an array of ours by `distances=`.

    Expected that array to be filled, or an error, as `ndimage.shift(output=)` gives. Got zeros.
    Cause: scipy/_tables.py, `publish`, hands out SciPy's own function for a name that is not in the
    table, and that ignores an output which is not NumPy's.
    Elsewhere: the other such functions of `ndimage`.
    """
    import scipy.ndimage

    from skerry.scipy import ndimage

    is_sea = temperatures(40, 50) < 19
    with sk.Mesh(2), refusal_allowed(), contextlib.suppress(ValueError):
        distances = (sk if TRIGGER else np).zeros((40, 50))
        ndimage.distance_transform_edt(sk.asarray(is_sea), distances=distances)
        assert_close(distances, scipy.ndimage.distance_transform_edt(is_sea))


@case("wrong")
def detrend_does_not_overwrite_its_data():
    """P174, P37. Rare: `signal.detrend(x, axis=0, overwrite_data=True)`, for its effect on `x`.

    Expected `x` without its trend, as SciPy leaves floats, or an error. Got `x` as it was.
    Cause: scipy/signal.py passes the keyword on, so the workers overwrite their copies of blocks.
    Elsewhere: none known. SciPy's other keywords of this kind leave their operands undefined.
    """
    import scipy.signal

    from skerry.scipy import signal

    sst = temperatures(100, 50)
    with sk.Mesh(2), refusal_allowed():
        x = sk.asarray(sst)
        signal.detrend(x, axis=0, overwrite_data=TRIGGER)
        scipy.signal.detrend(sst, axis=0, overwrite_data=TRIGGER)
        assert_close(x, sst)


@case("wrong")
def describe_differs_for_a_constant_line_beside_gaps():
    """P174. Plain use, but slight: `describe(nan_policy="omit")` of maps with land and sea ice.

    With a NaN anywhere, SciPy uses its masked statistics for every line, and gives a constant line
    a skewness of 0 and a kurtosis of -3. Got NaN for both.
    Cause: ops/scipy_calls.py, `OnSamples._groups`, gives SciPy the lines with no gap by themselves.
    Only the tests with `ranked` are told that there are gaps elsewhere.
    """
    import scipy.stats

    from skerry.scipy import stats

    sst = temperatures(40, 6)
    sst[:, 0], sst[3, 1] = 0, np.nan if TRIGGER else 1
    with sk.Mesh(2), refusal_allowed():
        got = stats.describe(sk.asarray(sst), nan_policy="omit").kurtosis
        assert_close(got, scipy.stats.describe(sst, nan_policy="omit").kurtosis)


@case("hang", seconds=60)
def eigsh_with_a_shift_takes_minutes_and_then_fails():
    """P178, P7. Plain use: the modes of a dense matrix near some value, by `eigsh(a, 3,
    sigma=...)`.

    SciPy takes milliseconds. Got no answer in a minute for 100 by 100. It does end: 60 by 60 took
    108 s, to raise "TypeError: type not understood". Cause: scipy/sparse/linalg.py,
    `_with_vectors_here`, turns the matrix into a `LinearOperator`. So SciPy inverts it by GMRES,
    with a wait for each product, and that does not converge. `handled` then hides that error behind
    another. A mass matrix `M` of ours raises the same at once. Elsewhere: the other functions of
    that row.
    """
    import scipy.sparse.linalg

    from skerry.scipy.sparse import linalg

    covariance = np.cov(temperatures(100, 300))
    shift = {"sigma": 4.0} if TRIGGER else {}
    expected = scipy.sparse.linalg.eigsh(covariance, 3, **shift)[0]
    with sk.Mesh(2), contextlib.suppress(sk.PlanError, NotImplementedError):
        try:
            assert_close(linalg.eigsh(sk.asarray(covariance), 3, **shift)[0], expected)
        except (TypeError, ValueError) as error:
            assert "sigma" in str(error), f"the refusal does not say what is amiss: {error}"


@case("promise")
def a_spectrum_with_overlapping_segments_passes_the_memory_limit():
    """P17. Plain use: `welch` of ten years at 300 places (8 MiB), with a year's segments five days
    apart, padded to 2048.

    Expected each worker to keep near its 300 MiB, or `PlanError`. Got a peak of 826 MiB.
    Cause: scipy/_lines.py, `Lines.workspace`, is 96 bytes for each element of a line, whatever the
    function and its settings.
    Elsewhere: any row whose workspace is not in proportion to its line.
    """
    from skerry.scipy import signal

    def peak(worker):
        status = Path(f"/proc/{worker.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024

    settings = {"noverlap": 360, "nfft": 2048} if TRIGGER else {}
    with sk.Mesh(3, memory_limit="300MiB") as mesh, contextlib.suppress(sk.PlanError):
        sst = sk.asarray(temperatures(3650, 300))
        signal.welch(sst, nperseg=365, axis=0, **settings)[1].sum().item()
        assert (most := max(map(peak, mesh.workers))) < 480, f"a worker took {most} MiB"


@case("promise")
def scipys_functions_refuse_our_distributions():
    """P175: a call without our arrays is SciPy's own. Plain use, with no mesh at all.

    Expected what SciPy gives. Got TypeError from `norm(1, 2).ppf(q=0.3)`, from
    `t(5).interval(confidence=0.9)` and from `goodness_of_fit(norm, ...)`, and ValueError from
    `fit(norm, ...)` and `make_distribution(gamma)`.
    Cause: scipy/stats.py, `Distribution`, is no `rv_continuous`, hides SciPy's private attributes,
    and puts the frozen parameters where the first argument belongs.
    """
    import scipy.stats

    import skerry.scipy.stats

    stats, sample = skerry.scipy.stats if TRIGGER else scipy.stats, temperatures(50)
    stats.norm(1, 2).ppf(q=0.3)
    stats.t(5).interval(confidence=0.9)
    stats.fit(stats.norm, sample, [(0, 30), (0.1, 5)])
    stats.goodness_of_fit(stats.norm, sample, n_mc_samples=9)
    stats.make_distribution(stats.gamma)


@case("promise")
def xclims_percentiles_of_an_ensemble_of_counts_raise():
    """P41. Plain use: `ensemble_percentiles` of integers, such as numbers of hot days.

    Expected the fractions that NumPy's arrays give. Got "calc_perc returned float64 where int64 was
    expected", about a function that the script cannot change.
    Cause: integrations/xarray/ufuncs.py, `_applied`: a function that ignores chunks does not reach
    `_on_chunks`, which is what prefers a trial's dtype to a stated integer one.
    Elsewhere: any true ufunc that is given to `apply_ufunc` with its integer operand's dtype.
    """
    import xarray as xr
    from xclim.ensembles import ensemble_percentiles

    sk.compat.enable()
    counts = temperatures(7, 20).round().astype(int if TRIGGER else float)
    days = xr.DataArray(counts, dims=["realization", "x"])
    with sk.Mesh(2):
        got = ensemble_percentiles(days.chunk(chunked_array_type="skerry"), split=False)
        assert_close(got, ensemble_percentiles(days, split=False))


@case("promise")
def xclims_find_events_fails_on_made_up_data():
    """P41. Plain use: the start and length of each heatwave, by `run_length.find_events`.

    Expected what NumPy's and Dask's arrays give. Got "could not broadcast input array", and advice
    to give `output_dtypes` to a call that is inside xclim.
    Cause: api/functions/applying.py, `trial`, makes up a whole line of positive numbers, which
    reads as an event on every day. Dask tries a line of one element.
    Elsewhere: any package's function that states its sizes but not its dtypes.
    """
    import xarray as xr
    from xclim.compute import run_length

    sk.compat.enable()
    days = {"time": xr.date_range("2001", periods=60)}
    is_hot = xr.DataArray(temperatures(60, 4) > 15, days, ["time", "x"])

    def lengths(x):
        return run_length.find_events(x, 2).event_length if TRIGGER else run_length.rle(x)

    with sk.Mesh(2):
        assert_close(lengths(is_hot.chunk(chunked_array_type="skerry")), lengths(is_hot))


@case("promise")
def dtype_of_scipys_svdvals_depends_on_the_size():
    """P174. Rare: a long matrix of packed `int16`, with over 2**20 elements.

    Expected SciPy's `float32`, which a smaller matrix gets. Got `float64`.
    Cause: scipy/linalg.py, `_if_only`, hands the operands to `sk.linalg` without SciPy's cast.
    Elsewhere: a thin `svd` and an economic `qr`.
    """
    import scipy.linalg

    from skerry.scipy import linalg

    packed = (100 * temperatures(60_000 if TRIGGER else 600, 20)).astype("int16")
    with sk.Mesh(2):
        got, expected = linalg.svdvals(sk.asarray(packed)), scipy.linalg.svdvals(packed)
        assert got.dtype == expected.dtype, f"{got.dtype}, and not {expected.dtype}"


def compare_on_a_mesh(function, x):
    """The values and the dtype of a function of a DataArray."""
    with sk.Mesh(2), refusal_allowed():
        got, expected = (np.array(function(y)) for y in (x.copy(data=sk.asarray(x.data)), x))
        assert got.dtype == expected.dtype, f"{got.dtype}, and not {expected.dtype}"
        assert_close(got.astype(float), expected.astype(float))


@case("wrong")
def all_of_an_empty_group_is_false():
    """K20. P41. Rare: flox's `all`, with an expected group that has no members, and no fill value.

    Expected true, as from flox and from `np.all` of nothing. Got false.
    Cause: integrations/for_flox.py, `_special_results`, asks flox's "numpy" engine, and not the one
    that the call would use.
    """
    import flox
    import xarray as xr

    def by_group(x):
        groups = np.arange(3 if TRIGGER else 2)
        return flox.groupby_reduce(x.data, np.arange(6) // 3, func="all", expected_groups=groups)[0]

    compare_on_a_mesh(by_group, xr.DataArray(np.ones((4, 6), bool)))


@case("wrong")
def product_of_integers_by_group_wraps_where_flox_uses_floats():
    """S11. P41. Rare: `prod` of integers by bins, whose NaN for an empty bin makes flox use floats.

    Expected 1e30. Got 5.08e18, as a float.
    Cause: integrations/for_flox.py, `_by_our_rule`, multiplies in `int64` and converts afterwards.
    """
    import xarray as xr

    x = xr.DataArray(np.full((2, 10), 1000 if TRIGGER else 2), {"k": np.arange(10)}, ["x", "k"])
    compare_on_a_mesh(lambda x: x.groupby_bins("k", [-1, 10, 20]).prod(), x)


@case("promise")
def tf2zpk_gives_its_roots_in_numpys_order_by_the_array_api():
    """P179. SciPy builds its own companion matrix for a namespace that has no `roots`."""
    os.environ["SCIPY_ARRAY_API"] = "1"
    import scipy.signal

    above, below = np.array([1.0, 2, 3, 4][: 4 if TRIGGER else 2]), np.array([1, 0.5])
    with sk.Mesh(2), refusal_allowed():
        got = scipy.signal.tf2zpk(sk.asarray(above), sk.asarray(below))[0]
        assert_close(got, scipy.signal.tf2zpk(above, below)[0])


@case("promise")
def pandas_array_widens_singles():
    """K21. P12, P41. Rare: `pd.array(x)`. Expected `Float32`, and got `Float64`."""
    import pandas as pd
    import xarray as xr

    x = xr.DataArray(np.ones(5, "float32" if TRIGGER else "float64"))
    compare_on_a_mesh(lambda x: pd.array(x.data), x)


@case("wrong")
def a_subclass_of_a_distribution_converts_its_points_once():
    """P183, P174. Its own method has run in the script, and must not run again on the workers."""
    import scipy.special
    import scipy.stats

    class InKelvin(scipy.stats.rv_continuous):
        def _cdf(self, x):
            return scipy.special.ndtr(x - 15)

        def cdf(self, x):
            return super().cdf(x - 273.15 * TRIGGER)

    class FromOne(type(scipy.stats.poisson)):
        def pmf(self, k, mu):
            return scipy.stats.rv_discrete.pmf(self, k - TRIGGER, mu)

    sk.compat.enable()
    kelvin, sst = InKelvin(), temperatures(100) + 273.15 * TRIGGER
    with sk.Mesh(2):
        found = kelvin.cdf(sk.asarray(sst))
        assert isinstance(found, sk.Array)
        assert_close(found, kelvin.cdf(sst))
        assert_close(kelvin.sf(sk.asarray(sst)), kelvin.sf(sst))
        assert_close(FromOne().pmf(sk.arange(9), 2), FromOne().pmf(np.arange(9), 2))


@case("wrong")
def output_of_a_watershed_is_filled():
    """P175, P37. SciPy ignores an output that is not NumPy's."""
    import scipy.ndimage

    from skerry.scipy import ndimage

    height = (temperatures(20, 30) * 8).astype("uint8")
    markers = scipy.ndimage.label(height < 90)[0]
    with sk.Mesh(2):
        for xp in sk, np:
            basins = (sk if TRIGGER else np).zeros((20, 30), "int32")
            ndimage.watershed_ift(xp.asarray(height), markers, output=basins)
            assert_close(basins, scipy.ndimage.watershed_ift(height, markers))
        for factor in 1, 2:
            zoomed = (sk if TRIGGER else np).zeros((20 * factor, 30 * factor), "uint8")
            assert ndimage.zoom(sk.asarray(height), factor, output=zoomed) is zoomed
            assert_close(zoomed, scipy.ndimage.zoom(height, factor))


if __name__ == "__main__":
    main()
