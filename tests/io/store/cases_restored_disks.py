"""Sound stores that are refused, and servers that start under a missing mount."""

import contextlib
import os
import shutil

import skerry as sk
from tests.io.store.cases_copies_left_behind import copy, save_to, serving
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.stores import Servers, drive_at, gives, loaded, noise, saves, store


@known_bug
@case("promise", seconds=300)
def store_takes_a_disk_from_a_backup_that_was_only_checked():
    """A backup is served once, to check it. Nothing is saved or removed there. The store goes on,
    loses a disk, and is given the backup's.

    saving.md refuses only disks that bring changes. Got: every load is refused, and the error says
    that the store's own two disks "came from another folder". The control never serves the backup.

    Cause: `is_left_behind` in protocol/copy_detection.py holds of the store's own disks, with the
    backup's as their witness, and they have the later records.
    """
    for attempt in range(12 if TRIGGER else 1):  # About one in three escapes it by chance.
        os.mkdir(folder := f"try-{attempt}")
        with contextlib.chdir(folder):
            restore_one_disk()


def restore_one_disk():
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "data"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("data", "backup")
        if TRIGGER:
            with serving(servers, "backup"):
                assert not store("verify", servers.url)[0]
        with serving(servers, "data"):
            save_to(servers, "later")
        shutil.rmtree("data/c")
        copy("backup/c", "data/c")
        with serving(servers, "data"):
            print(store("repair", servers.url))
            with sk.Mesh(3, store=servers.url, deadline=3):
                assert gives("later", noise(300, 300)), loaded("later")


@case("lost", seconds=300)
def further_drive_is_missed_though_its_mount_point_has_an_empty_versions():
    """`mkdir -p FOLDER/versions` was once run before the further drives were mounted. The servers
    then use the drives. One day they start without them.

    store.md: "A server does without a further drive that is not mounted".
    """
    arrays = {f"x{k}": noise(300, 300, seed=k) for k in range(12)}
    with Servers("abc", repair_after=600) as servers:
        servers.drives = {x: [x, f"more/{x}"] for x in "abc"}
        for x in "abc":
            os.makedirs(f"more/{x}" + "/versions" * TRIGGER)
        with drive_at("more", "drive"):
            servers.begin()
            save_to(servers, "thesis")
            servers.stop(*"abc")
        try:
            servers.start(*"abc")
        except AssertionError as refusal:
            print(refusal)
            return
        with sk.Mesh(3, store=servers.url):
            saved = [name for name, x in arrays.items() if saves(x, name)]
        servers.stop(*"abc")
        with drive_at("more", "drive"):
            servers.start(*"abc")
            with sk.Mesh(3, store=servers.url, deadline=3):
                lost = next((name for name in saved if not gives(name, arrays[name])), None)
            states = servers.states()
            servers.stop(*"abc")
        assert not lost, states


if __name__ == "__main__":
    main()
