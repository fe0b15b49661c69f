"""What `np.errstate` asks to be raised or handled is either that, or refused."""

import io

import numpy as np
import pytest
import scipy.optimize
import xarray as xr

import skerry as sk
from skerry.scipy import special, stats

DATA = np.float32([[3e38, 3e38, 0, 1e-30], [3e38, -1, np.inf, 2]])


def run(line, xp, **settings):
    names = {"np": np, "xp": xp, "xr": xr, "special": special, "stats": stats}
    names |= {"x": xp.asarray(DATA.copy()), "k": xp.arange(8).reshape(2, 4)}
    with np.errstate(**{"all": "ignore"} | settings):
        return np.asarray(eval(line, names))


SIGNALLING = {
    "over": [
        *("x * x", "x[:, 0].sum()", "x[0].prod()", "np.cumsum(x[0])", "x[0] @ x[0]", "x[0].var()"),
        *("np.exp(x)", "x.astype('f2')", "x.__imul__(2)", "np.multiply(x, 2, where=k < 9, out=x)"),
        *("np.add.at(x, ([0], [0]), x[0, 1])", "(k + 2**40).max() * 2**40", "np.fft.fft(x[0])"),
        *("xp.zeros(4, 'f2').__setitem__(..., x[0])",),
    ],
    "divide": ["1 / x", "np.log(x)", "k // 0", "5 % k", "divmod(k, 0)[0]"],
    "invalid": ["x - x", "np.sqrt(x)", "x.astype(int)", "stats.zscore(x[1])"],
    "under": ["x * 1e-30", "x**2"],
}


@pytest.mark.parametrize(("kind", "line"), [(k, x) for k, own in SIGNALLING.items() for x in own])
def test_a_step_that_numpy_would_stop_at_is_refused(mesh, kind, line):
    with pytest.raises(FloatingPointError):
        run(line, np, **{kind: "raise"})
    with pytest.raises(sk.PlanError, match=f"{kind}='raise'.*np.isfinite"):
        run(line, sk, **{kind: "raise"})


@pytest.mark.parametrize(
    "line",
    [
        *("np.where(k > 3, x, 1e300)", "np.maximum(x, 1e300)", "np.fmin(-1e300, x)", "x < 1e300"),
        *("x == 1e300", "np.where(k > 3, x, 10**40)", "np.where(k > 3, x, 1e-300)"),
        *("np.maximum(x, 1e300, where=k > 3, out=x)", "np.where(k[0, 0] > 3, x[0, 0], 1e300)"),
        *("np.full_like(x, 1e300)", "x.__setitem__(0, 1e300)", "x.__setitem__(k > 3, 1e300)"),
        *("np.pad(x, 1, constant_values=1e300)", "x.fill(1e300)", "np.insert(x, 0, 1e300)"),
        *("xp.linspace(0, 1e300, 3, dtype='f4')", "xp.linspace(0, 1e30, 10**6, dtype=int)"),
    ],
)
def test_the_cast_of_a_scalar_raises_as_in_numpy(mesh, line):
    run(line, sk)  # so that its plan is in the cache
    for xp in (np, sk):
        with pytest.raises(FloatingPointError):
            run(line, xp, all="raise")


@pytest.mark.parametrize(
    "line",
    [
        *("np.clip(x, 0, 1e300)", "x.max(initial=1e300)", "np.nan_to_num(x, posinf=1e300)"),
        *("np.copyto(x, xp.full(4, 1e300))", "np.maximum(xp.full(4, 1e300), 0, out=x[0])"),
        *("np.concatenate([xp.full(4, 1e300)], dtype='f4')", "np.maximum.at(x, 0, 1e300)"),
    ],
)
def test_any_other_cast_raises_or_is_refused(mesh, line):
    with pytest.raises(FloatingPointError):
        run(line, np, over="raise")
    with pytest.raises((FloatingPointError, sk.PlanError)):
        run(line, sk, over="raise")


@pytest.mark.parametrize(("how", "handler"), [("call", print), ("log", io.StringIO())])
def test_so_is_one_that_numpy_would_tell_a_handler_of(mesh, how, handler):
    with pytest.raises(sk.PlanError, match=f"over='{how}'"):
        run("x * x", sk, over=how, call=handler)


def test_seterr_counts_until_it_is_undone_and_a_refused_write_changes_nothing(mesh):
    x = sk.asarray(DATA)
    with np.errstate():
        before = np.seterr(all="raise")
        with pytest.raises(sk.PlanError):
            x *= 2
        with np.errstate(all="ignore"):
            assert np.isinf(x * 2).sum() == 4
        np.seterr(**before)
        np.testing.assert_array_equal((x * 1).to_numpy(), DATA)


@pytest.mark.parametrize(
    "line",
    [
        *("x.T[1:].reshape(-1)", "np.concatenate([x, x])", "x[x > 0]", "x[[1, 0]]", "x.copy()"),
        *("x.astype('f8')", "x.max(0)", "np.isfinite(x).all()", "(x > 0).sum(1)", "np.sort(x)"),
        *("np.where(x > 0, x, 0)", "(k * 3 + 1).sum(0)", "x.__setitem__(0, 1) or x", "xp.ones(3)"),
        *("np.unique(x)", "str(x)", "xr.DataArray(x).isel(dim_0=0).values", "x[1, 1] * 2 + 1"),
        *("x < 3e38", "np.where(k > 3, x, np.inf)", "np.maximum(x, np.float64(1e300))"),
        *("k < 1e300", "xp.linspace(0, 1, 5, dtype='f4')"),
        "(xr.DataArray(x) * 2).data",  # xarray ignores errors in its own arithmetic
    ],
)
def test_a_step_that_cannot_signal_runs(mesh, line):
    np.testing.assert_array_equal(run(line, sk, all="raise"), run(line, np, all="raise"))


@pytest.mark.parametrize("line", ["x[0, 0] * 2", "np.float32(1) / x[0, 2]", "np.sqrt(x[1, 1])"])
def test_scalars_raise_as_numpys_do(mesh, line):
    with pytest.raises(FloatingPointError):
        run(line, sk, all="raise")


def test_a_function_runs_under_the_settings(mesh):
    x = sk.asarray(DATA)
    with np.errstate(over="raise"), pytest.raises(FloatingPointError):
        sk.map_blocks(lambda block: block * 2, x, dtype="f4").to_numpy()


def test_scipys_line_search_traps_errors_round_our_scalars(mesh):
    def step(xp):
        def cost(at):
            return ((xp.ones(3) * 5 * at[0] - 1) ** 4).sum()

        def slope(at):
            return np.array([60 * (5 * at[0] - 1) ** 3])

        return float(scipy.optimize.line_search(cost, slope, np.zeros(1), np.full(1, 9.0))[0])

    assert step(sk) == pytest.approx(step(np))
