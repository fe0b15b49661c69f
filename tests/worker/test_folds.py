"""Group-bys and scans give the same bits compiled or not, however their rows lie."""

import itertools

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.layout import MONOIDS
from skerry.ops.grouping import GroupReduce
from skerry.ops.scans import LATEST, Latest, Scan
from skerry.plan.kernel import ShapeDtype
from tests.support.arrays import edge_values

# The monoid, the terms' dtype and the totals'.
FOLDS = [
    *(("sum", *x) for x in ("ff", "fd", "dd", "?l", "bl", "HL", "ld", "DD")),
    *(("prod", *x) for x in ("dd", "il")),
    *((monoid, x, x) for monoid in ("max", "min") for x in "fdhL?"),
    ("any", "?", "?"),
    ("all", "?", "?"),
]


def blocks(dtype):
    """Each with an axis. Some have only zeros, and some a few edge values."""
    rng = np.random.default_rng(0)
    x = (rng.normal(size=(3, 19, 37)) * 9).astype(dtype)
    x[1] = rng.choice([0.0, -0.0], x[1].shape)
    odd = rng.random(x.shape) < [[[0]], [[0]], [[0.4]]]
    x[odd] = rng.choice(edge_values(x.dtype.name), odd.sum())
    yield from ((x, 1), (x, 2), (x.T, 1), (x[:, ::-1, ::2], 0), (x[:, :1], 1), (x[2, 0], 0))
    yield from ((x[:, :0], 1), (x[:0], 1), (np.tile(x, 15), 1))


def by_group(both_ways, monoid, x, axis, dtype, counted=False):
    codes = np.random.default_rng(1).integers(-1, 3, x.shape[axis])
    shape = (*[2] * counted, *x.shape[:axis], 4, *x.shape[axis + 1 :])
    kernel = GroupReduce(monoid, axis, 1, 4, counted)
    got = both_ways(lambda: kernel([x, codes], [ShapeDtype(shape, np.dtype(dtype))])[0])
    return [(got.take(k, axis + counted), x.compress(codes == k, axis)) for k in range(4)]


def in_order(monoid, terms, axis, dtype):
    total = np.full(
        np.delete(terms.shape, axis), MONOIDS[monoid].of_nothing(np.dtype(dtype)), dtype
    )
    for row in np.moveaxis(terms, axis, 0):
        total = MONOIDS[monoid].combine(total, row.astype(dtype))
    return total


@pytest.mark.parametrize(("monoid", "given", "dtype"), FOLDS)
def test_groups(both_ways, monoid, given, dtype):
    by_group(both_ways, "sum", np.ones(3), 0, "d")  # complex numbers have no loop to ask for
    for x, axis in blocks(given):
        for got, terms in by_group(both_ways, monoid, x, axis, dtype):
            np.testing.assert_array_equal(got, in_order(monoid, terms, axis, dtype))
            if monoid in ("max", "min") and dtype in "fd":
                wins = ((terms == 0) & (np.signbit(terms) == (monoid == "min"))).any(axis)
                assert ((np.signbit(got) == (wins == (monoid == "min"))) | (got != 0)).all()


@pytest.mark.parametrize(("given", "dtype"), ["ff", "fd", "dd"])
def test_counted_groups(both_ways, given, dtype):
    for x, axis in blocks(given):
        for (total, count), terms in by_group(both_ways, "sum", x, axis, dtype, counted=True):
            numbers = np.where(terms == terms, terms, 0)
            np.testing.assert_array_equal(total, in_order("sum", numbers, axis, dtype))
            np.testing.assert_array_equal(count, (terms == terms).sum(axis))


def result_of(both_ways, kernel, operands, shape, dtype):
    operands[0].flags.writeable = False  # or the kernel would take its memory
    return both_ways(lambda: kernel(operands, [ShapeDtype(shape, np.dtype(dtype))])[0])


@pytest.mark.parametrize("monoid", MONOIDS)
def test_scans(both_ways, monoid):
    for _, given, dtype in (x for x in FOLDS if x[0] == monoid):
        for x, axis in blocks(given):
            work = "d" if dtype == "f" else dtype
            want = MONOIDS[monoid].combine.accumulate(x, axis, work).astype(dtype)
            got = result_of(both_ways, Scan(monoid, axis), [x], x.shape, dtype)
            np.testing.assert_array_equal(got, want)


def filled(x, axis, limit=None):
    out, age = np.moveaxis(x, axis, 0).copy(), 0
    for k in range(1, len(out)):
        age = np.where(out[k] == out[k], 0, age + 1)
        out[k] = np.where((age > 0) & (age <= (k if limit is None else limit)), out[k - 1], out[k])
    return np.moveaxis(out, 0, axis)


def test_the_latest_number(both_ways):
    for x, axis in itertools.chain(*map(blocks, "efdD")):
        got = result_of(both_ways, Scan(LATEST, axis), [x], x.shape, x.dtype)
        np.testing.assert_array_equal(got, filled(x, axis))
        shape = (*x.shape[:axis], 1, *x.shape[axis + 1 :])
        last = result_of(both_ways, Latest(axis), [x], shape, x.dtype)
        np.testing.assert_array_equal(last, got.take([-1], axis) if x.shape[axis] else np.nan)


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", "c8", "M8[ns]", "m8[ns]", "i4", "?"])
@pytest.mark.parametrize("length", [4, 131])
def test_gaps_are_filled_across_shards(mesh, dtype, length):
    rng = np.random.default_rng(0)
    data = rng.integers(0, 99, (length, 7)).astype(dtype)
    if data.dtype.kind not in "ib":
        gaps = rng.random(data.shape) < [0, 0.3, 0.6, 0.9, 0.97, 0.99, 1]
        data[gaps] = "NaT" if data.dtype.kind in "mM" else np.nan
    for placements in ([sk.Shard(0)] * 2, [sk.Shard(1), sk.Shard(0)]):
        x = xr.DataArray(sk.asarray(data, placements=placements), dims=("t", "x"))
        for limit in (None, 0, 33):
            np.testing.assert_array_equal(x.ffill("t", limit), filled(data, 0, limit), strict=True)
            np.testing.assert_array_equal(x.bfill("t", limit), filled(data[::-1], 0, limit)[::-1])
        line = xr.DataArray(x.data.reshape(-1), dims="t")
        np.testing.assert_array_equal(line.ffill("t"), filled(data.reshape(-1), 0))


def test_filling_gaps_moves_only_a_few_maps():
    with sk.Mesh((4,), dry_run=True, sandbox=False) as mesh:
        x = sk.zeros((4000, 300, 300), "f4", placements=[sk.Shard(0)])
        result = xr.DataArray(x, dims=("t", "y", "x")).ffill("t")
        assert result.data.placements == x.placements
        assert mesh.stats().bytes_moved < x.nbytes // 100
