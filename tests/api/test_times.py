"""Arrays of dates and durations, against NumPy and against xarray on NumPy."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

import skerry as sk
from tests.io.formats.conftest import downloads  # noqa: F401

RNG = np.random.default_rng(0)
DATES = np.datetime64("2001-01-01", "h") + RNG.permutation(20_000)[:35].reshape(5, 7)
DATES[1, 2] = np.datetime64("NaT")
DAY, EPOCH = np.timedelta64(1, "D"), np.datetime64("2000-06-01")

EXPRESSIONS = """
t - EPOCH; t + DAY; EPOCH + d; d / DAY; d * 1.5; -abs(d); d // DAY; t - DATES[0]; t > EPOCH; t == t
np.isnat(t); np.maximum(t, t[0]); np.where(n > 9, t, np.datetime64('NaT'))
np.where(n > 9, DATES, EPOCH); np.clip(t, EPOCH, t[0, 0]); np.searchsorted(np.sort(t[0]), t)
t.astype('M8[D]'); t.astype('M8[ns]').astype('i8'); n.astype('m8[s]'); n.view('M8[D]'); t.view('i8')
t.T[::-2, 1]; t[2, 3]; t[n % 2 == 0]; t[[3, 0]]; t.reshape(-1); t.copy(); np.roll(t, 2, 1)
np.concatenate([t, t.astype('M8[s]')]); np.stack([t, DATES]); np.broadcast_to(t, (2, 5, 7))
np.take(t, n % 5, axis=0); np.pad(d, 1); np.full_like(t, EPOCH); np.zeros_like(d)
np.ones_like(t, bool); t.min(0); t.max(0); np.nanmin(t, 0); np.nanmax(t); t.argmax(0); t.argmin(1)
np.sort(t); np.argsort(t); d.sum(0); d.mean(1); d.cumsum(1); np.diff(t); np.isin(t, DATES[1])
d.mean(where=n % 2 == 0); d[2:].max(initial=0); t.min(0, initial=EPOCH); np.isin(t, DATES[0], True)
np.searchsorted(np.sort(t[0]), list(DATES[2])); np.clip(t, EPOCH, t[0, 0], t.copy())
np.add(t, DAY, out=t.copy(), where=n > 9); np.zeros(3, 'm8[s]', like=t); np.pad(d, 1, 'edge')
np.concatenate([t] * 70 + [t.astype('M8[s]') + 1, t]); np.pad(t, 1, constant_values=EPOCH)
t > pd.Timestamp('2002'); t + pd.Timedelta('1D'); t == pd.Timestamp(DATES[0, 0])
"""


@pytest.mark.parametrize(
    "text", [own.strip() for own in EXPRESSIONS.strip().replace("\n", ";").split(";")]
)
def test_an_expression_is_numpys(mesh, downloads, text):  # noqa: F811
    given = {"t": DATES, "d": DATES - EPOCH, "n": np.arange(35).reshape(5, 7)}
    found = eval(text, globals(), {name: sk.asarray(x) for name, x in given.items()})
    assert isinstance(found, sk.Array) and max(downloads, default=0) <= 1
    np.testing.assert_array_equal(found.to_numpy(), eval(text, globals(), given), strict=True)


def test_writes_show_through_views(mesh):
    found, expected = sk.asarray(DATES), DATES.copy()
    for t in (found, expected):
        row = t[0]
        row += DAY
        t[2, :3] = "1999-12-31"
        t[t > EPOCH + 900 * DAY] = np.datetime64("NaT")
    np.testing.assert_array_equal(np.asarray(found), expected, strict=True)
    assert "datetime64[h]" in repr(found) and str(found) == str(expected)


@pytest.mark.parametrize(
    "text",
    [
        *("t + t", "np.sin(t)", "t.sum()", "t @ t.T", "np.std(t)", "np.add.reduce(t)"),
        *("d.sum(initial=5)", "d.mean(dtype=float)", "np.concatenate([d, d], dtype=float)"),
        *("np.searchsorted(d[0], [3])", "np.pad(t, 1, 'maximum')", "sk.ones(9)[d]", "t[d]"),
    ],
)
def test_what_makes_no_sense_or_is_not_done_raises(mesh, text):
    with pytest.raises(TypeError):
        eval(text, globals(), {"t": sk.asarray(DATES), "d": sk.asarray(DATES - EPOCH)})


@pytest.mark.parametrize("xp", [sk, np])
@pytest.mark.parametrize("order", "<>")
def test_dates_are_written_to_zarr(mesh, tmp_path, order, xp):
    sk.to_zarr(xp.asarray(DATES.astype(DATES.dtype.newbyteorder(order))), tmp_path / "dates")
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "dates")[...], DATES, strict=True)


def test_views_of_dates_are_like_any_others(mesh):
    t = sk.asarray(DATES)
    assert t[1:].base is t and not np.shares_memory(t[:2], t[3:]) and np.shares_memory(t, t.T)
    with pytest.raises(UserWarning, match="shuffling"):
        RNG.shuffle(t)
    sk.explain(lambda t: t[1:] - t[:-1], t, show=False)
    t.flags.writeable = False
    with pytest.raises(ValueError, match="read-only"):
        t[0] = "NaT"


@pytest.mark.filterwarnings("ignore:Consolidated")
def test_onset_dates_through_xarray(mesh, downloads, tmp_path):  # noqa: F811
    time = pd.date_range("2001", periods=40, freq="9D")
    sst = xr.DataArray(RNG.normal(size=(40, 5, 7)), {"time": time}, ("time", "y", "x"))
    sst[:, 1, 1] = np.nan

    def analysed(x):
        peak = x.idxmax("time")
        return xr.Dataset(
            {
                "peak": peak,
                "onset": x.time.where(x > 1).min("time"),
                "day": peak.dt.dayofyear,
                "floored": peak.dt.floor("30D"),
                "lag": peak - x.idxmin("time"),
                "typical": peak.mean("y"),
                "filled": peak.shift(x=1).fillna(time[0].to_numpy()),
            }
        )

    found = analysed(sst.chunk(time=10, chunked_array_type="skerry"))
    assert all(isinstance(own.data, sk.Array) for own in found.values())
    narrow = {"units": "days since 2001-01-01", "dtype": "i2", "_FillValue": -1}
    found.to_zarr(tmp_path / "out", encoding={"peak": narrow})
    assert max(downloads, default=0) <= 1
    xr.testing.assert_equal(found.compute(), analysed(sst))
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "out").compute(), analysed(sst))


@pytest.mark.parametrize("use_flox", [False, True])
@pytest.mark.parametrize("dtype", [">M8[s]", ">m8[s]"])
def test_gaps_are_found_in_times_of_the_other_byte_order(mesh, dtype, use_flox):
    ticks = np.array([1, 128, -(2**63), 700, 5])  # 128 has the bytes of NaT, backwards
    x = xr.DataArray(sk.asarray(ticks.astype(dtype)), {"g": ("t", [0, 0, 0, 1, 1])}, "t")
    with xr.set_options(use_flox=use_flox):
        assert x.groupby("g").last(skipna=True).values.astype(int).tolist() == [128, 5]
    assert x.ffill("t").values.astype(int).tolist() == [1, 128, 128, 700, 5]


@pytest.mark.parametrize("dtype", [">M8[s]", ">m8[s]"])
def test_times_of_the_other_byte_order_keep_it_and_count_rightly(mesh, dtype):
    given = np.array([1, 128, -(2**63), 700, -5]).astype(dtype)
    x = sk.asarray(given)
    assert x.dtype == x[::-1].dtype == dtype
    for f in (np.sort, np.argsort, np.nanmax, np.nanmin, np.diff, np.isnat):
        np.testing.assert_array_equal(np.asarray(f(x)), f(given))
