"""What the commands say of records, pins and machines, and what repair does about them."""

import contextlib
import math
import os
import shutil
import threading
import time

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.catalog import Catalog, Interrupted
from skerry.io.store.disks.disk import Disk
from skerry.io.store.disks.drives import Folders
from skerry.io.store.format.keys import key_of
from skerry.io.store.locations import open_store
from skerry.tools.cli import main
from tests.io.store.cases_store import Servers
from tests.io.store.support import chunk_files, eventually, field, same_bits
from tests.io.store.test_crashes import load, save, store_at
from tests.support.stores import begun

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")


def saved_in(root, machines):
    with contextlib.closing(open_store(begun(root), machines)) as store:
        save(store, 1)


def damage_record(disk):
    record = disk / "records" / key_of("x")
    record.write_bytes(record.read_bytes()[:-1])


@pytest.fixture
def own_surroundings(tmp_path, monkeypatch):
    """`Servers` works in the current folder, and sets these."""
    monkeypatch.chdir(tmp_path)
    for name in "SKERRY_SECRET_FILE", "SKERRY_STORE_CREDENTIALS":
        monkeypatch.setenv(name, "")


@pytest.mark.parametrize("machines", [2, 4])
def test_one_damaged_record_of_several_fails_verify_until_it_is_repaired(
    tmp_path, capsys, machines
):
    saved_in(tmp_path, machines)
    damage_record(tmp_path / "machine-1")
    assert main(["store", "verify", str(tmp_path)]) == 1
    assert "AT RISK: its record on machine-1 is damaged" in capsys.readouterr().out
    assert main(["store", "repair", str(tmp_path)]) == 0


@pytest.mark.parametrize("machines", [1, 2])
def test_a_name_with_no_sound_record_is_shown_and_can_be_removed(tmp_path, capsys, machines):
    saved_in(tmp_path, machines)
    damage_record(tmp_path / (".skerry" if machines == 1 else "machine-0"))
    if machines > 1:
        shutil.rmtree(tmp_path / "machine-1")
        (tmp_path / "machine-1").mkdir()
    assert main(["store", "repair", str(tmp_path)]) == 1
    assert "x\t?\t?\tLOST: its record is damaged" in capsys.readouterr().out
    with pytest.raises(sk.StoreError, match="damaged"):
        load(open_store(tmp_path, idle=True))
    assert chunk_files(tmp_path)
    assert (
        main(["store", "rm", "--force", str(tmp_path), "x" if machines > 1 else key_of("x")]) == 0
    )
    assert main(["store", "verify", str(tmp_path)]) == 0 and not chunk_files(tmp_path)


def test_a_save_whose_record_has_been_deleted_is_not_taken_for_one_never_made(tmp_path, capsys):
    saved_in(tmp_path, 1)
    (tmp_path / ".skerry/records" / key_of("x")).unlink()
    with pytest.raises(sk.StoreError, match="record is missing"):
        load(open_store(begun(tmp_path)))
    assert main(["store", "repair", str(tmp_path)]) == 1 and chunk_files(tmp_path)
    assert "x\t?\t?\tLOST: its record is missing" in capsys.readouterr().out
    save(open_store(tmp_path), 2)
    assert main(["store", "verify", str(tmp_path)]) == 0


def test_a_record_is_not_called_lost_while_a_voter_that_may_have_it_is_away(tmp_path, capsys):
    saved_in(tmp_path, 2)
    damage_record(tmp_path / "machine-0")
    (tmp_path / "machine-1").rename(tmp_path / "away")
    assert main(["store", "verify", str(tmp_path)]) == 1
    said = capsys.readouterr().out
    assert "x\t?\t?\tNOT ANSWERING: machine-1" in said and "--force" not in said


def test_a_damaged_list_of_readers_is_a_risk_until_it_is_repaired(tmp_path):
    """With the other machine lost, nobody else could load the save."""
    with contextlib.closing(store_at(tmp_path, "AB")) as store:
        store.person = store.person._replace(has_namespace=True)
        save(store, 1)
        records = set((tmp_path / "B/records").iterdir())
        store.share("x", ["bob"])
        (readers,) = set((tmp_path / "B/records").iterdir()) - records
        readers.write_bytes(b"?")
        with store.catalog() as catalog:
            assert catalog.record_risk(store.find("x")) == "its list of readers on B is damaged"
            repair.repair(catalog, deep=False)
            assert not catalog.record_risk(store.find("x"))


def test_chunks_on_disks_that_do_not_answer_are_not_called_lost(tmp_path, capsys):
    saved_in(tmp_path, 2)
    shutil.rmtree(tmp_path / "machine-0/versions")
    (tmp_path / "machine-1").rename(tmp_path / "away")
    assert main(["store", "verify", str(tmp_path)]) == 1
    said = capsys.readouterr()
    assert "NOT ANSWERING: machine-1" in said.out and "--forget machine-1" in said.err
    shutil.rmtree(tmp_path / "away/versions")
    (tmp_path / "away").rename(tmp_path / "machine-1")
    assert main(["store", "verify", str(tmp_path)]) == 1 and "LOST" in capsys.readouterr().out


def test_copies_that_share_a_machine_are_reported_and_moved_apart(own_surroundings, capsys):
    """The store was written while all its disks were on one computer, and one has moved since."""
    with Servers(repair_after=600, a=1, b=1, c=1) as servers:
        servers.start("abc")
        with sk.Mesh(3, store=servers.url("a"), shard_above=0):
            sk.save(sk.asarray(field(0)), "x")
        servers.stop("abc")
        servers.entries["c"] = servers.entries["c"].replace("127.0.0.1", "127.0.0.2")
        servers.start("bc")  # Without the first, nothing is repaired for 600 s.
        url = servers.url("c")
        assert main(["store", "verify", url]) == 1
        servers.start("a")
        assert main(["store", "repair", url]) == 0
        servers.lose("ab")
        with sk.Mesh(2, store=begun(url)):
            assert same_bits(sk.load("x"), field(0))


def test_a_copied_pin_keeps_its_age(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.io.store.retention.is_holder_alive", lambda pin: None)
    monkeypatch.setattr("skerry.io.store.pins._RENEWAL", 1000)
    with contextlib.closing(store_at(tmp_path, "AB")) as store:
        save(store, 1)
        pin = store.pin("x")
        os.utime(tmp_path / "A/pins" / pin.name, (time.time() - 7200,) * 2)
        shutil.rmtree(tmp_path / "B")
        with store.catalog() as catalog:
            repair.repair(catalog, deep=False)
        assert 7100 < Disk(f"{tmp_path}/B").pins()[pin.name] < 7800


def test_a_pin_that_few_voters_have_is_kept_while_its_chunks_are_only_away(tmp_path, monkeypatch):
    """The newcomers lack the pin of a suspended driver, and the disks with its chunks are off."""
    monkeypatch.setattr("skerry.io.store.pins._RENEWAL", 1000)
    with contextlib.closing(store_at(tmp_path, "ABCDEFG")) as store:
        save(store, 1)
        pin = store.pin("x")
        save(store, 2)
        homes = pin.version.arrays["a"].homes[0]
        keeper, *newcomers = sorted(set("ABCDEFG") - set(homes))
        for disk in newcomers:
            (tmp_path / disk / "pins" / pin.name).unlink()
        with store.catalog() as catalog:
            catalog.disk_pool.pass_over(homes)
            repair.repair(catalog, deep=False)
        assert (tmp_path / keeper / "pins" / pin.name).exists()


def test_a_save_that_was_never_finished_or_was_removed_is_simply_not_there(tmp_path):
    """A requeued job starts afresh on `FileNotFoundError`, though chunks have been left behind."""
    with contextlib.closing(store_at(tmp_path, "AB")) as store:
        with (
            pytest.raises(Interrupted),
            store.catalog() as catalog,
            catalog.saving("x") as staged_write,
        ):
            for _ in "running", "abandoned":
                catalog.disk_pool.ask("AB", "begin", {f"{staged_write.folder}/zarr.json": ""})
                assert load(store) is None
                repair.tidy(catalog, abandoned_after=-1.0)
        save(store, 1)
        pin = store.pin("x")
        store.remove("x")
        assert load(store) is None and (tmp_path / "A/versions" / pin.version.folder).exists()


def test_an_open_mesh_mends_a_link_that_a_dead_driver_left(tmp_path):
    store = open_store(begun(tmp_path))
    save(store, 1)
    store.publish = lambda name, folder: None
    save(store, 2)
    assert not (tmp_path / "x").exists()
    with sk.Mesh(1, store=tmp_path):
        eventually((tmp_path / "x").exists, 30)
        assert np.all(sk.load("x")["a"].to_numpy() == 2)


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_a_second_attempt_keeps_its_place_unless_the_later_save_was_abandoned(
    tmp_path, is_abandoned
):
    """The later save begins during the first attempt, and ends during the second or never."""

    def between():
        if not begun:
            begun.append(later.enter_context(store.catalog()))
            begun.append(later.enter_context(begun[0].saving("x")))
            if is_abandoned:
                repair.tidy(begun[0], abandoned_after=-1.0)
            raise Interrupted

    store, begun = store_at(tmp_path, "AB"), []
    save(store, 1)
    with contextlib.suppress(*[Interrupted] * is_abandoned), contextlib.ExitStack() as later:
        save(store, 2, between)
        assert load(store) == 2
    assert (store.find("x").folder == begun[1].folder) != is_abandoned


def test_the_daily_reading_does_not_hold_up_the_repair_of_a_lost_disk(tmp_path, monkeypatch):
    def slowly(catalog, version, *, deep, **more):
        if deep and not is_reading.is_set():
            is_reading.set()
            has_ended.wait()
        return inspect(catalog, version, deep=deep, **more)

    inspect, is_reading, has_ended = repair.inspect, threading.Event(), threading.Event()
    saved_in(tmp_path, 2)
    monkeypatch.setattr(repair, "_SCRUB_INTERVAL", 0.0)
    monkeypatch.setattr(repair, "inspect", slowly)
    with contextlib.closing(open_store(begun(tmp_path), 2)) as store:
        store.watch()
        try:
            assert is_reading.wait(60)
            (tmp_path / "machine-1/versions").rename(tmp_path / "away")
            eventually(lambda: chunk_files(tmp_path / "machine-1"))
        finally:
            has_ended.set()


def test_the_daily_reading_needs_no_process_to_last_a_day(tmp_path):
    def watch_until(condition):
        with contextlib.closing(open_store(begun(tmp_path), 2)) as store:
            store.watch()
            eventually(condition, 30)

    saved_in(tmp_path, 2)
    marks = [tmp_path / f"machine-{k}/.skerry-scrubbed" for k in range(2)]
    watch_until(lambda: all(mark.exists() for mark in marks))
    sound = (chunk := chunk_files(tmp_path)[0]).read_bytes()
    chunk.write_bytes(bytes(len(sound)))
    for mark in marks:
        os.utime(mark, (time.time() - 25 * 3600,) * 2)
    watch_until(lambda: chunk.read_bytes() == sound and marks[0].stat().st_mtime > time.time() - 99)


def test_the_daily_reading_is_not_repeated_where_it_cannot_be_noted(tmp_path, monkeypatch):
    def refuse(disk):
        raise PermissionError("this store may only be read")

    def counted(catalog, *, deep, **_):
        passes.append(deep)
        return {}

    saved_in(tmp_path, 2)
    for mark in (tmp_path / f"machine-{k}/.skerry-scrubbed" for k in range(2)):
        mark.touch()
        os.utime(mark, (time.time() - 25 * 3600,) * 2)
    passes = []
    monkeypatch.setattr(Disk, "note_scrub", refuse)
    monkeypatch.setattr(repair, "repair", counted)
    monkeypatch.setattr(repair, "_INTERVAL", 0.01)
    with contextlib.closing(open_store(tmp_path, 2, idle=True)) as store:
        store.watch()
        eventually(lambda: True in passes and passes.count(False) > 10)
    assert passes.count(True) == 1


def test_a_stand_ins_server_that_dies_as_a_save_begins_is_started_again(tmp_path, monkeypatch):
    def kill_and_view(catalog):
        while doomed:
            (server := doomed.pop()).kill()
            server.wait()
        return view(catalog)

    with contextlib.closing(open_store(begun(tmp_path), 2)) as store:
        view, doomed = Catalog.view, [store._servers["machine-1"]]
        monkeypatch.setattr(Catalog, "view", kill_and_view)
        save(store, 1)
        assert load(store) == 1 and not doomed


def test_a_save_over_a_damaged_record_says_how_to_free_the_name(tmp_path):
    saved_in(tmp_path, 1)
    damage_record(tmp_path / ".skerry")
    with pytest.raises(sk.StoreError, match=r"(?s)damaged.*`skerry store rm --force STORE x`"):
        saved_in(tmp_path, 1)
    assert main(["store", "rm", "--force", str(tmp_path), "x"]) == 0
    saved_in(tmp_path, 1)


@pytest.mark.parametrize("is_needed", [False, True])
def test_a_copy_of_the_wrong_size_goes_only_once_the_others_have_been_read(tmp_path, is_needed):
    save(store := store_at(tmp_path, "ABC"), 1)
    name = min(tmp_path.glob("*/versions/*/a/c*")).relative_to(tmp_path).parts[1:]
    spare, *others = sorted((tmp_path.joinpath(x, *name) for x in "ABC"), key=os.path.exists)
    spare.parent.mkdir(parents=True, exist_ok=True)
    spare.write_bytes(others[0].read_bytes() + b"more")
    for path in others * is_needed:
        path.write_bytes(bytes(path.stat().st_size))
    with store.catalog() as catalog:
        repair.repair(catalog, deep=False)
    assert spare.exists() == is_needed


def idle_scrubber(store):
    (scrubber := repair.Scrubber(store.catalog, 0.0, on_duty=bool)).stop()
    scrubber._stopping.clear()
    return scrubber


def test_a_folder_that_is_restored_in_place_does_not_forget_an_unmounted_drive(tmp_path):
    for name in "A", "more":
        (tmp_path / name).mkdir(0o700)
    Folders(tmp_path / "A").add([tmp_path / "more"], bool)
    shutil.copytree((tmp_path / "A").rename(tmp_path / "backup"), tmp_path / "A")
    (tmp_path / "more").rename(tmp_path / "unmounted")
    (tmp_path / "more").mkdir(0o700)
    with pytest.raises(ValueError, match="as a further drive"):
        Folders(tmp_path / "A").add([], bool)
    assert str(tmp_path / "more") in (tmp_path / "A/folders").read_text()


def test_a_lost_further_drive_is_cause_for_a_repair_at_once(tmp_path):
    for name in "A", "more":
        (tmp_path / name).mkdir(0o700)
    Folders(tmp_path / "A").add([tmp_path / "more"], bool)
    store = store_at(tmp_path, "AB")
    while not any(tmp_path.glob("more/versions/*/*/c*")):  # The drive is chosen by chance.
        save(store, 1)
    scrubber = idle_scrubber(store)
    with store.catalog() as catalog:
        scrubber._look(catalog)
    scrubber._due = math.inf  # A large store's next pass is minutes away.
    shutil.rmtree(tmp_path / "more")
    with store.catalog() as catalog:
        scrubber._look(catalog)
    assert load(store_at(tmp_path, "A")) == 1


@pytest.mark.parametrize("damaged", ["A", "AB"])
def test_the_daily_reading_warns_of_what_it_cannot_mend(tmp_path, caplog, damaged):
    save(store := store_at(tmp_path, "AB"), 1)
    for path in tmp_path.glob(f"[{damaged}]/versions/*/a/c*"):
        path.write_bytes(bytes(path.stat().st_size))
    idle_scrubber(store)._scrub(0.0)
    assert ("could not be mended" in caplog.text) == (damaged == "AB")
