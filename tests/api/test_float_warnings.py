"""A filter that turns warnings into errors stops what it stops in NumPy, and nothing else."""

import warnings

import numpy as np
import pytest
import xarray as xr

import skerry as sk

DATA = np.float32([[3e38, 3e38, 0, 1e-30], [3e38, -1, np.inf, 2], [np.nan, 1, 2, 3]])
SEA = np.float32([[1, 2, np.nan, 0], [1, 5, np.nan, 0], [1, 7, np.nan, -3]])


def run(line, xp, *filters):
    names = {"np": np, "xr": xr, "__name__": "analysis"}
    names |= {"x": xp.asarray(DATA.copy()), "sea": xp.asarray(SEA.copy())}
    names |= {"k": xp.arange(12).reshape(3, 4), "da": xr.DataArray(names["sea"], dims=["t", "x"])}
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        for own in filters or [{"action": "error", "category": RuntimeWarning}]:
            warnings.filterwarnings(**own)
        return np.asarray(eval(line, names))


@pytest.mark.parametrize(
    "line",
    [
        *("x * x", "x**2", "x**3", "np.exp(x)", "1 / x", "np.log(sea)", "x - x", "np.sqrt(sea)"),
        *("x.__imul__(2)", "x.__ipow__(2)", "np.multiply(x, 2, where=k < 9, out=x)", "sea * 1e300"),
        *("np.add(x, x, dtype='f4')", "np.multiply.outer(x, x)", "x[0, 0] * 2", "np.log(da)"),
        *("k // 0", "5 % k", "divmod(k, 0)[0]", "k / k", "x.astype('f2')", "sea.astype(int)"),
        *("np.add(x.astype('f8'), x, out=x)", "(x * x)[0]", "np.isfinite(x * x).any()"),
        *("x[:2].sum(0)", "x.mean(1)", "x[0, :2].prod()", "np.nansum(x[::2])", "np.cumsum(x[0])"),
        *("x[0] @ x[0]", "x @ x.T", "np.dot(x[0], x[0])", "x[0].var()", "np.add.reduce(x, 1)"),
        *("np.fft.fft(x[0])", "np.linalg.norm(x[0])", "np.diff(x[0] * np.float32([1, -1, 1, 1]))"),
    ],
)
def test_what_stops_numpy_stops_us(mesh, line):
    with pytest.raises(RuntimeWarning) as theirs:
        run(line, np)
    with pytest.raises(RuntimeWarning, match=str(theirs.value).partition(" in ")[0]):
        run(line, sk)


@pytest.mark.parametrize(
    "line",
    [
        *("sea * sea + 1", "x + 1", "x * 1e-30", "np.exp(sea)", "sea**2", "k // 2", "k * 2**62"),
        *("np.divide(1, sea, where=sea != 0, out=sea)", "np.log(sea, where=sea > 0, out=x)"),
        *("np.divide(1, sea, where=np.asarray(sea) != 0, out=sea)", "divmod(k, 5)[1]", "x > 1"),
        *("np.divide(1, sea, where=False, out=sea)", "np.add(sea, 1, dtype='f8')", "sea.sum() * 2"),
        *("sea.T * 2", "sea.__imul__(2)", "sea.astype('f2')", "x.astype(bool)", "k.astype('i1')"),
        *("x[1].sum()", "x[1:].mean(1)", "x[1:].cumsum(0)", "np.nanmean(sea, 1)", "sea.prod(0)"),
        *("sea.sum(1, where=sea > 0)", "sea @ sea.T", "sea.std(0)", "k.mean()", "np.diff(sea)"),
        *("np.average(sea, 0, np.float32([1, 2, 1]))", "np.fft.fft(sea)", "np.add.reduce(sea)"),
        *("np.lib.stride_tricks.sliding_window_view(sea, 2, 0).sum(-1)", "np.sinc(sea)"),
        *("da / 0", "da.mean('t')", "da.sum('t')", "da.rolling(t=2).mean()", "np.exp(da)"),
        *("da.weighted(da.fillna(0)).mean('t')", "da.coarsen(t=3).mean()", "da.cumsum('t')"),
        *("da.groupby(xr.DataArray([0, 1, 0], dims='t', name='g')).mean()", "da.interp(t=0.5)"),
        *("sea.astype('m8[s]') / np.timedelta64(2, 's')", "np.nan_to_num(x)", "np.gradient(k)[0]"),
        "np.diff(sea, 0) is sea",
    ],
)
def test_what_numpy_goes_on_with_runs(mesh, line):
    np.testing.assert_allclose(run(line, sk), run(line, np), rtol=1e-5, strict=True)


ERROR = {"action": "error"}


@pytest.mark.parametrize(
    ("filters", "stops"),
    [
        ([ERROR], True),
        ([ERROR | {"category": DeprecationWarning}], False),
        ([ERROR | {"message": "overflow"}], True),
        ([ERROR | {"message": "divide by zero"}], False),
        ([ERROR | {"module": "analysis"}], True),
        ([ERROR | {"module": "another"}], False),
        ([ERROR, {"action": "ignore", "message": "overflow encountered"}], False),
        ([ERROR, {"action": "ignore", "module": "analysis"}], False),
        ([ERROR, {"action": "ignore", "module": "another"}], True),
    ],
)
@pytest.mark.parametrize("xp", [np, sk])
def test_the_first_filter_that_matches_decides(mesh, xp, filters, stops):
    if stops:
        with pytest.raises(RuntimeWarning):
            run("x * x", xp, *filters)
    else:
        assert np.isinf(run("x * x", xp, *filters)).sum() == 4


def test_an_error_that_errstate_ignores_is_not_raised(mesh):
    with np.errstate(over="ignore"):
        assert np.isinf(run("x * x", sk)).sum() == 4


def test_a_handler_gets_the_error_on_its_line_and_the_operand_is_still_good(mesh):
    x = sk.full(4, 1e30, dtype="f4")
    with warnings.catch_warnings(action="error"):
        try:
            y = x * x
        except RuntimeWarning:
            y = x.astype("f8") * x
    np.testing.assert_allclose(y.to_numpy(), 1e60, rtol=1e-6)


def test_with_no_handler_the_error_comes_at_the_read_and_names_its_line(mesh):
    with warnings.catch_warnings(action="error"):
        y = sk.full(4, 1e200) * 1e200
    with pytest.raises(RuntimeWarning, match=r"overflow encountered in multiply\n.*1e200"):
        y.to_numpy()


def test_the_check_changes_no_bits(mesh):
    x = sk.asarray(np.random.default_rng(0).random((300, 40), "f4"))

    def result():
        return (np.exp(x) ** 3 - x.mean(0)).cumsum(0).to_numpy()

    with warnings.catch_warnings(action="error"):
        checked = result()
    np.testing.assert_array_equal(checked, result(), strict=True)
