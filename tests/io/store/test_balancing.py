"""A large save sends fewer second copies to a machine that is behind."""

import collections
import math
import shutil
import threading
import types

import numpy as np
import pytest

from skerry.io.store import balancing, chunks
from skerry.io.store.balancing import Balancer
from skerry.io.store.format import grids
from skerry.io.store.format.manifest import file_name
from skerry.io.store.homes import Homes
from skerry.io.store.site import Site
from skerry.layout import Layout, Shard, Spec
from tests.io.store.support import chunk_files
from tests.io.store.test_crashes import store_at, worker
from tests.io.store.test_streams import DATA, health, loads, save

NAMES = [f"n{k}" for k in range(9)]


@pytest.fixture(autouse=True)
def without_waiting(monkeypatch):
    monkeypatch.setattr(balancing, "_FIRST_NEWS", 0.0)
    monkeypatch.setattr(balancing, "_FRESH", 2.0)  # which only a silent disk takes


def planned(copies=2, racks=None):
    """The real shard on nine machines, and the files of the first."""
    layout = Layout.of((9,), (50, 50, 540 * 9, 540), [Shard(2)])
    site = Site(racks or dict.fromkeys(NAMES, ""))
    homes = Homes(dict.fromkeys(NAMES, math.inf), dict(enumerate(NAMES)), copies, 0, site)
    saved = homes.place("x", Spec(layout, np.dtype(float)))
    return saved, list(saved.indices(layout.box(0)))


def dealt(saved, files, sizes, **options):
    balancer, found = Balancer(saved, files, sizes, **options), {}
    balancer._began -= 1000  # So it hardly matters when each listing comes.
    for _ in files:
        with balancer.next_file() as (index, homes):
            found[index] = homes
    assert sorted(found) == files
    return found


def listing(files, size=100):
    return {f"c.{k}": size for k in range(files)}


def test_machines_that_keep_pace_get_what_was_planned():
    saved, files = planned()
    found = dealt(saved, files, lambda x: listing(30, 1 if x == "n3" else 100))  # It has land.
    assert found == {index: saved.homes[saved.block_of(index)] for index in files}


@pytest.mark.parametrize("fate", ["slow", "failing", "silent"])
def test_a_machine_that_is_behind_gets_less_and_the_others_share_its_part(fate):
    def sizes(disk):
        if disk == "n3" and fate != "slow":
            assert fate == "failing" or over.wait(60)
            raise OSError
        return {f"c.{k}.00000000.draft": 50 if disk == "n3" else 100 for k in range(16)}

    over = threading.Event()
    try:
        given = collections.Counter(x[1] for x in dealt(*planned(), sizes).values())
    finally:
        over.set()
    assert given.pop("n3", 0) == 0 and set(given.values()) == {4, 5}


def test_one_quick_machine_is_not_filled():
    found = dealt(*planned(), lambda disk: listing(60 if disk == "n3" else 10))
    assert sum(homes[1] == "n3" for homes in found.values()) == 6


@pytest.mark.parametrize("copies", [2, 3])
def test_copies_stay_as_far_apart_as_was_planned(copies):
    racks = {name: f"rack {k % 3}" for k, name in enumerate(NAMES)}
    saved, files = planned(copies, racks)
    found = dealt(saved, files, lambda disk: listing(5 if disk == "n4" else 20))
    assert any(found[index] != saved.homes[saved.block_of(index)] for index in files)
    assert {len({racks[disk] for disk in homes}) for homes in found.values()} == {copies}


def test_a_replacement_finds_the_files_that_had_been_sent_elsewhere():
    saved, files = planned()
    sent = dict.fromkeys(map(file_name, files[:8]), 100)
    found = dealt(saved, files, lambda disk: sent if disk == "n5" else {}, is_repeating=True)
    assert [found[index] for index in files[:8]] == [("n0", "n5")] * 8
    assert all(found[index] == saved.homes[saved.block_of(index)] for index in files[8:])


@pytest.fixture
def store(tmp_path, monkeypatch):
    """Its saves of `DATA` have many files, and its disk "C" always seems to be behind."""

    def ends(self, real=Balancer._ends):
        return dict.fromkeys(real(self), 1.0) | {"C": 9.0}

    monkeypatch.setattr(Balancer, "_ends", ends)
    monkeypatch.setattr(grids, "_LONG_FILE", 2**19)
    grids.grid_for.cache_clear()
    yield store_at(tmp_path, "ABCD")
    grids.grid_for.cache_clear()


def test_the_manifest_says_where_the_copies_went(tmp_path, store):
    save(store)
    saved = store.find("x").arrays[None]
    assert not chunk_files(tmp_path / "C") and len(saved.homes) >= balancing.FEWEST_FILES
    for index in saved.indices():
        holders = {x.parts[-5] for x in chunk_files(tmp_path) if x.name == file_name(index)}
        assert holders == set(saved.homes[saved.block_of(index)]) and len(holders) == 2
    assert health(store) == (0, 0)
    shutil.rmtree(tmp_path / "A")
    assert loads(store)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_replaced_workers_files_leave_no_third_copy(tmp_path, store, is_late):
    def write(_, order):
        new = worker()
        new.repeater = types.SimpleNamespace(may_clash=False, kept_copies=kept)
        for rank in (new, worker()) if is_late else (worker(), new):
            chunks.write(rank, [DATA], *order)
        return [new.reply]

    store.disk_of, kept = str, []
    spec = Spec(Layout.replicated((1,), DATA.shape), DATA.dtype)
    count = math.prod(store.save("x", {None: spec}, {0: "A"}, write).arrays[None].grid)
    assert len(kept) == (0 if is_late else count) and len(chunk_files(tmp_path)) == 2 * count
    assert health(store) == (0, 0) and loads(store)
