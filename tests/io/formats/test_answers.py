"""A version comes with its bytes, and what cannot be told is not taken to be absent."""

import contextlib
import fcntl
import json
import os
import shutil
import threading
from pathlib import Path

import fsspec
import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from zarr.storage import ZipStore

import skerry as sk
from skerry.io.formats.netcdf import hdf5_sources
from skerry.io.formats.netcdf.reader import open_netcdf
from skerry.io.formats.reading import reader_process
from tests.support.scenes.remote_files import web_server

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Duplicate name")

SKERRY = {"chunks": {}, "chunked_array_type": "skerry"}


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def field(value, size=1000, dtype="f8"):
    return xr.Dataset({"sst": ("x", np.full(size, value, dtype))})


@pytest.mark.parametrize("encoding", [{}, {"chunksizes": (1000,), "zlib": True}])
def test_a_file_that_is_copied_over_is_read_anew_while_an_old_handle_is_open(encoding):
    for path, value in ("a.nc", 1), ("b.nc", 2):
        field(value).to_netcdf(path, encoding={"sst": encoding})
    key = (slice(0, 1000, 2),)  # With a step, it is left to the library.
    with contextlib.closing(open_netcdf("a.nc", "sst", False)) as old:
        assert_array_equal(old.read(key), 1)
        shutil.copyfile("b.nc", "a.nc")
        with contextlib.closing(open_netcdf("a.nc", "sst", False)) as new:
            assert_array_equal(new.read(key), 2)


@pytest.mark.parametrize("libver", ["earliest", "latest"])
def test_only_a_file_that_is_open_for_writing_is_marked_so(libver):
    with h5py.File("a.h5", "w", libver=libver) as writer, open("a.h5", "r+b") as file:
        assert hdf5_sources.is_marked_as_open(file.fileno())
        writer.close()
        if libver == "earliest":
            os.pwrite(file.fileno(), b"\3", 20)  # as HDF5 1.6 left its closed files
        assert not hdf5_sources.is_marked_as_open(file.fileno())


def write_virtual():
    with h5py.File("day.h5", "w") as file:
        file["sst"] = np.ones(4)
    (layout := h5py.VirtualLayout((4,), float))[:] = h5py.VirtualSource("day.h5", "sst", (4,))
    with h5py.File("all.h5", "w") as file:
        file.create_virtual_dataset("sst", layout)


def test_an_opening_that_was_cut_off_does_not_hide_an_absent_source(mesh, monkeypatch):
    def cut_off(function, *arguments, call=reader_process.call):
        """An interrupt ends the reader process in the middle of its call."""
        is_listing = function is hdf5_sources.list_references
        return call(os._exit, 1) if is_listing else call(function, *arguments)

    write_virtual()
    with monkeypatch.context() as patch, contextlib.suppress(sk.StoreError):
        patch.setattr(reader_process, "call", cut_off)
        sk.open_netcdf("all.h5", "sst")
    os.remove("day.h5")
    with pytest.raises(sk.StoreError, match="cannot be found"):
        sk.open_netcdf("all.h5", "sst").to_numpy()


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_a_locked_source_of_a_virtual_dataset_is_not_read_as_zeros(mesh, engine):
    write_virtual()
    options = {"phony_dims": "sort"} if engine == "h5netcdf" else {}
    with xr.open_dataset("all.h5", engine=engine, **options, **SKERRY) as ds:
        sst = ds.sst.data
    with open("day.h5") as file, pytest.raises(sk.StoreError, match="being written"):
        fcntl.flock(file, fcntl.LOCK_EX)
        sst.to_numpy()


@pytest.mark.parametrize("unchanging", [False, True])
@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("way", ["sk", "xarray", "picked"])
def test_no_read_empties_a_zip_file(mesh, way, is_closed, unchanging):
    field(1).to_zarr(store := ZipStore("a.zip", mode="w"))
    array = zarr.open_array(store, path="sst", mode="r+")
    ds = xr.open_dataset(store, engine="zarr", mode="r+")
    if is_closed:
        store.close()
    said = {"unchanging": unchanging}
    if way == "sk":
        assert_array_equal(sk.open_zarr(array, **said), 1)
    else:
        ds = ds.isel(x=[5, 3, 4]) if way == "picked" else ds
        assert_array_equal(ds.chunk(from_array_kwargs=said, **SKERRY).sst, 1)
    store.close()
    with ZipStore("a.zip") as again:
        assert_array_equal(zarr.open_array(again, path="sst", mode="r")[...], 1)


def test_nor_does_a_function_that_holds_one(mesh):
    with ZipStore(os.path.abspath("a.zip"), mode="w") as store:
        table = zarr.create_array(store, data=np.ones(4))
        with pytest.raises(Exception, match="ZipStore"):
            sk.map_blocks(lambda x: x + table[0], sk.zeros(4), dtype=float).to_numpy()
    with ZipStore("a.zip") as again:
        assert_array_equal(zarr.open_array(again, mode="r")[...], 1)


def test_an_unchanging_store_that_is_out_of_sight_is_not_the_fill_value(mesh):
    zarr.create_array("a/plain", data=np.ones(8), chunks=(2,))
    zarr.create_array("a/shards", data=np.ones(8), chunks=(2,), shards=(4,))
    zarr.create_array("blank", shape=(8,), dtype=float)
    with web_server() as url:
        assert_array_equal(sk.open_zarr(f"{url}/blank", unchanging=True), 0)
        opened = [sk.open_zarr(f"{url}/a/{x}", unchanging=True) for x in ("plain", "shards")]
        shutil.rmtree("a")
        for x in opened:
            with pytest.raises(sk.StoreError, match="cannot see"):
                x.to_numpy()


def test_a_chunk_that_a_server_forbids_costs_only_itself(mesh):
    zarr.create_array("a", shape=(8,), chunks=(4,), dtype=float)[:4] = 1
    with web_server(absent=403) as url:
        x = sk.open_zarr(f"{url}/a")
        assert_array_equal(x[:4], 1)
        with pytest.raises(sk.StoreError, match="forbids"):
            x[4:].to_numpy()


def test_a_server_that_is_busy_for_a_moment_is_asked_again(mesh):
    zarr.create_array("a", data=np.ones(8), chunks=(4,))
    statuses = iter([503, 503])
    with web_server(lambda path: path.endswith("c/1") and next(statuses, None)) as url:
        assert_array_equal(sk.open_zarr(f"{url}/a"), 1)


def test_a_small_netcdf_file_is_read_from_a_server_that_ignores_ranges(mesh):
    field(1, 10**5).to_netcdf("a.nc")
    with (
        web_server(longest_range=0) as url,
        fsspec.open(f"{url}/a.nc") as file,
        xr.open_dataset(file, engine="h5netcdf", **SKERRY) as ds,
    ):
        assert ds.sst.mean() == 1


def write_references(target, *offsets):
    array = {"shape": [4], "chunks": [2], "dtype": "<f8", "fill_value": 0, "order": "C"}
    array |= {"compressor": None, "filters": None, "zarr_format": 2}
    index = {".zarray": json.dumps(array)} | {k: [target, x, 16] for k, x in enumerate(offsets)}
    Path("index.json").write_text(json.dumps(index))
    return {"fo": os.path.abspath("index.json"), "skip_instance_cache": True}


def test_references_that_the_script_reads_anew_are_read_anew_by_the_workers(mesh):
    np.arange(8.0).tofile(raw := os.path.abspath("raw"))
    for first in 0, 4:
        options = write_references(raw, 8 * first, 8 * first + 16)
        assert_array_equal(sk.open_zarr("reference://", storage_options=options), np.r_[:4] + first)


@pytest.mark.parametrize("kind", ["chunks", "shards", "references", "netcdf"])
@pytest.mark.parametrize("untagged", [None, "HEAD", "GET"])
def test_new_bytes_are_noticed_though_a_cache_still_describes_the_old(mesh, kind, untagged):
    def write(value):
        shards = (4,) if kind == "shards" else None
        zarr.create_array("a", data=np.full(4, value), chunks=(2,), shards=shards, overwrite=True)
        np.full(4, value).tofile("raw")
        field(value).to_netcdf("a.nc")

    def opened():
        if kind == "netcdf":
            file = stack.enter_context(fsspec.open(f"{url}/a.nc"))
            return stack.enter_context(xr.open_dataset(file, engine="h5netcdf", **SKERRY)).sst.data
        if kind == "references":
            options = write_references(f"{url}/raw", 0, 16)
            options["remote_options"] = {"asynchronous": True}
            return sk.open_zarr("reference://", storage_options=options)
        return sk.open_zarr(f"{url}/a")

    write(1.0)
    with web_server(descriptions={}, untagged=untagged) as url, contextlib.ExitStack() as stack:
        assert_array_equal(opened(), 1)
        x = opened()
        write(2.0)
        with pytest.raises(sk.StoreError, match="has changed"):
            x.to_numpy()


def test_a_coordinate_that_xarray_has_cached_does_not_label_new_values(mesh):
    def write(value):
        field(value).assign_coords(lat=field(value).sst).to_zarr("a", mode="w")

    write(1)
    ds = xr.open_dataset("a", engine="zarr")
    assert ds.lat.values[0] == ds.chunk(**SKERRY).sst.mean() == 1
    write(2)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        ds.chunk(**SKERRY)


def test_sound_chunks_can_be_read_after_a_damaged_one_has_failed_the_whole(mesh):
    zarr.create_array("a", data=np.ones((4, 100)), chunks=(1, 100))
    Path("a/c/3/0").write_bytes(b"junk")
    x = sk.open_zarr("a")
    with pytest.raises(sk.StoreError):
        x.to_numpy()
    assert_array_equal(x[0], 1)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
@pytest.mark.parametrize("encoding", [{}, {"chunksizes": (500,), "shuffle": True, "zlib": True}])
def test_a_file_that_is_copied_over_is_read_anew_while_its_old_array_lives(mesh, engine, encoding):
    def opened():
        with xr.open_dataset("a.nc", engine=engine, **SKERRY) as ds:
            return ds.sst.data

    for path, value in ("a.nc", 1), ("b.nc", 2):
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("x", 1000)
            file.createVariable("sst", "f8", "x", fill_value=np.nan, **encoding)[:500] = value
    old = opened()
    assert np.nanmean(old) == 1
    shutil.copyfile("b.nc", "a.nc")
    assert np.nanmean(opened()) == 2


@pytest.mark.parametrize("shards", [None, (4,)])
def test_a_server_that_compresses_all_but_ranges_has_versions(mesh, shards):
    stored = zarr.create_array("a", data=np.arange(8.0), chunks=(2,), shards=shards)
    with web_server(compresses=True) as url:
        assert_array_equal(sk.open_zarr(f"{url}/a"), np.arange(8))
        assert_array_equal(sk.open_zarr(f"{url}/a")[2:4], [2, 3])
        x = sk.open_zarr(f"{url}/a")
        stored[:] = 1
        with pytest.raises(sk.StoreError, match="has changed"):
            x[2:4].to_numpy()


def test_so_it_has_for_references(mesh):
    np.arange(4.0).tofile("raw")
    with web_server(compresses=True) as url:
        options = write_references(f"{url}/raw", 0, 16) | {"remote_options": {"asynchronous": True}}
        x, y = (sk.open_zarr("reference://", storage_options=options) for _ in range(2))
        assert_array_equal(x[:2], [0, 1])
        np.ones(4).tofile("raw")
        with pytest.raises(sk.StoreError, match="has changed"):
            y[2:].to_numpy()


def test_a_zipped_neighbours_chunks_are_not_taken_for_an_arrays_own(mesh):
    with ZipStore("a.zip", mode="w") as store:
        group = zarr.open_group(store, zarr_format=2)
        group.create_array("u", shape=(4, 4), chunks=(2, 2), dtype=float, fill_value=0)[2:] = 3
        group.create_array("u1", data=np.ones((4, 4)), chunks=(2, 2))
        slashes = {"name": "v2", "separator": "/"}
        group.create_array("v", shape=(4, 4), dtype=float, fill_value=0, chunk_key_encoding=slashes)
        group.create_array("v10", data=np.ones(4))
    with ZipStore("a.zip") as store:
        assert [sk.open_zarr(store, name).sum() for name in "uv"] == [24, 0]


def test_a_store_that_cannot_be_pickled_is_not_said_to_have_changed(mesh):
    class Store(xr.backends.NetCDF4DataStore):
        state = threading.local()

    field(1).to_netcdf("a.nc")
    with pytest.raises(sk.StoreError, match="cannot be pickled"):
        xr.open_dataset(Store.open("a.nc"), **SKERRY)
    with xr.open_dataset(Store.open("a.nc"), unchanging=True, **SKERRY) as ds:
        assert ds.sst.mean() == 1


def test_a_store_in_memory_that_is_replaced_does_not_give_new_values_the_old_dates(mesh):
    def write(year):
        field(year, 4).assign_coords(x=xr.date_range(str(year), periods=4)).to_zarr(store, mode="w")

    store = zarr.storage.MemoryStore()
    write(2000)
    opened = xr.open_zarr(store, chunks=None)
    assert opened.chunk(**SKERRY).sst.mean() == 2000
    write(2001)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        opened.chunk(**SKERRY)
