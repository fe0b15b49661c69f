"""A writer is paused as it publishes, loses its claim to another, and wakes."""

# ruff: noqa: F811

import asyncio
import contextlib
import fcntl
import json
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import obstore
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.publish import leases, object_tree, transaction, trees
from skerry.io.formats.zarr.publish.leases import LEASES
from skerry.io.formats.zarr.publish.object_tree import Objects
from skerry.io.formats.zarr.publish.tree import is_ours
from tests.io.formats.test_publishing import OLD, archive, dataset, objects, ours  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore:Object at", "ignore:Consolidated metadata")


@pytest.fixture
def unrenewed(monkeypatch):
    """Claims fall silent, as those of a paused script do."""
    monkeypatch.setattr(folders, "renewing", lambda _: contextlib.nullcontext())
    monkeypatch.setattr(folders, "PATIENCE", 0.3)


@contextlib.contextmanager
def paused(monkeypatch, request, is_moment, write):
    """In the block, one request of `write` is on its way. It gives that write's future, and a
    function that lets it go on to its end."""
    is_paused, woken, send = threading.Event(), threading.Event(), getattr(Objects, request)

    async def late(tree, *keys):
        if is_moment(keys[-1]) and not is_paused.is_set():
            is_paused.set()
            await asyncio.to_thread(woken.wait)
        await send(tree, *keys)

    monkeypatch.setattr(Objects, request, late)
    with ThreadPoolExecutor(1) as thread:
        try:
            first = thread.submit(write)
            assert is_paused.wait(120)
            yield first, lambda: woken.set() or first.exception()
        finally:
            woken.set()


def stored(store, **where):
    return xr.open_zarr(store, chunks=None, **where).load()


@pytest.mark.parametrize("key", ["sst/c/0/0", "sst/zarr.json", "zarr.json"])
def test_a_late_copy_of_a_replacement_spoils_nothing(mesh, objects, monkeypatch, unrenewed, key):
    """It lands once all of the next one is in place, and before that clears other staged writes
    away."""
    archive(objects)
    write = partial(ours(-OLD).to_zarr, objects, mode="w")
    with paused(monkeypatch, "_copy", key.__eq__, write) as (_, wake):
        second, make_parents = iter([wake]), transaction.make_parents
        monkeypatch.setattr(
            transaction, "make_parents", lambda *x: (next(second, int)(), make_parents(*x))
        )
        ours(OLD[:3]).to_zarr(objects, mode="w")
    xr.testing.assert_identical(stored(objects), dataset(OLD[:3]))


def test_a_draft_that_is_taken_away_is_kept_if_it_may_be_the_only_copy(
    mesh,
    objects,
    monkeypatch,
    unrenewed,
):
    def write():
        ours(-OLD).drop_vars("time").to_zarr(objects, mode="r+")

    archive(objects)
    with paused(monkeypatch, "_copy", "sst/c/0/0".__eq__, write) as (first, _):
        xr.Dataset({"mask": ("x", sk.ones(2))}).to_zarr(objects, mode="a")
    assert isinstance(first.exception(), sk.StoreError)
    tree = trees.tree_of(objects)
    for name in "sst", "salt":  # as the page on data says
        for staged_write in filter(is_ours, tree.names(name)):
            keys = tree.keys(chunks := f"{name}/{staged_write}/chunks")
            tree.publish(
                chunks, name, keys if tree.read(f"{name}/{staged_write}/whole") == b"" else []
            )
    assert_array_equal(stored(objects).sst, -OLD)


@pytest.mark.parametrize("request_name", ["_delete", "_copy"])
def test_a_request_that_cannot_be_made_harmless_keeps_others_out(
    mesh,
    objects,
    monkeypatch,
    unrenewed,
    request_name,
):
    """A deletion, or the upload of an object that is too large to copy."""
    archive(objects)
    monkeypatch.setattr(object_tree, "_LARGEST_COPY", 0)
    sent, put = threading.Event(), obstore.store.S3Store.put_async
    woken = threading.Event()

    async def late_put(store, key, *arguments, **options):
        if key == "sst/c/0/0" and request_name == "_copy":
            sent.set()
            await asyncio.to_thread(woken.wait)
        return await put(store, key, *arguments, **options)

    async def late_delete(tree, key, delete=Objects._delete):
        if key == "sst/c/2/0" and request_name == "_delete":
            sent.set()
            await asyncio.to_thread(woken.wait)
        await delete(tree, key)

    monkeypatch.setattr(obstore.store.S3Store, "put_async", late_put)
    monkeypatch.setattr(Objects, "_delete", late_delete)
    with ThreadPoolExecutor(1) as thread:
        try:
            thread.submit(ours(-OLD[:2]).to_zarr, objects, mode="w")
            assert sent.wait(120)
            sent.clear()
            request_name = None
            with pytest.raises(sk.StoreError, match="may yet delete or replace"):
                ours(OLD).to_zarr(objects, mode="w")
        finally:
            woken.set()


@pytest.mark.parametrize("mode", ["w", "r+"])
def test_a_writer_that_stops_as_it_deletes_chunks_keeps_others_only_from_those(
    mesh, objects, monkeypatch, unrenewed, mode
):
    """To the others it is as one that was killed on another machine. Its job is run again."""
    archive(objects)
    values = OLD[:2] if mode == "w" else np.where(OLD < 5, OLD, np.nan)
    write = partial(ours(values).to_zarr, objects, mode=mode)
    with paused(monkeypatch, "_delete", "sst/c/2/0".__eq__, write) as (_, wake):
        write()
        xr.testing.assert_identical(stored(objects), dataset(values))
        with pytest.raises(sk.StoreError, match="-late"):
            ours(OLD + 10).to_zarr(objects, mode=mode)
        xr.testing.assert_identical(stored(objects), dataset(values))
        monkeypatch.setattr(folders, "now", lambda now=folders.now: now() + 20)
        wake()
    xr.testing.assert_identical(stored(objects), dataset(values))
    ours(OLD + 10).to_zarr(objects, mode=mode)
    xr.testing.assert_identical(stored(objects), dataset(OLD + 10))


def test_chunks_whose_deletion_got_no_answer_are_not_written(mesh, objects, monkeypatch, unrenewed):
    async def unanswered(tree, key, delete=Objects._delete):
        if key == "sst/c/2/0":
            raise stores.Unanswered("the request may still land")
        await delete(tree, key)

    archive(objects)
    with monkeypatch.context() as patch, pytest.raises(sk.StoreError, match="may still land"):
        patch.setattr(Objects, "_delete", unanswered)
        ours(np.where(OLD < 5, OLD, np.nan)).to_zarr(objects, mode="r+")
    with pytest.raises(sk.StoreError, match="-late"):
        ours(OLD + 10).to_zarr(objects, mode="r+")


@pytest.mark.parametrize(
    ("request_name", "key"), [("_copy", "sst/c/0/0"), ("_delete", "zarr.json")]
)
def test_a_suspended_writer_that_nobody_has_overtaken_goes_on(
    mesh, objects, monkeypatch, unrenewed, request_name, key
):
    archive(objects)
    write = partial(ours(-OLD).to_zarr, objects, mode="w")
    with paused(monkeypatch, request_name, key.__eq__, write) as (_, wake):
        monkeypatch.setattr(folders, "now", lambda now=folders.now: now() + 3600)
        assert wake() is None
    xr.testing.assert_identical(stored(objects), dataset(-OLD))
    assert not [key for key in trees.tree_of(objects).keys("") if "skerry" in key]


def test_a_request_that_timed_out_while_the_script_was_suspended_is_made_again(
    mesh, objects, monkeypatch
):
    archive(objects)
    monkeypatch.setattr(Objects, "_fences", lambda *_: False)
    slept, delete, now = [0], stores.delete_key, folders.now

    async def timed_out(store, key):
        if key == "zarr.json" and not slept[0]:
            slept[0] = 35
            raise obstore.exceptions.GenericError("error sending request")
        await delete(store, key)

    monkeypatch.setattr(stores, "delete_key", timed_out)
    for module in folders, stores:
        monkeypatch.setattr(module, "now", lambda: now() + slept[0], raising=False)
    ours(-OLD).to_zarr(objects, mode="w")
    assert slept[0]
    xr.testing.assert_identical(stored(objects), dataset(-OLD))


@pytest.mark.parametrize("was_renewing", [False, True])
def test_a_lease_that_was_taken_over_and_given_back_is_not_taken_again(
    monkeypatch, unrenewed, was_renewing
):
    """A renewal that was on its way puts the lease back, as if nothing had happened."""
    tree = trees.tree_of(zarr.storage.ObjectStore(obstore.store.MemoryStore()))

    def overtake():
        with tree.claimed(""):
            tree.write("zarr.json", b"{}")

    with tree.claimed(""), ThreadPoolExecutor(1) as thread:
        thread.submit(overtake).result()
        if was_renewing:
            leases.held()[0]._write()
        monkeypatch.setattr(folders, "now", lambda now=folders.now: now() + 20)
        with pytest.raises(sk.StoreError, match="in time"):
            tree.delete("", ["zarr.json"])
    assert tree.keys("") == ["zarr.json"]


def test_a_lease_that_cannot_be_fenced_outlasts_its_writer_until_it_is_deleted(unrenewed):
    store = zarr.storage.ObjectStore(obstore.store.MemoryStore())
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as writer:
        told = {"drafts": [], "is_final": True, "process": leases._process(writer.pid)}
        store.store.put(f"{LEASES}/0", json.dumps(told).encode())
        with pytest.raises(sk.StoreError, match="has stopped"), trees.tree_of(store).claimed(""):
            pass
        writer.communicate(b"\n")
    with pytest.raises(sk.StoreError, match="delete that file"), trees.tree_of(store).claimed(""):
        pass
    store.store.delete(f"{LEASES}/0")
    with trees.tree_of(store).claimed(""):
        pass


def test_the_chunks_that_a_dead_writer_was_deleting_are_spared_until_its_lease_is_deleted(
    mesh, objects, monkeypatch, unrenewed
):
    archive(objects)
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as writer:
        dead = leases._process(writer.pid)
        with monkeypatch.context() as patch:
            patch.setattr(leases, "_process", lambda: dead)
            lease = leases.Lease(trees.tree_of(objects), "")
            lease._deleted = ["sst/c/2/0"]
            lease._write()
        writer.communicate(b"\n")
    ours(values := np.where(OLD < 5, -OLD, np.nan)).to_zarr(objects, mode="r+")  # the same job
    with pytest.raises(sk.StoreError, match="-late"):
        ours(OLD + 10).to_zarr(objects, mode="w")
    xr.testing.assert_identical(stored(objects), dataset(values))
    monkeypatch.setattr(folders, "now", lambda now=folders.now: now() + 10**6)
    with pytest.raises(sk.StoreError, match="-late"):
        ours(OLD + 10).to_zarr(objects, mode="w")
    objects.store.delete(f"{lease._key}-late")
    ours(OLD + 10).to_zarr(objects, mode="w")
    xr.testing.assert_identical(stored(objects), dataset(OLD + 10))
    assert not [key for key in trees.tree_of(objects).keys("") if leases.LEASES in key]


def test_the_leases_of_a_dead_writer_need_not_lapse_in_turn(unrenewed, monkeypatch):
    store = zarr.storage.ObjectStore(obstore.store.MemoryStore())
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as writer:
        told = {"drafts": [], "is_final": False, "process": leases._process(writer.pid)}
        writer.communicate(b"\n")
    for folder in "", "sst/":
        store.store.put(f"{folder}{LEASES}/0", json.dumps(told).encode())
    with (tree := trees.tree_of(store)).claimed(""):
        looks = [False]  # a second would raise
        monkeypatch.setattr(folders.Silence, "is_too_long", lambda *_: looks.pop())
        with tree.claimed("sst"):
            pass


def test_a_lease_cannot_have_anything_but_a_draft_taken_away(unrenewed):
    store = zarr.storage.ObjectStore(obstore.store.MemoryStore())
    told = {"drafts": ["results", "."], "is_final": False, "process": None}
    store.store.put(f"{LEASES}/0", json.dumps(told).encode())
    store.store.put("results/a", b"dear")
    with trees.tree_of(store).claimed(""):
        assert trees.tree_of(store).read("results/a") == b"dear"


def test_a_renewal_that_lands_too_late_renews_nothing(monkeypatch, unrenewed):
    """Others may have seen 20 s of silence, though it was sent in time."""
    tree, time = trees.tree_of(zarr.storage.ObjectStore(obstore.store.MemoryStore())), [0.0]
    monkeypatch.setattr(folders, "now", lambda: time[0])
    with tree.claimed(""):
        (lease,), time[0] = leases.held(), 14.0
        monkeypatch.setattr(tree, "write", lambda *_: time.insert(0, 24.0))
        with contextlib.suppress(sk.StoreError):
            lease._renew()
        with pytest.raises(sk.StoreError, match="in time"):
            tree.delete("", ["chunk"])


@pytest.mark.parametrize("mode", ["r+", "w"])
@pytest.mark.usefixtures("without_exchange")
def test_a_writer_whose_claim_on_a_disk_was_taken_over_goes_no_further(
    mesh, tmp_path, monkeypatch, unrenewed, mode
):
    """Locks reach no other machine, as with Lustre's `localflock`. It pauses between two moves."""
    target, sync, publishers = archive(tmp_path / "out"), folders.sync, []

    def overtaken(descriptor):
        sync(descriptor)
        with contextlib.suppress(FileNotFoundError):
            if np.array_equal(zarr.open_array(target / "sst", mode="r")[...], OLD):
                return
        if not publishers:
            publishers.append(None)
            monkeypatch.setattr(folders, "_kernel", lambda: b"another machine")
            with ThreadPoolExecutor(1) as thread:
                thread.submit(ours(OLD + 20).to_zarr, target, mode=mode).result()

    monkeypatch.setattr(fcntl, "flock", lambda *_: None)
    monkeypatch.setattr(folders, "sync", overtaken)
    with pytest.raises(sk.StoreError, match="taken our claim over"):
        ours(OLD + 10).to_zarr(target, mode=mode)
    xr.testing.assert_identical(stored(target), dataset(OLD + 20))
    assert folders.CLAIM not in os.listdir(target)


def test_a_writer_that_was_paused_as_it_waited_does_not_get_in_beside_another(
    monkeypatch, unrenewed
):
    """It wakes just as the other, which has found it silent, is about to delete its lease."""
    store, slept, now = zarr.storage.ObjectStore(obstore.store.MemoryStore()), [0], folders.now
    first, second = (leases.Lease(trees.tree_of(store), "") for _ in range(2))
    first._names, second._names = ["a"], ["b"]
    is_paused, woken, is_in, may_leave = (threading.Event() for _ in range(4))
    wait, fence_off, main = (
        publish_steps.wait_for_claim,
        second._fence_off,
        threading.current_thread(),
    )

    def pause(seconds):
        if threading.current_thread() is not main and not woken.is_set():
            is_paused.set()
            assert woken.wait(60)
        elif is_in.is_set():  # the second waits its turn, as it should
            may_leave.set()
        wait(seconds)

    def wake_and_fence_off(*arguments):
        if not woken.is_set():
            slept[0] = 21
            woken.set()
            assert is_in.wait(60)
        fence_off(*arguments)

    def hold():
        with first.held():
            is_in.set()
            assert may_leave.wait(60)
            is_in.clear()

    def delete_then_look(key, delete=second._delete):
        delete(key)
        if key.endswith("/a"):
            is_alone.append(not is_in.is_set() or bool(first._tree.version(first._key)))

    is_alone = []
    monkeypatch.setattr(folders, "now", lambda: now() + slept[0])
    monkeypatch.setattr(publish_steps, "wait_for_claim", pause)
    monkeypatch.setattr(second, "_fence_off", wake_and_fence_off)
    monkeypatch.setattr(second, "_delete", delete_then_look)
    first._tree.write(earlier := f"{leases.LEASES}/c", b"")
    with ThreadPoolExecutor(1) as thread:
        holding = thread.submit(hold)
        try:
            assert is_paused.wait(60)
            first._tree.delete_unannounced(earlier)
            with second.held():
                assert is_alone == [True], "the lease of a writer that had got in was deleted"
        finally:
            woken.set()
            may_leave.set()
    holding.result()
