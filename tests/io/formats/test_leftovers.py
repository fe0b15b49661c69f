"""What is left of a write that went wrong, such as a worker or a template, does no harm later."""

# ruff: noqa: F811

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import dask.array
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.driver.data import sinks
from skerry.io.formats.publishing import folders
from skerry.io.formats.zarr.publish import identity, trees
from skerry.io.formats.zarr.publish.tree import is_ours
from tests.io.formats import sweep
from tests.io.formats.test_publishing import OLD, archive, dataset, objects, ours  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore:Object at", "ignore:Consolidated metadata")


@pytest.mark.parametrize("writer", ["xarray", "skerry"])
@pytest.mark.parametrize("can_exchange", [True, False])
def test_a_worker_that_a_write_went_on_without_cannot_reach_the_new_store(
    tmp_path, monkeypatch, request, writer, can_exchange
):
    """Its machine was paused with a chunk's folder open, so the mesh could not end it."""
    if not can_exchange:
        request.getfixturevalue("without_exchange")
    target, write, strays = archive(tmp_path / "out"), sinks.write, []

    def without_a_worker(*jobs):
        array = next(job.target._array for job in jobs if "/sst/" in job.target.location)
        entry = trees.tree_of(array.store).entry(f"{array.path}/c/0/0")
        strays.append(stack.enter_context(entry))
        open(folders.path_of(strays[0][2], "0.4f.partial"), "wb").close()
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        return write(*jobs)

    with sk.Mesh(2, on_failure="recover") as mesh, contextlib.ExitStack() as stack:
        with monkeypatch.context() as patch:
            patch.setattr(sinks, "write", without_a_worker)
            if writer == "xarray":
                ours(OLD + 10).to_zarr(target, mode="w")
            else:
                sk.to_zarr(sk.asarray(OLD + 10), target / "sst", chunks=(2, 2), overwrite=True)
        assert_array_equal((sst := zarr.open_array(target / "sst"))[...], OLD + 10)
        late = (target / "sst/c/0/0").read_bytes()
        sst[...] = OLD + 20
        ((_, name, folder),) = strays
        with contextlib.suppress(FileNotFoundError), open(folders.path_of(folder, name), "wb") as f:
            f.write(late)
    assert_array_equal(sst[...], OLD + 20)
    assert not [*tmp_path.rglob("*skerry*"), *tmp_path.rglob("*.partial")]


@pytest.mark.parametrize("last", [ours, dataset])
def test_templates_that_cannot_all_be_made_leave_the_files_as_they_were(mesh, tmp_path, last):
    dataset(OLD).to_netcdf(old := tmp_path / "old.nc")
    datasets = [ours(-OLD), ours(-OLD), last(-OLD).assign_attrs(wrong={})]
    with pytest.raises(TypeError, match="wrong"):
        xr.save_mfdataset(datasets, [old, tmp_path / "new.nc", tmp_path / "last.nc"], compute=False)
    assert os.listdir(tmp_path) == ["old.nc"]
    xr.testing.assert_identical(xr.load_dataset(old), dataset(OLD))


def test_a_new_template_that_cannot_be_made_leaves_no_file(mesh, tmp_path):
    with pytest.raises(ValueError, match="wrong"):
        ours(OLD).to_netcdf(tmp_path / "new.nc", compute=False, encoding={"salt": {"wrong": 1}})
    assert not os.listdir(tmp_path)


def test_a_new_template_is_synced_once_it_is_filled(mesh, tmp_path, monkeypatch):
    later, synced = ours(OLD).to_netcdf(path := tmp_path / "new.nc", compute=False), []
    monkeypatch.setattr(folders, "sync", lambda file: synced.append(os.fstat(file).st_ino))
    later.compute()
    assert {path.stat().st_ino, tmp_path.stat().st_ino} <= set(synced)


def test_a_new_template_that_has_been_replaced_is_not_said_to_be_filled(mesh, tmp_path):
    later = ours(OLD).to_netcdf(path := tmp_path / "new.nc", compute=False)
    ours(-OLD).to_netcdf(path)
    with pytest.raises(sk.StoreError, match="has been replaced"):
        later.compute()
    xr.testing.assert_identical(xr.load_dataset(path), dataset(-OLD))


def test_a_file_is_not_taken_for_the_template_whose_number_it_has_been_given(mesh, tmp_path):
    """xarray closes a template under a Dask `Client`, or when it has many files open."""
    dataset(OLD).to_netcdf(other := tmp_path / "other.nc")
    later = ours(OLD).to_netcdf(path := tmp_path / "new.nc", compute=False)
    with xr.set_options(file_cache_maxsize=1):
        xr.load_dataset(other)
    number = path.stat().st_ino
    path.unlink()
    for k in range(100):  # the file system gives out the lowest that is free
        (fresh := tmp_path / str(k)).touch()
        if fresh.stat().st_ino == number:
            break
    dataset(-OLD).to_netcdf(fresh.rename(path))
    with pytest.raises(sk.StoreError, match="has been replaced"):
        later.compute()
    xr.testing.assert_identical(xr.load_dataset(path), dataset(-OLD))


def test_a_new_template_that_could_not_be_filled_may_be_filled_again(mesh, tmp_path, monkeypatch):
    later = ours(OLD).to_netcdf(path := tmp_path / "new.nc", compute=False)
    with monkeypatch.context() as patch, pytest.raises(TypeError):
        patch.setattr("skerry.integrations.writing.write_into", None)
        later.compute()
    later.compute()
    xr.testing.assert_identical(xr.load_dataset(path), dataset(OLD))


def test_the_old_file_comes_back_if_dasks_part_of_a_template_fails(mesh, tmp_path, monkeypatch):
    dataset(OLD).to_netcdf(path := tmp_path / "old.nc")
    ours_is_written, sync = threading.Event(), folders.sync_path

    def fail(block):
        ours_is_written.wait(1)
        raise ZeroDivisionError

    failing = dask.array.from_array(OLD).map_blocks(fail, meta=OLD[:0])
    later = ours(-OLD).assign(rain=(("time", "x"), failing)).to_netcdf(path, compute=False)
    monkeypatch.setattr(folders, "sync_path", lambda *x: (sync(*x), ours_is_written.set()))
    with pytest.raises(ZeroDivisionError):
        later.compute()
    xr.testing.assert_identical(xr.load_dataset(path), dataset(OLD))


def test_dask_writes_nothing_in_an_old_file_that_has_come_back(mesh, tmp_path, monkeypatch):
    """A scheduler does not stop the tasks that are running when one fails."""
    dataset(OLD).to_netcdf(path := tmp_path / "old.nc")
    has_failed = threading.Event()

    def late(block):
        has_failed.wait(1)
        return block

    slow = dask.array.from_array(-OLD).map_blocks(late, meta=OLD[:0])
    later = ours(-OLD).assign(salt=(("time", "x"), slow * 2)).to_netcdf(path, compute=False)
    monkeypatch.setattr("skerry.integrations.writing.write_into", None)
    with dask.threaded.ContextAwareThreadPoolExecutor(4) as pool:
        with pytest.raises(TypeError):
            later.compute(pool=pool)
        has_failed.set()
    xr.testing.assert_identical(xr.load_dataset(path), dataset(OLD))


def test_a_netcdf_write_may_need_a_lock_that_its_caller_holds(mesh, tmp_path):
    dataset(OLD).to_netcdf(tmp_path / "in.nc")
    with (lock := threading.RLock()), xr.open_dataset(tmp_path / "in.nc", lock=lock) as source:
        source.assign(rain=ours(OLD).sst).to_netcdf(tmp_path / "out.nc")
    assert np.array_equal(xr.load_dataset(tmp_path / "out.nc").salt, -OLD)


@pytest.fixture(params=["folder", "nfs", "s3"])
def anywhere(request, tmp_path):
    if request.param == "nfs":
        request.getfixturevalue("without_exchange")
    return request.getfixturevalue("objects") if request.param == "s3" else tmp_path / "out"


CHUNKS = {"encoding": {name: {"chunks": (2, 2)} for name in ("sst", "salt")}}


@pytest.mark.parametrize("other", [ours, dataset])
@pytest.mark.parametrize("how", [{"mode": "w"}, {"region": {"time": slice(0, 5)}}])
def test_a_delayed_write_does_not_fill_a_store_for_other_dates(mesh, anywhere, other, how):
    """Each year's dates are stored as 0, 1, 2 and so on, since its own first day."""

    def year(number, make, values):
        return make(values).assign_coords(time=xr.date_range(str(number), periods=5))

    year(2020, dataset, OLD).to_zarr(anywhere, **CHUNKS)
    later = year(2020, ours, OLD + 20).to_zarr(anywhere, compute=False, **how)
    year(2021, other, OLD + 21).to_zarr(anywhere, mode="w", **CHUNKS)
    with pytest.raises(sk.StoreError, match="replaced the template"):
        later.compute()
    assert_array_equal(xr.open_zarr(anywhere, chunks=None).sst, OLD + 21)


@pytest.mark.parametrize("other", [ours, dataset])
@pytest.mark.parametrize("how", [{"mode": "w"}, {"region": {"time": slice(0, 5)}}])
def test_a_delayed_write_does_not_fill_a_new_store_with_the_same_dates(mesh, anywhere, other, how):
    later = ours(OLD + 20).to_zarr(target := archive(anywhere), compute=False, **how)
    other(OLD + 21).to_zarr(target, mode="w", **CHUNKS)
    with pytest.raises(sk.StoreError, match="replaced the template"):
        later.compute()
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD + 21))


def test_a_delayed_write_does_not_fill_a_store_whose_replacement_was_under_way(
    mesh, objects, monkeypatch
):
    """That has listed what to delete before our staged writes were begun, so they are still
    there."""
    later = ours(OLD + 20).to_zarr(objects, mode="w", compute=False)
    tree, write = trees.tree_of(objects), sinks.write
    old = [key for key in tree.keys("") if "skerry" in key]

    def replace_and_write(*jobs):
        tree.delete("", old)
        zarr.open_array(objects, path="sst")[...] = OLD + 21
        return write(*jobs)

    monkeypatch.setattr(sinks, "write", replace_and_write)
    with pytest.raises(sk.StoreError, match="replaced the template"):
        later.compute()
    assert_array_equal(zarr.open_array(objects, path="sst")[...], OLD + 21)


def test_a_delayed_write_does_not_fill_a_new_folder_with_the_old_ones_number(
    mesh, tmp_path, monkeypatch
):
    """To empty a folder is the sure way to have that."""
    monkeypatch.setattr(identity, "_FS_IOC_GETVERSION", 0)  # as on NFS, there are no generations
    later = ours(OLD + 20).to_zarr(target := tmp_path / "out", mode="w", compute=False)
    for inner in filter(Path.is_dir, list(target.glob("s*/*"))):
        shutil.rmtree(inner)
    dataset(OLD + 21).to_zarr(target, mode="r+")
    with pytest.raises(sk.StoreError, match="replaced the template"):
        later.compute()
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD + 21))


def test_the_marks_of_a_template_go_once_it_is_filled(mesh, anywhere, monkeypatch):
    monkeypatch.setattr(identity, "_FS_IOC_GETVERSION", 0)
    later = ours(OLD).to_zarr(anywhere, mode="w", compute=False)
    tree = trees.tree_of(zarr.open_group(anywhere).store)
    assert any(map(is_ours, tree.names("sst")))
    for _ in range(2):
        later.compute()
        assert not any(map(is_ours, tree.names("sst") + tree.names("salt")))
    xr.testing.assert_identical(xr.open_zarr(anywhere, chunks=None), dataset(OLD))


def test_the_marks_of_a_template_go_when_its_script_ends(s3):
    script = (
        "import sys, json, skerry as sk\n"
        "from tests.io.formats import sweep\n"
        "from skerry.io.formats.zarr.publish import identity, trees\n"
        "identity._AT_EXIT = 60\n"
        "with sk.Mesh(1):\n"
        "    store = sweep.store_at('s3', sys.argv[1], json.loads(sys.argv[2]))\n"
        "    sweep.template(sk, store)\n"
        "assert any('skerry' in key for key in trees.tree_of(store).keys(''))\n"
    )
    command = [sys.executable, "-c", script, path := secrets.token_hex(4), json.dumps(s3)]
    subprocess.run(command, cwd=Path(__file__).parents[3], check=True)
    keys = trees.tree_of(sweep.store_at("s3", path, s3)).keys("")
    assert "sst/zarr.json" in keys and not [key for key in keys if "skerry" in key]


def test_the_marks_of_a_template_go_though_no_thread_can_start_at_exit(tmp_path):
    """As in Python 3.12."""
    script = (
        "import atexit, glob, threading, skerry as sk, xarray as xr\n"
        "from skerry.io.formats.zarr.publish import identity\n"
        "identity._AT_EXIT, identity._FS_IOC_GETVERSION = 60, 0\n"
        "with sk.Mesh(1):\n"
        "    xr.Dataset({'sst': ('time', sk.ones(4))}).to_zarr('out', compute=False)\n"
        "assert glob.glob('out/sst/.skerry-*')\n"
        "def refuse(_):\n"
        "    raise RuntimeError('no new thread')\n"
        "atexit.register(setattr, threading.Thread, 'start', refuse)\n"
    )
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    assert not list(tmp_path.glob("out/sst/.skerry-*"))


@pytest.mark.parametrize("is_fused", [False, True])
@pytest.mark.parametrize("options", [{}, {"callbacks": []}])
def test_a_delayed_write_is_made_where_a_signal_can_stop_it(
    mesh, tmp_path, monkeypatch, is_fused, options
):
    later, write, threads = ours(OLD).to_zarr(tmp_path / "out", compute=False), sinks.write, []
    monkeypatch.setattr(
        sinks, "write", lambda *jobs: threads.append(threading.get_ident()) or write(*jobs)
    )
    with dask.config.set({"optimization.fuse.delayed": is_fused}):
        later.compute(**options)
    assert threads == [threading.get_ident()]
    xr.testing.assert_identical(xr.open_zarr(tmp_path / "out", chunks=None), dataset(OLD))


@pytest.mark.parametrize("writer", ["to_zarr", "to_netcdf"])
def test_a_dask_from_before_2025_is_refused_a_delayed_write(mesh, tmp_path, monkeypatch, writer):
    getattr(dataset(OLD), writer)(path := tmp_path / "out")
    with monkeypatch.context() as patch, pytest.raises(sk.PlanError, match="Upgrade Dask"):
        patch.setitem(sys.modules, "dask.task_spec", None)
        getattr(ours(OLD + 1), writer)(path, mode="w", compute=False)
    engine = "zarr" if writer == "to_zarr" else "netcdf4"
    xr.testing.assert_identical(xr.load_dataset(path, engine=engine), dataset(OLD))


def test_a_delayed_write_works_with_an_older_dask(mesh, tmp_path, monkeypatch):
    monkeypatch.delattr(dask.threaded, "ContextAwareThreadPoolExecutor")
    mixed = ours(OLD).assign(salt=dataset(OLD).salt.chunk())
    mixed.to_zarr(tmp_path / "out", compute=False).compute(scheduler="sync")
    xr.testing.assert_identical(xr.open_zarr(tmp_path / "out", chunks=None), dataset(OLD))


@pytest.mark.parametrize("version", [2, 3])
def test_a_template_may_be_added_to_before_it_is_filled(mesh, anywhere, version):
    later = ours(OLD).to_zarr(anywhere, mode="w", compute=False, zarr_format=version)
    dataset(OLD + 10, 5).to_zarr(anywhere, append_dim="time")
    xr.Dataset({"mask": ("x", sk.ones(2))}, {"x": [1, 2]}).to_zarr(anywhere, mode="a")
    zarr.open_array(anywhere, path="time").attrs["units"] = "steps"
    later.compute()
    assert_array_equal(xr.open_zarr(anywhere, chunks=None).sst, np.concatenate([OLD, OLD + 10]))


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
def test_a_temporary_file_that_is_still_open_shows_what_was_written(mesh, tmp_path, engine):
    with tempfile.NamedTemporaryFile(suffix=".nc", dir=tmp_path) as file:
        ours(OLD)[["sst"]].to_netcdf(file.name, engine=engine)
        (tmp_path / "first.nc").write_bytes(file.read())
        ours(OLD)[["salt"]].to_netcdf(file.name, engine=engine, mode="a")
        file.seek(0)
        (tmp_path / "second.nc").write_bytes(file.read())
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "first.nc"), dataset(OLD)[["sst"]])
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "second.nc"), dataset(OLD))


def test_a_temporary_file_that_has_been_closed_leaves_its_number_alone(mesh, tmp_path, monkeypatch):
    """As when a write is given up as it publishes, and finishes at the thaw."""
    (holder, path), replace = tempfile.mkstemp(".nc", dir=tmp_path), os.replace
    with folders.closing(holder), open(tmp_path / "log", "wb") as log:

        def reuse_and_replace(*arguments, **options):
            os.dup2(log.fileno(), holder)
            replace(*arguments, **options)

        monkeypatch.setattr(os, "replace", reuse_and_replace)
        ours(OLD).to_netcdf(path)
        assert os.path.sameopenfile(holder, log.fileno())


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT"])
def test_an_append_takes_no_temporary_file_from_its_writer(mesh, tmp_path, format):
    with tempfile.NamedTemporaryFile(suffix=".nc", dir=tmp_path) as file:
        dataset(OLD).to_netcdf(file.name, format=format)
        with (
            netCDF4.Dataset(file.name, "a"),
            pytest.raises(sk.StoreError, match="open for writing"),
        ):
            ours(OLD).to_netcdf(file.name, mode="a")


def test_a_script_that_ends_before_it_fills_a_template_leaves_the_old_file(tmp_path):
    dataset(OLD).to_netcdf(tmp_path / "old.nc")
    script = (
        "import skerry as sk, xarray as xr\n"
        "with sk.Mesh(1):\n"
        "    later = xr.Dataset({'a': ('x', sk.ones(3))}).to_netcdf('old.nc', compute=False)\n"
    )
    ended = subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True)
    assert b"Exception ignored in: <generator" not in ended.stderr
    (kept,) = tmp_path.glob("skerry-old-*/old.nc")
    xr.testing.assert_identical(xr.load_dataset(kept), dataset(OLD))


@pytest.mark.parametrize("is_one_call", [True, False])
def test_files_that_were_to_be_filled_with_one_that_failed_come_back(
    mesh, tmp_path, monkeypatch, is_one_call
):
    for path in (paths := [tmp_path / f"{k}.nc" for k in range(3)]):
        dataset(OLD).to_netcdf(path)
    if is_one_call:
        later = xr.save_mfdataset([ours(-OLD)] * 3, paths, compute=False)
    else:
        later = dask.delayed([ours(-OLD).to_netcdf(path, compute=False) for path in paths])
    monkeypatch.setattr("skerry.integrations.writing.write_into", None)
    with pytest.raises(TypeError):
        later.compute(scheduler="synchronous")
    for path in paths:
        xr.testing.assert_identical(xr.load_dataset(path), dataset(OLD))


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
def test_a_template_does_not_replace_what_dask_has_yet_to_read(mesh, tmp_path, engine):
    write = xr.Dataset.to_zarr if engine == "zarr" else xr.Dataset.to_netcdf
    write(dataset(OLD), path := tmp_path / "out")
    with xr.open_dataset(path, engine=engine, chunks={}, chunked_array_type="dask") as source:
        whole = (source + 1).assign(rain=ours(OLD).sst)
    with pytest.raises(ValueError, match="may have yet to be read"):
        write(whole, path, mode="w", compute=False)
    xr.testing.assert_identical(xr.load_dataset(path, engine=engine), dataset(OLD))


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
def test_a_template_has_the_values_that_were_still_in_the_old_file(mesh, tmp_path, engine):
    dataset(OLD).to_netcdf(path := tmp_path / "out.nc", engine=engine)
    with xr.open_dataset(path, engine=engine) as source:
        whole = source.assign(rain=ours(OLD).sst)
    whole.to_netcdf(path, engine=engine, compute=False).compute()
    xr.testing.assert_equal(xr.load_dataset(path), dataset(OLD).assign(rain=dataset(OLD).sst))


def test_dask_does_not_fill_a_store_that_has_replaced_our_template(mesh, tmp_path):
    mixed = ours(OLD + 20).assign(salt=dataset(OLD).salt.chunk(time=2, chunked_array_type="dask"))
    later = mixed.to_zarr(target := tmp_path / "out", mode="w", compute=False)
    dataset(OLD + 21).to_zarr(target, mode="w", **CHUNKS)
    with dask.threaded.ContextAwareThreadPoolExecutor(8) as pool, pytest.raises(sk.StoreError):
        later.compute(pool=pool)
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD + 21))


def test_an_old_netcdf_file_in_a_zarr_group_is_not_taken_for_litter(mesh, tmp_path, monkeypatch):
    sk.to_zarr(sk.ones(2), tmp_path, "a")
    dataset(OLD).to_netcdf(path := tmp_path / "old.nc")
    later = ours(-OLD).to_netcdf(path, compute=False)
    sk.to_zarr(sk.ones(2), tmp_path, "b")
    monkeypatch.setattr("skerry.integrations.writing.write_into", None)
    with pytest.raises(TypeError):
        later.compute()
    xr.testing.assert_identical(xr.load_dataset(path), dataset(OLD))


FORMATS = {
    "netcdf 4": {"engine": "netcdf4"},
    "h5netcdf": {"engine": "h5netcdf"},
    "netcdf 3": {"engine": "netcdf4", "format": "NETCDF3_64BIT"},
    "scipy": {"engine": "scipy"},
}


def dated(values, year=2020):
    times = xr.date_range(str(year), periods=len(OLD))
    return xr.Dataset({"sst": (("time", "x"), values)}, {"time": times})


def close_xarrays_files():
    """As it does by itself once it has 128 open."""
    for _ in range(len(cache := xr.backends.file_manager.FILE_CACHE)):
        cache.pop(next(iter(cache))).close()


@pytest.mark.parametrize("kind", FORMATS)
@pytest.mark.parametrize("unlimited", [[], ["time"]])
@pytest.mark.parametrize("other", [dated(-OLD), dated(OLD * np.nan, 2021)], ids=["values", "dates"])
def test_a_template_that_has_been_written_over_is_not_filled(
    mesh, tmp_path, kind, unlimited, other
):
    options = FORMATS[kind] | {"path": tmp_path / "out.nc", "unlimited_dims": unlimited}
    later = dated(sk.asarray(OLD)).to_netcdf(compute=False, **options)
    if kind in ("netcdf 4", "h5netcdf"):  # or HDF5's lock keeps the other writer out
        close_xarrays_files()
    other.to_netcdf(**options)
    with pytest.raises(sk.StoreError, match="written over"):
        later.compute()
    close_xarrays_files()
    xr.testing.assert_equal(xr.load_dataset(options["path"]), other)


@pytest.mark.parametrize("kind", FORMATS)
@pytest.mark.parametrize("packing", ["scale_factor", "add_offset", "_FillValue"])
def test_a_template_that_is_packed_otherwise_is_not_taken_for_ours(mesh, tmp_path, kind, packing):
    """Neither has any values yet, by which to tell them apart."""
    options = FORMATS[kind] | {"path": tmp_path / "out.nc", "compute": False}
    later = dated(sk.asarray(OLD)).to_netcdf(**options)
    close_xarrays_files()
    dated(dask.array.from_array(OLD)).to_netcdf(encoding={"sst": {packing: 2.0}}, **options)
    close_xarrays_files()
    with pytest.raises(sk.StoreError, match="written over"):
        later.compute()


@pytest.mark.parametrize("kind", FORMATS)
@pytest.mark.parametrize(
    "ours, theirs",
    [
        ({"units": "days since 2020-01-01"}, {"units": "days since 2021-01-01"}),
        ({"units": "days since 2020-01-01"}, {"calendar": "360_day"}),
        ({"units": "days"}, {"units": "hours"}),
        ({}, {"missing_value": 1}),
        ({}, {"_Unsigned": "true"}),
    ],
    ids=["dates", "calendar", "durations", "missing", "unsigned"],
)
def test_nor_is_one_that_is_decoded_otherwise(mesh, tmp_path, kind, ours, theirs):
    def template(to, attributes):
        data = xr.Dataset({"when": ("x", to(np.arange(4, dtype="int32")), attributes)})
        later = data.to_netcdf(tmp_path / "out.nc", compute=False, **FORMATS[kind])
        close_xarrays_files()
        return later

    later = template(sk.asarray, ours)
    template(dask.array.from_array, ours | theirs)
    with pytest.raises(sk.StoreError, match="written over"):
        later.compute()


@pytest.mark.parametrize("kind", ["netcdf 4", "netcdf 3"])
def test_a_template_may_be_given_attributes_that_leave_its_values_as_they_are(mesh, tmp_path, kind):
    options = FORMATS[kind] | {"encoding": {"sst": {"_FillValue": -999.0}}, "compute": False}
    later = dated(sk.asarray(OLD)).to_netcdf(path := tmp_path / "out.nc", **options)
    close_xarrays_files()
    with netCDF4.Dataset(path, "a") as file:
        file["sst"].setncatts({"units": "degC", "missing_value": -999.0})
    later.compute()
    xr.testing.assert_equal(xr.load_dataset(path), dated(OLD))


def test_another_engine_may_write_the_same_units_in_a_template(mesh, tmp_path):
    """h5netcdf stores text as a string, and netCDF4 as characters."""
    dates = {"time": np.arange(len(OLD)).astype("M8[D]")}
    data = xr.Dataset({"sst": (("time", "x"), OLD.reshape(len(OLD), -1))}, dates)
    ours = data.chunk(chunked_array_type="skerry")
    later = ours.to_netcdf(path := tmp_path / "out.nc", engine="h5netcdf", compute=False)
    close_xarrays_files()
    data.rename(sst="other").to_netcdf(path, mode="a", engine="netcdf4")
    later.compute()
    xr.testing.assert_equal(xr.load_dataset(path).sst, data.sst)


def test_a_second_group_is_not_filled_once_it_has_been_written_over(mesh, tmp_path):
    options = {"path": tmp_path / "out.nc", "compute": False}
    first = dated(sk.asarray(OLD)).to_netcdf(group="a", **options)
    second = dated(sk.asarray(OLD)).to_netcdf(group="b", mode="a", **options)
    close_xarrays_files()
    dated(-OLD).to_netcdf(options["path"], group="b")
    for later in first, second:
        with pytest.raises(sk.StoreError, match="written over"):
            later.compute()
    xr.testing.assert_equal(xr.load_dataset(options["path"], group="b"), dated(-OLD))


@pytest.mark.parametrize("kind", FORMATS)
@pytest.mark.parametrize("unlimited", [[], ["time"]])
@pytest.mark.parametrize("is_closed", [False, True])
def test_a_netcdf_template_may_be_added_to_before_it_is_filled(
    mesh, tmp_path, kind, unlimited, is_closed
):
    options = FORMATS[kind] | {"path": tmp_path / "out.nc"}
    later = dated(sk.asarray(OLD)).to_netcdf(compute=False, unlimited_dims=unlimited, **options)
    if is_closed:
        close_xarrays_files()
    added = dated(-OLD).rename(sst="salt")
    if kind == "scipy" and unlimited:  # xarray cannot add records with that engine
        added = xr.Dataset({"mask": ("x", [1.0, 0.0])})
    added.to_netcdf(mode="a", **options)
    later.compute()
    xr.testing.assert_identical(xr.load_dataset(options["path"]), dated(OLD).merge(added))


def test_two_delayed_writes_of_one_netcdf_variable_are_both_made(mesh, tmp_path):
    first = dated(sk.asarray(OLD)).to_netcdf(path := tmp_path / "out.nc", compute=False)
    second = dated(sk.asarray(-OLD)).to_netcdf(path, mode="a", compute=False)
    for later in first, first, second:
        later.compute()
    xr.testing.assert_equal(xr.load_dataset(path), dated(-OLD))


@pytest.mark.parametrize("kind", FORMATS)
def test_a_delayed_append_makes_a_missing_file_only_if_xarray_would(mesh, tmp_path, kind):
    options = FORMATS[kind] | {"path": tmp_path / "out.nc", "mode": "a", "compute": False}
    if kind == "scipy":
        with pytest.raises(FileNotFoundError, match=r"out\.nc"):
            dated(sk.asarray(OLD)).to_netcdf(**options)
        assert not os.listdir(tmp_path)
    else:
        dated(sk.asarray(OLD)).to_netcdf(**options).compute()
        xr.testing.assert_equal(xr.load_dataset(options["path"]), dated(OLD))


def test_a_script_ends_well_though_the_client_that_removed_its_marks_is_slow_to_finish(s3):
    """obstore's thread tells zarr's loop of an answer, and then needs the interpreter again."""
    script = """
import json, sys, time, skerry as sk
from zarr.core.sync import _get_loop
from tests.io.formats import sweep

class SlowEnd:
    def __del__(self, sleep=time.sleep):
        sleep(1.5)

def tell_and_linger(tell=_get_loop()._write_to_self):
    tell()
    if sys._getframe(1).f_back is None:
        time.sleep(0.7)

with sk.Mesh(1):
    sweep.template(sk, sweep.store_at("s3", sys.argv[1], json.loads(sys.argv[2])))
_get_loop()._write_to_self, sys.end = tell_and_linger, SlowEnd()
"""
    command = [sys.executable, "-c", script, secrets.token_hex(4), json.dumps(s3)]
    subprocess.run(command, cwd=Path(__file__).parents[3], check=True)
