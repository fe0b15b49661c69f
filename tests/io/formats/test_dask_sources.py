"""A dataset of Dask's that is moved to the mesh keeps the values of that moment."""

import os
import shutil
import signal

import dask.array
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.api import files
from skerry.driver.data import transfers
from tests.io.formats.test_caches import safe_caches  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

SKERRY = {"chunked_array_type": "skerry"}
VALUES = np.arange(48.0).reshape(8, 6)
OPENERS = {
    "whole": xr.open_zarr,
    "formula": lambda path: (xr.open_zarr(path).transpose() * 2).transpose() / 2,
    "selected": lambda path: xr.open_zarr(path, chunks=None).isel(t=list(range(8))).chunk(t=2),
    "from_zarr": lambda path: dataset(dask.array.from_zarr(path / "v")),
    "inlined": lambda path: inlined(path) + 0,
    "inlined from_zarr": lambda path: dataset(dask.array.from_zarr(path / "v", inline_array=True)),
    "optimized": lambda path: dask.optimize(xr.open_zarr(path) + 0)[0],
    "inlined and optimized": lambda path: dask.optimize(inlined(path) + 0)[0],
}


def inlined(path):
    return xr.open_dataset(path, engine="zarr", chunks={}, inline_array=True)


def dataset(values):
    return xr.Dataset({"v": (("t", "x"), values)})


@pytest.fixture
def store(tmp_path):
    dataset(VALUES).to_zarr(tmp_path, encoding={"v": {"chunks": (2, 6)}})
    return tmp_path


@pytest.mark.parametrize("way", OPENERS)
def test_a_later_change_to_its_store_does_not_show(mesh, store, way):
    moved = OPENERS[way](store).chunk(**SKERRY)
    dataset(-VALUES[:2]).to_zarr(store, region={"t": slice(0, 2)})
    dataset(VALUES).to_zarr(store, append_dim="t")
    assert_array_equal(moved.v[4:], VALUES[4:])
    assert_array_equal(moved.v, VALUES)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
def test_nor_does_one_to_one_of_many_netcdf_files(mesh, tmp_path, engine):
    paths = [tmp_path / f"{k}.nc" for k in range(3)]
    for path, values in zip(paths, [VALUES[:4], VALUES[4:], -VALUES[4:]], strict=True):
        dataset(values).to_netcdf(path, engine=engine)
    with xr.open_mfdataset(paths[:2], engine=engine, combine="nested", concat_dim="t") as opened:
        early, late = opened.chunk(**SKERRY), (opened + 0).chunk(**SKERRY)
        assert_array_equal(early.v, VALUES)
        os.replace(paths[2], paths[1])
        assert_array_equal(late.v, VALUES)


def test_a_formula_of_undecoded_values_is_not_refused_for_lacking_their_packing(mesh, tmp_path):
    packing = {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -1}
    dataset(VALUES).to_netcdf(path := tmp_path / "a.nc", encoding={"v": packing})
    with xr.open_dataset(path, chunks={}, mask_and_scale=False) as opened:
        assert_array_equal((opened.v / 2).drop_attrs().chunk(**SKERRY), VALUES)


def test_a_recovery_does_not_change_a_result_that_has_been_read(store):
    with sk.Mesh(2, on_failure="recover") as mesh:
        total = xr.open_zarr(store).chunk(**SKERRY).v.sum("x")
        assert_array_equal(total, VALUES.sum(1))
        dataset(-VALUES).to_zarr(store, mode="r+")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert_array_equal(total + sk.zeros(8), VALUES.sum(1))


def test_a_file_that_a_selection_leaves_out_may_have_been_replaced(mesh, tmp_path):
    paths = [tmp_path / f"{k}.nc" for k in range(3)]
    for path in paths:
        dataset(VALUES).to_netcdf(path)
    with xr.open_mfdataset(paths[:2], combine="nested", concat_dim="t") as opened:
        os.replace(paths[2], paths[1])
        assert_array_equal(opened.v[:8].chunk(**SKERRY), VALUES)
        with pytest.raises(sk.StoreError, match="has been replaced"):
            opened.v[8:].chunk(**SKERRY).to_numpy()


@pytest.mark.parametrize("way", ["whole", "from_zarr"])
def test_only_what_has_been_selected_is_read(mesh, tmp_path, way):
    """The whole would take 64 GiB."""
    options = {"chunks": (2**20, 1), "dimension_names": ["t", "x"], "fill_value": 1}
    zarr.open_group(tmp_path).create_array("v", shape=(2**36, 1), dtype="i1", **options)
    if way == "whole":
        long = xr.open_zarr(tmp_path, chunks=None, consolidated=False).v.chunk(t=2**20)
    else:
        long = xr.DataArray(dask.array.from_zarr(tmp_path / "v", chunks=(2**20, 1)))
    assert_array_equal(long[:4].chunk(**SKERRY), 1)


def test_a_function_still_gets_the_zarr_array_that_it_was_given(mesh, store):
    def rows(block, array):
        return block + array.oindex[[0, 1]] * isinstance(array, zarr.Array)

    mapped = inlined(store).v.data.map_blocks(rows, zarr.open_array(store / "v"), dtype=float)
    moved = dataset(dask.optimize(mapped)[0]).chunk(**SKERRY)
    assert_array_equal(moved.v, VALUES + np.tile(VALUES[:2], (4, 1)))


@pytest.mark.parametrize("way", ["whole", "formula", "from_zarr", "inlined and optimized"])
def test_a_store_that_went_before_the_move_is_not_read_as_gaps(mesh, store, way):
    opened = OPENERS[way](store)
    shutil.rmtree(store)
    for move in lambda: opened.chunk(**SKERRY), lambda: sk.asarray(opened.v.data):
        with pytest.raises(sk.StoreError, match="since it was opened"):
            move()


@pytest.mark.parametrize("way", OPENERS)
def test_nor_is_one_that_was_replaced_read_by_its_old_metadata(mesh, store, way):
    opened = OPENERS[way](store)
    dataset(VALUES.astype(int)).to_zarr(store, mode="w", encoding={"v": {"chunks": (2, 6)}})
    with pytest.raises(sk.StoreError, match="since it was opened"):
        opened.chunk(**SKERRY)


@pytest.mark.parametrize("way", OPENERS)
def test_a_store_that_is_rewritten_during_the_move_is_refused(mesh, store, way):
    def rewrite(block):
        if block.size and block[0, 0] == 0:
            zarr.open_array(store / "v")[...] = -VALUES
        return block

    opened = OPENERS[way](store).v.data.map_blocks(rewrite, meta=VALUES[:0, :0], dtype=float)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        dataset(opened).chunk(**SKERRY)


@pytest.mark.parametrize("way", ["xarray", "from_zarr", "inlined from_zarr"])
def test_stale_chunks_in_a_cache_are_not_mixed_with_new_ones(mesh, store, tmp_path_factory, way):
    url = f"simplecache::file://{store}"
    options = {"simplecache": {"cache_storage": str(tmp_path_factory.mktemp("cache"))}}
    if way == "xarray":
        opened = xr.open_zarr(url, storage_options=options)
    else:
        opened = dataset(dask.array.from_zarr(url, "v", options, inline_array=way != "from_zarr"))
    assert_array_equal(opened.v[:2], VALUES[:2])
    zarr.open_array(store / "v")[...] = -VALUES
    assert_array_equal(opened.chunk(**SKERRY).v, -VALUES)


def test_its_reads_are_checked_whichever_scheduler_dask_has(mesh, store):
    from distributed import Client

    with Client(n_workers=1, processes=False, protocol="inproc", dashboard_address=None):
        opened = xr.open_zarr(store) + dataset(dask.array.ones((8, 6), chunks=3).persist())
        assert_array_equal(opened.chunk(**SKERRY).v, VALUES + 1)
        dataset(VALUES.astype(int)).to_zarr(store, mode="w", encoding={"v": {"chunks": (2, 6)}})
        with pytest.raises(sk.StoreError, match="since it was opened"):
            opened.chunk(**SKERRY)


@pytest.mark.parametrize("unchanging", [False, True])
@pytest.mark.parametrize("dtype", ["f8", "M8[s]"])
def test_a_dask_array_keeps_its_chunks(mesh, unchanging, dtype):
    lazy = dask.array.from_array(values := VALUES.astype(dtype), ((1, 2, 2, 2, 1), (4, 2)))
    moved = sk.asarray(lazy, unchanging=unchanging)
    assert moved.chunks == lazy.chunks
    assert_array_equal(moved.to_numpy(), values)


@pytest.mark.parametrize("asked", [{}, {"dim_1": -1}, {"dim_0": 8, "dim_1": 3}])
@pytest.mark.parametrize("unchanging", [False, True])
def test_xarray_moves_a_dask_array_by_its_chunks(mesh, asked, unchanging):
    lazy = xr.DataArray(dask.array.from_array(VALUES, (2, 2)))
    moved = lazy.chunk(asked, from_array_kwargs={"unchanging": unchanging}, **SKERRY)
    assert moved.chunks == lazy.chunk(asked).chunks
    assert_array_equal(moved.values, VALUES)


def test_workers_share_out_a_dask_archive_too_large_for_one():
    lazy = xr.DataArray(dask.array.zeros((3650, 1800, 3600), chunks=(1, -1, -1)))
    with sk.Mesh((8, 8), dry_run=True, sandbox=False, memory_limit="2 GiB"):
        moved = lazy.chunk(from_array_kwargs={"unchanging": True}, **SKERRY)
        assert moved.mean("dim_0").data.persist().shape == (1800, 3600)


@pytest.fixture
def small_driver(monkeypatch):
    """It has room for a chunk of `VALUES`, or to fetch them all, but not to move them."""
    monkeypatch.setattr(transfers, "_driver_room", lambda: VALUES.nbytes)


def test_workers_read_at_once_what_the_driver_has_no_room_for(tmp_path, small_driver):
    paths = [tmp_path / f"{k}.data" for k in range(len(VALUES))]
    for path, row in zip(paths, VALUES, strict=True):
        row.tofile(path)
    rows = [dask.array.from_delayed(dask.delayed(np.fromfile)(x), (6,), "f8") for x in paths]
    with sk.Mesh(2, on_failure="recover") as mesh:
        moved = dataset(dask.array.stack(rows)).chunk(**SKERRY).v
        for path in paths:
            np.zeros(6).tofile(path)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert_array_equal(moved[2:5], VALUES[2:5])
        assert_array_equal(moved, VALUES)
        assert moved.chunks == ((1,) * 8, (6,))


@pytest.mark.parametrize("way", OPENERS)
def test_the_workers_reads_are_checked_too(mesh, store, small_driver, way):
    opened = OPENERS[way](store)
    moved = opened.chunk(**SKERRY)
    dataset(-VALUES.astype(int)).to_zarr(store, mode="w", encoding={"v": {"chunks": (2, 6)}})
    assert_array_equal(moved.v, VALUES)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        opened.chunk(**SKERRY)


def test_workers_do_not_each_run_a_task_that_chunks_share(mesh, small_driver):
    lazy = dask.array.from_array(VALUES, (2, 6))
    with pytest.raises(sk.PlanError, match="unchanging=True"):
        sk.asarray(lazy - lazy.mean(0))


@pytest.mark.parametrize("is_meanwhile", [False, True])
def test_workers_refuse_a_netcdf_file_that_was_replaced(mesh, tmp_path, monkeypatch, is_meanwhile):
    values = np.ones((2**15, 6))  # too many to be sent with the graph
    monkeypatch.setattr(transfers, "_driver_room", lambda: values.nbytes)
    dataset(values).to_netcdf(path := tmp_path / "a.nc")
    dataset(-values).to_netcdf(replacement := tmp_path / "b.nc")

    def persist(x, original=files.persist, **options):
        os.replace(replacement, path)
        return original(x, **options)

    with xr.open_dataset(path, chunks={"t": 2**12}) as opened:
        if is_meanwhile:
            monkeypatch.setattr(files, "persist", persist)
        else:
            os.replace(replacement, path)
        with pytest.raises(sk.StoreError, match="since it was opened"):
            sk.asarray(opened.v.data + 0)
