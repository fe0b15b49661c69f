"""Assignments by zarr, and Dask's operands beside ours."""

import contextlib
import os
import warnings

import dask
import dask.array as da
import distributed
import h5py
import numpy as np
import xarray as xr
import zarr
from numpy.testing import assert_array_equal, assert_raises

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main

warnings.simplefilter("ignore")


def _over_64_mib():
    values = np.arange(9e6).reshape(90, -1)
    return values, zarr.create_array("a.zarr", data=values, chunks=(10, 100_000), compressors=None)


@case("wrong")
def large_array_is_not_written_forwards_into_a_reversed_slice_of_zarr():
    """P8."""
    values, z = _over_64_mib()
    with sk.Mesh(2):
        try:
            z[::-1] = sk.asarray(-values) if TRIGGER else -values
        except IndexError:  # zarr's own refusal
            assert_array_equal(z[:, 0], values[:, 0])
        else:
            assert_array_equal(z[:, 0], -values[::-1, 0])


@case("wrong")
def dask_arrays_in_a_list_share_their_tasks():
    """P1."""
    draw = dask.delayed(lambda: np.random.default_rng().random(4))()
    noise = da.from_delayed(draw, (4,), float)
    pair = [noise, -noise]
    with sk.Mesh(2):
        assert_array_equal(sk.asarray(pair if TRIGGER else da.stack(pair)).sum(0), 0)


@case("promise", seconds=90)
def sparse_weights_that_dask_holds_are_not_sized_as_if_dense():
    """P177."""
    import sparse

    weights = xr.DataArray(sparse.eye(n := 200_000), dims=("old", "new"))
    if TRIGGER:
        weights = weights.chunk(chunked_array_type="dask")
    with sk.Mesh(2):
        maps = xr.DataArray(sk.ones((2, n)), dims=("time", "old"))
        assert float(xr.dot(maps, weights, dim="old").sum()) == 2 * n


@case("lost")
def zarr_array_can_be_assigned_its_own_values_in_a_dataarray():
    """P54, P55."""
    values = np.arange(80.0).reshape(40, 2)
    z = zarr.create_array("a.zarr", data=values, chunks=(1, 2))
    with sk.Mesh(2), contextlib.suppress(sk.StoreError, ValueError):
        flipped = xr.DataArray(sk.open_zarr(z))[::-1]
        z[...] = flipped if TRIGGER else flipped.data
    assert_array_equal(np.sort(z[...], 0), values)


@case("lost")
def zarrs_create_array_spares_the_source_of_its_data():
    """P55. `create_array(path, data=x, overwrite=True)` must spare what `x` has yet to read."""
    zarr.create_array("a.zarr", data=np.ones(8))
    with sk.Mesh(2), contextlib.suppress(sk.StoreError, ValueError):
        x = 2 * sk.open_zarr("a.zarr")
        zarr.create_array("a.zarr", data=x if TRIGGER else x.to_numpy(), overwrite=True)
    assert zarr.open_array("a.zarr")[...].all()


@case("promise")
def zarr_appends_a_large_dataarray():
    """P41."""
    values, z = _over_64_mib()
    with sk.Mesh(2):
        x = sk.asarray(-values)
        z.append(xr.DataArray(x) if TRIGGER else x)
    assert_array_equal(z[90:], -values)


@case("promise")
def blocks_of_zarr_can_be_assigned_a_large_array():
    """P41."""
    values, z = _over_64_mib()
    with sk.Mesh(2):
        (z.blocks if TRIGGER else z)[:, :] = sk.asarray(-values)
    assert_array_equal(z[...], -values)


@case("wrong")
def xarrays_netcdf_store_goes_up_from_where_a_link_leads():
    """P1. `layers.path_behind` took `abspath`, so workers read another file than the script."""
    os.makedirs("scratch/run")
    os.symlink("scratch/run", "link")
    for path, value in ("a.nc", 1.0), ("scratch/a.nc", 2.0):
        xr.Dataset({"v": ("x", np.full(400_000, value))}).to_netcdf(path)
    path = "link/../a.nc" if TRIGGER else "scratch/a.nc"
    with xr.open_dataset(xr.backends.NetCDF4DataStore.open(path)) as plain:
        want = float(plain.v[0])  # 2, but xarray 2026.12 drops "link/.." itself
    with sk.Mesh(2):
        store = xr.backends.NetCDF4DataStore.open(path)
        assert float(xr.open_dataset(store, chunks={}, chunked_array_type="skerry").v[0]) == want


@case("wrong")
def raw_file_of_hdf5s_is_watched_where_a_link_leads():
    """P1. The file beside the link was watched in its place, so a change went unnoticed."""
    os.makedirs("scratch/run")
    os.symlink("scratch/run", "link")
    for path in "raw", "scratch/raw":
        np.ones(400_000).tofile(path)
    name = os.path.join(os.getcwd(), "link/../raw" if TRIGGER else "scratch/raw")
    with h5py.File("a.h5", "w") as file:
        file.create_dataset("v", (400_000,), float, external=[(name, 0, 3_200_000)])
    with sk.Mesh(2):
        x = sk.open_netcdf("a.h5", "v")
        assert x[0] == 1
        np.zeros(400_000).tofile(name)
        assert_raises(sk.StoreError, lambda: float(x[-1]))


def _client():
    how = {"n_workers": 1, "threads_per_worker": 2, "dashboard_address": None}
    return distributed.Client(host="127.0.0.1", **how)


@case("wrong")
def dask_operand_has_the_settings_of_its_clients_workers():
    """P1."""
    with sk.Mesh(2), _client() as client:
        client.run(lambda: os.environ.update(SCALE="3"))
        obs = da.ones(4).map_blocks(lambda x: x * float(os.environ.get("SCALE", "1")), dtype=float)
        assert_array_equal(sk.ones(4) + (obs if TRIGGER else obs.compute()), 4)


@case("promise")
def dask_operand_may_take_a_scattered_argument():
    """P41."""
    with sk.Mesh(2), _client() as client:
        obs = da.ones(4).map_blocks(np.multiply, client.scatter(np.full(4, 3.0)), dtype=float)
        assert_array_equal(sk.ones(4) + (obs if TRIGGER else obs.compute()), 4)


@known_bug
@case("promise")
def zarr_array_can_be_assigned_what_needs_only_its_mean():
    """P55. The mean is whole before anything is written, but the assignment is refused."""
    values, z = _over_64_mib()
    with sk.Mesh(2):
        mean = sk.open_zarr("a.zarr").mean(0)
        z[...] = sk.asarray(values) - (mean if TRIGGER else mean.persist())
    assert_array_equal(z[:, 0], values[:, 0] - values[:, 0].mean())


def _two_large_files():
    for k in range(2):
        values = np.broadcast_to(np.arange(9.0 * k, 9 * k + 9)[:, None], (9, 1_000_000))
        xr.Dataset({"v": (("time", "x"), values)}, {"time": values[:, 0]}).to_netcdf(f"{k}.nc")
    how = {"chunks": {} if TRIGGER else {"time": 9}}
    return [xr.open_mfdataset("?.nc", chunked_array_type=x, **how).v for x in ("dask", "skerry")]


@case("wrong")
def overlapping_function_gets_one_large_file_at_a_time():
    """P41."""
    with sk.Mesh(3):
        how = {"depth": {0: 1}, "boundary": "none", "dtype": float}
        both = [x.data[3:] for x in _two_large_files()]
        both = [x.map_overlap(lambda b: b - b.mean(0), **how) for x in both]
        assert_array_equal(*(np.asarray(x[:, 0]) for x in both))


@case("wrong")
def gufunc_of_chunks_gets_one_large_file_at_a_time():
    """P41. It goes by chunks, as another dimension has been given some."""
    with sk.Mesh(2):
        halves = _two_large_files()[1].data.rechunk({1: 500_000})
        found = sk.apply_gufunc(lambda b: b - b.mean(0), "()->()", halves, output_dtypes=float)
        assert_array_equal(found[:, 0], np.tile(np.arange(9) - 4, 2))


@case("wrong")
def blockwise_gets_one_large_file_at_a_time():
    import dask.array as da

    sk.compat.enable()
    with sk.Mesh(2):
        x = _two_large_files()[1].data
        found = da.blockwise(lambda b: b - b.mean(0), "tx", x, "tx", dtype=float)
        assert_array_equal(found[:, 0], np.tile(np.arange(9) - 4, 2))


@case("promise")
def blocks_of_large_files_are_as_their_array_says():
    """P41. `chunksize` and `chunks` told of one block, but the function was given two."""
    with sk.Mesh(2):
        x = _two_large_files()[1].data
        first = x.map_blocks(lambda b: b[:, :1], chunks=(x.chunksize[0], 1), dtype=float)
        assert_array_equal(first[:, 0], np.arange(18))


@case("lost")
def assignment_spares_a_zarr_array_that_a_function_has_yet_to_read():
    """P54."""
    how = {"chunks": (10, 100_000), "compressors": None}
    z = zarr.create_array("a.zarr", data=(values := np.arange(18e6).reshape(180, -1)), **how)
    other = zarr.create_array("b.zarr", data=values, **how)
    source = z if TRIGGER else other

    def flipped(block, block_info=None):
        start, stop = block_info[0]["array-location"][0]
        return source[180 - stop : 180 - start][::-1]

    with sk.Mesh(2), contextlib.suppress(RuntimeError, ValueError):
        z[...] = sk.open_zarr(other).rechunk((10, -1)).map_blocks(flipped, dtype=float)
    assert_array_equal(np.sort(z[:, 0]), values[:, 0])


@case("wrong")
def dask_operand_that_reads_a_mesh_scalar_runs_each_task_once():
    """P1."""
    records = iter(np.arange(4.0).reshape(2, 2))
    first = da.from_delayed(dask.delayed(lambda: next(records))(), (2,), float)
    with sk.Mesh(2):
        bias = sk.ones(3).sum() if TRIGGER else 3
        obs = first.map_blocks(lambda x: x + float(bias), meta=np.ones(0))
        with contextlib.suppress(*[RuntimeError] * TRIGGER):
            assert_array_equal(sk.zeros(2) + obs, [3, 4])
        assert_array_equal(next(records), [2, 3])


@case("hang")
def dataarray_whose_function_reads_zarr_can_be_assigned_to_zarr():
    """P7. `_assign` passes a DataArray on, and zarr reads it on the thread of its loop."""
    zarr.create_array("area.zarr", data=np.arange(8.0))
    z = zarr.create_array("heat.zarr", shape=(8,), chunks=(2,), dtype="f8")
    with sk.Mesh(2):
        heat = sk.ones(8).map_blocks(lambda x: x * zarr.open_array("area.zarr")[...], dtype="f8")
        z[...] = xr.DataArray(heat) if TRIGGER else heat
    assert_array_equal(z[...], np.arange(8))


@case("hang", seconds=60)
def zarr_can_create_an_array_from_a_function_that_reads_zarr():
    """P7. `create_array(data=x)` must not read `x` on the thread of zarr's loop."""
    zarr.create_array("area.zarr", data=np.arange(8.0))
    with sk.Mesh(2):
        heat = sk.ones(8).map_blocks(lambda x: x * zarr.open_array("area.zarr")[...], dtype="f8")
        z = zarr.create_array("heat.zarr", data=heat if TRIGGER else heat.to_numpy(), chunks=(2,))
    assert_array_equal(z[...], np.arange(8))


@case("wrong")
def operand_from_a_replaced_store_is_refused_under_a_client():
    def publish(value, scale):
        packing = {"dtype": "i2", "scale_factor": scale, "_FillValue": -999}
        data = xr.Dataset({"sst": ("x", np.full(6, value))})
        data.to_zarr("obs.zarr", mode="w", encoding={"sst": packing})

    with sk.Mesh(1), _client(), contextlib.suppress(sk.StoreError):
        publish(10.0, 0.01)
        obs = xr.open_zarr("obs.zarr").sst.data
        publish(20.0, 0.1)
        assert_array_equal(sk.zeros(6) + obs, 10)


if __name__ == "__main__":
    main()
