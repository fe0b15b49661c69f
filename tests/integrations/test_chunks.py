"""Chunks as labels, against Dask's, and wrappers such as Pint's, which must never be stripped."""

import os

import dask.array as da
import numpy as np
import pandas as pd
import pint
import pytest
import xarray as xr
import xrft
import zarr

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated", "error::pint.UnitStrippedWarning")
CUBE = np.random.default_rng(0).normal(size=(6, 6, 6))
CHUNKS = ((2, 2, 2), (4, 2), (1, 5))

LIKE_DASK = [
    "x + 1",
    "np.sin(x) * x[0]",
    "x + x.T",
    "np.where(x > 0, x, CUBE)",
    "x.astype('f4').copy()",
    "x.transpose(1, 2, 0)",
    "np.moveaxis(x, 0, -1)",
    "np.swapaxes(x, 0, 1)",
    "x.sum(0)",
    "np.nanmean(x, 1)",
    "x.max(axis=(0, 2), keepdims=True)",
    "x.cumsum(1)",
    "x[1:, ::-2, None, 3]",
    "x[..., 5:0:-3]",
    "x[:, 3:3]",
    "x[:: 10**30]",
    "x @ CUBE[0, 0].tolist()",
    "x[[0, 1, 3, 4]]",
    "np.flip(x, 2)",
    "np.concatenate([x, x[:, :3]], 1)",
    "np.stack([x, x], 1)",
    "np.expand_dims(x, 1)",
    "x[:, :1].squeeze(1)",
    "np.broadcast_to(x, (2, 6, 6, 6))",
    "x.rechunk({1: -1, 2: -1}).reshape(36, 6)",
    "x.reshape(3, 2, 6, 6)",
    "x[0] @ x[:, 0].T",
    "np.einsum('ijk,k->ji', x, CUBE[0, 0])",
    "np.rot90(x)",
    "np.rot90(x, 3, (2, 0))",
    "np.tensordot(x, CUBE[0], (0, 1))",
    "np.take(x, [0, 1, 3, 4], axis=0)",
    "np.vstack([x, x])",
    "np.nanstd(x, 0)",
    "np.nanargmax(x, 1)",
    "np.isclose(x, x[0])",
    "np.zeros_like(x)",
    "x.rechunk({-1: 4})",
    "x.rechunk((-1, None, (3, 3)))",
]


@pytest.mark.parametrize("text", LIKE_DASK)
def test_results_are_chunked_as_dasks_are(mesh, text):
    found = eval(text, globals(), {"x": sk.asarray(CUBE).rechunk(CHUNKS)})
    expected = eval(text, globals(), {"x": da.from_array(CUBE, CHUNKS)})
    assert found.chunks == expected.chunks
    np.testing.assert_allclose(found.compute(), expected.compute())


def test_no_dimension_gets_anothers_chunks_because_it_is_as_long(mesh):
    x = sk.asarray(CUBE).rechunk(CHUNKS)
    assert np.diagonal(x).chunks == (CHUNKS[2], (6,))
    assert np.trace(x).chunks == (CHUNKS[2],)
    assert np.quantile(x, np.arange(6) / 6, 1).chunks == ((6,), CHUNKS[0], CHUNKS[2])
    assert np.cov(x[0], rowvar=False).chunks[0] != CHUNKS[1]


def test_labels_move_nothing_and_change_no_other_array(mesh):
    x = sk.asarray(CUBE)
    before = mesh.stats().bytes_moved
    y = x.rechunk(CHUNKS)
    y[0] = 1
    assert (y.chunks, y.placements) == (CHUNKS, x.placements)
    assert x.chunks == (x + 1).chunks == ((6,),) * 3 and sk.asarray(x).chunks == x.chunks
    np.testing.assert_array_equal(x.compute(), CUBE)
    assert mesh.stats().bytes_moved == before
    assert np.prod(sk.zeros((900, 900)).rechunk("80 kB").chunksize) == 10_000
    with pytest.raises(ValueError, match="do not add up"):
        x.rechunk({0: (2, 2)})


@pytest.mark.parametrize("chunks", [CHUNKS, 4, -1, ((1, 0, 1, 4), 6, (1, 1, 1, 3))])
def test_map_blocks_is_dasks(mesh, downloads, chunks):
    def numbered(block, row, scale, block_id=None):
        return (block - block.sum()) * scale + row + sum(block_id)

    def calls(xp, x):
        return [
            xp.map_blocks(numbered, x, x[:1, :1], 2, dtype=float),
            x.map_blocks(lambda block: block.sum(keepdims=True), chunks=(1, 1, 1)),
            x.map_blocks(lambda block: block.sum(1), drop_axis=1),
            x.map_blocks(lambda block: block[:, None] > 0, new_axis=1),
        ]

    found = calls(sk, sk.asarray(CUBE).rechunk(chunks))
    assert not downloads
    for ours, theirs in zip(found, calls(da, da.from_array(CUBE, chunks)), strict=True):
        assert (ours.chunks, ours.dtype) == (theirs.chunks, theirs.dtype)
        np.testing.assert_allclose(ours.compute(), theirs.compute())


def test_a_block_of_the_wrong_shape_costs_only_its_result(mesh):
    x = sk.arange(6.0).rechunk(2)
    with pytest.raises(ValueError, match="state the result's chunks"):
        x.map_blocks(lambda block: block[:1]).compute()
    assert x.sum() == 15


@pytest.fixture
def field():
    rng, time = np.random.default_rng(1), pd.date_range("2001", periods=24, freq="MS")
    coords = {"time": time, "lat": np.arange(5.0), "month": ("time", time.month), "run": "a"}
    return xr.DataArray(rng.normal(size=(24, 5, 7)), coords, ("time", "lat", "lon"), name="sst")


def both(x, **chunks):
    return x.chunk(chunks, chunked_array_type="skerry"), x.chunk(chunks, chunked_array_type="dask")


def row(x):
    return x[0, :, 0].drop_vars(["time", "month"])


def yearly(x):
    return x.resample(time="YS").mean()


BY_BLOCKS = {
    "anomaly": lambda x: x.map_blocks(lambda b: b - b.mean()),
    "labels": lambda x: x.map_blocks(lambda b: b * b.time.dt.year + b.lat.sum()),
    "arguments": lambda x: xr.map_blocks(
        lambda a, b, c, d: a * b.sum() + c + d, x, [row(x), 2], {"d": 3}
    ),
    "dataset": lambda x: x.to_dataset().assign(b=x.mean("lon")).map_blocks(lambda d: d - d.mean()),
    "to a dataset": lambda x: x.map_blocks(lambda b: xr.Dataset({"a": b, "b": b.sum("lon")})),
    "new dimension": lambda x: x.map_blocks(lambda b: b.expand_dims(k=[1, 2])),
    "template": lambda x: x.drop_vars("month").map_blocks(yearly, template=yearly(x).chunk(time=1)),
}  # fmt: skip


@pytest.mark.parametrize("name", BY_BLOCKS)
def test_xarray_maps_blocks_as_with_dask(mesh, field, downloads, name):
    found, expected = map(BY_BLOCKS[name], both(field, time=12, lat=2))
    assert not downloads
    assert found.chunksizes == expected.chunksizes
    xr.testing.assert_allclose(found.compute(), expected.compute())


def test_blocks_run_on_the_workers(mesh, field, monkeypatch):
    monkeypatch.setattr(mesh._program.verdicts, "audit", 0)
    found = both(field, time=2)[0].map_blocks(lambda b: xr.full_like(b, os.getpid()))
    pids = set(np.unique(found.values))
    assert pids <= {worker.pid for worker in mesh.workers} and len(pids) >= min(
        2, len(mesh.workers)
    )


@pytest.mark.parametrize(
    "text",
    [
        "x.shift(time=1).roll(lat=1)",
        "x.where(x > 0).mean('lon').T",
        "x.weighted(x.lat).sum('lat')",
        "xr.unify_chunks(x, x.chunk(time=5))[0]",
        "x.groupby('time.month') - x.groupby('time.month').mean()",
        "xr.full_like(x, 1)",
        "xr.apply_ufunc(np.vecdot, x, x, input_core_dims=[['lon']] * 2, dask='parallelized')",
    ],
)
def test_xarrays_operations_keep_the_chunks(mesh, field, text):
    found, expected = (eval(text, globals(), {"x": x}) for x in both(field, time=12, lat=2))
    assert found.chunksizes == expected.chunksizes


@pytest.mark.parametrize("months", [1, 5, 12])
@pytest.mark.parametrize(
    "text",
    [
        "x.resample(time='QS').mean()",
        "x.resample(time='YS').max()",
        "x.resample(time='QS').sum(method='map-reduce')",
        "x.resample(time='15D').mean()",
        "x.groupby('time.month').mean()",
        "x.groupby('time.season').std()",
        "x.groupby_bins('lat', 2).mean()",
        "x.coarsen(time=3).mean()",
        "x.coarsen(time=5, lat=2, boundary='trim').mean()",
    ],
)
def test_a_function_gets_dasks_blocks_of_periods_and_groups(mesh, field, text, months):
    found, expected = (eval(text, globals(), {"x": x}) for x in both(field, time=months, lat=2))
    assert found.chunksizes == expected.chunksizes
    applied = (
        xr.apply_ufunc(lambda b: b - b.mean(), x, dask="parallelized") for x in (found, expected)
    )
    xr.testing.assert_allclose(*(x.compute() for x in applied))


def test_chunks_of_one_outlast_several_groupers_and_a_table_of_indices(mesh, field):
    x, table = both(field, time=1)[0], xr.DataArray(np.arange(6).reshape(2, 3))
    assert x.groupby(["time.year", "time.season"]).mean().chunks[:2] == ((1,) * 2, (1,) * 4)
    assert x.isel(time=table).chunks[:2] == ((1,) * 2, (1,) * 3)


def test_windows_keep_even_chunks_and_arrays_without_any_fit_in(mesh, field):
    x = both(field, time=12, lat=2)[0]
    assert x.rolling(time=3).mean().chunksizes == x.chunksizes
    assert x.to_dataset().assign(b=(x.dims, sk.ones(x.shape))).chunks == x.chunksizes


def test_to_zarr_writes_the_chunks_that_were_asked_for(mesh, field, tmp_path):
    def written(x, name):
        x.to_zarr(tmp_path / name)
        xr.testing.assert_equal(xr.open_zarr(tmp_path / name).sst.compute(), x.compute())
        return zarr.open_array(tmp_path / name / "sst").chunks

    assert written(both(field, time=1)[0] + 1, "maps") == (1, 5, 7)
    maps = xr.open_zarr(tmp_path / "maps", chunked_array_type="skerry").sst
    assert maps.chunks == ((1,) * 24, (5,), (7,))
    assert written(maps.chunk(time=-1, lat=2, lon=3), "series") == (24, 2, 3)
    assert written(maps.chunk(time=5)[2:], "uneven") == (5, 5, 7)
    sk.to_zarr(maps.data.rechunk((6, 2, -1)), tmp_path / "plain")
    assert zarr.open_array(tmp_path / "plain").chunks == (6, 2, 7)


@pytest.mark.parametrize("window", [None, "hann"])
def test_xrfts_segments_are_the_chunks(mesh, field, downloads, window, compat):
    field = field.drop_vars(["month", "run"]).assign_coords(time=np.arange(24.0))
    found, expected = (
        xrft.power_spectrum(x, dim=["time"], chunks_to_segments=True, window=window)
        for x in both(field, time=8)
    )
    assert isinstance(found.data, sk.Array) and found.sizes["time_segment"] == 3 and not downloads
    xr.testing.assert_allclose(found.compute(), expected.compute())


@pytest.mark.parametrize("along", ["time", "lat"])
def test_idxmax_of_one_dimension(mesh, field, along):
    line = field.isel({d: 0 for d in field.dims if d != along})
    line = line.where(line > line.min())
    for name in ("idxmax", "idxmin"):
        found = getattr(both(line)[0], name)()
        xr.testing.assert_identical(found.compute(), getattr(line, name)())
    ours = both(line)[0]
    xr.testing.assert_identical(ours[ours.argmax(along)].compute(), line[line.argmax(along)])


UNITS = pint.UnitRegistry(force_ndarray_like=True)


@pytest.mark.parametrize(
    "text",
    [
        "fast.sum() + slow.sum()",
        "fast.where(fast > 0 * UNITS('m/s'), slow)",
        "fast.fillna(slow)",
        "fast.mean('t') + slow.std('t')",
        "xr.concat([fast, slow], 't')",
        "fast.shift(t=1) + slow.roll(t=1)",
        "fast.cumsum('t').clip(max=slow)",
        "fast.rolling(t=2).sum()",
        "fast.groupby('k').sum()",
        "plain * fast",
    ],
)
def test_units_survive_xarray(mesh, downloads, text):
    data, other = np.random.default_rng(2).normal(size=(2, 6, 7))
    data[data > 1] = np.nan

    def evaluated(array):
        plain = xr.DataArray(array(data), {"k": ("t", [0, 1] * 3)}, ("t", "x"))
        fast = plain.copy(data=UNITS.Quantity(array(data), "m/s"))
        slow = plain.copy(data=UNITS.Quantity(array(other), "cm/s"))
        with xr.set_options(use_flox=False, use_numbagg=False):
            return eval(text, globals(), {"fast": fast, "slow": slow, "plain": plain}).data

    found, expected = evaluated(sk.asarray), evaluated(np.asarray)
    assert found.units == expected.units and isinstance(found.magnitude, sk.Array)
    assert max(downloads, default=0) <= 1
    np.testing.assert_allclose(found.magnitude.to_numpy(), expected.magnitude, atol=1e-12)


class Stripped(BaseException):
    pass


class Unknown:
    """A wrapper that answers every call itself, and must not be converted."""

    shape, ndim, dtype = (4, 4), 2, np.dtype(float)

    def __array__(self, *args, **kwargs):
        raise Stripped

    def __array_function__(self, *args, **kwargs):
        return "deferred"

    __array_ufunc__ = __array_function__


def test_no_function_strips_a_wrapper(mesh):
    x, stripped = sk.ones((4, 4)), []
    assert sk.where(x > 0, x, Unknown()) == sk.add(x, Unknown()) == "deferred"
    assert sk.concat([x, Unknown()]) == sk.linalg.solve(x, Unknown()) == "deferred"
    for section, theirs in ((sk, np), (sk.linalg, np.linalg), (sk.fft, np.fft)):
        for name in filter(lambda name: hasattr(theirs, name), section.__all__):
            for args in [(Unknown(),), (x, Unknown()), (Unknown(), x), (x, x, Unknown())]:
                try:
                    if name not in ("save", "load") and callable(own := getattr(section, name)):
                        own is getattr(theirs, name) or own(*args)
                except Stripped:
                    stripped.append(name)
                except Exception:
                    pass
    assert not stripped, " ".join(stripped)
    with pytest.raises(TypeError, match="such as units"):
        x[0] = UNITS.Quantity(np.ones(4), "m")


def test_fewer_blocks_than_workers_are_not_refused():
    with sk.Mesh((4, 4), dry_run=True, sandbox=False):
        x = sk.zeros((300, 1000, 1000)).rechunk((100, -1, -1))
        assert x.map_blocks(np.cumsum, axis=0).chunks == x.chunks


def test_an_interpolation_does_not_gather_what_has_one_chunk():
    """It is a habit from Dask to make time one chunk, which leaves the others as one too."""
    with sk.Mesh((8, 8), dry_run=True, sandbox=False, memory_limit="16 GiB") as mesh:
        maps = sk.random.default_rng(0).random((3650, 2160, 4320), "f4")
        field = xr.DataArray(maps, {"lat": np.arange(2160.0)}, ("time", "lat", "lon"))
        field.chunk(time=-1).interp(lat=np.arange(0, 2000, 2.2), method="nearest").persist()
        assert mesh.stats().peak_bytes < maps.nbytes / 8


@pytest.mark.parametrize("how", [{}, {"chunked_array_type": "skerry"}], ids=["unnamed", "named"])
def test_naming_another_mesh_moves_the_data(mesh, field, how):
    here = both(field, time=12)[0]
    data = here.to_dataset().assign(top=here.max(), when=here.time.broadcast_like(here).copy())
    with sk.Mesh(2) as other:
        moved = data.chunk(lat=2, from_array_kwargs={"mesh": other}, **how)
        assert {x.data.mesh for x in moved.values()} == {other} and data.sst.data.mesh is mesh
        assert moved.sst.chunks == ((12, 12), (2, 2, 1), (7,))
        xr.testing.assert_identical(moved.compute(), data.compute())
        assert here.chunk(from_array_kwargs={"mesh": other}, **how).data.mesh is other
