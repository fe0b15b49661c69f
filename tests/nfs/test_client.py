"""Writers, readers and the folder store on Linux's NFS client. `make nfs` runs them in a guest.

The script, each worker and "another machine" have caches of their own. Most tests first fill those
caches, then change the files through another, and judge by the server's own folder.
"""

import os
import secrets
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.integrations import writing
from skerry.io.formats.netcdf import reader as netcdf
from skerry.io.formats.reading import archives
from tests.support.stores import begun

pytestmark = [
    pytest.mark.skipif(not os.path.ismount("/mnt/client-8"), reason="`make nfs` runs it"),
    pytest.mark.filterwarnings("ignore:Object at", "ignore:Consolidated metadata"),
]
VALUES = np.random.default_rng(0).normal(15, 3, (4, 8, 6))
CHUNKS = {"encoding": {"sst": {"chunks": (4, 2, 6)}}}


@pytest.fixture(scope="module", autouse=True)
def mesh():
    with sk.Mesh(4, shard_above=0, store=begun("/mnt/nfs/saves")) as mesh:
        roots = ["", *(f"/proc/{worker.pid}/root" for worker in mesh.workers)]
        assert len({os.stat(f"{root}/mnt/nfs").st_dev for root in roots}) == len(roots)
        yield mesh


@pytest.fixture
def path():
    (folder := Path("/mnt/nfs", secrets.token_hex(4))).mkdir()
    return folder / "out"


def elsewhere(path):
    return "/mnt/client-0" / path.relative_to("/mnt/nfs")


def on_server(path):
    return "/mnt/export" / path.relative_to("/mnt/nfs")


def dataset(values):
    return xr.Dataset({"sst": (("time", "y", "x"), values)})


def ours(values):
    return dataset(sk.asarray(values))


def read(path, engine="zarr"):
    with xr.open_dataset(path, engine=engine, chunks={}, chunked_array_type="skerry") as opened:
        return opened.sst.values


def stored(path, engine="zarr"):
    return xr.load_dataset(on_server(path), engine=engine).sst.values


@pytest.mark.parametrize("compute", [True, False])
@pytest.mark.parametrize(
    "options", [{}, {"format": "NETCDF3_64BIT", "unlimited_dims": ["time"]}], ids=["4", "records"]
)
def test_workers_that_share_pages_of_a_netcdf_file_lose_no_value(path, options, compute):
    values = np.random.default_rng(0).normal(15, 3, (64, 181, 360)).astype("f4")
    data = ours(values).assign_coords(time=np.arange(64.0))
    for _ in range(12 if compute else 2):
        later = data.to_netcdf(path, engine="netcdf4", compute=compute, **options)
        if not compute:
            later.compute()
        assert (stored(path, "netcdf4") != values).sum() == 0
    assert os.listdir(on_server(path.parent)) == [path.name]


@pytest.mark.parametrize("version", [2, 3])
def test_a_region_keeps_the_rest_of_chunks_that_were_absent_a_moment_ago(path, version):
    ours(VALUES).to_zarr(path, compute=False, zarr_format=version, **CHUNKS)
    assert np.isnan(read(path)).all()
    dataset(VALUES).to_zarr(elsewhere(path), mode="r+")
    ours(-VALUES[1:2]).to_zarr(path, region={"time": slice(1, 2)}, mode="a")
    assert_array_equal(stored(path), VALUES * np.reshape([1, -1, 1, 1], (4, 1, 1)))


def test_regions_of_one_write_may_share_chunks(path):
    target = zarr.create_array(path, shape=(24,), chunks=(6,), dtype=float)
    values, regions = np.arange(1.0, 25), [np.s_[0::3,], np.s_[7::3,], np.s_[2::3,], np.s_[1:7:3,]]
    writing.store([sk.asarray(values[x]) for x in regions], [target] * 4, regions=regions)
    assert_array_equal(zarr.open_array(on_server(path))[...], values)


@pytest.mark.parametrize("writer", ["the mesh", "another machine"])
def test_a_store_can_be_read_again_once_it_is_filled(path, writer):
    ours(VALUES).to_zarr(path, compute=False, **CHUNKS)
    assert np.isnan(read(path)).all()
    data, place = (ours, path) if writer == "the mesh" else (dataset, elsewhere(path))
    data(VALUES).to_zarr(place, mode="r+")
    assert_array_equal(read(path), VALUES)


@pytest.mark.parametrize(
    ("kind", "engine"),
    [("zarr", None), ("zarr", "zarr"), *(("netcdf", x) for x in (None, "netcdf4", "h5netcdf"))],
)
@pytest.mark.parametrize("change", ["made", "renamed", "folder renamed", "linked", "rewritten"])
def test_what_another_machine_has_put_there_is_read(path, kind, engine, change):
    def write(values, place):
        getattr(dataset(values), f"to_{kind}")(place, **CHUNKS if kind == "zarr" else {})

    def values():
        if engine:
            return read(path, engine)
        return getattr(sk, f"open_{kind}")(path, "sst").to_numpy()

    theirs = elsewhere(path)
    old, new = theirs.with_name("old"), theirs.with_name("new")
    write(-VALUES, old)
    write(VALUES, new)
    if change == "made":
        with pytest.raises(FileNotFoundError):
            values()
    else:
        theirs.symlink_to("old") if change == "linked" else old.rename(theirs)
        assert_array_equal(values(), -VALUES)
    if change == "folder renamed":
        new = theirs.parent.rename(f"{theirs.parent}-old") / "new"
        theirs.parent.mkdir()
    elif change in ("renamed", "linked"):
        theirs.rename(theirs.with_name("aside"))
    if change != "rewritten":
        new.rename(theirs)
    elif kind == "zarr":
        shutil.copytree(new, theirs, dirs_exist_ok=True, copy_function=shutil.copyfile)
    else:
        shutil.copyfile(new, theirs)
    assert_array_equal(values(), VALUES)


def test_a_file_that_changes_while_a_reader_has_it_open_is_refused(path):
    dataset(VALUES).to_netcdf(path, format="NETCDF3_64BIT")
    reader = archives.Watched(netcdf.open_netcdf(str(path), "sst", decode=False))
    key = tuple(slice(0, size, 1) for size in VALUES.shape)
    assert_array_equal(reader.read(key), VALUES)
    with netCDF4.Dataset(elsewhere(path), "a") as file:
        file["sst"][:] = -VALUES
    with pytest.raises(sk.StoreError, match="has changed"):
        reader.read(key)
    reader.close()


@pytest.mark.parametrize("change", ["made", "replaced", "lengthened"])
def test_an_append_follows_what_another_machine_has_written(path, change):
    theirs = elsewhere(path)
    if change == "made":
        assert not path.exists()
    else:
        ours(VALUES[:1]).to_zarr(path, **CHUNKS)
        assert_array_equal(read(path), VALUES[:1])
    if change == "replaced":
        theirs.rename(theirs.with_name("aside"))
    if change == "lengthened":
        dataset(VALUES[1:3]).to_zarr(theirs, append_dim="time")
    else:
        dataset(VALUES[:3]).to_zarr(theirs, **CHUNKS)
    ours(VALUES[3:]).to_zarr(path, append_dim="time")
    assert_array_equal(stored(path), VALUES)


def test_an_array_that_was_absent_a_moment_ago_is_not_overwritten(path):
    assert not path.exists()
    zarr.create_array(elsewhere(path), data=VALUES)
    with pytest.raises(FileExistsError):
        sk.to_zarr(sk.asarray(-VALUES), path)
    assert_array_equal(zarr.open_array(on_server(path))[...], VALUES)


@pytest.mark.parametrize("compute", [True, False])
def test_an_append_keeps_a_netcdf_file_that_was_absent_a_moment_ago(path, compute):
    assert not path.exists()
    dataset(VALUES).to_netcdf(elsewhere(path))
    later = ours(-VALUES).rename(sst="salt").to_netcdf(path, mode="a", compute=compute)
    if not compute:
        later.compute()
    assert_array_equal(xr.load_dataset(on_server(path)).to_array(), [VALUES, -VALUES])


def test_a_failed_write_brings_back_a_file_that_was_absent_a_moment_ago(path, monkeypatch):
    assert not path.exists()
    dataset(VALUES).to_netcdf(elsewhere(path))
    later = ours(-VALUES).to_netcdf(path, compute=False)
    monkeypatch.setattr(writing, "write_into", None)
    with pytest.raises(TypeError):
        later.compute()
    assert_array_equal(stored(path, "netcdf4"), VALUES)


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT"])
def test_an_append_takes_no_file_from_a_writer_on_another_machine(path, format):
    dataset(-VALUES).to_netcdf(path, format=format)
    with netCDF4.Dataset(elsewhere(path), "a") as file:
        with pytest.raises(sk.StoreError, match="open for writing"):
            ours(VALUES).rename(sst="salt").to_netcdf(path, mode="a")
        file["sst"][:] = VALUES
    assert_array_equal(stored(path, "netcdf4"), VALUES)


def test_two_machines_take_turns_to_write_within_the_same_chunks(path):
    def write(step):
        place = elsewhere(path) if step % 2 else path
        part = dataset(values[step : step + 1])
        part.to_zarr(place, region={"time": slice(step, step + 1)}, mode="a")

    values = sk.asarray(VALUES)
    for _ in range(3):
        ours(VALUES).to_zarr(path, mode="w", compute=False, **CHUNKS)
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(write, range(4)))
        assert_array_equal(stored(path), VALUES)


def test_a_store_is_replaced_again_and_again(path):
    for k in range(3):
        ours(VALUES + k).to_zarr(path, mode="w", **CHUNKS)
        assert_array_equal(read(path), VALUES + k)
    assert sorted(os.listdir(on_server(path))) == ["sst", "zarr.json"]


def test_each_save_is_loaded_by_workers_that_did_not_write_it():
    for k in range(3):
        sk.save(sk.asarray(VALUES + k, placements=(sk.Shard(0),)), "run/sst")
        assert_array_equal(sk.load("run/sst", placements=(sk.Shard(1),)).to_numpy(), VALUES + k)


def test_what_another_machine_has_saved_is_loaded(mesh):
    sk.save(sk.ones(2), "first")
    with sk.Mesh(1, store="/mnt/client-0/saves"):
        with pytest.raises(FileNotFoundError):  # Any sooner, and the cache might expire meanwhile.
            sk.load("progress", device=mesh)
        for k in range(3):
            sk.save(sk.asarray(VALUES + k), "progress")
            assert_array_equal(sk.load("progress", device=mesh).to_numpy(), VALUES + k)


def test_a_new_mesh_uses_the_backup_that_has_just_taken_its_stores_place(path):
    with sk.Mesh(1, store=begun(str(path))):
        sk.save(sk.full(3, 1), "state")
        shutil.copytree(elsewhere(path), backup := elsewhere(path.with_name("backup")), True)
        sk.save(sk.full(3, 2), "state")
    os.rename(elsewhere(path), elsewhere(path.with_name("broken")))
    os.rename(backup, elsewhere(path))
    sk.init_store(elsewhere(path))
    with sk.Mesh(1, store=path):
        assert sk.load("state").to_numpy().tolist() == [1, 1, 1]
        sk.save(sk.ones(3), "new")
    assert "new" in os.listdir(on_server(path))
