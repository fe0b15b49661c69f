"""Formulas give the same bits compiled or not, and NumPy's answers."""

import numpy as np
import pytest

import skerry as sk
from skerry.ops import lookups
from skerry.worker import elementary
from skerry.worker.functions import call
from tests.support.arrays import DTYPES, edge_values
from tests.support.loops import compiled_loops

REAL = [name for name in DTYPES if np.dtype(name).kind != "c"]


def numbers(dtype, seed=0):
    """Of every size, with the edge values, whole numbers, and the nearest to right angles."""
    rng, info = np.random.default_rng(seed), np.finfo(dtype)
    sizes = 2.0 ** rng.integers(info.minexp - info.nmant, info.maxexp - 3, 3001)
    turns = np.pi / 2 * (2.0 ** rng.uniform(0, 29, 3000)).round()
    usual = rng.normal(size=6000) * 10.0 ** rng.integers(-2, 10, 6000)
    some = [rng.normal(size=3001) * sizes, turns, usual, rng.integers(-40, 40, 3000) / 10]
    edges = edge_values(np.dtype(dtype).name)
    pairs = (np.tile if seed else np.repeat)(edges, len(edges))
    return np.concatenate([pairs, *(x.astype(dtype) for x in some)])


def assert_close(got, want, eps):
    assert got.dtype == want.dtype
    info = np.finfo(want.dtype)
    np.testing.assert_allclose(got, want, eps * info.eps, eps * info.smallest_subnormal)
    np.testing.assert_array_equal(np.signbit(got[want == want]), np.signbit(want[want == want]))


@pytest.mark.parametrize("ufunc", elementary.FORMULAS, ids=lambda ufunc: ufunc.__name__)
def test_an_elementary_function(both_ways, ufunc):
    def check(*operands):
        shape = np.broadcast(*operands).shape
        got = both_ways(lambda: call(ufunc, operands, shape, False))
        assert_close(got, ufunc(*operands), 2 * (ufunc in (np.sin, np.cos, np.hypot)))

    for dtype in "fd":
        a, b = numbers(dtype), numbers(dtype, 1)
        for length in (None, 0, 1, 11):
            check(*(a[:length], b[:length])[: ufunc.nin])
        for other in (360, -0.1, np.inf, np.float64(3), b[::-1]) * (ufunc.nin - 1):
            check(a, other)
            check(other, a)
    check(np.arange(-50, 50), *[2.5] * (ufunc.nin - 1))


@pytest.mark.parametrize("always", [False, True])
def test_formulas_in_a_fused_loop(mesh, always):
    data = numbers("f"), numbers("f", 1)
    with compiled_loops(mesh, always), np.errstate(all="ignore"):
        got, want = (np.degrees(np.hypot(a, b - 1)) for a, b in (map(sk.asarray, data), data))
        assert_close(got.to_numpy(), want, 2)


def tables(dtype):
    yield from (np.array(x).astype(dtype) for x in ([1], [0, 1], [1, 1], range(0, 100, 3)))
    yield np.linspace(0, 90, 37).astype(dtype)
    yield np.sort(np.random.default_rng(0).uniform(0, 99, 64).astype(dtype))
    yield (edges := np.sort(edge_values(dtype), stable=True))
    yield edges[edges == edges]


def around(table, dtype):
    near = [np.nextafter(table, way) for way in (-np.inf, np.inf)]
    some = table, *near, np.random.default_rng(1).uniform(0, 110, 1501)
    return np.concatenate([edge_values(dtype), *(x.astype(dtype) for x in some)])


@pytest.mark.parametrize("side", ["left", "right"])
def test_positions(both_ways, side):
    def check(table, values):
        got = both_ways(lambda: lookups.Position(side)(table, values))
        np.testing.assert_array_equal(got, table.searchsorted(values, side))

    for own, other in [*zip(REAL, REAL), ("float64", "float32"), ("int8", "float64")]:
        for table in tables(own):
            check(table, around(table, other))


@pytest.mark.parametrize("dtype", ["float64", "float32", "int16"])
def test_histograms(both_ways, dtype):
    def check(edges, values):
        def count():
            lookups.histogram(out := np.zeros(len(edges) - 1, int), [edges], [values])
            return out

        np.testing.assert_array_equal(both_ways(count), np.histogram(values, edges)[0])

    for edges in list(tables("float64"))[1:]:
        check(edges, around(edges, dtype))
    check(np.ones(1), np.ones(2000, dtype))  # which has no bins


@pytest.mark.parametrize("ends", [(None, None), (-0.0, np.nan)])
def test_interpolation(both_ways, ends):
    lookup = lookups.Interpolated(tuple(x if x is None else np.float64(x).tobytes() for x in ends))

    def check(knots, heights, x):
        got = both_ways(lambda: lookup(knots, heights, x))
        assert_close(got, np.interp(x, knots, heights, *ends), 0)

    for knots in list(tables("float64"))[:6]:
        heights = np.random.default_rng(2).normal(size=len(knots))
        for odd in (1.0, -0.0, np.inf, np.nan):
            heights[::5] = odd
            for dtype in ("float64", "float32", "int16"):
                check(knots, heights, around(knots, dtype))


@pytest.mark.parametrize("dtype", DTYPES)
def test_small_powers(mesh, dtype):
    data = numbers(dtype)[::7] if dtype in ("f4", "f8") else np.arange(9).astype(dtype)
    data = np.concatenate([data, edge_values(dtype)])
    x = sk.asarray(data)
    for exponent in (3, 4.0, 5, 6, np.int8(3), np.float64(2)):
        with np.errstate(all="ignore"):
            got, want = np.power(x, exponent).to_numpy(), np.power(data, exponent)
            if want.dtype.kind == "f":
                assert_close(got, want, 4)
            else:
                np.testing.assert_array_equal(got, want, strict=True)


def test_a_cube_is_a_product(mesh):
    data = np.random.default_rng(0).normal(size=1000)
    np.testing.assert_array_equal((sk.asarray(data) ** 3).to_numpy(), data * data * data)
