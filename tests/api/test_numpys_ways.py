"""The siblings of the cases in `cases_numpys_ways.py`: each line is run by NumPy and by Skerry."""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.lib.stride_tricks import sliding_window_view
from numpy.polynomial.legendre import legval

import skerry as sk

DAYS, STEPS = pd.date_range("2000", periods=4), pd.to_timedelta([1, 2, 3, 5], "D")
NUMBERS = np.random.default_rng(0).integers(1, 250, (5, 4, 4), "u1")
ARRAYS = {
    "x": np.array([4.0, 5.0, -6.0]),
    "k": NUMBERS,
    "gaps": np.where(NUMBERS % 3, NUMBERS, np.nan),
    "t": DAYS.values,
    "d": STEPS.values[::-1],
}
NAMES = {"np": np, "pd": pd, "xr": xr, "P": np.polynomial, "ma": np.ma.array, "legval": legval}
NAMES |= {"days": DAYS, "steps": STEPS, "c": np.arange(9.0).reshape(3, 3)}


def run(line, xp):
    return eval(line, NAMES | {"xp": xp} | {k: xp.asarray(x.copy()) for k, x in ARRAYS.items()})


def check(line):
    found, expected = np.asarray(run(line, sk)), run(line, np)
    is_inexact = found.dtype.kind in "fc"
    compare = np.testing.assert_allclose if is_inexact else np.testing.assert_array_equal
    compare(found, np.asarray(expected), strict=True)


@pytest.mark.parametrize(
    "function",
    [
        *("P.polynomial.polyval", "P.polynomial.polyvalfromroots", "P.chebyshev.chebval", "legval"),
        *("P.hermite.hermval", "P.hermite_e.hermeval", "P.laguerre.lagval"),
    ],
)
def test_every_polynomial_is_evaluated_at_every_point(mesh, function):
    for arguments in "x, c", "x, c[1]", "x[:2], c", "x, c, tensor=False", "x[0], c", "gaps, c":
        check(f"{function}({arguments})")
    assert isinstance(run(f"{function}(x, c)", sk), sk.Array)


def test_what_is_built_on_the_evaluators(mesh):
    check("P.legendre.leggrid2d(x, x, c)")
    with pytest.raises(ValueError, match="tensor=False"):
        run("P.polynomial.polyvalfromroots(x, c[0], tensor=False)", sk)
    found = sk.map_blocks(lambda x: legval(x, [1, 2, 3]), sk.arange(5.0), dtype=float)
    assert np.array_equal(found.to_numpy(), legval(np.arange(5.0), [1, 2, 3]))


@pytest.mark.parametrize(
    "line", ["xp.asarray({})", "xp.array([{}])", "x[None].__setitem__(..., {})"]
)
def test_the_masks_in_a_list_of_maps_are_not_dropped(mesh, line):
    run(line.format("[ma([1, 2, 3])]"), sk)
    with pytest.raises(TypeError, match="mask would be lost"):
        run(line.format("[ma([1, 2, 3], mask=[0, 1, 0])]"), sk)


@pytest.mark.parametrize(
    "line",
    [
        *(f"np.{name}(k, k[0, 0], dtype='i8')" for name in ("matmul", "vecdot", "matvec")),
        "np.vecmat(k[0, 0], k, dtype='f4')",
        "np.matmul(x / 7, x, dtype='i2', casting='unsafe')",
        "np.fmax.reduceat(gaps, [0, 2, 2, 4])",
        "np.bitwise_or.reduceat(k, [1, 3], axis=1)",
        "np.subtract.reduceat(k, [0, 3], axis=-1, dtype='i4')",
        "np.bitwise_xor.reduce(k, None, where=k > 99, initial=5)",
        "np.bitwise_and.reduce(k, (0, 2), where=k[0] > 199, keepdims=True)",
        "np.bitwise_xor.reduce(k, (), where=k > 99, initial=5)",
        "np.subtract.reduce(k, 1, 'i4', initial=7, where=k > 99)",
        "np.hypot.reduce(x, initial=x[0])",
        "np.fmin.reduce(gaps, 1, where=k > 99, initial=200)",
        "np.fmax.reduce(k, 1, where=k < 99, initial=20)",
    ],
)
def test_every_ufunc_takes_its_options(mesh, line):
    check(line)


@pytest.mark.parametrize(
    "line",
    [
        *(f"np.{name}([t, t.astype('M8[D]')])" for name in ("hstack", "dstack", "column_stack")),
        *("np.append(t, np.datetime64('2001'))", "np.insert(t, 1, t[3])"),
        *("xp.array(t, 'M8[h]', ndmin=2)", "d.__imod__(steps.values)"),
        *("steps + t", "days - t", "d % steps", "pd.Series(days) + d", "np.subtract(t, days)"),
        *(f"(t.__iadd__({x}), t)[1]" for x in ("steps", "pd.Series(steps)", "xr.DataArray(d)")),
        "np.add(t, d, out=days.values.copy(), where=d > d[2])",
        "np.add(t, d, out=days.values.copy(), where=[1, 0, 2, 0])",
        *(f"np.insert(xp.arange(3), 1, {x})" for x in ("np.timedelta64(3, 'D')", "d", "d[0]")),
    ],
)
def test_times_are_joined_and_meet_pandas(mesh, line):
    check(line)


def test_threads_that_write_different_times_lose_nothing(mesh):
    waits, second = sk.zeros(4, "m8[s]"), np.timedelta64(1, "s")

    def count(own):
        for _ in range(50):
            np.add(waits, second, out=waits, where=np.arange(4) == own)

    usual = sys.getswitchinterval()
    sys.setswitchinterval(1e-5)
    try:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(count, range(4)))
    finally:
        sys.setswitchinterval(usual)
    assert waits.to_numpy().astype(int).tolist() == [50] * 4


@pytest.mark.parametrize("function", [np.var, np.std, np.nanvar, np.nanstd])
@pytest.mark.parametrize("dtype", ["f8", "i8"])
def test_a_narrow_variance_of_windows_keeps_their_differences(mesh, function, dtype):
    data = NUMBERS.ravel().astype(dtype) + 10**10
    found = function(sliding_window_view(sk.asarray(data), 5), -1, dtype="f4").to_numpy()
    expected = function(sliding_window_view(data, 5), -1).astype("f4")
    np.testing.assert_allclose(found, expected, rtol=1e-5, strict=True)
