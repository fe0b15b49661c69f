"""Each kind of write is cut off, or fails, at each step of publishing. Then the store is read
without Skerry, and written again."""

import contextlib
import errno
import fcntl
import itertools
import os
import pickle
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import obstore
import pytest
import xarray as xr
import zarr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.implementations.local import LocalFileSystem
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.writing.targets import ZarrTarget
from skerry.io.formats.zarr.publish import disk_tree, object_tree, trees
from skerry.io.formats.zarr.publish.exchanging import Lobby
from skerry.io.formats.zarr.publish.leases import LEASES
from skerry.io.formats.zarr.publish.transaction import MetadataLast
from tests.io.formats.test_failed_writes import SKERRY, overlapping
from tests.io.formats.test_replacing import files

pytestmark = pytest.mark.filterwarnings("ignore:Object at", "ignore:Consolidated metadata")
OLD = np.arange(1.0, 11).reshape(5, 2)


def dataset(values, start=0):
    variables = {"sst": (("time", "x"), values), "salt": (("time", "x"), -values)}
    return xr.Dataset(variables, {"time": np.arange(start, start + len(values))})


def archive(path, version=3, **options):
    encoding = {name: {"chunks": (2, 2)} for name in ("sst", "salt")}
    dataset(OLD).to_zarr(path, encoding=encoding, zarr_format=version, **options)
    return path


def ours(values, start=0):
    return dataset(values, start).chunk(time=2, **SKERRY)


def flip(path):
    ds = xr.open_zarr(path, **SKERRY).drop_vars("time")
    ds.isel(time=slice(None, None, -1)).to_zarr(path, mode="r+")


LONGER = np.concatenate([OLD, OLD + 10])
# Each kind's write, and the values that `sst` has after it.
KINDS = {
    "replace": (lambda path: ours(OLD + 10).to_zarr(path, mode="w"), OLD + 10),
    "array": (
        lambda path: sk.to_zarr(sk.asarray(OLD + 10), path / "sst", chunks=(2, 2), overwrite=True),
        OLD + 10,
    ),
    "append": (lambda path: ours(OLD + 10, 5).to_zarr(path, append_dim="time"), LONGER),
    "in place": (flip, OLD[::-1]),
}


@pytest.fixture(params=[*KINDS, "replace, exchanged", "array, exchanged"])
def kind(request):
    kind, _, is_exchanged = request.param.partition(", ")
    if not is_exchanged:
        request.getfixturevalue("without_exchange")
    return kind


def least_steps(request):
    """An exchange has fewer: one at which the old store is whole, and one at which the new is."""
    return 2 if "exchanged" in request.node.name else 5


@contextlib.contextmanager
def before_each_step(monkeypatch, act):
    """A step is a change to a name that is not within a staged write. Around an exchange, so is a
    sync."""
    busy = threading.RLock()

    def watched(function):
        def call(*names, **options):
            folder = options.get("dst_dir_fd", options.get("dir_fd"))
            where = "" if folder is None else os.readlink(f"/proc/self/fd/{folder}")
            if folder is not None and folders.OURS not in where:
                with busy:
                    act()
            return function(*names, **options)

        return call

    def preceded(function):
        return lambda *arguments: act() or function(*arguments)

    with monkeypatch.context() as patch:
        for name in "rename", "replace", "unlink", "rmdir":
            patch.setattr(os, name, watched(getattr(os, name)))
        for name in "admit", "exchange", "sync":
            patch.setattr(Lobby, name, preceded(getattr(Lobby, name)))
        yield


def readings(path):
    """`sst` as it is read with and without consolidated metadata, if it opens."""
    for read in (
        lambda: zarr.open_array(path / "sst", mode="r"),
        lambda: zarr.open_consolidated(path, mode="r")["sst"],
    ):
        with contextlib.suppress(FileNotFoundError, KeyError, ValueError):
            yield read()[...]


def check_is_old_or_right(path, kind):
    right = KINDS[kind][1]
    for found in readings(path):
        if kind == "in place":
            assert ((found == OLD) | (found == right)).all()
        else:
            assert np.array_equal(found, OLD) or np.array_equal(found, right)


def delete_litter(path):
    for litter in sorted(path.rglob(".skerry-*"), reverse=True):
        shutil.rmtree(litter) if litter.is_dir() else litter.unlink()


def finish_by_hand(path):
    """As the error, and the page on data, tell the user to."""
    for whole in path.glob("*/skerry-new-*/whole"):
        shutil.copytree(whole.with_name("chunks"), whole.parents[1], dirs_exist_ok=True)
        shutil.rmtree(whole.parent)


@pytest.mark.parametrize("version", [2, 3])
def test_a_driver_that_dies_at_any_step_loses_nothing(
    mesh, tmp_path, monkeypatch, request, kind, version
):
    """A copy of the store as it is before a step is what a kill at that moment would leave."""
    (write, right), target, states = KINDS[kind], archive(tmp_path / "out", version), {}

    def copy():
        if (
            state := str(sorted(x for x in files(target).items() if ".sk" not in x[0]))
        ) not in states:
            states[state] = shutil.copytree(target, tmp_path / str(len(states)))

    with before_each_step(monkeypatch, copy):
        write(target)
    assert len(states) >= least_steps(request)
    assert [np.array_equal(found, right) for found in readings(target)] == [True, True]
    assert not list(target.rglob("*skerry*"))
    for left in states.values():
        delete_litter(left)
        check_is_old_or_right(left, kind)
        if kind == "in place":
            finish_by_hand(left)
        # The next write, of whatever kind, finds a whole store.
        with pytest.raises(FileExistsError):
            sk.to_zarr(sk.ones(1), left, "sst")
        xr.Dataset({"more": ("y", sk.ones(3))}).to_zarr(left, mode="a")
        found = list(readings(left))
        assert len(found) == 2
        assert any(all(np.array_equal(x, whole) for x in found) for whole in (OLD, right))
        assert zarr.open_array(left / "salt").shape == found[0].shape


def test_a_failure_at_any_step_loses_nothing(mesh, tmp_path, monkeypatch, kind):
    write, right = KINDS[kind]
    for failing in itertools.count():
        target, steps = archive(tmp_path / str(failing)), itertools.count()

        def fail(steps=steps, failing=failing):
            if next(steps) == failing:
                raise OSError(errno.EIO, os.strerror(errno.EIO))

        expected = [OLD, right]
        with before_each_step(monkeypatch, fail), contextlib.suppress(OSError):
            write(target)
            expected = [right]
        delete_litter(target)
        check_is_old_or_right(target, kind)
        finish_by_hand(target)
        found = list(readings(target))
        assert len(found) == 2
        assert any(all(np.array_equal(x, whole) for x in found) for whole in expected)
        assert zarr.open_array(target / "salt").shape == found[0].shape
        if next(steps) <= failing:
            break
    assert failing > 4


def test_a_half_published_array_is_not_taken_for_a_source(mesh, tmp_path, monkeypatch):
    target = archive(tmp_path / "out")
    with monkeypatch.context() as patch, pytest.raises(sk.StoreError, match="not yet in place"):
        patch.setattr(disk_tree, "_move", None)
        flip(target)
    with pytest.raises(sk.StoreError, match="was cut off"):
        flip(target)


@pytest.mark.parametrize("mode", ["r+", "w", "a"])
def test_a_worker_that_wakes_after_its_write_was_given_up_spoils_nothing(
    mesh, tmp_path, monkeypatch, mode
):
    target, late, make = archive(tmp_path / "out"), [], ZarrTarget.__init__

    def remembered(self, array):
        make(self, array)
        late.append(pickle.dumps(self))  # as a worker has it

    with monkeypatch.context() as patch, pytest.raises(TypeError):
        patch.setattr(ZarrTarget, "__init__", remembered)
        patch.setattr(MetadataLast, "commit", None)
        ours(OLD + 10).to_zarr(target, mode=mode)
    ours(OLD + 20).to_zarr(target, mode=mode)
    for woken in map(pickle.loads, late):
        woken.write((slice(0, 2, 1), slice(0, 2, 1)), np.zeros((2, 2)))
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD + 20))


@pytest.mark.parametrize("version", [2, 3])
def test_jobs_whose_regions_share_a_chunk_keep_each_others_values(
    mesh, tmp_path, monkeypatch, version
):
    """`note` is one chunk, and the driver writes it. The last job lengthens the last chunk."""
    target, new = archive(tmp_path / "out", version), dataset(LONGER + 100)
    xr.Dataset({"note": ("time", np.zeros(5))}).to_zarr(target, mode="a")
    new["note"] = "time", np.arange(1.0, 11)

    class WithNote:
        def __init__(self, rows):
            self.ds = new.isel(time=rows)

        def chunk(self, **options):
            return self.ds.chunk(**options).assign(note=self.ds.note)

    with overlapping(monkeypatch) as start:
        for first, second in (slice(3), slice(3, 5)), (slice(3, 5), slice(5, None)):
            how = {"region": {"time": second}} if second.stop else {"append_dim": "time"}
            ends = [
                start(WithNote(first), target, region={"time": first}, safe_chunks=False),
                start(WithNote(second), target, **how, safe_chunks=False),
            ]
            assert [end() for end in reversed(ends)] == [None, None]
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), new)


def test_a_template_shows_nothing_that_an_earlier_version_left_beyond_the_end(mesh, tmp_path):
    target = archive(tmp_path / "out")
    shutil.copytree(target / "sst/c", target / "rain/c")  # a new array's chunks
    header = (target / "sst/zarr.json").read_text()
    zarr.open_array(target / "sst", mode="r+").append(OLD)
    (target / "sst/zarr.json").write_text(header)
    (target / "sst/.skerry-claim").write_text("0123456789abcdef")
    ours(OLD, 5).to_zarr(target, append_dim="time", compute=False)
    ours(LONGER).rename(sst="rain")[["rain"]].to_zarr(target, mode="a", compute=False)
    found = xr.open_zarr(target, chunks=None)
    assert_array_equal(found.sst, np.concatenate([OLD, OLD * np.nan]))
    assert found.rain.isnull().all()


def test_a_delayed_write_does_not_fill_an_array_that_has_been_replaced(mesh, tmp_path):
    delayed = ours(OLD).to_zarr(target := tmp_path / "out", mode="w", compute=False)
    (other := dataset(OLD.astype("f4") + 1)).to_zarr(target, mode="w")
    with pytest.raises(sk.StoreError, match="another program"):
        delayed.compute()
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), other)


def test_a_paused_publisher_keeps_its_claim(mesh, tmp_path, monkeypatch):
    target = archive(tmp_path / "out")
    monkeypatch.setattr(folders, "PATIENCE", 0.2)
    with open(target / folders.CLAIM, "w") as claim:
        fcntl.flock(claim, fcntl.LOCK_EX)
        for write, _ in KINDS.values():
            with pytest.raises(sk.StoreError, match="has stopped while it holds"):
                write(target)
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD))
    KINDS["append"][0](target)  # its process has ended, and left the file
    assert not list(target.rglob("*skerry*"))


@pytest.fixture
def objects(s3, request):
    config = {name.lower(): value for name, value in s3.items()}
    options = {"config": config, "client_options": {"allow_http": True}}
    return zarr.storage.ObjectStore(
        obstore.store.S3Store("ocean", prefix=request.node.name, **options)
    )


def test_one_writer_at_a_time_has_the_claim_on_objects(objects, monkeypatch):
    inside, most = [], []

    def publish(_):
        with trees.tree_of(objects).claimed("g"):
            inside.append(None)
            trees.tree_of(objects).names("g")
            most.append(len(inside))
            inside.pop()

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(publish, range(8)))
    assert most == [1] * 8
    objects.store.put(f"g/{LEASES}/of-a-dead-writer", b"")
    monkeypatch.setattr(folders, "PATIENCE", 0.2)
    publish(None)
    assert not trees.tree_of(objects).keys("g")


def test_an_object_too_large_to_copy_is_sent_again(mesh, objects, monkeypatch):
    monkeypatch.setattr(object_tree, "_LARGEST_COPY", 0)
    monkeypatch.setattr(obstore.store.S3Store, "copy_async", lambda *_: 1 / 0)
    for values in OLD, OLD + 1:
        sk.to_zarr(sk.asarray(values), objects, overwrite=True)
    assert_array_equal(zarr.open_array(objects)[...], OLD + 1)
    several_parts = np.arange(2_500_000)
    options = {"chunks": several_parts.shape, "compressors": None, "overwrite": True}
    sk.to_zarr(sk.asarray(several_parts), objects, **options)
    assert_array_equal(zarr.open_array(objects)[...], several_parts)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root, to make another person's link")
@pytest.mark.parametrize("link", ["out", "out/sst", "out/sst/c"])
def test_no_write_follows_a_planted_link(mesh, tmp_path, link):
    private, target = archive(tmp_path / "private"), archive(tmp_path / "out")
    shutil.rmtree(tmp_path / link)
    (tmp_path / link).symlink_to(tmp_path / link.replace("out", "private"))
    os.lchown(tmp_path / link, 54321, 54321)
    before = files(private)
    for write, _ in reversed(KINDS.values()):  # a replacement removes the link
        with contextlib.suppress(sk.StoreError, FileExistsError, ValueError):
            write(target)
        assert files(private) == before


def test_ctrl_c_ends_the_wait_for_a_claim(mesh, tmp_path, monkeypatch):
    target, waits = archive(tmp_path / "out"), []

    def interrupt(*_):
        if threading.current_thread() not in waits:
            waits.append(threading.current_thread())
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        return False

    monkeypatch.setattr(folders.Silence, "is_too_long", interrupt)
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with open(target / folders.CLAIM, "w") as claim:
            fcntl.flock(claim, fcntl.LOCK_EX)
            for write, _ in KINDS.values():
                with pytest.raises(KeyboardInterrupt) as raised:
                    write(target)
                assert not isinstance(raised.value.__context__, sk.StoreError)
    finally:
        signal.signal(signal.SIGINT, earlier)
    assert len(waits) == len(KINDS)
    assert not list(target.rglob(".skerry-draft-*"))
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(OLD))


def test_a_signal_at_any_step_leaves_the_old_store_or_the_new(
    mesh, tmp_path, monkeypatch, request, kind
):
    """The handler raises as one for a time limit does."""

    has_rung = threading.Semaphore(0)

    def ring(*_):
        has_rung.release()
        raise TimeoutError

    (write, right), earlier = KINDS[kind], signal.signal(signal.SIGUSR1, ring)
    try:
        for moment in itertools.count():
            target, steps = archive(tmp_path / str(moment)), itertools.count()

            def strike(steps=steps, moment=moment):
                if publish_steps.is_under_way() and next(steps) == moment:
                    signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
                    assert has_rung.acquire(timeout=60)

            with before_each_step(monkeypatch, strike), contextlib.suppress(OSError):
                write(target)
            found = list(readings(target))
            assert len(found) == 2
            assert any(all(np.array_equal(x, whole) for x in found) for whole in (OLD, right))
            if next(steps) <= moment:
                break
    finally:
        signal.signal(signal.SIGUSR1, earlier)
    assert moment >= least_steps(request)


@pytest.mark.parametrize("kind", ["remote", "obstore", "s3"])
def test_every_mode_works_through_each_kind_of_store(mesh, tmp_path, request, kind):
    if kind == "remote":
        options = {"asynchronous": True, "skip_instance_cache": True}
        remote = AsyncFileSystemWrapper(LocalFileSystem(auto_mkdir=True), **options)
        remote.protocol = "remote"  # so the driver uses it as it would an object store
        store = zarr.storage.FsspecStore(remote, path=str(tmp_path))
    elif kind == "obstore":
        store = zarr.storage.ObjectStore(obstore.store.LocalStore(tmp_path))
    else:
        store = request.getfixturevalue("objects")
    names, expected = {"sst": "sst [K]"} if kind == "remote" else {}, LONGER.copy()
    for values in -OLD, OLD:
        ours(values).rename(names).to_zarr(store, mode="w")
    ours(OLD + 10, 5).rename(names).to_zarr(store, append_dim="time", safe_chunks=False)
    expected[2:4] = np.nan  # zarr deletes such a chunk
    ours(expected[2:4]).rename(names).to_zarr(store, region={"time": slice(2, 4)})
    xr.testing.assert_identical(xr.open_zarr(store, chunks=None), dataset(expected).rename(names))


def test_parts_of_shards_are_written(mesh, tmp_path):
    encoding = {name: {"chunks": (1, 2), "shards": (4, 2)} for name in ("sst", "salt")}
    dataset(OLD).chunk(time=4, **SKERRY).to_zarr(target := tmp_path / "out", encoding=encoding)
    ours(OLD + 10, 5).to_zarr(target, append_dim="time", safe_chunks=False)
    (expected := LONGER.copy())[3:8] = np.nan
    ours(expected[3:8]).to_zarr(target, region={"time": slice(3, 8)}, safe_chunks=False)
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), dataset(expected))


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root, to make another person's link")
def test_a_planted_link_brings_nothing_into_consolidated_metadata(mesh, tmp_path):
    zarr.create_group(tmp_path / "private", attributes={"password": "swordfish"})
    (archive(tmp_path / "out") / "link").symlink_to(tmp_path / "private")
    os.lchown(tmp_path / "out/link", 54321, 54321)
    sk.to_zarr(sk.ones(3), tmp_path / "out/new")
    consolidated = (tmp_path / "out/zarr.json").read_text()
    assert '"new"' in consolidated and "swordfish" not in consolidated


def test_a_read_only_store_is_left_as_it_is(mesh, tmp_path):
    before = sorted(archive(tmp_path / "out").rglob("*"))
    with pytest.raises(ValueError, match="read-only"):
        sk.to_zarr(sk.ones(3), zarr.storage.LocalStore(tmp_path / "out", read_only=True), "new")
    assert sorted((tmp_path / "out").rglob("*")) == before
