"""The operator's commands, on disks that hang, fill up or are restored."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import skerry as sk
from tests.io.store.cases_copies_left_behind import copy, save_to, serving
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.ports import free_ports
from tests.support.scenes.stores import (
    SKERRY,
    Servers,
    as_root,
    at_home,
    comes,
    drive_at,
    gives,
    loaded,
    mounted,
    noise,
    saves,
    store,
    voters,
)
from tests.support.stores import begun


@case("promise", seconds=400, long=True)
def disk_that_hangs_for_good_loses_its_vote():
    """One of four disks takes no write for three times `--repair-after`. Then another is lost.

    It must have lost its vote by then, or saves would stop. The control kills its server instead.
    """
    as_root("mkfs.ext4", "-qF", "image", "64M")
    with mounted("drive", "-oloop", "image"), Servers("abcd", repair_after=40) as servers:
        servers.drives = {"c": ["drive/c"]}
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            assert saves(noise(300, 300), "thesis")
            as_root("fsfreeze", "--freeze", "drive") if TRIGGER else servers.stop("c")
            try:
                assert saves(noise(300, 300), "state")
                end = time.monotonic() + 120
                while "c" in voters("a") and time.monotonic() < end:
                    time.sleep(1)
                states = servers.states()
                servers.stop("d")
                assert saves(noise(300, 300), "state"), f"{voters('a')} vote; ls said {states}"
            finally:
                subprocess.run(["fsfreeze", "--unfreeze", "drive"], capture_output=True)


@contextlib.contextmanager
def filled_store():
    """Three servers with 24 saves, on drives that something else has then filled."""
    with contextlib.ExitStack() as stack:
        for x in "abc":
            stack.enter_context(mounted(f"drive-{x}", "-ttmpfs", "-osize=16m", "none"))
        servers = stack.enter_context(Servers("abc"))
        servers.drives = {x: [f"drive-{x}/data"] for x in "abc"}
        servers.begin()
        stack.enter_context(sk.Mesh(1, store=servers.url))
        assert all(saves(noise(100, 100), f"x{k}") for k in range(24))
        for x in "abc":
            with contextlib.suppress(OSError), open(f"drive-{x}/other", "wb", buffering=0) as file:
                while True:
                    file.write(bytes(4096))
        yield servers


@case("promise", seconds=200)
def rm_works_on_full_disks_after_a_few_names_have_been_shared():
    """saving.md: `skerry store rm` works on a disk that something else has filled.

    Got: after nine shares nothing can be removed, even by the operator, and no share be revoked.

    Cause: `Folder.replace` in disks/volume.py lets any new record use up the ballast. Each share
    makes two, and frees nothing.
    """
    with filled_store() as servers:
        for k in range(24 * TRIGGER):
            with contextlib.suppress(sk.StoreError):
                sk.share(f"x{k}", ["bob"])
        status, said = store("rm", servers.url, "x23")
        assert not status, said


@case("promise", seconds=200)
def rm_works_on_full_disks_after_saves_of_many_new_names_have_been_refused():
    """saving.md: `skerry store rm` works on a disk that something else has filled.

    Got: once two dozen saves have been refused for want of room, nothing can be removed.

    Cause: a save reserves its stamp, in a new record, before it is refused, and `Folder.replace`
    in disks/volume.py gives that a block of the ballast for good.
    """
    with filled_store() as servers:
        assert not any(saves(noise(100, 100), f"year-{k}") for k in range(24 * TRIGGER))
        status, said = store("rm", servers.url, "x23")
        assert not status, said


@known_bug
@case("promise", seconds=300)
def backup_of_the_store_of_skerry_up_passes_its_check():
    """saving.md: copy the store, and check the copy with `skerry store verify`. A folder with
    `machine-<k>` folders is stand-in disks.

    Got: the check always fails, "(local-0, local-1) must answer, and 0 did", and no mesh can open
    the folder or its copy. The control's servers are named after their folders.

    Cause: tools/cli/up.py names the disk in `machine-<k>` "local-<k>", and `StandIns` and
    `_unserved` in io/store/locations.py take a disk's name from its folder, and not from `.node`.
    """
    at_home()
    Path("home/ray_bootstrap_config.yaml").write_text("{}")  # or Ray asks which cloud this is
    if TRIGGER:
        command = [*SKERRY, "up", "--data=saves", f"--port={free_ports(400)}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                with sk.Mesh(2, cluster=up.stdout.readline().split('"')[1]):
                    assert saves(noise(300, 300), "thesis")
            finally:
                up.terminate()
    else:
        os.mkdir("saves")
        with Servers(["machine-0", "machine-1"]) as servers:
            servers.drives = {x: [f"saves/{x}"] for x in servers.listed}
            servers.begin()
            save_to(servers, "thesis")
    copy("saves", "backup")
    status, said = store("verify", "./backup")
    assert not status and "thesis" in said, said


@known_bug
@case("promise", seconds=200)
def moved_store_takes_a_disk_from_a_backup_that_was_never_served():
    """A store is backed up, and moved to new drives. One of them dies, and that machine's disk is
    restored where it first was.

    P209: it "is brought up to date"; only disks that bring changes are refused. Got: the whole
    store stops, and blames its two sound disks. The control restores into the new folder.

    Cause: `_knew_a_double` in protocol/copy_detection.py: the restored disk has never been where
    the others last met it, so they pass for a copy's, and they have the later records.
    """
    with Servers("abc", repair_after=600) as servers:
        with serving(servers, "old"):
            assert not store("init", servers.url)[0]
            save_to(servers, "thesis")
        copy("old", "backup")
        os.rename("old", "new")
        with serving(servers, "new"):
            save_to(servers, "later")
            servers.stop("c")
            shutil.rmtree("new/c")
            os.mkdir("old")
            servers.drives["c"] = ["old/c" if TRIGGER else "new/c"]
            copy("backup/c", *servers.drives["c"])
            servers.start("c")
            with sk.Mesh(1, store=servers.url, deadline=3):
                assert gives("later", noise(300, 300)), loaded("later")


@case("wrong", seconds=200)
def pair_gives_no_older_version_once_the_errors_advice_is_followed():
    """As above, with two machines. The error says: "To keep the later change of each name, delete
    records/roster on a". The operator does, and a job that keeps trying loads again.

    P4. Got: the backup's version, with no error, though both disks answer, until the next repair.
    The control deletes the restored disk's membership.

    Cause: for a tie, `need_no_copy` in protocol/copy_detection.py names the disk with the later
    records. It then counts as empty, and a pair is read from the other alone.
    """
    old, new = noise(300, 300), noise(300, 300, seed=1)
    with Servers("ab", repair_after=600) as servers:
        with serving(servers, "old", "ab"):
            assert not store("init", servers.url)[0]
            save_to(servers, "x")
        copy("old", "backup")
        os.rename("old", "new")
        with serving(servers, "new", "ab"), sk.Mesh(1, store=servers.url, deadline=3):
            with sk.Mesh(1, store=servers.url):
                assert saves(new, "x") and saves(new, "later")
            servers.stop("b")
            shutil.rmtree("new/b")
            servers.drives["b"] = ["backup/b"]
            servers.start("b")
            if isinstance(error := loaded("x"), sk.StoreError):
                disk = str(error).partition("delete records/roster on ")[2][:1] if TRIGGER else "b"
                os.remove(f"{servers.drives[disk][0]}/records/roster")
            later, is_old = loaded("later"), gives("x", old)
            assert not (is_old or isinstance(later, FileNotFoundError)), f"{is_old=}; {later!r}"


@case("lost", seconds=200)
def restored_backup_forgets_the_further_drives_though_it_has_the_stores_name():
    """To get Monday's version back, the operator moves each first folder aside, restores the backup
    under its name, and gives it only its own folders. Then the store is put back.

    store.md: "A copy of it, such as a restored backup, forgets them, so give the copy all its
    own folders." Got: it also uses the store's further drives, unasked, and clears Friday's chunks
    from them. The control serves the backup where it lies.

    Cause: `Folders.add` in disks/drives.py tells a copy only by the path in its `folders`.
    """

    def serve(first, further):
        servers.stop(*list(servers.running))
        servers.drives = {x: [f"{first}/{x}", f"{further}/{x}"] for x in "abc"}
        servers.start(*"abc")

    def save(value):
        with sk.Mesh(2, store=servers.url):
            sk.save({f"v{k}": sk.full((60, 60), value) for k in range(40)}, "thesis")

    os.mkdir("data")
    os.mkdir("more")
    with Servers("abc", repair_after=600) as servers:
        serve("data", "more")
        assert not store("init", servers.url)[0]
        save(1.0)
        servers.stop(*"abc")
        copy("data", "data-monday")
        copy("more", "more-monday")
        serve("data", "more")
        save(2.0)
        servers.stop(*"abc")
        if TRIGGER:
            os.rename("data", "data-friday")
            os.rename("data-monday", "data")
        serve("data" if TRIGGER else "data-monday", "more-monday")
        assert not store("repair", servers.url)[0]  # The servers would do the same in a moment.
        servers.stop(*"abc")
        if TRIGGER:
            os.rename("data", "data-monday")
            os.rename("data-friday", "data")
        serve("data", "more")
        status, said = store("verify", servers.url)
        assert not status, said


@case("promise", seconds=300)
def up_is_not_ready_if_another_has_its_ports():
    """P233. A second `skerry up`, with another `--data`, is run while the first is still up.

    Got: it prints "Ready", and exits with 0, though its machines never started. What is saved at
    that address goes to the first one's folder. The control gives it ports of its own.

    Cause: `_wait_for_all` in tools/cli/up.py takes any cluster of as many machines for its own.
    """
    at_home()
    Path("home/ray_bootstrap_config.yaml").write_text("{}")  # or Ray asks which cloud this is
    port = free_ports(800)
    with contextlib.ExitStack() as stack:
        for data, first in ("trial", port), ("thesis", port if TRIGGER else port + 400):
            command = [*SKERRY, "up", f"--data={data}", f"--port={first}"]
            up = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            stack.callback(up.terminate)
            if "Ready" in (said := up.stdout.readline()):
                assert voters(f"{data}/machine-0"), f"{data} has no store, but it said: {said}"


@case("wrong", seconds=120)
def half_restored_store_still_refuses_a_missing_name_after_another_is_saved():
    """Yesterday's backup is restored, but for all the files of one name. A job saves over another.

    saving.md: such a copy "fails the check. It refuses the names that it does not have, until it is
    whole or you run `repair`." Got: after that save, the load says that nothing was ever saved, so
    a job starts afresh, and `verify` passes. The control saves nothing.

    Cause: a commit rewrites a membership that is an hour old, and `StoredDocuments.put` in
    disks/documents.py marked it as an original, after which `lacking` gives 0.
    """
    at_home()
    with sk.Mesh(1, store=begun("saves")):
        assert saves(noise(9), "state")
        others = set(Path("saves").rglob("*"))
        assert saves(noise(9), "thesis")
    for path in Path("saves").rglob("*"):
        os.utime(path, (time.time() - 86400,) * 2, follow_symlinks=False)
    shutil.copytree(
        "saves",
        "restored",
        symlinks=True,
        ignore=lambda folder, names: [x for x in names if Path(folder, x) not in others],
    )
    assert store("verify", "./restored")[0]
    with sk.Mesh(1, store="restored"):
        assert not isinstance(loaded("thesis"), FileNotFoundError)
        if TRIGGER:
            saves(noise(9), "state")
        error = loaded("thesis")
    status = store("verify", "./restored")[0]
    assert status and not isinstance(error, FileNotFoundError), f"{error!r}; verify gave {status}"


@case("lost", seconds=200)
def running_server_is_not_refilled_under_a_mount_that_has_gone():
    """Each of two machines' drives drops off in turn under its running server. `verify` says ok in
    between and afterwards. A save returns. Both machines are restarted, which mounts the drives.

    P4, P49; store.md: a server refuses "a blank folder whose mount has changed". Got: the load
    gives the older version, with no error. The control keeps the mounts.

    Cause: only `claim_all` in node/config.py looks at the mount, as the server starts. Later
    `Tree._at_root` makes the folder again under the mount point, and repair fills it.
    """
    new = noise(300, 300, seed=1)
    with Servers("ab") as servers:
        servers.drives = {x: [f"scratch-{x}/skerry"] for x in "ab"}
        with drive_at("scratch-a", "drive-a"), drive_at("scratch-b", "drive-b"):
            servers.begin()
            save_to(servers, "thesis")
            for x in "ab" * TRIGGER:
                as_root("umount", "-l", f"scratch-{x}")
                if not comes(lambda: not store("verify", servers.url)[0]):
                    return  # The operator has been told.
            with sk.Mesh(1, store=servers.url):
                if not saves(new, "thesis"):
                    return
            servers.stop(*"ab")
        with drive_at("scratch-a", "drive-a"), drive_at("scratch-b", "drive-b"):
            servers.start(*"ab")
            with sk.Mesh(1, store=servers.url):
                assert not gives("thesis", noise(300, 300)), "it gives the version before the save"
            servers.stop(*"ab")


if __name__ == "__main__":
    main()
