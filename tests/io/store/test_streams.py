"""Large files, which are written and read a piece at a time, and what may befall them."""

import collections
import contextlib
import errno
import functools
import math
import os
import threading

import numpy as np
import pytest
import xarray
import zarr

import skerry as sk
from skerry.io.store import chunks, repair
from skerry.io.store.disks import direct, stalls, warm
from skerry.io.store.disks.disk import Disk
from skerry.io.store.format import shards
from skerry.io.store.format.grids import PEERS, grid_for
from skerry.io.store.homes import Homes
from skerry.io.store.saving import batches
from skerry.layout import Layout, Spec
from skerry.system.threads import attended, on_a_kept_thread
from tests.io.store.support import chunk_files, same_bits
from tests.io.store.test_crashes import PowerCuts, plant, store_at, worker
from tests.support.stores import begun

# One half compresses and the other does not. It makes two files, of several pieces each.
DATA = np.random.default_rng(0).integers(-(2**63), 2**63 - 1, (14, 400, 381))
DATA[7:] //= 2**40
VERSION = f"{'a' * 32}-{'0' * 16}-{'0' * 8}"


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch):
    monkeypatch.setattr(direct, "_CACHED_SHARE", math.inf)


def save(store, data=DATA):
    def write(_, order):
        chunks.write(rank := worker(), [data], *order)
        return [rank.reply]

    store.disk_of = lambda machine: machine
    spec = Spec(Layout.replicated((1,), data.shape), data.dtype)
    return store.save("x", {None: spec}, {0: "A"}, write).arrays[None]


def loads(store):
    source, out = store.source(store.find("x"), None, {0: "A"}), np.empty_like(DATA)
    chunks.read_box(worker(), source, tuple(slice(0, n) for n in DATA.shape), out)
    return np.array_equal(out, DATA)


def health(store, fix=False):
    with store.catalog() as catalog:
        return repair.inspect(catalog, catalog.find("x"), deep=True, fix=fix)[1:3]


def flip(path, share):
    content = bytearray(path.read_bytes())
    content[int(share * (len(content) - 1))] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("disk", ["own", "peer"])
@pytest.mark.parametrize("when", ["first", "middle", "last"])
@pytest.mark.parametrize("fate", ["dead", "full", "silent", "emptied"])
def test_a_disk_that_drops_out_of_a_stream_costs_no_copy(tmp_path, monkeypatch, disk, when, fate):
    def call(self, method, *arguments, real=Disk.call, **more):
        name = self._volume._root.name
        if method == "append" and (name == "A") == (disk == "own"):
            key, (_, _, start, is_last, _), *_ = arguments
            now = "last" if is_last else "middle" if start else "first"
            if now == when and victims.setdefault("only", name) == name:
                if fate == "silent":
                    assert over.wait(60)
                elif fate == "emptied":
                    for path in chunk_files(tmp_path / name):
                        if path.name.startswith(os.path.basename(key)):
                            path.unlink()
                if fate != "emptied":
                    raise OSError(errno.ENOSPC if fate == "full" else errno.ECONNRESET, fate)
        return real(self, method, *arguments, **more)

    victims, over, store = {}, threading.Event(), store_at(tmp_path, "ABCD")
    monkeypatch.setattr("skerry.io.store.saving.ATTEMPTS", 1)
    monkeypatch.setattr(Disk, "call", call)
    try:
        saved = save(store)
        assert victims and health(store) == (0, 0) and loads(store)
        assert len(chunk_files(tmp_path)) == 2 * math.prod(saved.grid)  # and so no staged writes
    finally:
        over.set()


def test_a_restarting_disk_is_not_credited_with_a_file_that_went_around_it(tmp_path, monkeypatch):
    def call(self, method, *arguments, real=Disk.call, **more):
        name = self._volume._root.name
        if method == "append" and name != "A" and skipped.setdefault("only", name) == name:
            raise OSError(errno.ECONNRESET, "it is away for a moment")
        return real(self, method, *arguments, **more)

    skipped, store = {}, store_at(tmp_path, "ABCDE")
    with monkeypatch.context() as patch:
        patch.setattr(Disk, "call", call)
        files = math.prod(save(store).grid)
    for path in set(chunk_files(tmp_path)) - set(chunk_files(tmp_path / "A")):
        path.unlink()
    with store.catalog() as catalog:
        catalog.excused = frozenset(skipped.values())
        catalog.disk_pool.pass_over(catalog.excused)
        repair.repair(catalog, deep=False)
    assert not chunk_files(tmp_path / skipped["only"]) and len(chunk_files(tmp_path)) == 2 * files


def test_a_stream_is_synced_by_the_time_that_its_save_returns(tmp_path, monkeypatch):
    with contextlib.closing(cuts := PowerCuts(root := plant({}, tmp_path / "live"), monkeypatch)):
        cuts.trees, survivors = lambda: None, cuts.trees  # Only the last moment is wanted.
        save(store_at(root, "AB"))
        plant(survivors()[0], tmp_path / "cut")
    monkeypatch.undo()
    assert health(store_at(tmp_path / "cut", "AB")) == (0, 0)


@pytest.mark.parametrize("share", [0, 0.45, 1])
def test_a_load_mends_the_damage_that_it_meets(tmp_path, share):
    save(store := store_at(tmp_path, "AB"))
    sound = (path := chunk_files(tmp_path / "A")[0]).read_bytes()
    flip(path, share)
    assert health(store) == (1, 0) and loads(store) and path.read_bytes() == sound


def test_two_copies_that_are_damaged_in_different_places_make_a_sound_one(tmp_path):
    save(store := store_at(tmp_path, "AB"))
    for disk, share in ("A", 0.1), ("B", 0.9):
        flip(chunk_files(tmp_path / disk)[0], share)
    assert health(store) == (1, 0) and health(store, fix=True) == (0, 0) == health(store)
    for disk in "AB":
        flip(chunk_files(tmp_path / disk)[0], 0.45)
    assert health(store, fix=True) == (1, 1)
    with pytest.raises(sk.StoreError, match="damaged"):
        loads(store)


def test_a_sound_chunk_in_anothers_place_is_noticed(tmp_path):
    saved = save(store := store_at(tmp_path, "A"))
    content = bytearray((path := chunk_files(tmp_path)[0]).read_bytes())
    count = saved.chunks_in_file
    a, b, *_ = shards.entries_in(content[-shards.tail_size(count) :], count, "")
    assert a.stop - a.start == b.stop - b.start
    content[a.start : a.stop] = content[b.start : b.stop]
    path.write_bytes(content)
    with pytest.raises(sk.StoreError, match="damaged"):
        loads(store)


def test_a_file_system_may_refuse_direct_io(tmp_path, monkeypatch):
    def refusing(real):
        def call(fd, *arguments):
            if direct.fcntl.fcntl(fd, direct.fcntl.F_GETFL) & os.O_DIRECT:
                raise OSError(errno.EINVAL, "Invalid argument")
            return real(fd, *arguments)

        return call

    monkeypatch.setattr(direct, "is_cached", lambda *_: False)
    for name in "preadv", "pwritev":
        monkeypatch.setattr(os, name, refusing(getattr(os, name)))
    save(store := store_at(tmp_path, "AB"))
    assert loads(store) and health(store) == (0, 0)


def test_streams_share_a_file_whose_blocks_are_too_large_for_direct_reads(tmp_path, monkeypatch):
    def preadv(fd, *arguments, real=os.preadv):
        is_direct = functools.partial(direct.fcntl.fcntl, fd, direct.fcntl.F_GETFL)
        if not is_direct() & os.O_DIRECT and others:  # Another begins just now, and is aligned.
            assert len(read(others.pop())) == block
        if is_direct() & os.O_DIRECT and arguments[1] % block:
            raise OSError(errno.EINVAL, "Invalid argument")
        return real(fd, *arguments)

    def read(start):
        return disk.call("get", key, "", start, block, True)

    disk, key, block, others = Disk(str(tmp_path)), f"{VERSION}/x/c.0", 4 * shards.PAGE, [0]
    disk.call("begin", {f"{VERSION}/x/zarr.json": "{}"})
    disk.call("put", key, 0, content := DATA.tobytes()[: 2 * block])
    monkeypatch.setattr(direct, "is_cached", lambda *_: False)
    monkeypatch.setattr(os, "preadv", preadv)
    assert read(shards.PAGE) == content[shards.PAGE :][:block] and not others


def test_a_kept_thread_forgets_who_watched_its_last_piece():
    for _ in range(20):
        stalls.unless_hung(bool, is_one_of_many=True)
        assert attended(stalls._watchdogs, bool, start=on_a_kept_thread) == ()


@pytest.mark.parametrize("change", ["restarted", "replaced", "skipped", "repeated"])
def test_a_draft_is_added_to_only_as_it_was_left(tmp_path, change):
    disk, key, page = Disk(str(tmp_path)), f"{VERSION}/x/c.0", bytes(shards.PAGE)
    disk.call("begin", {f"{VERSION}/x/zarr.json": "{}"})
    token = disk.call("append", key, ("0" * 8, "", 0, False, True), 0, page)
    token = disk.call("append", key, ("0" * 8, token, len(page), False, True), 0, page)
    (theirs := tmp_path / "theirs").write_bytes(2 * page)
    warm._files.clear()
    if change == "replaced":
        (staged_write,) = chunk_files(tmp_path)
        staged_write.unlink()
        staged_write.hardlink_to(theirs)
    disk = Disk(str(tmp_path)) if change == "restarted" else disk
    start = len(page) * {"skipped": 3, "repeated": 1}.get(change, 2)
    with pytest.raises(OSError, match="lost or changed"):
        disk.call("append", key, ("0" * 8, token, start, True, True), 0, page)
    assert not chunk_files(tmp_path) and theirs.read_bytes() == 2 * page


def test_repair_clears_away_only_drafts_that_were_left_long_ago(tmp_path):
    save(store := store_at(tmp_path, "AB"))
    old, new = (chunk_files(tmp_path)[0].with_name(f"c.0.{k * 8}.draft") for k in "01")
    old.touch(), new.touch(), os.utime(old, (0, 0))
    assert health(store, fix=True) == (0, 0) and new.exists() and not old.exists()


def test_a_disk_reads_only_so_much_at_once(tmp_path):
    disk, key = Disk(str(tmp_path)), f"{VERSION}/x/c.0"
    disk.call("begin", {key: " " * (shards.LONGEST_READ + 1)})
    assert len(disk.call("get", key)) == shards.LONGEST_READ
    with pytest.raises(OSError, match="too much"):
        disk.call("get", key, "", 0, shards.LONGEST_READ + 1)


@pytest.mark.parametrize("disks", [9, 16, 17, 18, 512])
def test_second_copies_go_evenly_to_a_few_fixed_peers(disks):
    own = {rank: f"node-{rank}" for rank in range(disks)}
    layout = Layout.of((disks,), (50, 50, 540 * disks, 540), [sk.Shard(2)])
    peers = collections.defaultdict(set)
    for turn in range(3):
        homes = Homes(dict.fromkeys(own.values(), math.inf), own, 2, turn)
        saved = homes.place("x", Spec(layout, np.dtype(float)))
        for index in saved.indices(layout.box(1)):
            assert saved.homes[saved.block_of(index)][0] == own[1]
        for first, second in saved.homes:
            peers[first].add(second)
        assert set(collections.Counter(second for _, second in saved.homes).values()) == {
            saved.count(layout.box(1))
        }
    assert {len(x) for x in peers.values()} == {PEERS}


@pytest.mark.parametrize("kind", ["folder", "bucket", "disks"])
def test_a_patch_reads_little_and_other_programs_read_it_all(tmp_path, request, monkeypatch, kind):
    data = np.concatenate([DATA, DATA[:, :301]], axis=1)
    where = tmp_path if kind == "disks" else tmp_path.as_uri()
    if kind == "bucket":
        for name, value in request.getfixturevalue("s3").items():
            monkeypatch.setenv(name, value)
        where = "s3://ocean/streams"
    with sk.Mesh(2, machines=2, store=begun(where)) as mesh:
        sk.save(sk.asarray(data, placements=[sk.Shard(1)]), "x")
        assert same_bits(sk.load("x")[3, 200:209, 5:9], data[3, 200:209, 5:9])
        assert mesh.stats().bytes_read <= 2 * 2**20
        assert same_bits(sk.load("x", placements=[sk.Shard(2)]), data)
        with mesh._store.catalog() as catalog:
            version = catalog.find("x")
            assert repair.inspect(catalog, version, deep=True)[1:3] == (0, 0)
            saved = version.arrays[None]
            for index in saved.indices():  # as if each were too large to be checked at once
                file, disk = saved.file(index), saved.homes[saved.block_of(index)][0]
                get = functools.partial(catalog.disk_pool.call, disk, "get", file.key, "")
                assert sum(map(len, shards.sound_pieces(file, [get], 1))) == file.size
    if kind == "folder":
        assert sum(x.stat().st_size for x in chunk_files(tmp_path / ".skerry")) < 0.9 * data.nbytes
        assert np.array_equal(zarr.open_array(tmp_path / "x/data", mode="r")[:], data)
        opened = xarray.open_zarr(tmp_path / "x", consolidated=False, chunks=None)
        assert np.array_equal(opened["data"][5:9, 300:400], data[5:9, 300:400])


def test_a_saves_arrays_share_their_requests(tmp_path, monkeypatch):
    def call(self, method, *arguments, real=Disk.call, **more):
        asked[method] += 1
        return real(self, method, *arguments, **more)

    def write(labels, order):
        asked["write"] += 1
        chunks.write(rank := worker(), [arrays[label] for label in labels], *order)
        return [rank.reply]

    arrays = {f"small {k}": np.arange(k + 1) for k in range(70)} | {
        "large": DATA,
        "last": DATA[0, 0],
    }
    specs = {k: Spec(Layout.replicated((1,), x.shape), x.dtype) for k, x in arrays.items()}
    asked, store = collections.Counter(), store_at(tmp_path, "AB")
    monkeypatch.setattr(Disk, "call", call)
    store.save("x", specs, {0: "A"}, write)
    assert (asked["write"], asked["finish_all"], asked["finish"]) == (1, 2, 0)
    assert health(store) == (0, 0) and list(store.find("x").arrays) == list(arrays)


def test_arrays_that_add_little_to_a_large_one_are_saved_beside_it():
    rows = {"small": 1, "middling": 20, "large": 1600, "second": 70, "third": 30}  # MiB
    layouts = {k: Layout.replicated((1,), (n, 2**17)) for k, n in rows.items()}
    found = list(batches({k: Spec(x, np.dtype(float)) for k, x in layouts.items()}))
    assert found == [["small", "middling", "second", "large"], ["third"]]


@pytest.mark.parametrize("mesh", [(1, 2), (4, 4), (16, 32)])
def test_a_large_shard_is_saved_where_it_lies(mesh):
    layout = Layout.of(mesh, (50, 50, 540 * mesh[0], 540 * mesh[1]), [sk.Shard(2), sk.Shard(3)])
    assert grid_for(Spec(layout, np.dtype(float))).layout == layout
