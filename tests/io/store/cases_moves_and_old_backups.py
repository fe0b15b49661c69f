"""Stores, their copies and their mounts in ordinary life."""

import contextlib
import ctypes
import os
import re
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import skerry as sk
from skerry.io.store.disks.documents import StoredDocuments
from skerry.io.store.disks.volume import Folder
from tests.io.store.cases_copies_left_behind import (
    check_that_the_thesis_stays,
    copy,
    save_to,
    serving,
)
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main
from tests.support.scenes.stores import (
    Servers,
    as_root,
    at_home,
    chunk_files,
    drive_at,
    gives,
    loaded,
    noise,
    saves,
    store,
    until,
    voters,
)
from tests.support.stores import begun


@case("promise")
def store_is_taken_again_after_its_backup_was_checked_at_the_same_path():
    """A container is given the store as /view. Once it is given the backup there, to check it.

    P208; saving.md: "check the copy". Got: every later job on the real store is refused, as "a
    copy" whose mount "is missing". The control checks the backup where it lies.

    Cause: `verify` notes the backup as the latest sighting, so `_has_gone_back` in
    disks/mounts.py takes the store for a drive that was left.
    """
    at_home()
    with drive_at("view", "saves"), sk.Mesh(1, store=begun("view")):
        assert saves(noise(100), "x")
    copy("saves", "backup")
    with drive_at("view", "saves"), sk.Mesh(1, store="view"):
        assert saves(new := noise(100, seed=1), "x")
    with drive_at("view", "backup"):
        assert not store("verify", "./view" if TRIGGER else "./backup")[0]
    with drive_at("view", "saves"), sk.Mesh(1, store="view"):
        assert gives("x", new), loaded("x")


@case("wrong")
def drive_that_a_store_has_left_is_refused_on_a_machine_that_missed_the_move():
    """Two machines share a home. The store moves to a new drive at the same mount point, and one
    machine still has the old one mounted. The control has one machine.

    saving.md: "A folder store is also refused on a drive that it has moved from." Got: the old
    version, with no error, though the note at home shows the move.

    Cause: `_has_gone_back` in disks/mounts.py looked only at this host's sightings.
    """
    at_home()
    if ctypes.CDLL(None).unshare(0x04000000):
        raise Skipped("it needs a host name of its own")
    socket.sethostname("n1")
    with drive_at("data", "old"), sk.Mesh(1, store=begun("data/saves")):
        assert saves(noise(100), "x")
    copy("old", "new")
    with drive_at("data", "new"), sk.Mesh(1, store="data/saves"):
        assert saves(noise(100, seed=1), "x")
    socket.sethostname("n2" if TRIGGER else "n1")
    with drive_at("data", "old"), sk.Mesh(1, store="data/saves"):
        assert not gives("x", noise(100)), "it gives the version before the last save"


def check_a_move_that_is_used_on(hosts):
    at_home()
    if ctypes.CDLL(None).unshare(0x04000000):
        raise Skipped("it needs a host name of its own")
    socket.sethostname("n1")
    with drive_at("data", "old"), sk.Mesh(1, store=begun("data/saves")):
        assert saves(noise(100), "x")
    copy("old", "new")
    for host in hosts:
        socket.sethostname(host)
        with drive_at("data", "new"), sk.Mesh(1, store="data/saves"):
            assert saves(noise(100, seed=1), "x")
    socket.sethostname("n1")
    with drive_at("data", "old"), sk.Mesh(1, store="data/saves"):
        assert not gives("x", noise(100)), "it gives the version before the last save"


@case("wrong", seconds=300)
def old_drive_is_refused_after_sixteen_machines_have_used_the_new():
    """The note kept only its last 16 sightings, and so forgot the old drive."""
    check_a_move_that_is_used_on([f"n{k + 1}" for k in range(17 if TRIGGER else 3)])


@case("wrong")
def old_drive_is_refused_though_later_jobs_ran_elsewhere():
    """No machine has seen both drives, so only the versions that were noted can tell."""
    check_a_move_that_is_used_on(["n2" if TRIGGER else "n1"])


@case("lost", seconds=200)
def disks_of_a_copy_are_refused_though_they_have_changed_the_roster():
    """Two disks are put back from a backup in which a name was removed. They are up for longer than
    `--repair-after` before the store's own third disk is. The control's wait is shorter than that.
    """
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "data"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("data", "backup")
        with serving(servers, "backup"):
            assert not store("rm", servers.url, "thesis")[0]
        for x in "ab":
            os.rename(f"data/{x}", f"aside-{x}")
            copy(f"backup/{x}", f"data/{x}")
        before = chunk_files("data/c")
        assert before
        servers.repair_after = 3 if TRIGGER else 600
        with serving(servers, "data", "ab"):
            store("ls", servers.url)
            until(lambda: not TRIGGER or voters("data/a") == voters("data/b") == ["a", "b"])
            servers.start("c")
            check_that_the_thesis_stays(servers, before, "data")


@case("lost", seconds=200)
def backup_from_before_the_upgrade_forgets_the_further_drives_too():
    """As `restored_backup_forgets_the_further_drives_though_it_has_the_stores_name`, but Monday's
    backup was made before the upgrade. OLD_SRC names that release's `src`; without it, the line
    that it did not write is taken out of `folders`.
    """

    def serve(first, further):
        servers.stop(*list(servers.running))
        servers.drives = {x: [f"{first}/{x}", f"{further}/{x}"] for x in "abc"}
        servers.start(*"abc")

    def save(value):
        arrays = f"{{f'v{{k}}': sk.full((60, 60), {value}) for k in range(40)}}"
        code = f"import skerry as sk\nwith sk.Mesh(2, store={servers.url!r}): "
        code += f"sk.save({arrays}, 't')"
        subprocess.run([sys.executable, "-c", code], check=True)

    os.mkdir("data")
    os.mkdir("more")
    path, old = os.environ.get("PYTHONPATH", ""), TRIGGER and os.environ.get("OLD_SRC")
    with Servers("abc", repair_after=600) as servers:
        os.environ["PYTHONPATH"] = old or path
        serve("data", "more")
        assert not store("init", servers.url)[0]
        save(1.0)
        servers.stop(*"abc")
        os.environ["PYTHONPATH"] = path
        for file in Path("data").glob("*/folders") if TRIGGER and not old else ():
            file.write_text("\n".join(file.read_text().splitlines()[:2]))
        copy("data", "data-monday")
        copy("more", "more-monday")
        serve("data", "more")
        save(2.0)
        servers.stop(*"abc")
        os.rename("data", "data-friday")
        os.rename("data-monday", "data")
        serve("data", "more-monday")
        assert not store("repair", servers.url)[0]
        servers.stop(*"abc")
        shutil.rmtree("data")
        os.rename("data-friday", "data")
        serve("data", "more")
        status, said = store("verify", servers.url)
        assert not status, said


@case("lost", seconds=200)
def two_disks_of_the_copy_that_a_move_left_behind_are_refused():
    """A store is copied to new folders, and a name is saved over there. That name is later removed
    in the old folders. Two of three machines then start on their old folders. The control: one.

    saving.md: disks "that bring changes from a copy in other folders are refused".
    """
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "old"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("old", "new")
        with serving(servers, "new"), sk.Mesh(3, store=servers.url):
            assert saves(new := noise(300, 300, seed=1), "thesis")
        with serving(servers, "old"):
            assert not store("rm", servers.url, "thesis")[0]
        servers.drives = {"a": ["old/a"], "b": ["old/b" if TRIGGER else "new/b"], "c": ["new/c"]}
        servers.start(*"abc")
        status = store("repair", servers.url)[0]  # The servers would do the same in a moment.
        servers.stop(*"abc")
        with serving(servers, "new"), sk.Mesh(1, store=servers.url):
            assert gives("thesis", new), f"repair gave {status}, and then: {loaded('thesis')}"


@known_bug
@case("promise", seconds=200)
def store_that_has_moved_back_takes_a_disk_from_its_backup():
    """A store is backed up, moved, and moved back, while c's drive dies. The other two start. Then
    c is restored in place. The control never moves.

    P209: it "is brought up to date". Got: the whole store stops.

    Cause: `known == last == met_from` in `_knew_a_double` (protocol/copy_detection.py): b last met
    c in the other folder, where the restored c has never been.
    """
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "data"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("data", "backup")
        os.rename("data", away := "away" if TRIGGER else "data")
        with serving(servers, away):
            save_to(servers, "later")
        os.rename(away, "data")
        shutil.rmtree("data/c")
        with serving(servers, "data", "ab"):
            store("init", servers.url)  # It only hastens what the servers do by themselves.
            copy("backup/c", "data/c")
            servers.start("c")
            with sk.Mesh(1, store=servers.url, deadline=3):
                assert gives("later", noise(300, 300)), loaded("later")


@known_bug
@case("promise", seconds=200)
def disk_backed_up_before_the_upgrade_is_restored_on_another_drive():
    """P209, P217. Got: the whole store stops. The control's backup is made after the upgrade.

    Cause: `"company" not in other`, in `_knew_a_double` (protocol/copy_detection.py).
    """
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "data"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("data/c", "restored")
        if TRIGGER:  # as 444eece wrote it
            voter_state = (documents := StoredDocuments(Folder("restored", True), True)).get(
                "roster"
            )
            earlier = voter_state.keys() - {"places", "company", "met_from"}
            documents.put("roster", {k: voter_state[k] for k in earlier})
        with serving(servers, "data", "ab"):
            save_to(servers, "later")
            servers.drives["c"] = ["restored"]
            servers.start("c")
            with sk.Mesh(1, store=servers.url, deadline=3):
                assert gives("later", noise(300, 300)), loaded("later")
            status, said = store("repair", servers.url)
            assert not status, said


@case("lost", seconds=200)
def one_disk_that_a_move_of_two_left_behind_is_refused():
    """Only a and b get new folders. A name is removed in their old ones, and a then starts on its
    old one. The control moves c too.
    """
    with Servers("abc", repair_after=600) as servers:

        def repair_on(*folders):
            servers.stop(*list(servers.running))
            servers.drives = {x: [f"{y}/{x}"] for x, y in zip("abc", folders, strict=True)}
            servers.start(*"abc")
            return store("repair", servers.url)

        with serving(servers, "old"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("old", "new")
        third = "old" if TRIGGER else "new"
        assert not repair_on("new", "new", third)[0]
        servers.stop(*"abc")
        with serving(servers, "old", "ab"):
            assert not store("rm", servers.url, "thesis")[0]
        repair_on("old", "new", third)
        repair_on("new", "new", third)
        with sk.Mesh(1, store=servers.url):
            assert gives("thesis", noise(300, 300)), loaded("thesis")


@case("lost", seconds=200)
def running_server_does_not_save_to_the_copy_under_a_further_drives_mount():
    """Further folders were copied to drives that are mounted over the old files. Those mounts go
    under the running servers, and a save returns. A restart mounts them again.

    store.md: "A server does without a further drive that is not mounted". Got: the save is
    LOST. The control keeps the mounts.

    Cause: `DiskServer` (disks/server.py) gave `mounts.guard` only the first folder.
    """

    def save(value):
        with sk.Mesh(2, store=servers.url), contextlib.suppress(sk.StoreError):
            sk.save({f"v{k}": sk.full(99, value) for k in range(40)}, "thesis")

    with Servers("ab", repair_after=600) as servers:
        servers.drives = {x: [x, f"more-{x}/skerry"] for x in "ab"}
        for x in "ab":
            os.mkdir(f"more-{x}")
        servers.begin()
        save(1)
        servers.stop(*"ab")
        with contextlib.ExitStack() as mounts:
            for x in "ab":
                copy(f"more-{x}", f"drive-{x}")
                mounts.enter_context(drive_at(f"more-{x}", f"drive-{x}"))
            servers.start(*"ab")
            if TRIGGER:
                mounts.close()
            save(2)
            servers.stop(*"ab")
        with drive_at("more-a", "drive-a"), drive_at("more-b", "drive-b"):
            servers.start(*"ab")
            status, said = store("verify", servers.url)
            assert not status and "thesis" in said, said


@case("lost", seconds=200)
def server_does_not_start_on_the_copy_under_a_remembered_drives_mount():
    """The same, but the mounts are missing as the servers start, with only their first folders."""

    def save(value):
        servers.start(*"ab")
        with sk.Mesh(2, store=servers.url):
            sk.save({f"v{k}": sk.full(99, value) for k in range(40)}, "thesis")
        servers.stop(*"ab")

    with Servers("ab", repair_after=600) as servers:
        servers.drives = {x: [x, f"more-{x}/skerry"] for x in "ab"}
        servers.begin()
        servers.stop(*"ab")
        servers.drives = {}
        for x in "ab":
            copy(f"more-{x}", f"drive-{x}")
        with drive_at("more-a", "drive-a"), drive_at("more-b", "drive-b"):
            save(1)
        if TRIGGER:
            with contextlib.suppress(AssertionError):  # A refusal to start is right.
                save(2)
            servers.stop(*list(servers.running))
        with drive_at("more-a", "drive-a"), drive_at("more-b", "drive-b"):
            servers.start(*"ab")
            status, said = store("verify", servers.url)
            assert not status and "thesis" in said, said


@case("lost", seconds=200)
def server_whose_first_drive_was_replaced_as_it_ran_remembers_the_others():
    """P49. The first drives are replaced in turn, and each is refilled. The servers, given
    only their first folders, are later restarted. Got: they forget the others, and saves are LOST.
    """
    with contextlib.ExitStack() as stack:
        for x in "abc":
            stack.enter_context(drive_at(f"first-{x}", f"old-{x}"))
        servers = stack.enter_context(Servers("abc", repair_after=600))
        servers.drives = {x: [f"first-{x}/sk", f"further-{x}"] for x in "abc"}
        servers.begin()
        name = Path("first-a/sk/.node").read_text()
        for x in "abc" * TRIGGER:
            as_root("umount", "-l", f"first-{x}")
            stack.enter_context(drive_at(f"first-{x}", f"new-{x}"))
            os.makedirs(f"first-{x}/sk/versions", exist_ok=True)
            status, said = store("repair", servers.url)
            assert not status, said
        with sk.Mesh(2, store=servers.url):
            sk.save({f"v{k}": sk.full(99, 1) for k in range(40)}, "thesis")
        servers.stop(*"abc")
        name_before_the_restart = "".join(x.read_text() for x in Path("first-a/sk").glob(".node"))
        servers.drives = {x: [f"first-{x}/sk"] for x in "abc"}
        servers.start(*"abc")
        status, said = store("verify", servers.url)
        assert not status and "thesis" in said, said
        assert name_before_the_restart == name


@case("promise")
def machines_that_share_a_home_read_their_own_copies_and_follow_a_move_back():
    """A copy is refused only once it is out of date, and then until `init` says to use it."""

    def use(host, drive, work):
        socket.sethostname(host)
        with drive_at("data", drive), sk.Mesh(1, store=begun("data/saves")):
            return work()

    at_home()
    if ctypes.CDLL(None).unshare(0x04000000):
        raise Skipped("it needs a host name of its own")
    assert use("n1", "old", lambda: saves(noise(9), "x"))
    copy("old", "new")
    for host, drive in [("n2", "new"), ("n1", "old"), ("n3", "old"), ("n1", "new"), ("n3", "new")]:
        assert use(host, drive, lambda: gives("x", noise(9)))
    assert use("n2", "new", lambda: saves(noise(9), "y"))
    assert not use("n3", "old", lambda: saves(noise(9), "z"))
    with drive_at("data", "old"):
        with contextlib.suppress(sk.StoreError):
            sk.init_store("data/saves")  # A job may do this at every run.
    assert not use("n3", "old", lambda: gives("x", noise(9)))
    with drive_at("data", "old"):
        assert not store("init", "data/saves")[0]
    assert use("n3", "old", lambda: saves(noise(9), "z"))


@case("wrong")
def open_mesh_on_the_old_drive_is_refused_once_the_new_one_has_been_saved_to():
    """Another machine sees the new drive at that path, and has only loaded a colleague's save."""
    code = """import os, sys, skerry as sk
os.system("mount --bind new data")
os.environ["HOME"] = os.path.abspath(sys.argv[1])
with sk.Mesh(1, store="data/saves"):
    sk.load("x") if sys.argv[1] == "home" else sk.save(sk.ones(9), "x")"""
    at_home()
    with drive_at("data", "old"), sk.Mesh(1, store=begun("data/saves")):
        assert saves(noise(9), "x")
        copy("old", "new")
        for home in "colleague", "home":
            as_root("unshare", "-m", sys.executable, "-c", code, home)
        assert "old copy" in str(loaded("x"))


@case("lost")
def stand_in_disk_is_not_refilled_under_a_mount_that_has_gone():
    """Each `machine-<k>` of a folder store is a drive. They drop off in turn under an open mesh,
    whose saves return. They are then mounted again. The control keeps the mounts.
    """
    at_home()
    with drive_at("saves/machine-0", "drive-0"), drive_at("saves/machine-1", "drive-1"):
        assert not store("init", "./saves", "--machines=2")[0]
        with sk.Mesh(2, store=begun("saves"), machines=2, deadline=3):
            assert saves(noise(300, 300), "thesis")
            for k in range(2 * TRIGGER):
                as_root("umount", "-l", f"saves/machine-{k}")
                saves(noise(9), "other")
            if not saves(noise(300, 300, seed=1), "thesis"):
                return
    with (
        drive_at("saves/machine-0", "drive-0"),
        drive_at("saves/machine-1", "drive-1"),
        sk.Mesh(2, store="saves", machines=2),
    ):
        assert not gives("thesis", noise(300, 300)), "it gives the version before the save"


@case("crash")
def restored_first_folder_starts_without_a_further_drive_that_it_is_given():
    """A first folder is restored in place while its further drive is not mounted."""
    with Servers("ab", repair_after=600) as servers:
        servers.drives = {"a": ["a", "more"]}
        servers.begin()
        servers.stop("a")
        if TRIGGER:
            shutil.copytree(Path("a").rename("backup"), "a")
        os.rename("more", "unmounted")
        os.mkdir("more", 0o700)
        servers.start("a")


@case("lost")
def upgraded_disk_refuses_a_drive_that_has_become_anothers():
    """While it was stopped, its further drive was given to another store's disk."""
    with Servers("ab", repair_after=600) as servers:
        servers.drives = {"a": ["a", "more"]}
        servers.begin()
        servers.stop(*"ab")
        if TRIGGER:  # as the earlier release wrote it
            (own := Path("a/folders")).write_text("\n".join(own.read_text().splitlines()[:2]))
        shutil.rmtree("more")
        with Servers("cd", repair_after=600) as other:
            other.drives = {"c": ["c", "more"]}
            other.begin()
            with sk.Mesh(1, store=other.url):
                sk.save({f"v{k}": sk.full(99, 1.0) for k in range(10)}, "thesis")
        before = chunk_files("more")
        assert before
        with contextlib.suppress(AssertionError):
            servers.start("a")
        servers.start("b")
        for key in re.findall(r"`rm --force (\w+)`", store("repair", servers.url)[1]):
            store("rm", servers.url, "--force", key)
        assert chunk_files("more") == before, f"{len(chunk_files('more'))} of {len(before)} left"


if __name__ == "__main__":
    main()
