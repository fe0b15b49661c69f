"""After any step of xarray's, a function of blocks gets the blocks that Dask would give it, or is
refused with advice that works."""

import re

import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import xrft

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore")
TIME = pd.date_range("2001", periods=36, freq="MS")
FIELD = xr.DataArray(
    np.random.default_rng(0).normal(size=(36, 6, 8)),
    {"time": TIME, "lat": np.arange(6.0), "lon": np.arange(8.0)},
    name="sst",
)
CHUNKINGS = {
    "maps": {"time": 1},
    "years of tiles": {"time": 12, "lat": 3, "lon": 4},
    "uneven": {"time": (5, 11, 7, 13), "lat": 4},
    "series": {"time": -1, "lat": 2, "lon": 3},
    "whole": {"time": -1, "lat": -1, "lon": -1},
}
# These are never refused.
KEEPING = [
    "x",
    "np.sqrt(abs(x)) * np.cos(x.lat) + 1",
    "x - x.mean('time')",
    "x + x.chunk(time=9)",
    "x.where(x > 0).fillna(0).clip(0, 1).astype('f4')",
    "xr.where(x > 0, x, x.lon)",
    "x.isnull() | x.isin([1])",
    "x.sel(time=slice('2001-04', '2003-02'), lat=slice(1, 4))",
    "x.isel(time=slice(None, None, 5), lat=slice(None, None, -1))",
    "x.isel(lon=3)",
    "x.transpose('lon', 'time', 'lat')",
    "x.expand_dims(member=2)",
    "x.std('lon')",
    "x.max('lat', keepdims=True)",
    "x.argmax('time')",
    "x.count('lat')",
    "x.weighted(np.cos(x.lat)).mean(['lat'])",
    "x.cumsum('time')",
    "x.shift(time=1)",
    "x.roll(lon=3)",
    "xr.concat([x, x], 'member')",
    "xr.concat([x[:20], x[20:]], 'time')",
    "xr.zeros_like(x)",
    "x.persist()",
    "x.to_dataset().assign(b=2 * x).to_dataarray()",
    "xr.corr(x, x[:, 0, 0], 'time')",
    "x.map_blocks(lambda b: b * 2)",
    "xr.apply_ufunc(lambda b: b * 2, x, dask='parallelized')",
    "x.isel(time=[0, 7, 3]).chunk(time=2)",
    "x.resample(time='YS').mean().chunk(time=-1)",
    "x.coarsen(time=5, boundary='trim').mean().chunk(time=3)",
    "(x.groupby('time.month') - x.groupby('time.month').mean()).chunk(time=-1)",
]
CHANGING = [
    "x.rolling(time=3).mean()",
    "x.rolling(time=13, center=True, min_periods=1).max()",
    "x.rolling(lat=3, lon=3).sum()",
    "x.rolling(time=4).construct('lag')",
    "x.pad(time=2)",
    "x.pad(lon=3, mode='wrap')",
    "x.pad(time=(0, 3), mode='edge')",
    "x.diff('time')",
    "x.differentiate('lon')",
    "x.integrate('lat')",
    "x.cumulative_integrate('lon')",
    "x.sel(time=x.time.dt.season == 'DJF')",
    "x.isel(time=[0, 7, 3, 30, 31])",
    "x.isel(time=np.arange(72) // 2)",
    "x.isel(lat=xr.DataArray([0, 5, 2]), lon=xr.DataArray([1, 7, 2]))",
    "x.sel(lon=[2.2, 6.9], method='nearest')",
    "x.sortby(x.time.dt.month)",
    "x.sortby('lat', ascending=False)",
    "x.drop_sel(lon=[2.0])",
    "x.where(x.lat > 1, drop=True)",
    "x.reindex(lon=np.arange(11.0))",
    "x.groupby('time.month').mean()",
    "x.groupby('time.season').std()",
    "x.groupby('time.year').max()",
    "x.groupby_bins('lat', 2).mean()",
    "x.groupby('time.month') - x.groupby('time.month').mean()",
    "x.groupby('time.year').map(lambda g: g - g.mean('time'))",
    "x.resample(time='QS').mean()",
    "x.resample(time='YS').first()",
    "x.resample(time='15D').ffill()",
    "x.coarsen(time=3).mean()",
    "x.coarsen(time=7, boundary='pad').mean()",
    "x.coarsen(lat=2, lon=2).sum()",
    "x.coarsen(time=12).construct(time=('year', 'month'))",
    "x.stack(cell=['lat', 'lon'])",
    "x.stack(cell=['lat', 'lon']).unstack()",
    "x.interp(lon=np.arange(0.5, 7))",
    "x.interp(lat=[0.5, 2.5], lon=[1.5, 3.2, 4.1])",
    "x.interp(lon=np.arange(0.5, 7), method='cubic')",
    "x.where(x > 0).ffill('time')",
    "x.chunk(time=-1).where(x > 0).chunk(time=-1).interpolate_na('time')",
    "x.median('time')",
    "x.quantile([0.1, 0.9], 'time')",
    "x.idxmax('lon')",
    "x.dot(x.lon)",
    "x.polyfit('time', 1).polyfit_coefficients",
    "x.chunk(time=-1).rolling_exp(time=4).mean()",
    "x.cumulative('time').sum()",
    "x.pad(time=1).T[1:].sum('lat') * 2",
    "xr.concat([x.diff('time'), x], 'time')",
    "xr.zeros_like(x.groupby('time.season').mean())",
    "xr.unify_chunks(x.pad(time=2), x.pad(time=2).chunk(lat=1))[0]",
    "xr.apply_ufunc(lambda b: b * 2, x.pad(time=2), dask='parallelized')",
]
ON_ARRAYS = [
    "np.repeat(x, 2, 0)",
    "np.tile(x, (2, 1, 1))",
    "np.take(x, np.arange(36)[::-1], axis=0)",
    "np.insert(x, 3, 0, 0)",
    "np.delete(x, 3, 0)",
    "np.append(x, x, 1)",
    "np.roll(x, 5, 0)",
    "np.diagonal(x, 0, 1, 2)",
    "np.outer(x[:, 0, 0], x[0, 0])",
    "np.triu(x)",
    "np.cov(x[:, 0])",
    "x.ravel()",
    "x.reshape(3, 12, 48)",
    "x[:, 0] @ x[:, 1].T",
    "np.einsum('tyx,tyz->xz', x, x)",
    "np.gradient(x, axis=2)",
]


def size_of_block(block):
    return xr.full_like(block, block.size, float)


def blocks_of(x):
    return x.map_blocks(size_of_block).values


def after(step, chunking):
    kinds = "skerry", "dask"
    both = (FIELD.chunk(CHUNKINGS[chunking], chunked_array_type=kind) for kind in kinds)
    return [eval(step, globals(), {"x": x}) for x in both]


@pytest.mark.parametrize("chunking", CHUNKINGS)
@pytest.mark.parametrize("step", KEEPING + CHANGING)
def test_a_function_gets_dasks_blocks_or_is_refused(mesh, step, chunking):
    ours, dasks = after(step, chunking)
    try:
        found = ours.map_blocks(size_of_block, template=ours)
    except ValueError as refusal:
        assert step in CHANGING, refusal
        advice = re.search(r"\.chunk\(\{.*\}\)", str(refusal))[0]
        ours, dasks = (eval(f"x{advice}", {"x": x}) for x in (ours, dasks))
        found = ours.map_blocks(size_of_block, template=ours)
    assert found.chunks == dasks.chunks


@pytest.mark.parametrize("chunking", CHUNKINGS)
@pytest.mark.parametrize("step", ON_ARRAYS)
def test_so_does_a_function_of_bare_arrays(mesh, step, chunking):
    ours, dasks = (eval(step, globals(), {"x": x.data}) for x in after("x", chunking))
    try:
        assert ours.map_blocks(np.negative, dtype=float).chunks == dasks.chunks
    except ValueError as refusal:
        assert ".rechunk({" in str(refusal)


def test_the_blocks_are_the_chunks_that_were_chosen_after_a_refusal(mesh):
    ours, dasks = after("x.pad(time=2)", "uneven")
    with pytest.raises(ValueError, match=r"other blocks .* \.chunk\(\{'time': 13\}\)"):
        blocks_of(ours)
    np.testing.assert_array_equal(*(blocks_of(x.chunk(time=13)) for x in (ours, dasks)))


def test_blockwise_and_segments_refuse_a_guess_unless_they_take_the_dimension_whole(mesh, compat):
    x = after("x.pad(time=(0, 12))", "years of tiles")[0].assign_coords(time=np.arange(48.0))
    with pytest.raises(ValueError, match=r"blockwise .* \.rechunk\(\{0: 12\}\)"):
        da.blockwise(np.negative, "tyx", x.data, "tyx", dtype=float)
    with pytest.raises(ValueError, match="chunks_to_segments"):
        xrft.power_spectrum(x, dim=["time"], chunks_to_segments=True)
    total = {"dtype": float, "axis": 0}
    for found in (
        x.data.map_blocks(np.nansum, drop_axis=0, **total),
        da.blockwise(np.nansum, "yx", x.data, "tyx", concatenate=True, **total),
    ):
        np.testing.assert_allclose(found, FIELD.sum("time"))


def test_apply_ufunc_and_map_overlap_take_guessed_chunks(mesh):
    x = after("x.pad(time=2, constant_values=0)", "uneven")[0]
    np.testing.assert_array_equal(xr.apply_ufunc(lambda b: -b, x, dask="parallelized"), -x)
    np.testing.assert_array_equal(sk.map_overlap(lambda b: -b, x.data, depth=1), -x)
