"""Arrays of many batches and tiles, with skewed data, against NumPy. The checker's are tiny."""

import warnings
from collections.abc import Iterator
from unittest import mock

import numpy as np
import pytest

import skerry as sk
from skerry.ops.lookups import Position
from skerry.plan.policy import Policy
from skerry.units import KiB
from tests.support.arrays import assert_matches

N = 420_000  # more than two tiles on each of six workers
METHODS = [
    *("linear", "lower", "higher", "nearest", "midpoint", "inverted_cdf", "averaged_inverted_cdf"),
    *("closest_observation", "interpolated_inverted_cdf", "hazen", "weibull", "median_unbiased"),
    "normal_unbiased",
]


@pytest.fixture(autouse=True)
def _small_buffers(mesh: sk.Mesh) -> Iterator[None]:
    policy = Policy(shard_above=0, floor=128 * KiB)
    with (
        mock.patch.object(mesh._program, "policy", policy),
        warnings.catch_warnings(action="ignore"),
    ):
        yield


@pytest.fixture
def rng(thorough: bool) -> np.random.Generator:
    return np.random.default_rng(None if thorough else 0)


def awkward(rng: np.random.Generator, kind: str, n: int = N) -> np.ndarray:
    normal = rng.standard_normal(n)
    edges = rng.choice([np.nan, -np.nan, np.inf, -np.inf, 0.0, -0.0], n)
    return {
        "edges": lambda: np.where(rng.random(n) < 0.5, edges, normal),
        "close": lambda: np.append(1 + rng.integers(999, size=n - 1) * 2.0**-52, -1e300),
        "equal": lambda: np.full(n, 3, np.float32),
        "falling": lambda: np.arange(n)[::-1] * 2**44 - 2**62,
        "labels": lambda: (200 * rng.random(n) ** 8).astype(np.uint8),
        "complex": lambda: normal.round() + 1j * rng.standard_normal(n).round(1),
    }[kind]()


KINDS = pytest.mark.parametrize("kind", ["edges", "close", "equal", "falling", "labels", "complex"])


@KINDS
def test_sorts_are_stable_and_even(rng, kind):
    data = awkward(rng, kind)
    x, data = sk.asarray(data)[N // 4 :], data[N // 4 :]  # lopsided, with an empty shard
    opposite = -data if data.dtype.kind in "fc" else ~data  # NaN comes last either way
    rising, falling = np.argsort(data, stable=True), np.argsort(opposite, stable=True)
    for descending, order in [(False, rising), (True, falling)]:
        values, positions = (f(x, descending=descending) for f in (sk.sort, sk.argsort))
        assert_matches((values, positions), (data[order], order), exact=True)
        assert values._spec.layout.largest == positions._spec.layout.largest == len(data) // 6


@KINDS
def test_stable_sorts_of_whole_lines(rng, kind):
    data = awkward(rng, kind, 60_000).reshape(200, 300)
    x = sk.asarray(data)
    assert_matches(sk.argsort(x, axis=0), np.argsort(data, axis=0, stable=True))
    assert_matches(sk.sort(x), np.sort(data, stable=True), exact=True)


@KINDS
def test_unique(rng, kind):
    data = awkward(rng, kind).reshape(600, -1) + 0
    got, want = sk.unique(sk.asarray(data), True, True, True), np.unique(data, True, True, True)
    assert_matches(got, want, exact=True)


def test_each_nan_is_distinct_in_the_standard(rng):
    data = awkward(rng, "edges", 600).reshape(20, 30) + 0
    assert_matches(sk.unique_all(sk.asarray(data)), np.unique_all(data), exact=True)


@pytest.mark.parametrize("kind", ["edges", "close", "equal", "labels"])
def test_quantiles_of_everything(rng, kind):
    data = awkward(rng, kind).reshape(600, -1)
    x = sk.asarray(data)
    for q in (0.37, np.linspace(0, 1, 41)):
        assert_matches(sk.nanquantile(x, q), np.nanquantile(data, q))
    assert_matches((sk.median(x), sk.nanmedian(x.T)), (np.median(data), np.nanmedian(data)))


@pytest.mark.parametrize("method", METHODS)
def test_every_method_on_lines_of_every_length(rng, method):
    data = rng.standard_normal((20, 21)).astype(np.float32)
    data[np.tril_indices(20, m=21)] = np.nan
    x, q = sk.asarray(rng.permuted(data, axis=0)), np.linspace(0, 100, 41)
    for own in (q, 30):
        want = np.nanpercentile(data[:, ::-1], own, axis=0, method=method)
        got = sk.nanpercentile(x[:, ::-1], own, axis=0, method=method)
        assert_matches(got, want)


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("dtype", ["f2", "f4"])
def test_places_are_worked_out_in_the_dtype_of_q(rng, method, dtype):
    q = (np.arange(21) / 20).astype(dtype)
    for length in (10, 11, 3001):
        data = rng.permutation(length).astype(float)
        got = sk.quantile(sk.asarray(data), q, method=method)
        assert_matches(got, np.quantile(data, q, method=method))


def test_a_line_too_long_for_the_dtype_of_q():
    assert float(sk.quantile(sk.arange(N + 1), np.float16(0.5), method="lower")) == N // 2


@pytest.mark.parametrize("method", METHODS)
def test_an_infinity_spoils_only_the_quantiles_that_it_does_in_numpy(method):
    data, q = np.array([2, np.inf, 1, -np.inf, 3]), np.linspace(0, 1, 21)
    got = sk.quantile(sk.asarray(data), q, method=method)
    assert_matches(got, np.quantile(data, q, method=method))


@pytest.mark.parametrize("reach", [1, 50, N])
def test_skewed_indices(rng, reach):
    data, index = rng.random(N), rng.integers(-reach, reach, (300, 400))
    new = rng.random(index.shape)
    x, key = sk.asarray(data), sk.asarray(index)
    assert_matches(x[key], data[index], exact=True)
    x[key], data[index] = sk.asarray(new), new  # the last write wins
    assert_matches(x, data, exact=True)
    np.add.at(x, key, sk.asarray(new))
    np.add.at(data, index, new)
    np.testing.assert_allclose(x.to_numpy(), data, rtol=1e-11)


def test_rows_longer_than_a_buffer(rng):
    data, index = rng.random((7, 3, 30_000)), np.array([6, 0, 0, 3, 6, 6, 1, 6])
    x = sk.asarray(data, placements=(sk.Shard(0), sk.Shard(0)))
    assert_matches(x[index], data[index], exact=True)
    x[index], data[index] = x[index[::-1] - 1], data[index[::-1] - 1]
    np.maximum.at(x, index, x[index - 2])
    np.maximum.at(data, index, data[index - 2])
    assert_matches(x, data, exact=True)


@pytest.mark.parametrize("placements", [(0, 0), (1, 2), (2, 0)])
def test_lopsided_masks(rng, placements):
    data = rng.random((60, 70, 100))
    data[5:] *= 0.3001
    x = sk.asarray(data, placements=tuple(map(sk.Shard, placements)))
    chosen = x[x > 0.3]
    assert chosen._spec.layout.largest == -(-chosen.size // 6)
    assert_matches((chosen, *sk.nonzero(x > 0.3)), (data[data > 0.3], *np.nonzero(data > 0.3)))
    x[x > 0.3], data[data > 0.3] = chosen[::-1], data[data > 0.3][::-1]
    assert_matches(x, data, exact=True)


def test_one_element_repeated_many_times(rng):
    data, counts = rng.random(5000), rng.integers(3, size=5000)
    counts[17] = N
    found = sk.repeat(sk.asarray(data), sk.asarray(counts))
    assert found._spec.layout.largest == -(-found.size // 6)
    assert_matches(found, np.repeat(data, counts), exact=True)


def test_large_tables(rng):
    knots, heights = np.sort(rng.standard_normal(N).round(3)), rng.random(N)
    data = np.append(2 * rng.standard_normal(30_000).round(4), [np.nan, np.inf, *knots[:: N // 6]])
    x, xp, fp = map(sk.asarray, (data, knots, heights))
    for side in ("left", "right"):
        assert_matches(sk.searchsorted(xp, x, side), np.searchsorted(knots, data, side))
    assert_matches(sk.interp(x, xp, fp, right=-1), np.interp(data, knots, heights, right=-1))
    assert_matches(sk.isin(fp[::7], fp[::2]), np.isin(heights[::7], heights[::2]))
    knots, heights = heights[:50] * 9, knots[:50]
    assert_matches(
        sk.interp(x, knots, heights, period=4), np.interp(data, knots, heights, period=4)
    )


def test_nan_stays_nan_when_the_last_worker_has_one_knot():
    knots = sk.arange(float(N))[: N // 6 * 5 + 1]
    assert knots._spec.layout.dims[0].lengths[-1] == 1
    data = np.array([np.nan, 1.5, N // 6 * 5 - 0.5, N])
    assert_matches(sk.interp(data, knots, knots), np.interp(data, *[knots.to_numpy()] * 2))


def test_interp_tells_the_two_zeros_apart():
    for zero in (0.0, -0.0):
        got = sk.interp(sk.zeros(6), [1, 2], [1, 2], left=zero)
        assert_matches(got, np.full(6, zero), exact=True)


@pytest.mark.parametrize("dtype", ["f4", "f8", "i2"])
def test_even_tables_are_guessed_and_then_checked(rng, dtype):
    table, data = np.linspace(-40, 40, 41).astype(dtype), 20 * awkward(rng, "edges", 60_000)
    table[7], data[::2] = table[6], data[::2].round()
    for side in ("left", "right"):
        assert_matches(sk.searchsorted(table, data, side), np.searchsorted(table, data, side))
        for bins in (table, table[::-1]):
            right = side == "left"
            assert_matches(sk.digitize(data, bins, right), np.digitize(data, bins, right))


@pytest.mark.parametrize("dtype", ["f4", "f8", "i2"])
def test_histograms_put_edges_where_numpy_does(rng, dtype):
    data, weights = (rng.integers(-500, 501, N) / 10).astype(dtype), rng.integers(4, size=N) / 2
    x, w = sk.asarray(data), sk.asarray(weights)
    for bins, ends in [(1000, None), (5000, (-30.1, 19.9)), ([-np.inf, 0.1, 0.7, np.inf], None)]:
        assert_matches(sk.histogram(x, bins, ends), np.histogram(data, bins, ends))
        assert_matches(
            sk.histogram(x, bins, ends, None, w), np.histogram(data, bins, ends, None, weights)
        )
    assert_matches(
        sk.histogram2d(x, w, (100, 3), density=True),
        np.histogram2d(data, weights, (100, 3), density=True),
    )


@pytest.mark.parametrize("dtype", ["?", "i1", "u1", "i2"])
def test_narrow_weights_are_added_in_a_wide_dtype(rng, dtype):
    data, weights = rng.random(2**16), np.ones(2**16, dtype)
    x, w = sk.asarray(data), sk.asarray(weights)
    assert_matches(
        sk.histogram2d(x, x, 1, weights=w), np.histogram2d(data, data, 1, weights=weights)
    )
    assert_matches(sk.histogram(x, 1, weights=w), np.histogram(data, 1, weights=weights))


@pytest.mark.parametrize(("rule", "size"), [("auto", 1024), ("sqrt", 900), ("rice", 1000)])
def test_a_rule_that_gives_a_whole_number_of_bins_rounds_as_numpy_does(rng, rule, size):
    for ends in [None] * 12 + [(-20, 30), (-0.3, 77.7), (3, 3)]:
        data = rng.uniform(-100, 100, size).astype(np.float32)
        got = sk.histogram_bin_edges(sk.asarray(data), rule, ends)
        assert_matches(got, np.histogram_bin_edges(data, rule, ends), exact=True)


def test_more_workers_than_one_hop_reaches(rng):
    data, index = (
        rng.random(20_000),
        rng.integers(20_000, size=9_000) // rng.choice([1, 999], 9_000),
    )
    with sk.Mesh((5, 7), shard_above=0) as mesh:
        mesh._program.policy = Policy(shard_above=0, floor=4 * KiB)
        x = sk.asarray(data)
        got = x[index], sk.argsort(x), sk.median(x), x[x > 0.9]
        assert_matches(got, (data[index], np.argsort(data), np.median(data), data[data > 0.9]))


@pytest.mark.parametrize("side", ["left", "right"])
@pytest.mark.parametrize("dtypes", ["ff", "df", "fd", "qQ", "bB", "qd", "ee"])
def test_a_short_table_is_searched_as_numpy_does(side, dtypes):
    rng = np.random.default_rng(3)
    table = np.sort(rng.integers(0, 90, 20) / 10).astype(dtypes[0])
    values = (rng.integers(0, 100, (50, 100)) / 10).astype(dtypes[1])
    if values.dtype.kind == "f":
        values[::7, :4] = np.nan, np.inf, -np.inf, -0.0
    got = Position(side)(table, values)
    np.testing.assert_array_equal(got, table.searchsorted(values, side), strict=True)


def test_a_bootstrap_of_wide_rows_sends_only_those_that_change_worker():
    rng = np.random.default_rng(0)
    values, index = rng.standard_normal((41, 259, 257)), rng.integers(0, 41, 30)
    with sk.Mesh(3) as mesh:
        x = sk.asarray(values).redistribute((sk.Shard(0),)).persist()
        before, drawn = mesh.stats().bytes_moved, (x + 1)[index]
        np.testing.assert_array_equal(drawn.to_numpy(), values[index] + 1)
        owners = np.searchsorted(x._get().layout.dims[0].cuts, index, "right") - 1
        crossing = np.count_nonzero(owners != np.arange(30) // 10)
        assert mesh.stats().bytes_moved - before == crossing * values[0].nbytes
