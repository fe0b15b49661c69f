"""A write that returns is all there. One that fails leaves each element old or right, and no new
file that opens."""

import asyncio
import contextlib
import functools
import os
import queue
import random
import signal
import sys
import threading
import time
import urllib.request
from concurrent.futures import CancelledError, ThreadPoolExecutor

import cloudpickle
import netCDF4
import numpy as np
import obstore
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from xarray.backends.locks import CombinedLock
from zarr.storage import LocalStore

import skerry as sk
from skerry.driver.data import sinks
from skerry.integrations import writing
from skerry.io.formats.netcdf.staged_writes import staged_write_of_file
from skerry.io.formats.writing.targets import ZarrTarget
from skerry.io.formats.zarr.publish.object_tree import Objects
from skerry.io.formats.zarr.publish.staging import SyncedStore
from skerry.io.formats.zarr.publish.transaction import MetadataLast
from skerry.io.formats.zarr.publish.tree import buffer_of
from tests.io.formats.test_replacing import files
from tests.support.stores import begun

SKERRY = {"chunked_array_type": "skerry"}
MAPS = np.random.default_rng(0).uniform(10, 11, (24, 80, 90))
cloudpickle.register_pickle_by_value(sys.modules[__name__])  # workers lack `tests`


def dataset(maps=MAPS, start=0):
    times = {"time": np.arange(start, start + len(maps))}
    return xr.Dataset({"sst": (("time", "y", "x"), maps)}, times)


def archive(path, maps=MAPS, **options):
    dataset(maps).to_zarr(path, encoding={"sst": {"chunks": (2, *maps.shape[1:])}}, **options)
    return path


@pytest.fixture
def damaged(mesh, tmp_path):
    """One chunk of twelve cannot be read, so only one rank meets the error."""
    (archive(tmp_path / "in") / "sst/c/3/0/0").write_bytes(b"junk")
    return xr.open_zarr(tmp_path / "in", **SKERRY).drop_encoding()


@pytest.mark.parametrize(
    "analysis",
    [
        lambda ds: ds + 273.15,
        lambda ds: ds - ds.mean("time"),
        lambda ds: ds.roll(time=11) + 1,
        lambda ds: ds.cumsum("time").assign_coords(time=ds.time),
    ],
)
def test_what_stands_in_for_an_error_never_reaches_a_file(damaged, tmp_path, analysis):
    target = archive(tmp_path / "out", np.full_like(MAPS, -1))
    with pytest.raises(sk.StoreError, match="cannot be read"):
        analysis(damaged).to_zarr(target, mode="r+")
    written = zarr.open_array(target / "sst")[...]
    assert ((written == -1) | np.isclose(written, analysis(dataset()).sst)).all()
    assert not list(target.rglob(".skerry*"))


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("tree", [False, True])
def test_half_of_a_new_zarr_does_not_open(damaged, tmp_path, version, tree):
    def write(ds):
        data = xr.DataTree.from_dict({"a/b": ds}) if tree else ds
        data.to_zarr(tmp_path / "out", zarr_format=version)

    with pytest.raises(sk.StoreError):
        write(damaged)
    assert not files(tmp_path / "out")
    write(dataset().chunk(time=5, **SKERRY))
    opened = xr.open_zarr(tmp_path / "out", "a/b" if tree else None, consolidated=True, chunks=None)
    xr.testing.assert_identical(opened, dataset())


@pytest.mark.parametrize("version", [2, 3])
def test_a_failed_append_leaves_the_old_length(damaged, tmp_path, version):
    target = archive(tmp_path / "out", MAPS[:6], zarr_format=version)
    with pytest.raises(sk.StoreError):
        damaged.assign_coords(time=damaged.time + 6).to_zarr(target, append_dim="time")
    with pytest.raises(sk.StoreError):
        damaged.isel(time=slice(2, 8)).drop_vars("time").rename(sst="v").to_zarr(target, mode="a")
    for consolidated in (True, False):
        opened = xr.open_zarr(target, consolidated=consolidated, chunks=None)
        xr.testing.assert_identical(opened, dataset(MAPS[:6]))
    dataset(MAPS[6:], 6).chunk(**SKERRY).to_zarr(target, append_dim="time")
    xr.testing.assert_identical(xr.open_zarr(target, consolidated=True, chunks=None), dataset())


@pytest.mark.parametrize("versions", [(2, 2), (3, 3), (2, 3)])
@pytest.mark.parametrize("group", [None, "g", "g/h"])
def test_a_store_is_replaced_whole_or_not_at_all(damaged, tmp_path, versions, group):
    options = {"group": group, "zarr_format": versions[0 if group else 1], "mode": "w"}
    for name in ("ours", "theirs"):
        dataset().rename(sst="old").to_zarr(tmp_path / name, group=group, zarr_format=versions[0])
    before = files(tmp_path / "ours")
    with pytest.raises(sk.StoreError):
        damaged.to_zarr(tmp_path / "ours", **options)
    assert files(tmp_path / "ours") == before
    encoding = {"sst": {"chunks": (5, 80, 90)}}
    written = dataset().chunk(**SKERRY).to_zarr(tmp_path / "ours", encoding=encoding, **options)
    dataset().to_zarr(tmp_path / "theirs", encoding=encoding, **options)
    assert files(tmp_path / "ours").keys() == files(tmp_path / "theirs").keys()
    assert set(written.get_variables()) == {"sst", "time"}
    for consolidated in (True, False):
        opened = xr.open_zarr(tmp_path / "ours", group, consolidated=consolidated, chunks=None)
        xr.testing.assert_identical(opened, dataset())


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("group", [None, "g"])
def test_a_plain_array_is_replaced_by_a_dataset(damaged, tmp_path, version, group):
    zarr.create_array(target := tmp_path / "out", name=group, data=MAPS, zarr_format=version)
    before = files(target)
    with pytest.raises(sk.StoreError):
        damaged.to_zarr(target, group=group, mode="w")
    assert files(target) == before
    dataset().chunk(**SKERRY).to_zarr(target, group=group, mode="w")
    xr.testing.assert_identical(xr.open_zarr(target, group, chunks=None), dataset())


def test_two_groups_of_one_netcdf_file_are_saved_together(mesh, tmp_path):
    parts = {"a": dataset(), "b": dataset(-MAPS)}
    ours = [ds.chunk(**SKERRY) for ds in parts.values()]
    xr.save_mfdataset(ours, [tmp_path / "a.nc"] * 2, mode="a", groups=list(parts))
    for group, ds in parts.items():
        xr.testing.assert_identical(xr.load_dataset(tmp_path / "a.nc", group=group), ds)


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
def test_so_are_two_datasets_of_one_netcdf_3_file(mesh, tmp_path, engine):
    path, options = tmp_path / "a.nc", {"engine": engine, "format": "NETCDF3_64BIT"}
    old, *new = (xr.Dataset({x: ("t", np.arange(9000.0) + ord(x))}) for x in "abc")
    old.to_netcdf(path, **options)
    xr.save_mfdataset([x.chunk(**SKERRY) for x in new], [path] * 2, mode="a", **options)
    xr.testing.assert_identical(xr.load_dataset(path), xr.merge([old, *new]))


def test_one_dataset_does_not_replace_another_of_the_same_call(mesh, tmp_path):
    dataset().to_netcdf(path := tmp_path / "a.nc")
    ours = [dataset(k * MAPS).chunk(**SKERRY) for k in (2, 3)]
    with pytest.raises(ValueError, match="named twice"):
        xr.save_mfdataset(ours, [path] * 2, format="NETCDF3_64BIT")
    xr.testing.assert_identical(xr.load_dataset(path), dataset())
    assert os.listdir(tmp_path) == ["a.nc"]


def test_nor_does_one_template_by_another_name(mesh, tmp_path):
    (link := tmp_path / "link").symlink_to(tmp_path)
    ours = [dataset(k * MAPS).chunk(**SKERRY) for k in (2, 3)]
    with pytest.raises(ValueError, match="named twice"):
        xr.save_mfdataset(ours, [tmp_path / "a.nc", link / "a.nc"], compute=False)
    assert os.listdir(tmp_path) == ["link"]


def test_a_tree_is_replaced_but_not_what_its_links_lead_to(damaged, tmp_path):
    target, kept = archive(tmp_path / "out"), archive(tmp_path / "kept")
    (target / "link").symlink_to(kept)
    before = files(kept), files(target)
    with pytest.raises(sk.StoreError):
        xr.DataTree.from_dict({"a/b": damaged}).to_zarr(target, mode="w")
    assert (files(kept), files(target)) == before
    xr.DataTree.from_dict({"a/b": dataset().chunk(**SKERRY)}).to_zarr(target, mode="w")
    assert files(kept) == before[0]
    assert sorted(os.listdir(target)) == ["a", "zarr.json"]
    xr.testing.assert_identical(xr.open_zarr(target, "a/b", consolidated=True), dataset())


def test_a_failure_while_swapping_objects_leaves_no_blanks_to_be_read(mesh, s3, monkeypatch):
    config = {name.lower(): value for name, value in s3.items()}
    options = {"prefix": "swapping", "config": config, "client_options": {"allow_http": True}}
    target = zarr.storage.ObjectStore(obstore.store.S3Store("ocean", **options))
    archive(target, -MAPS, group="g", mode="w")
    copy = Objects._copy
    monkeypatch.setattr(Objects, "_copy", lambda *x: None if "/c/" in x[1] else copy(*x))
    with pytest.raises(sk.StoreError, match="is whole at") as error:
        dataset().chunk(**SKERRY).to_zarr(target, group="g", mode="w")
    with pytest.raises((KeyError, FileNotFoundError)):
        xr.open_zarr(target, group="g", chunks=None)
    staged_write = "g/" + str(error.value).rpartition("/")[2]
    assert staged_write.startswith("g/skerry-new-")  # and not named as litter
    found = xr.open_zarr(target, group=staged_write, consolidated=False, chunks=None)
    xr.testing.assert_identical(found, dataset())
    with pytest.raises(sk.StoreError, match="there is a copy in"):
        dataset().chunk(**SKERRY).to_zarr(target, group="g", mode="a")
    monkeypatch.undo()
    dataset().chunk(**SKERRY).to_zarr(target, group="g", mode="w")
    xr.testing.assert_identical(xr.open_zarr(target, group="g", chunks=None), dataset())
    assert not [key for page in target.store.list() for key in page if "skerry" in key["path"]]


def test_a_replaced_group_takes_its_stores_format_and_leaves_no_draft_listed(mesh, tmp_path):
    target = archive(tmp_path / "out", -MAPS, group="g", zarr_format=2)
    dataset().chunk(**SKERRY).to_zarr(target, group="g", mode="w", consolidated=False)
    tree = xr.open_datatree(target, engine="zarr", consolidated=True)
    assert tree.groups == ("/", "/g")
    xr.testing.assert_identical(tree["g"].to_dataset(), dataset())


def test_a_draft_that_another_writer_cleared_away_is_not_swapped_in(mesh, tmp_path, monkeypatch):
    target, commit = archive(tmp_path / "out"), MetadataLast.commit

    def overtaken(store, prefix):
        monkeypatch.undo()
        dataset(-MAPS).chunk(**SKERRY).to_zarr(target, mode="w")
        commit(store, prefix)

    monkeypatch.setattr(MetadataLast, "commit", overtaken)
    with pytest.raises(sk.StoreError, match="another program"):
        dataset(2 * MAPS).chunk(**SKERRY).to_zarr(target, mode="w")
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(-MAPS))
    assert not list(target.rglob(".skerry*"))


@contextlib.contextmanager
def overlapping(monkeypatch):
    """`start(ds, ...)` writes the chunks of `ds`, and gives a function that lets its write end."""
    write_into, turns, wrote = writing.write_into, [], threading.Semaphore(0)

    def held_up(*arguments):
        turn = turns[-1]
        write_into(*arguments)
        wrote.release()
        if error := turn.get():
            raise error

    def start(ds, *arguments, **options):
        turns.append(turn := queue.SimpleQueue())
        write = threads.submit(ds.chunk(time=2, **SKERRY).to_zarr, *arguments, **options)
        assert wrote.acquire(timeout=120)
        return lambda error=None: turn.put(error) or write.exception()

    monkeypatch.setattr(writing, "write_into", held_up)
    with ThreadPoolExecutor(2) as threads:
        try:
            yield start
        finally:
            monkeypatch.undo()
            for turn in turns:
                turn.put(None)


@pytest.mark.parametrize("version", [2, 3])
def test_of_two_appends_at_once_one_is_whole_and_one_refused(mesh, tmp_path, monkeypatch, version):
    target = archive(tmp_path / "out", MAPS[:6], zarr_format=version)
    with overlapping(monkeypatch) as start:
        ends = [start(dataset(MAPS[k:][:6], k), target, append_dim="time") for k in (6, 12)]
        assert ends[0]() is None
        assert "another program" in str(ends[1]())
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(MAPS[:12]))
    assert not list(target.rglob(".skerry*"))


@pytest.mark.parametrize("mode", ["a", "w"])
def test_a_write_that_was_overtaken_says_so(mesh, tmp_path, monkeypatch, mode):
    with overlapping(monkeypatch) as start:
        first, second = (start(dataset(x), tmp_path / "out", mode=mode) for x in (-MAPS, MAPS))
        assert second() is None
        assert "another program" in str(first())
    xr.testing.assert_identical(xr.open_zarr(tmp_path / "out", chunks=None), dataset())


@pytest.mark.parametrize("name", ["sst", "other"])
def test_a_write_that_gives_up_takes_nothing_from_another(mesh, tmp_path, monkeypatch, name):
    with overlapping(monkeypatch) as start:
        first = start(dataset().rename(sst=name), tmp_path / "out", mode="a")
        second = start(dataset(), tmp_path / "out", mode="a")
        assert isinstance(first(KeyboardInterrupt), KeyboardInterrupt)
        assert second() is None
    xr.testing.assert_identical(xr.open_zarr(tmp_path / "out", chunks=None), dataset())
    assert sorted(os.listdir(tmp_path / "out")) == ["sst", "time", "zarr.json"]


def test_two_jobs_may_add_their_own_variables_at_once(mesh, tmp_path, monkeypatch):
    both = dataset().assign(other=-dataset().sst, source="buoys")
    with overlapping(monkeypatch) as start:
        ends = [
            start(both.drop_vars(name), tmp_path / "out", mode="a") for name in ("sst", "other")
        ]
        assert [end() for end in ends] == [None, None]
    xr.testing.assert_identical(xr.open_zarr(tmp_path / "out", chunks=None), both)
    assert not list(tmp_path.rglob(".skerry*"))


def test_nothing_that_zarr_was_still_writing_outlasts_an_interrupt(tmp_path):
    began = threading.Event()

    class Slow(LocalStore):
        async def set(self, key, value):
            if "/c/" in key:
                began.set()
                await asyncio.sleep(0.2)
            await super().set(key, value)

    store = MetadataLast(Slow(tmp_path))
    interrupted = contextlib.suppress(KeyboardInterrupt)
    with ThreadPoolExecutor(1) as thread, interrupted, store.abandoned_on_error():
        array = zarr.create_array(store, name="sst", shape=MAPS.shape, dtype=MAPS.dtype)
        thread.submit(store.stage(array, tuple(map(range, MAPS.shape))).__setitem__, ..., MAPS)
        began.wait()
        raise KeyboardInterrupt
    assert not files(tmp_path)


class Interrupting(LocalStore):
    """A worker presses Ctrl-C just as it begins on a chunk, and is slow to finish that."""

    driver = os.getpid()

    async def set(self, key, value):
        if os.getpid() != self.driver and key.startswith("sst/") and key.endswith("c/0/0/0"):
            os.kill(self.driver, signal.SIGINT)
            await asyncio.sleep(0.5)
        await super().set(key, value)


def test_no_worker_is_still_writing_once_an_interrupt_is_raised(mesh, tmp_path):
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            dataset().chunk(time=2, **SKERRY).to_zarr(Interrupting(tmp_path / "out"))
    finally:
        signal.signal(signal.SIGINT, earlier)
    mesh.wait()
    assert not files(tmp_path / "out")


class FailingAtOnce(LocalStore):
    """The first chunk is refused while the others are on their way."""

    async def set(self, key, value):
        if key == "a/c/0/0":
            raise OSError("the disk is full")
        await asyncio.sleep(0.3)
        await super().set(key, value)


def test_no_chunk_is_still_on_its_way_once_a_write_has_failed(tmp_path):
    zarr.create_array(tmp_path, name="a", shape=(6, 8), chunks=(2, 2), dtype="i8", compressors=None)
    target = ZarrTarget(zarr.open_array(FailingAtOnce(tmp_path), path="a"))
    with pytest.raises(OSError, match="full"):
        target.write((slice(0, 6, 1), slice(1, 8, 2)), np.ones((6, 4), "i8"))
    written = files(tmp_path)
    time.sleep(1)
    assert files(tmp_path) == written


def test_an_append_does_not_hide_one_that_xarray_made_meanwhile(mesh, tmp_path, monkeypatch):
    target = archive(tmp_path / "out", MAPS[:6])
    with overlapping(monkeypatch) as start:
        end = start(dataset(MAPS[12:14], 12), target, append_dim="time")
        dataset(MAPS[6:12], 6).to_zarr(target, append_dim="time")
        assert "another program" in str(end())
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(MAPS[:12]))


def test_a_new_array_whose_group_was_replaced_meanwhile_does_not_open(mesh, tmp_path, monkeypatch):
    target, write = archive(tmp_path / "out"), sinks.write

    def overtaken(*jobs):
        write(*jobs)
        dataset().to_zarr(target, mode="w")

    monkeypatch.setattr(sinks, "write", overtaken)
    with pytest.raises(sk.StoreError, match="another program"):
        sk.to_zarr(sk.ones(9), target, "extra")
    assert "extra" not in zarr.open_group(target, use_consolidated=False)


@pytest.mark.filterwarnings("error:Object at")
def test_a_store_with_dates_is_replaced(mesh, tmp_path):
    ds = xr.Dataset({"onset": ("x", np.arange(9).astype("M8[D]").astype("M8[ns]"))})
    for part in (ds, ds.isel(x=slice(4))):
        part.chunk(3, **SKERRY).to_zarr(tmp_path / "out", mode="w")
        xr.testing.assert_identical(xr.open_zarr(tmp_path / "out", chunks=None), part)


def test_a_write_after_unify_chunks_is_not_lost(mesh):
    ds = dataset().chunk(time=5, **SKERRY).assign(other=dataset().sst.chunk(time=7, **SKERRY))
    elements = ds.unify_chunks().sst.values
    with pytest.raises(ValueError, match="read-only"):
        elements[0] = 1
    ds.unify_chunks().sst[0] = 1
    assert (ds.sst[0] == 1).all()
    assert ds.sst.chunks[0][:2] == (5, 5)


def test_an_append_to_netcdf_discards_nobody_elses(tmp_path):
    (path := tmp_path / "a.nc").write_text("old")
    with (
        pytest.raises(sk.StoreError, match="another program"),
        staged_write_of_file(path, copy=True),
    ):
        path.write_text("old, theirs")
    assert files(tmp_path) == {"a.nc": b"old, theirs"}


def test_netcdf_is_written_from_a_folder_that_has_been_deleted(mesh, tmp_path, monkeypatch):
    (gone := tmp_path / "gone").mkdir()
    monkeypatch.chdir(gone)
    gone.rmdir()
    dataset(sk.asarray(MAPS)).to_netcdf(tmp_path / "a.nc")
    assert_array_equal(xr.load_dataset(tmp_path / "a.nc").sst, MAPS)


def test_a_chunk_whose_write_is_cancelled_lands_in_no_other_folder(tmp_path, monkeypatch):
    """Its thread goes on, with a path that holds the number of a descriptor."""
    (staged_write := tmp_path / "draft").mkdir()
    began, may_go_on, ended = (threading.Event() for _ in range(3))
    put, opened = zarr.storage._local._put, []

    def slow_put(*args, **kwargs):
        began.set()
        may_go_on.wait()
        try:
            return put(*args, **kwargs)
        finally:
            ended.set()

    async def cancel_a_write():
        store = SyncedStore(LocalStore(tmp_path), "draft")
        write = asyncio.ensure_future(store.set("draft/0.0", buffer_of(b"new")))
        await asyncio.to_thread(began.wait)
        write.cancel()
        await asyncio.wait([write])
        opened.extend(os.open(tmp_path, os.O_DIRECTORY) for _ in range(16))
        may_go_on.set()
        await asyncio.to_thread(ended.wait)
        await asyncio.to_thread(store.abandon)

    monkeypatch.setattr(zarr.storage._local, "_put", slow_put)
    asyncio.run(cancel_a_write())
    for descriptor in opened:
        os.close(descriptor)
    assert list(tmp_path.rglob("0.0")) == [staged_write / "0.0"]


def test_no_chunk_lands_elsewhere_when_its_neighbour_fails(tmp_path, monkeypatch):
    """A worker's block has several chunks. The disk refuses one while another is on its way, and
    the rest are cancelled, as zarr 3.5 does. The next folder that is opened is the array's own."""
    options = {"shape": (2,), "chunks": (1,), "dtype": "i8", "zarr_format": 2}
    zarr.create_array(tmp_path, **options)[...] = 7
    attempt = MetadataLast(LocalStore(tmp_path))
    staged = attempt.stage(zarr.open_array(tmp_path, mode="r+"), (range(2),))
    began, may_go_on, ended = (threading.Event() for _ in range(3))
    put = zarr.storage._local._put

    def faulty_put(path, *args, **kwargs):
        if path.name == "0":
            began.wait()
            raise OSError("the disk is full")
        began.set()
        may_go_on.wait()
        try:
            return put(path, *args, **kwargs)
        finally:
            ended.set()

    async def write_block():
        async with asyncio.TaskGroup() as chunks:
            for k in range(2):
                chunks.create_task(staged._async_array.setitem(slice(k, k + 1), 1))

    monkeypatch.setattr(zarr.storage._local, "_put", faulty_put)
    with (
        contextlib.ExitStack() as stack,
        pytest.raises(ExceptionGroup),
        attempt.abandoned_on_error(),
    ):
        try:
            zarr.core.sync.sync(write_block())
        finally:
            for _ in range(16):
                stack.callback(os.close, os.open(tmp_path, os.O_DIRECTORY))
            may_go_on.set()
            assert ended.wait(60)
    assert zarr.open_array(tmp_path)[...].tolist() == [7, 7]
    assert not list(tmp_path.rglob("*skerry*"))


def test_object_stores_through_xarray(damaged, s3):
    """In a bucket of its own, or the other tests' stores would lie within its group."""
    made = urllib.request.Request(f"{s3['AWS_ENDPOINT_URL']}/grouped", method="PUT")
    urllib.request.urlopen(made).close()
    config = {name.lower(): value for name, value in s3.items()}
    bucket = obstore.store.S3Store("grouped", config=config, client_options={"allow_http": True})
    store, where = zarr.storage.ObjectStore(bucket), {"group": "failed-writes"}
    dataset().isel(time=slice(6)).chunk(time=2, **SKERRY).to_zarr(store, mode="a", **where)
    with pytest.raises(sk.StoreError):
        damaged.to_zarr(store, append_dim="time", **where)
    xr.testing.assert_identical(xr.open_zarr(store, chunks=None, **where), dataset(MAPS[:6]))
    with pytest.raises(ValueError, match="would delete"):
        xr.open_zarr(store, **where, **SKERRY).to_zarr(store, mode="w", **where)
    with pytest.raises(sk.StoreError):
        damaged.to_zarr(store, mode="w", **where)
    xr.testing.assert_identical(xr.open_zarr(store, chunks=None, **where), dataset(MAPS[:6]))
    dataset().chunk(**SKERRY).to_zarr(store, mode="w", **where)
    xr.testing.assert_identical(xr.open_zarr(store, chunks=None, **where), dataset())


def test_a_template_opens_before_it_is_filled(mesh, tmp_path):
    ds = dataset().chunk(time=2, **SKERRY)
    ds.to_zarr(tmp_path / "out", compute=False)
    ds.isel(time=slice(2, 6)).to_zarr(tmp_path / "out", region="auto")
    written = xr.open_zarr(tmp_path / "out", chunks=None).sst
    assert_array_equal(written[2:6], MAPS[2:6])
    assert written[6:].isnull().all()


def test_a_failed_netcdf_leaves_no_file_or_the_old_one(damaged, tmp_path):
    (folder := tmp_path / "out").mkdir()
    dataset(-MAPS).rename(sst="old").to_netcdf(folder / "old.nc")
    (folder / "old.nc").chmod(0o640)
    before = files(folder)
    for write in (
        lambda: damaged.to_netcdf(folder / "new.nc"),
        lambda: damaged.sst.to_netcdf(folder / "old.nc"),
        lambda: damaged.to_netcdf(folder / "old.nc", mode="a"),
        lambda: xr.DataTree.from_dict({"a": damaged}).to_netcdf(folder / "new.nc"),
        lambda: xr.save_mfdataset([damaged, damaged], [folder / "a.nc", folder / "b.nc"]),
    ):
        with pytest.raises(sk.StoreError):
            write()
        assert files(folder) == before
    dataset().chunk(**SKERRY).to_netcdf(folder / "old.nc", mode="a")
    xr.testing.assert_equal(
        xr.load_dataset(folder / "old.nc"), dataset().assign(old=-dataset().sst)
    )
    assert os.listdir(folder) == ["old.nc"]
    assert (folder / "old.nc").stat().st_mode & 0o777 == 0o640


class Private(LocalStore):
    """Like /tmp on a cluster, it is another folder for every process but the one that made it."""

    def __reduce__(self):
        return LocalStore, (self.root.with_name("elsewhere"),)


def test_a_folder_that_the_workers_do_not_share_is_refused(mesh, tmp_path):
    (tmp_path / "elsewhere").mkdir()
    with pytest.raises(sk.StoreError, match="not the same place"):
        sk.to_zarr(sk.ones((9, 9)), Private(tmp_path / "a"))
    with pytest.raises(sk.StoreError, match="not the same place"):
        dataset().chunk(**SKERRY).to_zarr(Private(tmp_path / "b"))
    assert not list(tmp_path.rglob("zarr.json"))
    assert not files(tmp_path / "elsewhere")
    sk.to_zarr(sk.ones((9, 9)), tmp_path / "a", overwrite=True)
    assert not list(tmp_path.rglob(".skerry*"))


def test_a_target_may_be_its_own_source(mesh, tmp_path):
    both = dataset().assign(other=-dataset().sst)
    both.to_zarr(tmp_path / "a")
    ds = xr.open_zarr(tmp_path / "a", **SKERRY)
    with pytest.raises(ValueError, match="would delete"):
        (ds + 1).to_zarr(tmp_path / "a", mode="w")
    ds.assign(sst=ds.other, other=ds.sst[::-1].variable).to_zarr(tmp_path / "a", mode="r+")
    written = xr.open_zarr(tmp_path / "a", chunks=None)
    assert_array_equal(written.sst, -MAPS)
    assert_array_equal(written.other, MAPS[::-1])


def test_two_regions_may_share_a_chunk(mesh, tmp_path):
    x = sk.open_zarr(archive(tmp_path / "in"), "sst")
    for turn in range(5):
        target = zarr.create_array(
            tmp_path / str(turn), shape=x.shape, chunks=(12, 80, 90), dtype=float
        )
        writing.store([x[:7], x[7:]], [target] * 2, regions=[(slice(7),), (slice(7, None),)])
        assert_array_equal(target[...], MAPS)


@pytest.mark.parametrize("by_workers", [False, True])
@pytest.mark.parametrize("side", [slice(None, None, 2), slice(6, 2, -1), slice(7, None, -2)])
def test_a_region_is_filled_as_numpy_fills_it(mesh, tmp_path, side, by_workers):
    expected = np.zeros(8)
    target = zarr.create_array(tmp_path, data=expected, chunks=(3,)) if by_workers else np.zeros(8)
    with pytest.raises(ValueError, match="does not fit"):
        writing.store(sk.ones(5), target, regions=(side,))
    writing.store(sk.arange(1.0, 5), target, regions=(side,))
    expected[side] = np.arange(1, 5)
    assert_array_equal(target[...], expected)


def test_overwrite_deletes_no_other_file(mesh, tmp_path):
    (tmp_path / "readings/2020").mkdir(parents=True)
    (tmp_path / "readings/2020/01").write_text("these have the names of chunks")
    sk.to_zarr(sk.ones(3), tmp_path / "array")
    (tmp_path / "array/README").write_text("about this array")
    before = files(tmp_path)
    for name in ("readings", "array"):
        with pytest.raises(FileExistsError, match="something other"):
            sk.to_zarr(sk.zeros(3), tmp_path / name, overwrite=True)
    assert files(tmp_path) == before


def test_a_saved_array_is_not_written_over(tmp_path):
    with sk.Mesh(1, store=begun(tmp_path.as_uri())):
        sk.save(sk.ones(3), "kept")
        with pytest.raises(ValueError, match="never changes"):
            sk.to_zarr(sk.zeros(3), tmp_path / "kept", "data", overwrite=True)
        assert sk.load("kept").sum() == 3


@pytest.mark.parametrize("rounding", [{"least_significant_digit": 1}, {"significant_digits": 2}])
def test_netcdf_rounds_as_it_says(mesh, tmp_path, rounding):
    for name, ds in {"ours": dataset().chunk(**SKERRY), "theirs": dataset()}.items():
        ds.to_netcdf(tmp_path / f"{name}.nc", encoding={"sst": rounding})
    with netCDF4.Dataset(tmp_path / "ours.nc") as a, netCDF4.Dataset(tmp_path / "theirs.nc") as b:
        assert_array_equal(a["sst"][...], b["sst"][...])


def test_complex_netcdf_is_read(mesh, tmp_path):
    (ds := dataset(MAPS * 1j)).to_netcdf(tmp_path / "a.nc", auto_complex=True)
    opened = xr.open_dataset(tmp_path / "a.nc", auto_complex=True, chunks={}, **SKERRY)
    xr.testing.assert_equal(opened.compute(), ds)


def test_a_swap_that_keeps_sizes_and_times_is_noticed(mesh, tmp_path):
    def unpack(data):
        zarr.create_array(tmp_path / "a", data=data, compressors=None, overwrite=True)
        for path in (tmp_path / "a").rglob("*"):
            os.utime(path, (1e9, 1e9))

    unpack(MAPS)
    x = sk.open_zarr(tmp_path / "a")
    mesh.wait()
    unpack(MAPS + 1)
    with pytest.raises(sk.StoreError, match="has changed"):
        x.to_numpy()


@pytest.mark.parametrize("harm", ["cancel", "kill"])
def test_harm_at_any_moment_of_a_write(tmp_path, harm, thorough):
    """An anomaly mixes every rank's data, so any rank's blanks would spoil all of it."""
    rng, maps = random.Random(0), np.tile(MAPS, (2, 3, 3))
    source, expected = archive(tmp_path / "in", maps), maps - maps.mean(axis=0)
    with sk.Mesh((2, 2), machines=2, on_failure="recover") as mesh:

        def write(target):
            x = sk.open_zarr(source, "sst")
            writing.store(x - x.mean(axis=0), target)

        def fresh():
            options = {"chunks": (4, 80, 90), "overwrite": True}
            return zarr.create_array(tmp_path / "out", data=np.full_like(maps, -9), **options)

        write(fresh())
        target, began = fresh(), time.monotonic()
        write(target)
        seconds = time.monotonic() - began
        for _ in range(40 if thorough else 8 if harm == "cancel" else 2):
            target, victim, has_returned = fresh(), rng.choice(mesh.workers).pid, False
            strike = mesh.cancel if harm == "cancel" else functools.partial(os.kill, victim, 9)
            (timer := threading.Timer(rng.uniform(0, seconds), strike)).start()
            with contextlib.suppress(CancelledError, sk.MeshError):
                write(target)
                has_returned = True
            timer.join()
            mesh.recover()
            mesh.wait()
            is_right = np.isclose(written := target[...], expected)
            assert (is_right if has_returned else is_right | (written == -9)).all()


def test_ctrl_c_as_xarray_lets_go_of_its_lock_does_not_hang(tmp_path):
    """It is sent from within the release of the lock, which NumPy's arrays would not survive."""
    release, sent = CombinedLock.__exit__.__code__, []

    def interrupt(frame, *_):
        if frame.f_code is release and not sent:
            sent.append(True)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            time.sleep(0.1)

    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    with sk.Mesh(2):
        dataset = xr.Dataset({"a": (("y", "x"), sk.ones((50, 50)))})
        try:
            with pytest.raises(KeyboardInterrupt):
                sys.settrace(interrupt)
                threading.settrace(interrupt)
                dataset.to_netcdf(tmp_path / "first.nc", engine="netcdf4")
                time.sleep(30)  # the signal may come only once all has been written
        finally:
            sys.settrace(None)
            threading.settrace(None)
            signal.signal(signal.SIGINT, earlier)
        dataset.to_netcdf(tmp_path / "second.nc", engine="netcdf4")


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize("many", [False, True])
def test_a_delayed_netcdf_that_fails_brings_the_old_file_back(damaged, tmp_path, engine, many):
    def delayed(ds):
        if many:
            return xr.save_mfdataset([ds], [folder / "a.nc"], engine=engine, compute=False)
        return ds.to_netcdf(folder / "a.nc", engine=engine, compute=False)

    (folder := tmp_path / "out").mkdir()
    dataset(-MAPS).to_netcdf(folder / "a.nc", engine=engine)
    (folder / "a.nc").chmod(0o600)
    before, failing = files(folder), delayed(damaged)
    for complaint in "cannot be read", "has been replaced":
        with pytest.raises(sk.StoreError, match=complaint):
            failing.compute()
        assert files(folder) == before
    delayed(dataset().chunk(**SKERRY)).compute()
    xr.testing.assert_equal(xr.load_dataset(folder / "a.nc", engine=engine), dataset())
    assert os.listdir(folder) == ["a.nc"]
    assert (folder / "a.nc").stat().st_mode & 0o777 == 0o600
