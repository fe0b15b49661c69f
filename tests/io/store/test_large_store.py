"""What an operation asks of the disks does not grow with their number, or with the names'."""

import contextlib
import json
import shutil
import signal
import threading
from collections import Counter

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import chunks, copies, locations, repair, standalone
from skerry.io.store.disks.disk import Disk
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.stragglers import StragglerCutoff
from skerry.io.store.protocol import reconfiguration
from skerry.layout import Spec
from skerry.net import rpc
from skerry.tools.cli import store as commands
from tests.io.store import model
from tests.io.store.support import chunk_files, eventually, version_folders
from tests.io.store.test_crashes import LAYOUT, load, save, store_at, worker
from tests.io.store.test_identity import mend, save_as
from tests.io.store.test_standalone import servers  # noqa: F401
from tests.support.stores import begun


@pytest.fixture
def calls(monkeypatch, tmp_path):
    """Each disk and method that this process has asked for, but for earlier tests' folders."""

    def call(disk_pool, disk, method, *arguments, real=DiskPool.call, **more):
        address = str(disk_pool.addresses.get(disk))
        if f"{tmp_path}/" in address or f"{tmp_path.parent}/" not in address:
            made.append((disk, method))
        return real(disk_pool, disk, method, *arguments, **more)

    made = []
    monkeypatch.setattr(DiskPool, "call", call)
    return made


@pytest.fixture
def large(servers, monkeypatch):  # noqa: F811
    """A guest's store on ten servers, of which the last three have no vote. Their repair does
    nothing, and no disk is passed over because this machine is busy."""
    (servers.root / "sitecustomize.py").write_text(
        "from skerry.io.store import repair\nrepair.Scrubber = lambda *_, **__: None"
    )
    monkeypatch.setenv("PYTHONPATH", str(servers.root), prepend=":")
    monkeypatch.setattr(locations, "HURRIED", 60.0)
    servers.add(7)
    servers.start(*range(10))
    servers.become("ann")
    with contextlib.closing(standalone.Standalone(servers.url)) as store:
        save(store, 0)
        yield store


def save_on(store, disk, number):
    """As a worker on that disk's machine would."""
    store._own_disks = lambda _: {0: disk}
    save(store, number)


def test_a_small_save_asks_only_the_voters_and_its_own_disks(large, servers, calls, monkeypatch):  # noqa: F811
    voters, greeted = {f"machine-{k}" for k in range(7)}, []
    monkeypatch.setattr(rpc, "connect", lambda *x, real=rpc.connect: greeted.append(x) or real(*x))
    for number in range(1, 7):
        before = large.find("x").disks
        calls.clear()
        save_on(large, f"machine-{7 + number % 3}", number)
        asked = {disk for disk, _ in calls}
        assert asked == voters | before | large.find("x").disks
        assert load(large) == number and len(version_folders(servers.root)) == 1
    greeted.clear()
    large.find("x")
    assert not greeted

    # It must still write nothing on a disk that has been exchanged for another store's.
    save(store_at(servers.root / "other", "AB"), 7)
    servers.stop(9)
    shutil.rmtree(disk := servers.root / "disks/machine-9")
    before = version_folders((servers.root / "other/A").rename(disk))
    servers.start(9)
    save_on(large, "machine-9", 8)
    assert version_folders(disk) == before
    with pytest.raises(sk.StoreError, match="different stores"):
        save(large, 9)


def test_no_save_waits_for_hung_disks_that_it_can_spare(large, servers, monkeypatch):  # noqa: F811
    """They would be waited for until long after this test has been stopped."""
    monkeypatch.setattr(locations, "HURRIED", 0.5)
    monkeypatch.setattr(rpc, "SILENCE", 3600.0)
    known, fresh = (standalone.Standalone(servers.url) for _ in range(2))
    save(known, 1)
    for k in 3, 9:
        servers.processes[k].send_signal(signal.SIGSTOP)
    for number, store in enumerate([known, fresh], 2):
        with contextlib.closing(store):
            store.deadline = 3600.0
            save_on(store, "machine-9", number)
            assert load(store) == number


def test_a_save_finds_a_lost_machines_disk_silent_while_it_writes(large, monkeypatch):
    def call(disk_pool, disk, *arguments, real=DiskPool.call, **more):
        if disk == "machine-9" and placed and disk not in disk_pool.silent:
            disk_pool.pass_over([disk])
            waited_in.append(arguments[0])
        return real(disk_pool, disk, *arguments, **more)

    def lose_the_machine():
        placed[0] = "machine-8"
        eventually(lambda: waited_in)

    placed, waited_in = {}, []
    monkeypatch.setattr(DiskPool, "call", call)
    monkeypatch.setattr(locations, "_REMOVED_LATER", 0)
    large._own_disks = lambda machines: dict(machines) or {0: "machine-9"}
    save(large, 1, lose_the_machine, machines_now=placed.copy)
    assert "finish" not in waited_in and load(large) == 1


@pytest.fixture
def late(monkeypatch):
    """Disks that are sound, but always answer too late for an operation that hurries."""

    def wait_for(cutoff, disk, call):
        if disk in disks:
            cutoff.left.add(disk)
            raise TimeoutError("it does not answer")
        return call()

    disks = set()
    monkeypatch.setattr(StragglerCutoff, "wait_for", wait_for)
    return disks


def test_a_disk_that_is_only_late_serves_whatever_needs_it(large, servers, late, monkeypatch):  # noqa: F811
    late.update(["machine-1", "machine-2", "machine-9"])
    large.remember(None)
    assert not large.source(large.find("x"), "a", {}).disks.absent
    with monkeypatch.context() as patch:
        patch.setattr(locations, "_REMOVED_LATER", 0)
        save_on(large, "machine-9", 1)
    assert "machine-9" in large.find("x").disks

    # A third voter goes, once the time for which a silent disk may wake is long past.
    large.deadline = 1e-3
    save(large, 2, between=lambda: servers.stop(0))
    assert load(large) == 2


def test_a_large_load_tells_the_workers_of_a_hung_disk(large, monkeypatch):
    def call(link, *arguments, real=rpc.Client.call, **more):
        if link._name == "disk machine-9":
            raise TimeoutError
        return real(link, *arguments, **more)

    monkeypatch.setattr(rpc.Client, "call", call)
    monkeypatch.setattr(locations, "_REMOVED_LATER", 0)
    pin = large.pin("x")
    assert large.source(pin.version, "a", {}).disks.absent == {"machine-9"}


def test_the_voters_alone_never_give_a_view_of_a_roster_that_has_been_replaced():
    """A change to six other disks stops at any step, and those save if they can. One of the old
    members then goes back in time."""
    old, new = "ABCDEF", "UVWXYZ"
    first = {x: model._first_contents(model.Scenario(old + new, old, ()), x) for x in old + new}
    earlier, saves = model._run(reconfiguration.survey(old + new), dict(first)), 0
    taking_part = {x: first[x] for x in "ABCD" + new}
    for cut in model._cuts(model.changer("ABCD" + new, new, "x")(), taking_part):
        if model._run(model._saving(new), {x: cut[x] for x in new}):
            saves, disks = saves + 1, first | cut | {"A": first["A"]}
            for some in model._subsets(old):
                assert not model._run(
                    reconfiguration.survey_again(earlier), {x: disks[x] for x in some}
                )
    assert saves and model._run(reconfiguration.survey_again(earlier), first)


def test_a_listing_takes_no_more_requests_for_more_names(tmp_path, calls, capsys):
    store, counts = store_at(tmp_path, "AB"), []
    for names in "a", "bcdefg":
        for name in names:
            save_as(name, store, 1)
        calls.clear()
        with store.catalog() as catalog:
            assert commands._show(store, catalog, [], deep=False) == 0
            repair.repair(catalog, deep=False)
        counts.append(Counter(calls))
    assert counts[0] == counts[1] and capsys.readouterr().out.count("\tok") == 8


def test_repair_makes_every_missing_copy_before_it_reads_the_others(tmp_path, calls):
    for name in "xyz":
        save_as(name, store := store_at(tmp_path, "AB"), 1)
    shutil.rmtree(tmp_path / "A")
    mend(store)
    work = [method for _, method in calls if method in ("repair", "is_sound")]
    assert work == ["repair"] * 6 + ["is_sound"] * 12


def test_repair_reads_from_the_disks_by_turns(tmp_path, monkeypatch):
    with sk.Mesh(3, machines=3, store=begun(tmp_path)):
        sk.save(sk.ones((3000, 8000)), "x")
    shutil.rmtree(tmp_path / "machine-0/versions")
    monkeypatch.setattr(copies, "_MOST_THREADS", 1)
    sources = []
    monkeypatch.setattr(copies._Copier, "_fetch", lambda *given: sources.extend(given[3]))
    with store_at(tmp_path, [f"machine-{k}" for k in range(3)]).catalog() as catalog:
        repair.repair(catalog, deep=False)
    turns = [sources[:k].count(disk) for k, disk in enumerate(sources)]
    assert len(sources) >= 8 and turns == sorted(turns)


def test_repair_goes_on_while_a_disk_restarts_and_leaves_its_copies_be(tmp_path):
    def others():
        files = (x for x in chunk_files(tmp_path) if x.suffix != ".draft")
        return sorted(x.parts[-3:] for x in files if x.parts[-5] != restarting)

    for name in "pqrs":
        save_as(name, store_at(tmp_path, "ABCDEFG"), 1)
    homes = [x for name in "pqrs" for x in store_at(tmp_path, "ABCDEFG").find(name).arrays.values()]
    pairs = [set(saved.homes[0]) for saved in homes]
    used = sorted(set().union(*pairs))
    emptied, restarting = next(
        (a, b) for a in used for b in (*used, *"ABCDEFG") if a != b and {a, b} not in pairs
    )
    whole = others()
    shutil.rmtree(tmp_path / emptied / "versions")
    store = store_at(tmp_path, "ABCDEFG".replace(restarting, ""))
    scrubber = repair.Scrubber(store.catalog, grace=3600)
    try:
        eventually(lambda: len(others()) >= len(whole))
    finally:
        scrubber.stop()
    assert others() == whole


@pytest.mark.parametrize(
    ("was_mended", "goes_midway"), [(True, False), (False, False), (True, True)]
)
def test_a_restarting_disk_is_awaited_only_for_what_repair_may_have_given_it(
    tmp_path, monkeypatch, was_mended, goes_midway
):
    def refuse(disk, *request, real=Disk.call, **more):
        if disk._where == str(tmp_path / given):
            raise ConnectionRefusedError
        return real(disk, *request, **more)

    def lose_it_and_repair(catalog, real=repair.repair, **options):
        monkeypatch.setattr(Disk, "call", refuse)
        return real(catalog, **options)

    def one_pass(*away):
        store = store_at(tmp_path, [x for x in "ABCDEFG" if x not in away])
        begun = threading.Event()
        scrubber = repair.Scrubber(store.catalog, 3600, lambda: not begun.set(), tmp_path)
        begun.wait()
        scrubber.stop()
        scrubber._thread.join()

    def write(_, order):
        chunks.write(rank := worker(), [np.ones(5)], *order)
        return [rank.reply]

    store_at(tmp_path, "ABCDEFG").save("x", {None: Spec(LAYOUT, np.dtype(float))}, {}, write)
    first = set(chunk_files(tmp_path))
    shutil.rmtree(tmp_path / (gone := min(first).parts[-5]))
    (tmp_path / ".skerry-absences").write_text(lost := json.dumps({gone: 3600}))
    one_pass(gone)
    given = min(set(chunk_files(tmp_path)) - first).parts[-5]
    if not was_mended:
        for file in set(chunk_files(tmp_path)) - first:
            file.unlink()
        (tmp_path / ".skerry-absences").write_text(lost)
    if goes_midway:
        monkeypatch.setattr(repair, "repair", lose_it_and_repair)
    one_pass(gone, *[given] * (not goes_midway))
    assert len(chunk_files(tmp_path)) == len(first)
