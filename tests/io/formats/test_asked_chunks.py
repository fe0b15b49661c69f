"""Chunks that were asked for outlast a join, even if each file is only one of them."""

import re

import numpy as np
import pytest
import xarray as xr
import xrft
import zarr

import skerry as sk

SKERRY = {"chunked_array_type": "skerry"}


@pytest.mark.parametrize(("files", "days"), [(3, 1), (3, 2), (20, 1)])
@pytest.mark.parametrize("chunks", [{"time": 2}, {"time": -1}, -1, {}, "auto"], ids=str)
def test_a_function_gets_one_file_at_a_time(mesh, tmp_path, files, days, chunks):
    values = np.random.default_rng(0).random((files, days, 5))
    paths = [tmp_path / f"{k:02}.nc" for k in range(files)]
    for k, path in enumerate(paths):
        time = k * days + np.arange(days)
        xr.Dataset({"v": (("time", "x"), values[k])}, {"time": time}).to_netcdf(path)
    expected = (values - values.mean((1, 2), keepdims=True)).reshape(-1, 5)
    each = [xr.open_dataset(path) for path in paths]
    with xr.open_mfdataset(paths, chunks=chunks or None, **SKERRY) as together:
        for data in together, xr.concat([x.chunk(chunks, **SKERRY) for x in each], "time"):
            assert data.v.chunks == ((days,) * files, (5,))
            np.testing.assert_allclose(data.v.map_blocks(lambda x: x - x.mean()), expected)
    for data in each:
        data.close()


def test_files_are_members_and_segments(mesh, compat, tmp_path):
    values = np.random.default_rng(0).random((3, 10))
    for k, own in enumerate(values):
        data = xr.Dataset({"v": ("time", own)}, {"time": 10.0 * k + np.arange(10)})
        data.to_netcdf(tmp_path / f"{k}.nc")
    paths, spectra = str(tmp_path / "*.nc"), []
    for how in {}, SKERRY:
        with xr.open_mfdataset(paths, **how) as data:
            spectra.append(
                xrft.power_spectrum(data.v, dim=["time"], chunks_to_segments=True).load()
            )
    xr.testing.assert_allclose(*spectra)
    stacked = {"combine": "nested", "concat_dim": "member", "join": "override"}
    with xr.open_mfdataset(paths, **stacked, **SKERRY) as data:
        assert data.v.chunks == ((1, 1, 1), (10,))


def test_arrays_that_xarray_never_chunked_join_as_numpys_do(mesh):
    assert xr.concat([xr.DataArray(sk.ones(3), dims="x")] * 2, "x").chunks == ((6,),)


def test_a_large_file_that_was_opened_with_time_whole_reaches_a_function_so(tmp_path):
    values = np.arange(9e6).reshape(3000, -1)
    xr.Dataset({"v": (("time", "x"), values)}).to_netcdf(path := tmp_path / "v.nc")
    cores = {"input_core_dims": [["x"]], "output_core_dims": [["x"]]}
    with sk.Mesh(2), xr.open_dataset(path, chunks={"time": -1}, **SKERRY) as data:
        found = xr.apply_ufunc(lambda x: x - x.mean(0), data.v, dask="parallelized", **cores)
        np.testing.assert_allclose(found[:, 0].values, values[:, 0] - values[:, 0].mean())


def _anomaly(x):
    return x - x.mean()


BEFORE = {
    "nothing": lambda x: x,
    "arithmetic": lambda x: np.sqrt(2 * x + x.mean("time")).astype("f8"),
    "a slice": lambda x: x[1:-1, :3],
    "a mask": lambda x: x.where(x > 0.1).fillna(0),
    "a reduction": lambda x: x.mean("x"),
    "weights": lambda x: x.weighted(xr.DataArray(np.arange(5.0), dims="x")).mean("x"),
    "a transpose": lambda x: x.T.copy(),
    "a shift": lambda x: x.roll(time=1),
    "a sum so far": lambda x: x.cumsum("x"),
    "other chunks": lambda x: x.chunk(x=2).unify_chunks(),
    "whole time": lambda x: x.chunk(time=-1),
    "zeros": xr.zeros_like,
    "new labels": lambda x: x.assign_coords(x=range(5)).reindex(x=[0, 1, 9]),
    "groups": lambda x: x.groupby((x.time // 2).rename("pair")).mean(),
    "persist": lambda x: x.persist(),
    "another join": lambda x: xr.concat([x, x + 1], "time"),
    "members": lambda x: xr.concat([x, x + 1], "member"),
}
CALLS = (
    lambda x: x.map_blocks(_anomaly),
    lambda x: x.map_blocks(_anomaly, template=x),
    lambda x: x.map_blocks(_anomaly, template=xr.zeros_like(x)),
    lambda x: x.to_dataset(name="v").map_blocks(_anomaly).v,
    lambda x: x.data.map_blocks(_anomaly),
    lambda x: x.data.map_blocks(_anomaly, chunks=x.chunks),
    lambda x: xr.apply_ufunc(_anomaly, x, dask="parallelized"),
)


@pytest.fixture
def joined(tmp_path):
    """Files with no chunks, as Dask opens them and as we do."""
    for k, own in enumerate(np.random.default_rng(0).random((3, 4, 5))):
        data = xr.Dataset({"v": (("time", "x"), own)}, {"time": 4 * k + np.arange(4)})
        data.to_netcdf(tmp_path / f"{k}.nc")
    paths = str(tmp_path / "*.nc")
    with xr.open_mfdataset(paths) as dasks, xr.open_mfdataset(paths, **SKERRY) as ours:
        yield dasks.v, ours.v


@pytest.mark.parametrize("before", BEFORE)
def test_results_remember_the_files_that_they_came_from(mesh, joined, before):
    dasks, ours = map(BEFORE[before], joined)
    assert ours.chunks == dasks.chunks


def test_every_function_of_blocks_gets_one_file_at_a_time(mesh, joined):
    dasks, ours = joined
    for k, call in enumerate(CALLS):
        np.testing.assert_allclose(call(ours), call(dasks), atol=1e-12, err_msg=f"call {k}")


def test_large_files_are_no_chunks_to_a_writer(mesh, joined, monkeypatch, tmp_path):
    x = 2 * joined[1].data
    sk.to_zarr(x, tmp_path / "small.zarr")
    monkeypatch.setattr("skerry.api.files._LARGEST_FILE", 0)
    sk.to_zarr(x, tmp_path / "large.zarr")
    sk.to_zarr(sk.asarray(x.to_numpy()), tmp_path / "plain.zarr")
    small, large, plain = (zarr.open(tmp_path / f"{k}.zarr") for k in ("small", "large", "plain"))
    assert small.chunks[0] == 4 and large.chunks == plain.chunks != small.chunks


ALONG_TIME = {"input_core_dims": [["time"]], "output_core_dims": [["time"]], "dask": "parallelized"}


def _summed(x):
    return xr.apply_ufunc(lambda b: b.cumsum(-1), x, output_dtypes=["f4"], **ALONG_TIME)


def _sorted(x):
    return xr.apply_ufunc(np.sort, x, output_dtypes=["f4"], **ALONG_TIME)


def _archive(path, shape, chunks):
    zarr.create_array(
        path, name="v", shape=shape, chunks=chunks, dtype="f4", dimension_names=["time", "y", "x"]
    )


@pytest.mark.parametrize("stored", [(1, 2700, 3600), (30, 900, 1200)])
@pytest.mark.parametrize(
    "opened",
    [
        lambda path: xr.open_zarr(path, consolidated=False, **SKERRY).v,
        lambda path: xr.open_zarr(path, consolidated=False, **SKERRY).v.chunk(time=-1) + 1,
        lambda path: xr.open_zarr(path, consolidated=False, chunks={"time": 30}, **SKERRY).v[9:],
        lambda path: _sorted(xr.open_zarr(path, consolidated=False, **SKERRY).v.chunk(time=-1)),
    ],
)
def test_only_a_listed_function_along_time_may_cut_the_maps(tmp_path, opened, stored):
    _archive(tmp_path, (7300, 2700, 3600), stored)
    with sk.Mesh((8, 8), dry_run=True, sandbox=False, memory_limit="30 GiB") as mesh:
        x = opened(tmp_path)
        _sorted(x).persist()
        assert mesh.stats().peak_bytes < x.nbytes / 16
    with sk.Mesh((8, 8), dry_run=True, sandbox=False, memory_limit="30 GiB") as mesh:
        x = opened(tmp_path)
        with pytest.raises(sk.PlanError, match="chunks say, and memory_limit is") as refusal:
            _summed(x)
        _summed(x.chunk(eval(re.search(r"\.chunk\((\{.*\})\)", str(refusal.value))[1]))).persist()
        assert mesh.stats().peak_bytes < x.nbytes / 16


@pytest.mark.parametrize(
    "opened",
    [
        lambda path: xr.open_zarr(path, consolidated=False, chunks={"y": -1}, **SKERRY),
        lambda path: xr.open_zarr(path, consolidated=False, chunks={"y": 600}, **SKERRY),
        lambda path: xr.open_zarr(path, consolidated=False, **SKERRY).chunk(y=600),
        lambda path: xr.open_zarr(path, consolidated=False, chunks=None).chunk(y=600, **SKERRY),
    ],
)
def test_a_function_gets_whole_maps_if_the_user_asked_for_them(tmp_path, opened):
    _archive(tmp_path, (60, 600, 600), (1, 600, 600))

    def size(block):
        return np.full_like(block, block[..., 0].size)

    with sk.Mesh(2):
        found = xr.apply_ufunc(size, opened(tmp_path).v, output_dtypes=["f4"], **ALONG_TIME)
        assert found.min() == 600 * 600


def test_a_files_own_chunk_is_not_cut_however_large(tmp_path):
    _archive(tmp_path, (2, 4200, 4200), (1, 4200, 4200))
    with sk.Mesh(2):
        x = xr.open_zarr(tmp_path, consolidated=False, **SKERRY).v
        how = {"input_core_dims": [["x"]], "dask": "parallelized", "output_dtypes": [int]}
        found = xr.apply_ufunc(lambda b: np.full(b.shape[:-1], b.size), x, **how)
        assert found.min() == found.max() == 4200**2
