"""What a site does to a store: moving it, purging it, or failing for a moment."""

import contextlib
import os
import shutil
import threading
import time

import pytest

import skerry as sk
from skerry.io.store.places import open_store
from skerry.io.store.standalone import Standalone
from skerry.tools.cli import main
from tests.io.store.test_crashes import load, save
from tests.io.store.test_standalone import servers  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")


@pytest.mark.parametrize("moved", ["lab", "lab/saves", "link"])
def test_a_store_that_is_moved_aside_is_waited_for_and_not_begun_again(tmp_path, moved):
    (tmp_path / "lab").mkdir()
    (tmp_path / "link").symlink_to("lab")
    save(store := open_store(tmp_path / "link/saves"), 1)
    (tmp_path / moved).rename(tmp_path / f"{moved}.away")
    store.deadline = 0.2
    for attempt in load, lambda store: save(store, 2):
        with pytest.raises(sk.StoreError, match="no longer at"):
            attempt(store)
    store.deadline = 60
    threading.Timer(1, (tmp_path / f"{moved}.away").rename, [tmp_path / moved]).start()
    assert load(store) == 1


@pytest.mark.parametrize("machines", [1, 2])
def test_a_store_that_is_deleted_under_an_open_mesh_may_be_begun_again(tmp_path, machines):
    with contextlib.closing(open_store(root := tmp_path / "lab/saves", machines)) as store:
        save(store, 1)
        shutil.rmtree(tmp_path / "lab")
        assert load(store) is None
        save(store, 2)
        shutil.rmtree(root)
        with contextlib.closing(open_store(root, machines)) as other:
            save(other, 3)
        assert load(store) == 3


def test_servers_that_restart_without_their_drives_are_not_taken_for_a_new_store(servers):  # noqa: F811
    servers.start(0, 1, 2)
    servers.become("ann")
    save(store := Standalone(servers.url), 1)
    servers.stop(0, 1, 2)
    (servers.root / "disks").rename(servers.root / "away")
    servers.start(0, 1, 2)
    store.deadline = 0.5
    with pytest.raises(sk.StoreError, match="no longer hold the store"):
        load(store)


@pytest.mark.parametrize("machines", [1, 2])
def test_a_purge_of_old_files_spares_all_that_a_new_save_needs(tmp_path, machines, caplog):
    def files():
        return [path for path in tmp_path.rglob("*") if path.is_file()]

    with contextlib.closing(open_store(tmp_path, machines)) as store:
        save(store, 1)
        for path in files():
            os.utime(path, (time.time() - 40 * 86400,) * 2)
        save(store, 2)
    for path in files():
        if path.stat().st_mtime < time.time() - 30 * 86400:
            path.unlink()
    assert load(open_store(tmp_path, idle=True)) == 2 and "roster" not in caplog.text


@pytest.mark.parametrize("harm", [os.unlink, lambda path: os.truncate(path, 9)])
def test_a_plain_folder_outlives_its_roster(tmp_path, harm, caplog):
    save(store := open_store(tmp_path), 1)
    harm(tmp_path / ".skerry/records/roster")
    assert load(open_store(tmp_path)) == 1 and "made again" in caplog.text
    harm(tmp_path / ".skerry/records/roster")
    save(store, 2)
    assert load(store) == 2 and main(["store", "verify", str(tmp_path)]) == 0


def test_a_save_whose_record_went_with_the_roster_is_not_taken_for_one_never_made(tmp_path):
    save(open_store(tmp_path), 1)
    shutil.rmtree(tmp_path / ".skerry/records")
    with pytest.raises(sk.StoreError, match="record is missing"):
        load(open_store(tmp_path))
