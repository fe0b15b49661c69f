"""When the disks of two stores meet in one cluster, every save of both is kept."""

import contextlib
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.disks.disk import Disk
from skerry.io.store.owners import Person
from skerry.io.store.protocol.voter import BLANK_SEAT
from skerry.node.reminder import Reminder
from skerry.tools.cli import store as command
from tests.io.store import test_crashes
from tests.io.store.support import eventually, version_folders
from tests.io.store.test_crashes import PowerCuts, load, plant, save


def cluster(root, disks):
    store = test_crashes.store_at(root, disks)
    store.joins_others, store.person = True, store.person._replace(has_namespace=True)
    return store


def two_stores(root, first="AC", second="AB", saves=(1, 2)):
    """The head, A, is given a new disk, and founds a store while the old machines are off."""
    save(cluster(root, first), saves[0])
    shutil.rmtree(root / "A")
    save(cluster(root, second), saves[1])


def saves_in(store):
    """What each name loads. The name that a save is given when it is set aside is "kept"."""
    with store.catalog() as catalog:
        versions = catalog.versions()
    return {"kept" if x.is_set_aside else x.name: load(store, x.name) for x in versions}


def mend(store, **options):
    with store.catalog() as catalog:
        repair.repair(catalog, deep=True, abandoned_after=0.0, **options)


def test_a_name_that_both_have_saved_keeps_both_saves(tmp_path, capsys, caplog):
    two_stores(tmp_path)
    with contextlib.closing(store := cluster(tmp_path, "ABC")):
        store.pin("x")
    assert "The earlier save is kept as 'skerry-kept/" in caplog.text
    assert saves_in(store) == {"x": 2, "kept": 1}
    mend(store)
    save(store, 3)
    mend(store)
    with store.catalog() as catalog:
        assert command._show(store, catalog, [], deep=True) == 0
    (line,) = [x for x in capsys.readouterr().out.splitlines() if "an earlier save of 'x'" in x]
    for disks in "AB", "AC", "BC":
        assert saves_in(cluster(tmp_path, disks)) == {"x": 3, "kept": 1}
    store.remove(line.split("\t")[0])
    mend(store)
    assert saves_in(store) == {"x": 3} and len(version_folders(tmp_path)) == 1


def lose_rosters(root, but=""):
    for roster in root.glob("?/records/roster"):
        if roster.parent.parent.name != but:
            roster.unlink()


def salvage(store):
    with store.catalog() as catalog:
        catalog.salvages = True
        repair.repair(catalog, deep=True, abandoned_after=0.0)


def test_a_joined_store_that_has_lost_every_roster_keeps_both_saves(tmp_path):
    two_stores(tmp_path)
    mend(cluster(tmp_path, "ABC"))
    lose_rosters(tmp_path)
    with pytest.raises(sk.StoreError, match="skerry store repair"):
        load(cluster(tmp_path, "ABC"))
    salvage(store := cluster(tmp_path, "ABC"))
    save(store, 3)
    mend(store)
    assert saves_in(store) == {"x": 3, "kept": 1}


def save_as(name, store, number):
    save(SimpleNamespace(save=lambda _, *more: store.save(name, *more)), number)


def files_in(root):
    return {x: x.read_bytes() for x in root.rglob("*") if x.is_file()}


def test_a_salvage_brings_the_newest_record_to_a_disk_that_missed_it(tmp_path):
    save_as("y", cluster(tmp_path, "ABC"), 0)  # It shows that A is no stranger.
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "BC"), 2)
    lose_rosters(tmp_path)
    with cluster(tmp_path, "ABC").catalog() as catalog:
        catalog.salvages = True
        catalog.answering()
    first, second = {x.name for x in tmp_path.glob("*/records/*")} - {"roster"}
    for name in first, second:
        assert len({(tmp_path / disk / "records" / name).read_bytes() for disk in "ABC"}) == 1
    assert load(cluster(tmp_path, "AB")) == 2


@pytest.mark.parametrize("stores", [("ABC", "DEF"), ("DEF", "ABC")])
@pytest.mark.parametrize("met", ["ABD", "AD", "ABCDEF"])
def test_a_salvage_changes_nothing_if_a_disk_is_a_stranger(tmp_path, stores, met):
    for number, disks in enumerate(stores):
        save(cluster(tmp_path, disks), number)
    lose_rosters(tmp_path)
    before = files_in(tmp_path)
    with pytest.raises(sk.StoreError, match=r"different stores \(A[, BC]*; D[, EF]*\)"):
        salvage(cluster(tmp_path, met))
    assert files_in(tmp_path) == before
    for number, disks in enumerate(stores):
        salvage(store := cluster(tmp_path, disks))
        assert load(store) == number


def test_a_salvage_takes_a_disk_that_missed_everything_once_it_is_given_records(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "BC"), 2)
    lose_rosters(tmp_path)
    with pytest.raises(sk.StoreError, match=r"\(A; B, C\).* replace its records folder"):
        salvage(cluster(tmp_path, "ABC"))
    shutil.rmtree(tmp_path / "A/records")
    shutil.copytree(tmp_path / "B/records", tmp_path / "A/records")
    salvage(store := cluster(tmp_path, "ABC"))
    assert saves_in(store) == {"x": 2}


def put_back(root, disk):
    shutil.rmtree(root / disk)
    (root / "backup").rename(root / disk)


@pytest.mark.parametrize("joins", [False, True])
@pytest.mark.parametrize("since", ["a removal", "a salvage", "a save after the salvage"])
@pytest.mark.parametrize("disks", ["AB", "ABC"])
def test_a_disk_from_before_a_salvage_is_brought_up_to_date(tmp_path, disks, since, joins):
    save(store := cluster(tmp_path, disks), 1)
    shutil.copytree(tmp_path / "A", tmp_path / "backup")
    if since == "a removal":
        save_as("y", store, 0)
        store.remove("x")
    for _ in range(1 + (since == "a salvage")):
        lose_rosters(tmp_path)
        salvage(store)
    if since.startswith("a save"):
        save(store, 2)
    expected, store.joins_others = saves_in(store), joins
    put_back(tmp_path, "A")
    assert saves_in(store) == expected
    mend(store)
    assert saves_in(cluster(tmp_path, disks[:-1])) == expected


@pytest.mark.parametrize("is_a_copy", [False, True])
def test_a_salvaged_store_keeps_the_save_of_another_that_it_meets(tmp_path, is_a_copy):
    """A copy shares the store's history, but has a later save."""
    save(cluster(tmp_path / "other", "AB"), 1)
    if is_a_copy:
        shutil.copytree(tmp_path / "other", tmp_path / "own")
        save(cluster(tmp_path / "other", "AB"), 2)
    else:
        save(cluster(tmp_path / "own", "AB"), 2)
    lose_rosters(tmp_path / "own")
    salvage(store := cluster(tmp_path / "own", "AB"))
    shutil.rmtree(tmp_path / "own/A")
    (tmp_path / "other/A").rename(tmp_path / "own/A")
    assert saves_in(store) == {"x": 2, "kept": 1}


@pytest.mark.parametrize("left", ["A", "C"])
def test_a_repair_does_without_the_last_roster_and_finds_the_newest_save(tmp_path, left):
    save_as("y", cluster(tmp_path, "ABC"), 0)
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "AB"), 2)
    lose_rosters(tmp_path, but=left)
    with pytest.raises(sk.StoreError):
        save(cluster(tmp_path, "ABC"), 3)
    salvage(store := cluster(tmp_path, "ABC"))
    assert saves_in(store) == {"x": 2, "y": 0}


@pytest.mark.parametrize("trouble", ["empty", "away", "a stranger"])
def test_the_last_roster_stays_unless_a_salvage_would_succeed(tmp_path, trouble):
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "DE"), 2)
    lose_rosters(tmp_path, but="C")
    shutil.rmtree(tmp_path / "A")
    if trouble == "a stranger":
        (tmp_path / "D").rename(tmp_path / "A")
    held = version_folders(tmp_path)
    with pytest.raises(sk.StoreError):
        salvage(cluster(tmp_path, "BC" if trouble == "away" else "ABC"))
    assert Disk(f"{tmp_path}/C").call("seat")["caught_up"] and version_folders(tmp_path) == held


@pytest.mark.parametrize("trouble", [Path.unlink, lambda record: record.write_bytes(b"")])
def test_the_last_roster_stays_if_a_record_has_gone_with_the_others(tmp_path, trouble):
    save(cluster(tmp_path, "ABC"), 1)
    (name,) = {x.name for x in tmp_path.glob("*/records/*")} - {"roster"}
    save_as("y", cluster(tmp_path, "ABC"), 0)
    save(cluster(tmp_path, "AB"), 2)
    lose_rosters(tmp_path, but="C")
    for disk in "AB":
        trouble(tmp_path / disk / "records" / name)
    held = version_folders(tmp_path)
    with pytest.raises(sk.StoreError):
        salvage(cluster(tmp_path, "ABC"))
    assert version_folders(tmp_path) == held


def test_a_salvage_is_refused_if_disks_have_lost_their_records_too(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "AB"), 2)
    lose_rosters(tmp_path)
    for disk in "AB":
        shutil.rmtree(tmp_path / disk / "records")
    held = version_folders(tmp_path)
    for action in salvage, salvage, load:
        with pytest.raises(sk.StoreError, match="a sound roster"):
            action(cluster(tmp_path, "ABC"))
    assert version_folders(tmp_path) == held


def test_a_refused_salvage_does_not_hold_up_the_next(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    lose_rosters(tmp_path)
    with pytest.raises(sk.StoreError, match="only 3 of 4"):
        salvage(cluster(tmp_path, "ABCD"))
    salvage(store := cluster(tmp_path, "ABC"))
    assert load(store) == 1
    save(store, 2)
    assert load(store) == 2


def test_a_removal_in_one_store_does_not_hide_a_save_in_the_other(tmp_path):
    two_stores(tmp_path)
    cluster(tmp_path, "AB").remove("x")
    mend(store := cluster(tmp_path, "ABC"))
    assert saves_in(store) == {"x": 1}
    save(store, 3)
    assert saves_in(store) == {"x": 3}


@pytest.mark.parametrize("shared_in", ["the first", "the second", "the second, and removed"])
def test_a_save_keeps_its_own_readers_and_gains_none(tmp_path, shared_in):
    def read_by_bob(name):
        (theirs := cluster(tmp_path, "ABC")).person = Person("bob", has_namespace=True)
        return load(theirs, f"~{store.person.name}/{name}")

    save(store := cluster(tmp_path, "AC"), 1)
    if shared_in == "the first":
        store.share("x", ["bob"])
    shutil.rmtree(tmp_path / "A")
    save(store := cluster(tmp_path, "AB"), 2)
    if shared_in != "the first":
        store.share("x", ["bob"])
    if shared_in.endswith("removed"):
        store.remove("x")
    with cluster(tmp_path, "ABC").catalog() as catalog:
        read = {read_by_bob(version.name) for version in catalog.versions()}
    assert read - {None} == ({2} if shared_in == "the second" else set())


def test_a_store_that_was_founded_with_no_save_is_joined(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    cluster(tmp_path, "ABC").share("x", ["bob"])
    shutil.rmtree(tmp_path / "A")
    with cluster(tmp_path, "AD").catalog() as catalog:
        catalog.ready()
    assert saves_in(cluster(tmp_path, "ABCD")) == {"x": 1}


def test_a_voter_that_may_have_a_later_save_is_waited_for_until_it_is_forgotten(tmp_path):
    save(cluster(tmp_path, "ACD"), 0)
    two_stores(tmp_path, first="AD")
    with pytest.raises(sk.StoreError, match="joined once these have answered: D"):
        load(cluster(tmp_path, "ABC"))
    assert load(cluster(tmp_path, "AB")) == 2  # The refusal has stopped neither store.
    copy = shutil.copytree(tmp_path, tmp_path / "copy", ignore=shutil.ignore_patterns("copy"))
    assert saves_in(cluster(tmp_path, "ABCD")) == {"x": 2, "kept": 1}
    with cluster(copy, "ABC").catalog() as catalog:
        catalog.dead = ["D"]
        assert len(catalog.versions()) == 2


def test_disks_that_come_late_bring_back_nothing_old_and_lose_nothing(tmp_path):
    two_stores(tmp_path, first="ACDEFGHIJ")
    save(store := cluster(tmp_path, "ABCDEFG"), 3)
    mend(store)
    mend(store := cluster(tmp_path, "ABCDEFGHIJ"))
    assert saves_in(store) == {"x": 3, "kept": 1}


def test_a_disk_with_no_vote_does_not_pass_for_a_blank_one(tmp_path):
    save(cluster(tmp_path, "ACDEFGH"), 0)
    two_stores(tmp_path, first="ACDEFGHI")
    with pytest.raises(sk.StoreError, match=r"different stores \(A, B; I\)"):
        mend(cluster(tmp_path, "ABI"))


def test_three_stores_are_joined_in_any_order(tmp_path):
    two_stores(tmp_path)
    save(cluster(tmp_path, "DE"), 3)
    assert load(cluster(tmp_path, "ABDE")) == 3
    mend(store := cluster(tmp_path, "ABCDE"))
    with store.catalog() as catalog:
        assert [load(store, x.name) for x in catalog.versions()] == [1, 2, 3]


def test_many_may_join_them_at_once(tmp_path):
    two_stores(tmp_path)
    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(lambda _: load(cluster(tmp_path, "ABC")), range(6))) == [2] * 6
    assert saves_in(cluster(tmp_path, "ABC")) == {"x": 2, "kept": 1}


def test_a_power_cut_at_any_moment_of_a_join(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.io.store.disks.volume._TURN", 0.01)  # The trees have dead writers.
    with contextlib.closing(cuts := PowerCuts(root := plant({}, tmp_path / "live"), monkeypatch)):
        two_stores(root)
        cuts.moments.clear()
        load(cluster(root, "ABC"))
    monkeypatch.setattr(os, "fsync", lambda fd: None)
    assert len(cuts.moments) > 8
    for turn, trees in enumerate(cuts.moments):
        store = cluster(plant(trees[turn % 2], tmp_path / str(turn)), "ABC")
        mend(store)
        assert saves_in(store) == {"x": 2, "kept": 1}


def test_half_of_an_unfinished_join_does_not_pass_for_the_whole(tmp_path):
    two_stores(tmp_path)
    for disk in (Disk(f"{tmp_path}/{name}") for name in "AB"):
        disk.call("seal", disk.call("seat")["roster"])
    with pytest.raises(sk.StoreError, match="being joined to another store"):
        load(cluster(tmp_path, "AB"))
    assert saves_in(cluster(tmp_path, "ABC")) == {"x": 2, "kept": 1}


def test_a_blank_machine_waits_for_the_voters_that_it_remembers(tmp_path, monkeypatch):
    def reminded(disk, method, *arguments, **more):
        answer = call(disk, method, *arguments, **more)
        return reminder(answer) if method == "seat" else answer

    call, reminder = Disk.call, Reminder(tmp_path / "secret", b"key", "A", "data")
    monkeypatch.setattr(Disk, "call", reminded)
    save(cluster(tmp_path / "old", "AC"), 1)
    eventually(lambda: "former" in Reminder(tmp_path / "secret", b"key", "A", "data")(BLANK_SEAT))
    (store := cluster(tmp_path / "new", "AB")).deadline = 0.0
    with pytest.raises(sk.StoreError, match=r"answered too: C.* delete .*/voters-"):
        load(store)
    assert load(cluster(tmp_path / "emptied on purpose", "AC")) is None
    reminder = Reminder(tmp_path / "secret", b"key", "A", "another cluster's data")
    assert load(store) is None


def test_a_join_that_lost_a_race_brings_back_nothing_that_has_gone_since(tmp_path):
    """Two see different disks. The slower one's store gets no further than the disk D."""
    two_stores(tmp_path, first="ACDEFG")
    slower = shutil.copytree(tmp_path, tmp_path / "copy", ignore=shutil.ignore_patterns("copy"))
    assert load(cluster(slower, "ABCDEFG")) == 2
    with (store := cluster(tmp_path, "ABCEFG")).catalog() as catalog:
        for version in catalog.versions():
            store.remove(version.name)
    mend(store)
    shutil.rmtree(tmp_path / "D")
    (slower / "D").rename(tmp_path / "D")
    with (store := cluster(tmp_path, "ABCDEFG")).catalog() as catalog:
        assert catalog.versions() == []
    mend(store)
    assert not version_folders(tmp_path / "D")


@pytest.mark.parametrize("clears_up", [False, True])
@pytest.mark.parametrize("ahead", [0, 120])
def test_a_save_that_runs_during_a_join_is_not_lost(tmp_path, monkeypatch, ahead, clears_up):
    """The first store's save came from a driver whose clock may have been ahead."""

    def meet():
        if not met:
            met.append(cluster(tmp_path, "ABC"))
            (mend if clears_up else load)(met[0])
            disks.append("C")

    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda now=time.time_ns: now() + ahead * 10**9)
        save(cluster(tmp_path, "AC"), 1)
    shutil.rmtree(tmp_path / "A")
    met, disks = [], ["A", "B"]
    save(cluster(tmp_path, disks), 2, meet)
    assert load(cluster(tmp_path, "ABC")) == 2


def test_the_save_of_a_driver_whose_clock_is_behind_is_kept_and_can_be_replaced(
    tmp_path, monkeypatch
):
    save(cluster(tmp_path, "AC"), 1)
    shutil.rmtree(tmp_path / "A")
    monkeypatch.setattr(time, "time_ns", lambda now=time.time_ns: now() - 120 * 10**9)
    save(cluster(tmp_path, "AB"), 2)
    mend(store := cluster(tmp_path, "ABC"))
    assert saves_in(store) == {"x": 1, "kept": 2}
    save(store, 3)
    mend(store)
    assert saves_in(store) == {"x": 3, "kept": 2}
    store.remove("x")
    mend(store)
    assert saves_in(store) == {"kept": 2}


def test_a_save_that_was_set_aside_is_mended_and_kept_for_its_reader(tmp_path):
    two_stores(tmp_path)
    mend(store := cluster(tmp_path, "ABC"))
    with contextlib.closing(store), store.catalog() as catalog:
        (kept,) = [x for x in catalog.versions() if x.is_set_aside]
        pin = store.pin(kept.name)
        store.remove(kept.name)
        mend(store)
        shutil.rmtree(tmp_path / "C")
        mend(store)
        with store.catalog() as catalog:
            assert repair.inspect(catalog, pin.version, deep=True).short == 0
            assert command._show(store, catalog, [], deep=True) == 0
    mend(store := cluster(tmp_path, "ABC"))
    assert len(version_folders(tmp_path)) == 1


def test_a_voter_that_answers_is_not_forgotten_for_a_join(tmp_path, monkeypatch):
    """D has the first store's last save, and cannot be sealed, as a node of an earlier release."""

    def unsealable(disk, method, *arguments, **more):
        if method == "seal" and disk._volume._root.name == "D":
            raise PermissionError("a disk has no method 'seal'")
        return call(disk, method, *arguments, **more)

    save(cluster(tmp_path, "ACD"), 0)
    two_stores(tmp_path, first="AD")
    with monkeypatch.context() as patch, cluster(tmp_path, "ABCD").catalog() as catalog:
        call, catalog.dead = Disk.call, ["D"]
        patch.setattr(Disk, "call", unsealable)
        with contextlib.suppress(sk.StoreError):
            catalog.answering()
    mend(store := cluster(tmp_path, "ABCD"))
    assert saves_in(store) == {"x": 2, "kept": 1}


@pytest.mark.parametrize("planted", ["file", "folder", "link", "pipe"])
def test_what_another_has_put_in_a_reminders_place_is_passed_over(tmp_path, planted):
    if os.geteuid():
        pytest.skip("it needs root, to make another person's files")
    path = (reminder := Reminder(tmp_path / "secret", b"key", "A", "data"))._path
    (own := tmp_path / "own").write_text('["C"]')
    make = {"file": partial(shutil.copy, own), "link": partial(os.symlink, own)}
    (make | {"folder": os.mkdir, "pipe": os.mkfifo})[planted](path)
    os.lchown(path, 54321, 54321)
    assert reminder(BLANK_SEAT) == BLANK_SEAT
    assert str(path) not in (os.path.realpath(x) for x in Path("/proc/self/fd").iterdir())
