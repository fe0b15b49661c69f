"""A store is begun on purpose, is known by its identity, and is never merged with another."""

import contextlib
import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import chunks, repair
from skerry.io.store.cluster import store_at
from skerry.io.store.disks.disk import Disk
from skerry.io.store.disks.documents import StoredDocuments
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.disks.volume import Folder
from skerry.io.store.protocol.terms import NoQuorum
from skerry.layout import Layout, Spec
from skerry.tools.cli import main
from skerry.worker.context import Worker
from tests.io.store import test_crashes
from tests.io.store.support import version_folders
from tests.io.store.test_crashes import load, save
from tests.io.store.test_standalone import servers  # noqa: F401
from tests.support.stores import begun


def cluster(root, disks):
    store = test_crashes.store_at(root, disks)
    store.person = store.person._replace(has_namespace=True)
    return store


def saves_in(store):
    with store.catalog() as catalog:
        versions = catalog.versions()
    return {x.name: load(store, x.name) for x in versions}


def mend(store, **options):
    with store.catalog() as catalog:
        repair.repair(catalog, deep=True, abandoned_after=0.0, **options)


def lose_memberships(root, but=""):
    for membership in root.glob("?/records/roster"):
        if membership.parent.parent.name not in but:
            membership.unlink()


def salvage(store):
    with store.catalog() as catalog:
        catalog.salvages = True
        repair.repair(catalog, deep=True, abandoned_after=0.0)


def save_as(name, store, number):
    save(SimpleNamespace(save=lambda _, *more: store.save(name, *more)), number)


def files_in(root):
    return {x: x.read_bytes() for x in root.rglob("*") if x.is_file()}


def test_a_salvage_brings_the_newest_record_to_a_disk_that_missed_it(tmp_path):
    save_as("y", cluster(tmp_path, "ABC"), 0)
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "BC"), 2)
    lose_memberships(tmp_path)
    with cluster(tmp_path, "ABC").catalog() as catalog:
        catalog.salvages = True
        catalog.answering()
    first, second = {x.name for x in tmp_path.glob("*/records/*")} - {"roster"}
    for name in first, second:
        a, b, c = (StoredDocuments(Folder(tmp_path / x)).get(name) for x in "ABC")
        assert a == b == c
    assert load(cluster(tmp_path, "AB")) == 2


@pytest.mark.parametrize("stores", [("ABC", "DEF"), ("DEF", "ABC")])
@pytest.mark.parametrize("met", ["ABD", "AD", "ABCDEF"])
def test_a_salvage_changes_nothing_if_a_disk_is_a_stranger(tmp_path, stores, met):
    for number, disks in enumerate(stores):
        save(cluster(tmp_path, disks), number)
    lose_memberships(tmp_path)
    before = files_in(tmp_path)
    with pytest.raises(sk.StoreError, match=r"different stores \(A[, BC]*; D[, EF]*\)"):
        salvage(cluster(tmp_path, met))
    assert files_in(tmp_path) == before
    for number, disks in enumerate(stores):
        salvage(store := cluster(tmp_path, disks))
        assert load(store) == number


def test_a_salvage_knows_a_disk_that_has_missed_every_save(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "BC"), 2)
    lose_memberships(tmp_path)
    salvage(store := cluster(tmp_path, "ABC"))
    assert saves_in(store) == {"x": 2}


def strip_identities(root):
    """Format 1 had none in its entries."""
    for disk in root.iterdir():
        for key in list((documents := StoredDocuments(Folder(disk))).names()):
            documents.put(key, {k: x for k, x in documents.get(key).items() if k != "store"})


def test_a_disk_with_no_identity_is_taken_only_once_it_is_given_the_others_records(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "BC"), 2)
    strip_identities(tmp_path)
    lose_memberships(tmp_path)
    with pytest.raises(sk.StoreError, match=r"\(A; B, C\).* replace its records folder"):
        salvage(cluster(tmp_path, "ABC"))
    shutil.rmtree(tmp_path / "A/records")
    shutil.copytree(tmp_path / "B/records", tmp_path / "A/records")
    salvage(store := cluster(tmp_path, "ABC"))
    assert saves_in(store) == {"x": 2}


def test_a_repair_gives_older_entries_their_identity(tmp_path):
    save(store := cluster(tmp_path, "ABC"), 1)
    strip_identities(tmp_path)
    mend(store)
    identity = (disk := Disk(f"{tmp_path}/A")).call("seat")["roster"][0]
    lose_memberships(tmp_path)
    assert disk.call("seat")["records_of"] == identity


def put_back(root, disk):
    shutil.rmtree(root / disk)
    (root / "backup").rename(root / disk)


@pytest.mark.parametrize("since", ["a removal", "a salvage", "a save after the salvage"])
@pytest.mark.parametrize("disks", ["AB", "ABC"])
def test_a_disk_from_before_a_salvage_is_brought_up_to_date(tmp_path, disks, since):
    save(store := cluster(tmp_path, disks), 1)
    shutil.copytree(tmp_path / "A", tmp_path / "backup")
    if since == "a removal":
        save_as("y", store, 0)
        store.remove("x")
    for _ in range(1 + (since == "a salvage")):
        lose_memberships(tmp_path)
        salvage(store)
    if since.startswith("a save"):
        save(store, 2)
    expected = saves_in(store)
    put_back(tmp_path, "A")
    assert saves_in(store) == expected
    mend(store)
    assert saves_in(cluster(tmp_path, disks[:-1])) == expected


def diverge(root, salvaged, later):
    """A store is copied, and each then takes a save: 1 in "own", and 2 in "copy"."""
    save(cluster(root / "own", "AB"), 0)
    shutil.copytree(root / "own", root / "copy")
    for side in salvaged:
        lose_memberships(root / side)
        salvage(cluster(root / side, "AB"))
    for side in sorted(["own", "copy"], key=later.__eq__):
        save(cluster(root / side, "AB"), 1 + (side == "copy"))


def swap(root, disk):
    for old, new in ("own", "."), ("copy", "own"), (".", "copy"):
        (root / old / disk).rename(root / new / disk)


@pytest.mark.parametrize(("salvaged", "later"), [(["own"], "copy"), (["copy"], "own")])
def test_a_copy_that_went_on_beside_a_salvaged_store_stays_apart(tmp_path, salvaged, later):
    diverge(tmp_path, salvaged, later)
    swap(tmp_path, "A")
    before = files_in(tmp_path)
    for action in load, partial(save, number=9), mend, salvage, begin:
        with pytest.raises(sk.StoreError, match=r"different stores.*Take the strangers away"):
            action(cluster(tmp_path / "own", "AB"))
    assert files_in(tmp_path) == before
    assert load(cluster(tmp_path / "own", "B")) == 1
    swap(tmp_path, "A")
    assert [load(cluster(tmp_path / side, "AB")) for side in ("own", "copy")] == [1, 2]


def test_such_a_copys_disk_supplies_no_record_if_it_answers_late(tmp_path):
    diverge(tmp_path, ["own"], "copy")
    with cluster(tmp_path / "own", "AB").catalog() as catalog:
        own = catalog.find("x")
        swap(tmp_path, "A")
        assert catalog.find("x") == own
    assert load(cluster(tmp_path / "own", "B")) == 1


@pytest.mark.parametrize("salvaged", [["AB"], ["AB", "CDE"]])
@pytest.mark.parametrize("halves", [("AB", "CDEF"), ("CDEF", "AB")])
def test_a_salvage_of_some_disks_does_not_swallow_the_rest(tmp_path, halves, salvaged):
    save(cluster(tmp_path, "ABCDE"), 9)
    for disks in salvaged:
        lose_memberships(tmp_path, but=set("ABCDE") - set(disks))
        salvage(cluster(tmp_path, disks))
    for number, disks in enumerate(halves):
        if len(salvaged) == 1:  # The rest go on with the old membership, and give the others up.
            mend(cluster(tmp_path, disks), dead=set("ABCDE") - set(disks))
        save(cluster(tmp_path, disks), number)
    with pytest.raises(sk.StoreError, match="different stores"):
        mend(cluster(tmp_path, "ABCDEF"))
    assert [load(cluster(tmp_path, disks)) for disks in halves] == [0, 1]


@pytest.mark.parametrize("left", ["A", "C"])
def test_a_repair_does_without_the_last_roster_and_finds_the_newest_save(tmp_path, left):
    save_as("y", cluster(tmp_path, "ABC"), 0)
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "AB"), 2)
    lose_memberships(tmp_path, but=left)
    with pytest.raises(sk.StoreError):
        save(cluster(tmp_path, "ABC"), 3)
    salvage(store := cluster(tmp_path, "ABC"))
    assert saves_in(store) == {"x": 2, "y": 0}


@pytest.mark.parametrize("trouble", ["empty", "away", "a stranger"])
def test_the_last_roster_stays_unless_a_salvage_would_succeed(tmp_path, trouble):
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "DE"), 2)
    lose_memberships(tmp_path, but="C")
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
    lose_memberships(tmp_path, but="C")
    for disk in "AB":
        trouble(tmp_path / disk / "records" / name)
    held = version_folders(tmp_path)
    with pytest.raises(sk.StoreError):
        salvage(cluster(tmp_path, "ABC"))
    assert version_folders(tmp_path) == held


def test_a_salvage_is_refused_if_disks_have_lost_their_records_too(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    save(cluster(tmp_path, "AB"), 2)
    lose_memberships(tmp_path)
    for disk in "AB":
        shutil.rmtree(tmp_path / disk / "records")
    held = version_folders(tmp_path)
    for action in salvage, salvage, load:
        with pytest.raises(sk.StoreError, match="a sound membership"):
            action(cluster(tmp_path, "ABC"))
    assert version_folders(tmp_path) == held


def test_a_refused_salvage_does_not_hold_up_the_next(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    lose_memberships(tmp_path)
    with pytest.raises(sk.StoreError, match="only 3 of 4"):
        salvage(cluster(tmp_path, "ABCD"))
    salvage(store := cluster(tmp_path, "ABC"))
    assert load(store) == 1
    save(store, 2)
    assert load(store) == 2


MEETINGS = {  # each store's disks, those that meet, and those that have lost their membership
    "whole stores": (["AB", "CD"], "ABCD", ""),
    "one disk of each": (["AB", "CD"], "AC", ""),
    "one stranger": (["ABC", "DE"], "ABCD", ""),
    "a stranger with no membership": (["ABC", "DE"], "ABCD", "D"),
    "a stranger with no vote": (["AB", "CDEFGHIJ"], "ABJ", ""),
    "three stores": (["AB", "CD", "EF"], "ABCDEF", ""),
}


@pytest.mark.parametrize("is_salvaged", [False, True])
@pytest.mark.parametrize(("stores", "met", "unseated"), MEETINGS.values(), ids=MEETINGS)
def test_stores_that_meet_stay_apart_and_whole(tmp_path, stores, met, unseated, is_salvaged):
    for number, disks in enumerate(stores):
        save(cluster(tmp_path, disks), number)
        if is_salvaged and not number:
            lose_memberships(tmp_path)
            salvage(cluster(tmp_path, disks))
    for disk in unseated:
        (tmp_path / disk / "records/roster").unlink()
    before = files_in(tmp_path)
    for action in load, partial(save, number=9), salvage, begin:
        with pytest.raises(sk.StoreError, match=r"different stores.*Take the strangers away"):
            action(cluster(tmp_path, met))
    assert files_in(tmp_path) == before
    assert [load(cluster(tmp_path, disks)) for disks in stores] == list(range(len(stores)))


def begin(store):
    with store.catalog(patient=True) as catalog:
        return catalog.begin()


def test_many_who_begin_a_store_at_once_begin_one(tmp_path):
    with ThreadPoolExecutor(6) as pool:
        assert any(list(pool.map(lambda _: begin(cluster(tmp_path, "ABC")), range(6))))
    assert len({Disk(f"{tmp_path}/{x}").call("seat")["roster"][0] for x in "ABC"}) == 1
    assert load(cluster(tmp_path, "ABC")) is None


def follow_the_advice_of(action, *more):
    with pytest.raises(sk.StoreError, match="there is no store at") as refusal:
        action()
    assert not isinstance(refusal.value, FileNotFoundError)
    words = re.search(r"`skerry (store init .+)`", str(refusal.value))[1].split()
    assert main([*words, *more]) == 0
    return words


@pytest.mark.parametrize("kind", ["folder", "url", "stand-ins", "bucket", "servers"])
def test_only_a_store_that_was_begun_says_that_nothing_is_saved(
    request, tmp_path, monkeypatch, kind
):
    where, more = f"{'file://' * (kind == 'url')}{tmp_path}/lab", []
    if kind == "bucket":
        for name, value in request.getfixturevalue("s3").items():
            monkeypatch.setenv(name, value)
        where = "s3://ocean/begun"
    elif kind == "servers":
        served = request.getfixturevalue("servers")
        served.has_store, where, more = True, served.url, [f"--secret-file={tmp_path}/secret"]
        served.start(0, 1, 2)
        served.become("ann")
        assert main(["store", "init", where]) == 1  # A guest may not.
        with pytest.raises(sk.StoreError, match="under the servers' account"):
            save(store_at(where), 1)
    with contextlib.closing(store_at(where, 1 + (kind == "stand-ins"))) as store:
        words = follow_the_advice_of(partial(load, store), *more)
        assert load(store) is None
        save(store, 1)
        assert main(words) == 0 and load(store) == 1


def test_a_save_begins_no_store_in_a_folder_whose_parent_is_missing(tmp_path):
    store = store_at(tmp_path / "scratch/lab")
    follow_the_advice_of(partial(save, store, 1))
    save(store, 1)


@pytest.mark.parametrize("is_advice_followed", [False, True])
def test_a_checkpoint_does_not_make_a_mistyped_bucket_say_that_nothing_is_saved(
    tmp_path, s3, monkeypatch, is_advice_followed
):
    for name, value in s3.items():
        monkeypatch.setenv(name, value)
    with sk.Mesh(2, store=(url := f"s3://ocean/lbb-{is_advice_followed}")) as mesh:
        sk.to_zarr(sk.ones((2000, 2000)), tmp_path / "forcing")
        forcing = sk.open_zarr(tmp_path / "forcing").persist()
        assert mesh._store.identity
        with pytest.raises(sk.StoreError, match="there is no store"):
            sk.load("progress")
        if is_advice_followed:
            follow_the_advice_of(partial(load, store_at(url)))
        else:
            save(mesh._store, 1)
        with pytest.raises(FileNotFoundError):
            sk.load("progress")
        assert float(forcing.mean()) == 1


def test_what_a_save_left_under_a_mount_point_is_no_store(tmp_path):
    """Its driver was killed while the file system was away, and the job is run again."""
    save(store_at(begun(tmp_path / "mounted")), 1)
    shutil.copytree(tmp_path / "mounted/.skerry/versions", tmp_path / "lab/.skerry/versions")
    before = files_in(tmp_path)
    for action in partial(load, name="progress"), partial(save, number=2):
        with pytest.raises(sk.StoreError, match="mounted") as refusal:
            action(store_at(tmp_path / "lab"))
        assert not isinstance(refusal.value, FileNotFoundError)
    assert files_in(tmp_path) == before
    main(["store", "repair", f"{tmp_path}/lab"])
    assert load(store_at(tmp_path / "lab"), "progress") is None


def test_a_mistyped_bucket_is_no_empty_store(s3, monkeypatch):
    for name, value in s3.items():
        monkeypatch.setenv(name, value)
    for action in load, partial(save, number=1), begin:
        with pytest.raises(sk.StoreError):
            action(store_at("s3://ocaen/saves"))


def test_no_save_commits_until_every_worker_has_read_the_identity(tmp_path):
    """The second worker has nothing to write, and its machine has another folder there."""

    def write(labels, order):
        elsewhere = order[0]._replace(addresses=(DiskAddress("store", f"{tmp_path}/other"),))
        for rank, disks in enumerate([order[0], elsewhere]):
            worker = Worker(rank, (2,), memoryview(bytearray(256)).cast("q"))
            chunks.write(worker, [np.ones(5)], disks, order[1])
            yield worker.reply

    store = store_at(begun(tmp_path / "lab"))
    spec = Spec(Layout.replicated((2,), (5,)), np.dtype(float))
    for _ in range(2):
        with pytest.raises(sk.StoreError, match="a store that all its machines share"):
            store.save("x", {None: spec}, {}, write)
    assert load(store) is None


def test_a_dry_run_loads_from_a_folder_and_makes_no_roster(tmp_path):
    with (
        sk.Mesh(2, store=tmp_path, dry_run=True, sandbox=False),
        pytest.raises(sk.StoreError, match="no store"),
    ):
        sk.load("x")
    assert not os.listdir(tmp_path)
    save(store_at(begun(tmp_path)), 1)
    (tmp_path / ".skerry/records/roster").unlink()
    before = files_in(tmp_path)
    with sk.Mesh(2, store=tmp_path, dry_run=True, sandbox=False):
        assert sk.load("x")["a"].shape == (5,)
    assert files_in(tmp_path) == before


@pytest.mark.parametrize("is_kept", [False, True])
@pytest.mark.parametrize("disks", ["AB", "ABC"])
def test_a_disk_that_was_saved_to_elsewhere_is_refused_until_somebody_chooses(
    tmp_path, disks, is_kept
):
    (own := tmp_path / "own").mkdir()
    save(cluster(own, disks), 1)
    save(cluster(copy := shutil.copytree(own, tmp_path / "copy"), disks), 2)
    shutil.rmtree(own / "A")
    (copy / "A").rename(own / "A")
    with pytest.raises(sk.StoreError, match="A came from another folder"):
        load(cluster(own, disks))
    if is_kept:
        (own / "A/records/roster").unlink()
    else:
        shutil.rmtree(own / "A")
    with cluster(own, disks).catalog() as catalog:
        catalog.ready()
    folders = {cluster(own, disks).find("x").folder, cluster(copy, disks[1:]).find("x").folder}
    assert len(folders) == 2 - is_kept


def test_a_damaged_record_stays_in_doubt_if_its_disk_starts_just_after_the_survey(tmp_path):
    save(cluster(tmp_path, "ABC"), 1)
    cluster(tmp_path, "AB").remove("x")
    shutil.rmtree(tmp_path / "B")
    (record := next(tmp_path.glob("A/records/[0-9a-f]*"))).write_text("damaged")
    with cluster(tmp_path, "BC").catalog() as catalog:
        catalog.view()
        cluster(tmp_path, "ABC").locate(catalog.disk_pool)
        repair.tidy(catalog)
    assert record.read_text() == "damaged"


def used_copy(tmp_path, is_old=False):
    (own := tmp_path / "own").mkdir()
    save(cluster(own, "ABC"), 1)
    for disk in "ABC" * is_old:  # as 444eece wrote them
        documents = StoredDocuments(Folder(str(own / disk)))
        voter_state = documents.get("roster")
        documents.put(
            "roster", {k: voter_state[k] for k in voter_state.keys() - {"places", "company"}}
        )
    cluster(copy := shutil.copytree(own, tmp_path / "copy"), "ABC").remove("x")
    return own, copy


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("taken", ["C", "BC"])
def test_disks_of_a_copy_are_refused_where_they_lie(tmp_path, taken, is_old):
    own, copy = used_copy(tmp_path, is_old)
    for disk in taken:
        shutil.rmtree(own / disk)
        (own / disk).symlink_to(copy / disk)
    with pytest.raises(sk.StoreError, match="C came from another folder"):
        mend(cluster(own, "ABC"))
    assert list(own.glob("A/versions/*"))


@pytest.mark.parametrize("surveyed", ["AB", "ABC"])
def test_a_disk_of_a_copy_is_refused_if_it_starts_just_after_the_survey(tmp_path, surveyed):
    own, copy = used_copy(tmp_path)
    with cluster(own, surveyed).catalog() as catalog:
        catalog.view()
        addresses = catalog.disk_pool.addresses | {"C": DiskAddress("C", str(copy / "C"))}
        catalog.disk_pool.relist(addresses.values())
        with pytest.raises(NoQuorum, match="C came from another folder"):
            repair.tidy(catalog)
    assert load(cluster(own, "ABC")) == 1


def test_a_store_that_was_moved_twice_does_without_one_disk(tmp_path):
    (first := tmp_path / "first").mkdir()
    save(cluster(first, "ABC"), 1)
    save(cluster(second := first.rename(tmp_path / "second"), "AB"), 2)
    assert load(cluster(second.rename(tmp_path / "third"), "BC")) == 2


def test_a_disk_that_was_replaced_for_a_while_is_only_out_of_date(tmp_path):
    save(cluster(tmp_path, "AB"), 1)
    (tmp_path / "B").rename(tmp_path / "away")
    (tmp_path / "spare").mkdir()
    (tmp_path / "B").symlink_to(tmp_path / "spare")
    save(cluster(tmp_path, "AB"), 2)
    (tmp_path / "B").unlink()
    (tmp_path / "away").rename(tmp_path / "B")
    assert load(cluster(tmp_path, "AB")) == 2


@pytest.mark.parametrize(("mode", "below"), [(0o2770, ""), (0o700, "saves"), (0o755, "a/b")])
def test_a_mesh_says_as_it_opens_that_its_store_must_be_begun(tmp_path, caplog, mode, below):
    (point := tmp_path / "scratch").mkdir()
    point.chmod(mode)
    with sk.Mesh(1, store=(where := (point / below).as_uri())):
        assert "will be refused" in caplog.text and "skerry store init" in caplog.text
        with pytest.raises(sk.StoreError, match="skerry store init"):
            sk.save(sk.ones(3), "x")
        assert not os.listdir(point) and main(["store", "init", where]) == 0
        sk.save(sk.ones(3), "x")
    caplog.clear()
    sk.Mesh(1, store=where).close()
    assert "will be refused" not in caplog.text


def test_disks_that_were_all_renamed_are_unharmed_and_the_error_has_their_old_names(tmp_path):
    save(cluster(tmp_path, "AB"), 1)
    for old, new in "AX", "BY":
        (tmp_path / new).symlink_to(tmp_path / old)
    with pytest.raises(sk.StoreError, match="too few disks"):
        mend(cluster(tmp_path, "XY"))
    for use in load, partial(save, number=2):
        with pytest.raises(sk.StoreError, match="A, B"):
            use(cluster(tmp_path, "XY"))
    assert load(cluster(tmp_path, "AB")) == 1


def put_in(disks, source, target):
    for disk in disks:
        shutil.rmtree(target / disk)
        shutil.copytree(source / disk, target / disk)


def test_disks_that_a_move_left_behind_are_refused_though_they_start_first(tmp_path):
    (old := tmp_path / "old").mkdir()
    save(cluster(old, "ABC"), 1)
    mend(cluster(new := shutil.copytree(old, tmp_path / "new"), "ABC"))
    cluster(old, "ABC").remove("x")
    put_in("AB", old, new)
    with cluster(new, "AB").catalog() as catalog:
        catalog.ready()
    with pytest.raises(sk.StoreError, match="A, B came from another folder"):
        mend(cluster(new, "ABC"))


def test_disks_that_answered_before_anothers_change_cause_no_further_one(tmp_path):
    save(cluster(tmp_path, "AB"), 1)
    early = {(x, "seat"): Disk(str(tmp_path / x)).call("seat") for x in "AB"}
    with cluster(tmp_path, "ABC").catalog() as other:
        membership = other.ready()
    with cluster(tmp_path, "ABC").catalog() as catalog:
        call = catalog.disk_pool.call
        catalog.disk_pool.call = lambda *request: early.pop(request[:2], None) or call(*request)
        assert catalog.ready() == membership and not early
