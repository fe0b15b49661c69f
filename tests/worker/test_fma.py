"""A short product rounds as fused multiply-add does, on NumPy and in any compiled loop."""

import ctypes
import ctypes.util
from fractions import Fraction

import numpy as np
import pytest

import skerry as sk
from skerry.worker.loops import fma, products
from tests.support.loops import compiled_loops

_LIBM = ctypes.CDLL(ctypes.util.find_library("m"))


def by_libm(x, y, z):
    function, kind = (
        (_LIBM.fma, ctypes.c_double) if x.dtype == "d" else (_LIBM.fmaf, ctypes.c_float)
    )
    function.argtypes, function.restype = [kind] * 3, kind
    exact = np.frompyfunc(function, 3, 1)(x, y, z).astype(x.dtype)
    return np.where(np.isnan(exact), np.nan, exact)


def hard_cases(dtype, count):
    """Ties, cancellations, overflows and subnormal results, and every mixture of special values."""
    rng, info = np.random.default_rng(0), np.finfo(dtype)
    bits, least, most = info.nmant + 1, info.minexp - info.nmant, info.maxexp

    def numbers(exponents):
        """With few bits set, or with many."""
        sparse = 1 + sum(
            rng.choice([-1, 1], count) * 0.5 ** rng.integers(1, bits, count) for _ in "ab"
        )
        coarse = np.ldexp(
            np.floor(np.ldexp(1 + rng.random(count), n := rng.integers(bits, size=count))), -n
        )
        chosen = np.choose(rng.integers(3, size=count), [sparse, coarse, 1 + rng.random(count)])
        return np.ldexp(chosen * rng.choice([-1, 1], count), exponents).astype(dtype)

    edges = rng.choice([least, info.minexp, -900, -700, 0, 900, most], count)
    size = np.where(rng.random(count) < 0.2, rng.integers(2 * least, 2 * most, count), edges)
    size += rng.integers(-8, 9, count) * rng.choice([0, 1, 7], count)
    first = rng.integers(np.maximum(least, size - most).clip(max=most - 1), most)
    x, y = numbers(first), numbers((size - first).clip(least, most))
    near = numbers(size + rng.integers(-2 * bits - 4, bits + 4, count))
    choices = [near, numbers(rng.integers(least, most, count)), -x * y, near - x * y]
    z = np.choose(rng.integers(4, size=count), choices)
    special = np.array([0, info.smallest_subnormal, info.tiny, 0.5, 1, 2, info.max, np.inf, np.nan])
    mixtures = np.meshgrid(*[np.concatenate([special, -special]).astype(dtype)] * 3)
    return [np.concatenate([a, b.ravel()]) for a, b in zip((x, y, z), mixtures)]


@pytest.mark.parametrize("dtype", "fd")
def test_the_emulation_has_the_bits_of_the_c_library(dtype):
    with np.errstate(all="ignore"):
        x, y, z = hard_cases(dtype, 300_000)
        got, want = fma.multiply_add(x, y, z), by_libm(x, y, z)
    wrong = np.where(np.isnan(got), np.nan, got).view(f"i{x.itemsize}") != want.view(
        f"i{x.itemsize}"
    )
    assert not wrong.any(), [a[wrong][:3].tolist() for a in (x, y, z, got, want)]


@pytest.mark.parametrize(("dtype", "is_moderate"), [("f", False), ("d", False), ("d", True)])
def test_numpy_and_each_loop_add_a_products_terms_with_one_rounding(both_ways, dtype, is_moderate):
    x, y, z = hard_cases(dtype, 60_000)
    if is_moderate:
        kept = np.all([~(abs(np.log2(abs(a))) > 399) | (a == 0) for a in (x, y, z)], axis=0)
        x, y, z = x[kept], y[kept], z[kept]
    a, b = np.stack([np.ones_like(x), x], 1)[:, None], np.stack([z, y], 1)[..., None]
    assert (fma.is_moderate(a) and fma.is_moderate(b)) == is_moderate

    def product():
        products.multiply(a, b, out := np.empty((len(x), 1, 1), dtype))
        return out

    assert both_ways(product).tobytes() == by_libm(x, y, z + 0).tobytes()


@pytest.mark.parametrize("is_compiled", [True, False])
@pytest.mark.parametrize("fuse", [True, False])
def test_a_product_keeps_the_bits_that_two_roundings_would_lose(fuse, is_compiled):
    x = 1 + np.arange(1, 301) * 2.0**-40
    with sk.Mesh((1,), fuse=fuse) as mesh, compiled_loops(mesh, is_compiled):
        weights = sk.asarray(np.array([[-1, x[0]]] * 2))
        got = (weights @ (sk.asarray(np.stack([x[0] * x, x])) * 1)).to_numpy()
    want = [float(Fraction(x[0]) * Fraction(a) - Fraction(x[0] * a)) for a in x]
    assert all(want)
    assert got.tolist() == [want, want]
