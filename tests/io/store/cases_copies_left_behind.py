"""Copies of a store that are still taken for it, and folders that hang."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import skerry as sk
from skerry.io.store.saving import StagedWrite
from tests.io.store.cases_missing_and_hung_mounts import hung
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.stores import (
    Servers,
    at_home,
    chunk_files,
    comes,
    drive_at,
    gives,
    noise,
    saves,
    script,
    store,
    until,
)
from tests.support.stores import begun


def copy(source, target):
    subprocess.run(["cp", "-a", source, target], check=True)


@contextlib.contextmanager
def serving(servers, folder, names="abc"):
    servers.drives = {x: [f"{folder}/{x}"] for x in "abc"}
    try:
        servers.start(*names)
        yield
    finally:
        servers.stop(*list(servers.running))


def save_to(servers, name):
    with sk.Mesh(3, store=servers.url):
        assert saves(noise(300, 300), name)


def check_that_the_thesis_stays(servers, before, folder):
    status, said = store("repair", servers.url)
    after = set().union(*(chunk_files(f"{folder}/{x}") for x in "abc"))
    assert before <= after, f"the save has been deleted, and repair gave {status}: {said}"


@case("lost", seconds=200)
def disk_of_a_copy_that_was_used_under_the_same_paths_is_refused():
    """A backup is tried out in the store's own place, and a name is removed in it. The store comes
    back and takes a save. One of its disks is then exchanged for the backup's."""

    def exchange(one, other):
        for source, target in (one, "aside"), (other, one), ("aside", other):
            os.rename(source, target)

    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "store"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("store", "backup")
        exchange("store", "backup")
        with serving(servers, "store"):
            assert not store("rm", servers.url, "thesis")[0]
        exchange("store", "backup")
        with serving(servers, "store"):
            save_to(servers, "later")
        exchange("store/a", "backup/a")
        with serving(servers, "store"):
            status, said = store("repair", servers.url)
        exchange("store/a", "backup/a")
        with serving(servers, "store"), sk.Mesh(1, store=servers.url):
            assert gives("thesis", noise(300, 300)) and gives("later", noise(300, 300))
        assert status and "a copy of it" in said, said


@case("lost")
def disk_of_the_copy_that_a_move_left_behind_is_refused():
    """A store is copied to new folders, and goes on there. A name is later removed in the old
    folders. A disk of the store is then lost, and the old one is copied into its place.

    saving.md: disks "that bring changes from a copy in other folders are refused". Got: the removal
    spreads, the save is deleted, and repair exits with 0.

    Cause: `_knew_a_double` in protocol/copy_detection.py accepts any place that the witness has
    had, and the store's disks were once in the old folders. The control renames those first.
    """
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "old"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("old", "new")
        with serving(servers, "new"):
            save_to(servers, "later")
        os.rename("old", left := "old" if TRIGGER else "attic")
        with serving(servers, left):
            assert not store("rm", servers.url, "thesis")[0]
        shutil.rmtree("new/c")
        copy(f"{left}/c", "new/c")
        before = chunk_files("new/a") | chunk_files("new/b")
        with serving(servers, "new"):
            check_that_the_thesis_stays(servers, before, "new")


@case("lost")
def disks_of_a_copy_are_refused_though_they_start_first():
    """Two disks are put back from a backup in which a name was removed. Their servers are up a
    little before that of the store's own disk.

    saving.md: such disks are refused, and no longer only if most are the store's. Got: the removal
    spreads, and deletes the last chunks. The control starts the store's own disk first.

    Cause: the two note their new places at once, as any pass of repair does. `has_strayed` in
    `_knew_a_double` (protocol/copy_detection.py) is then false, though they remember the third's
    double.
    """
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "data"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("data", "backup")
        with serving(servers, "backup"):
            assert not store("rm", servers.url, "thesis")[0]
        *others, own = sorted("abc", key=lambda x: len(chunk_files(f"data/{x}")))
        for disk in others:
            shutil.rmtree(f"data/{disk}")
            copy(f"backup/{disk}", f"data/{disk}")
        before = chunk_files(f"data/{own}")
        with serving(servers, "data", others if TRIGGER else [own]):
            if TRIGGER:
                store("init", servers.url)  # It only hastens what the servers do by themselves.
            servers.start(*[own] if TRIGGER else others)
            check_that_the_thesis_stays(servers, before, "data")


@case("lost")
def open_mesh_notices_that_its_mount_has_left_a_copy():
    """A store was copied to a drive that is mounted over the old files. The mount goes under a job.

    saving.md: "If a store that a mesh has used is unmounted ... that mesh's saves and loads wait
    until the deadline, and then raise", also "if only a copy is left". Got: a load gives an old
    version, and a save returns, and is hidden once the drive is back.

    Cause: `InFolder.recognise` in io/store/locations.py calls `mounts.check` only at the first use.
    """
    at_home()
    old, new, result = (noise(100, seed=k) for k in range(3))
    os.mkdir("data")
    assert not store("init", "data/saves")[0]
    with sk.Mesh(1, store=begun("data/saves")):
        assert saves(old, "state")
    copy("data", "drive")
    if not TRIGGER:
        shutil.rmtree("data/saves")
    with contextlib.ExitStack() as mount:
        mount.enter_context(drive_at("data", "drive"))
        with sk.Mesh(1, store="data/saves"):
            assert saves(new, "state")
        with sk.Mesh(1, store="data/saves", deadline=5):
            assert gives("state", new)
            mount.close()
            is_stale, is_saved = gives("state", old), saves(result, "result")
    with drive_at("data", "drive"), sk.Mesh(1, store="data/saves"):
        is_lost = is_saved and not gives("result", result)
    assert not (is_stale or is_lost), f"an old version: {is_stale}; a lost save: {is_lost}"


@case("lost")
def missing_mount_is_noticed_though_the_old_drive_is_at_the_same_point():
    """The store's old drive is mounted at `data`, and the new one, with its copy, on top of it.
    One day the new one is not mounted.

    saving.md: saves and loads raise "if only a copy is left under the missing mount". Got: an old
    version, and a save that is hidden once the drive is back.

    Cause: `check` in disks/mounts.py wants the present mount point strictly above the noted one.
    """
    at_home()
    old, new, result = (noise(100, seed=k) for k in range(3))
    os.mkdir("data")
    with drive_at("data", "small") if TRIGGER else contextlib.nullcontext():
        assert not store("init", "data/saves")[0]
        with sk.Mesh(1, store=begun("data/saves")):
            assert saves(old, "state")
        copy("data", "drive")
        with drive_at("data", "drive"), sk.Mesh(1, store="data/saves"):
            assert saves(new, "state")
        with sk.Mesh(1, store="data/saves"):
            is_stale, is_saved = gives("state", old), saves(result, "result")
        with drive_at("data", "drive"), sk.Mesh(1, store="data/saves"):
            is_lost = is_saved and not gives("result", result)
    assert not (is_stale or is_lost), f"an old version: {is_stale}; a lost save: {is_lost}"


def copy_to_a_drive(old):
    at_home()
    os.makedirs("data", exist_ok=True)
    assert not store("init", "data/saves")[0]
    with sk.Mesh(1, store=begun("data/saves")):
        assert saves(old, "state")
    copy("data", "drive")


@case("lost")
def save_notices_that_its_mount_has_left_a_copy_since_it_took_its_stamp():
    """Every chunk then goes to the copy, which has the store's membership, and takes the commit."""
    copy_to_a_drive(noise(100))
    with contextlib.ExitStack() as mount:
        mount.enter_context(drive_at("data", "drive"))
        StagedWrite.begin = lambda *x, begin=StagedWrite.begin: (
            TRIGGER and mount.close(),
            begin(*x),
        )
        with sk.Mesh(1, store=begun("data/saves"), deadline=5):
            is_saved = saves(new := noise(100, seed=1), "state")
    with drive_at("data", "drive"), sk.Mesh(1, store="data/saves"):
        assert gives("state", new if is_saved else noise(100))


@case("lost")
def drive_that_a_store_has_left_is_refused_in_the_new_ones_place():
    """Neither is ever mounted over the other. A restore on the new one must still be taken."""
    with drive_at("data", "small"):
        copy_to_a_drive(old := noise(100))
    with drive_at("data", "drive"), sk.Mesh(1, store=begun("data/saves")):
        assert saves(new := noise(100, seed=1), "state")
    with drive_at("data", "small" if TRIGGER else "drive"), sk.Mesh(1, store="data/saves"):
        assert not gives("state", old)
    with drive_at("data", "drive"), sk.Mesh(1, store="data/saves"):
        assert gives("state", new)
        os.rename("data/saves", "data/backup")
        copy("data/backup", "data/saves")
        assert gives("state", new) and not store("verify", "data/saves")[0]


@case("promise")
def server_starts_on_a_folder_that_is_declared_new_where_a_mount_was():
    """store.md: "If you have put in a new drive, run `mkdir -p FOLDER/versions` first"."""
    with Servers("ab") as servers:
        os.mkdir("data")
        with drive_at("data", "drive"), serving(servers, "data", "a"):
            pass
        os.makedirs("data/a/versions")
        with serving(servers, "data", "a"):
            assert set(os.listdir("data/a")) > {"versions"}


OPENER = """
import os, sys, time, skerry as sk
open("begun", "w").close()
while not os.path.exists("go"):
    time.sleep(0.05)
try:
    with sk.Mesh(1, store=sys.argv[1]):
        sk.save(sk.ones(100), "x")
finally:
    open("ended", "w").close()
"""


def check_that_a_job_ends(folder, where):
    with script(OPENER, where):
        until(Path("begun").exists)
        with hung(folder):
            Path("go").touch()
            assert comes(Path("ended").exists, 100), "it has neither saved nor raised"


@case("hang", seconds=240, long=True)
def mesh_ends_though_the_folder_of_its_file_url_hangs():
    """P7, P51. Expected: `StoreError` within 30 s, as for the plain path. Got: it waits for ever.

    Cause: `open_store` in io/store/locations.py calls `os.path.isdir(root)` without `_in_time`.
    """
    at_home()
    assert not store("init", "scratch/saves")[0]
    check_that_a_job_ends("scratch", Path("scratch/saves").absolute().as_uri())


@case("hang", seconds=240, long=True)
def mesh_on_machines_own_disks_ends_though_the_home_folder_hangs():
    """P7, P51. Expected: `StoreError` within 30 s. Got: it waits for as long as the home does.

    Cause: `Standalone.__init__` in io/store/standalone.py reads the credentials with no limit.
    """
    with Servers("ab") as servers:
        servers.begin()
        check_that_a_job_ends("home/.skerry", servers.url)


@case("lost", seconds=200)
def disk_that_a_move_left_behind_is_refused_by_one_that_stayed():
    """Only a and b get new folders. A name is removed in their old ones. Then a starts on its old
    folder beside c, and the store is repaired before b is up. The control has b up too.
    """
    with Servers("abc", repair_after=600) as servers:

        def repair_on(*folders):
            servers.stop(*list(servers.running))
            servers.drives = {folder[-1]: [folder] for folder in folders}
            servers.start(*servers.drives)
            return store("repair", servers.url)

        with serving(servers, "old"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("old", "new")
        assert not repair_on("new/a", "new/b", "old/c")[0]
        servers.stop(*"abc")
        with serving(servers, "old", "ab"):
            assert not store("rm", servers.url, "thesis")[0]
        status, said = repair_on("old/a", *([] if TRIGGER else ["new/b"]), "old/c")
        repair_on("new/a", "new/b", "old/c")
        with sk.Mesh(1, store=servers.url):
            assert gives("thesis", noise(300, 300)), said
        assert status and "came from another folder" in said, said


@case("promise", seconds=200)
def disk_restored_from_before_another_was_replaced_is_no_witness_against_it():
    """Disk b is replaced by an empty one in another folder, and takes a save with c while a is off.
    Then c is restored from an older backup. In the control, b's new folder has the old one's path.
    """
    with Servers("abc", repair_after=600) as servers:
        servers.begin()
        save_to(servers, "old")
        servers.stop(*"abc")
        copy("c", "backup")
        shutil.rmtree("b")
        servers.drives = {"b": ["new-drive" if TRIGGER else "b"]}
        servers.start(*"abc")
        assert not store("repair", servers.url)[0]
        servers.stop("a")
        save_to(servers, "thesis")
        servers.stop(*"bc")
        shutil.rmtree("c")
        os.rename("backup", "c")
        servers.start(*"ca")
        save_to(servers, "later")  # which brings c up to date before it meets b
        servers.start("b")
        status, said = store("repair", servers.url)
        assert not status, said
        with sk.Mesh(1, store=servers.url):
            assert gives("thesis", noise(300, 300))


@case("promise", seconds=200)
def disk_that_was_restored_twice_and_has_caught_up_is_not_taken_for_a_copy():
    """Disk a comes back old while c is off, and takes a save with b. Then c returns and b is lost.
    Two of three must give that save. In the control a is restored only once."""

    def restore_and_save(name):
        servers.stop("a")
        os.rename("a", f"broken-{name}")
        shutil.copytree("backup", "a")
        servers.start("a")
        with sk.Mesh(1, store=servers.url):
            assert saves(noise(9), name)

    with Servers("abc", repair_after=600) as servers:
        servers.begin()
        with sk.Mesh(1, store=servers.url):
            assert saves(noise(9), "x")
        servers.stop("a")
        shutil.copytree("a", "backup")
        servers.start("a")
        if TRIGGER:
            restore_and_save("y")
        servers.stop("c")
        restore_and_save("z")
        servers.stop("b")
        servers.start("c")
        with sk.Mesh(1, store=servers.url):
            assert (sk.load("z").to_numpy() == noise(9)).all()


@known_bug
@case("promise", seconds=200)
def disk_restored_after_the_whole_store_was_is_not_taken_for_a_copy():
    """The store is restored. Disk a then comes back from that backup again while c is off, and
    takes a save with b. Then c returns and b is lost. The control leaves out the first restore."""

    def restore_and_save(disks, name):
        servers.stop(*disks)
        for disk in disks:
            os.rename(disk, f"broken-{name}-{disk}")
            shutil.copytree(f"backup/{disk}", disk)
        servers.start(*disks)
        with sk.Mesh(1, store=servers.url):
            assert saves(noise(9), name)

    with Servers("abc", repair_after=600) as servers:
        servers.begin()
        with sk.Mesh(1, store=servers.url):
            assert saves(noise(9), "x")
        servers.stop(*"abc")
        for disk in "abc":
            shutil.copytree(disk, f"backup/{disk}")
        servers.start(*"abc")
        if TRIGGER:
            restore_and_save("abc", "y")
        servers.stop("c")
        restore_and_save("a", "z")
        servers.stop("b")
        servers.start("c")
        with sk.Mesh(1, store=servers.url):
            assert (sk.load("z").to_numpy() == noise(9)).all()


@case("lost", seconds=200)
def disk_of_a_copy_is_refused_by_a_store_that_was_copied_back_without_it():
    """A backup is tried out in the store's own place, and a name is removed in it. The store is
    copied back, and takes a save without disk a. The backup's a then stands in for that one.
    In the control, a is up for the save."""
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "store"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        os.rename("store", "aside")
        copy("aside", "store")
        with serving(servers, "store"):
            assert not store("rm", servers.url, "thesis")[0]
        os.rename("store", "backup")
        copy("aside", "store")
        with serving(servers, "store", "bc" if TRIGGER else "abc"):
            save_to(servers, "later")
        shutil.rmtree("store/a")
        copy("backup/a", "store/a")
        before = chunk_files("store/b") | chunk_files("store/c")
        with serving(servers, "store"):
            check_that_the_thesis_stays(servers, before, "store")


if __name__ == "__main__":
    main()
