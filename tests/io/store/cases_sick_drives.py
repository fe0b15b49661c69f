"""Drives that fail while their servers go on answering, each followed by a machine's loss."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path
from unittest import mock

import skerry as sk
from tests.support import sick_drives
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.stores import (
    Servers,
    as_root,
    chunk_files,
    comes,
    gives,
    mounted,
    noise,
    saves,
    store,
    voters,
)


def ext4(folder):
    """A small file system of its own, which is mounted at `folder`."""
    as_root("mkfs.ext4", "-qF", "-b", 4096, f"{folder}.img", "64M")
    return mounted(folder, "-oloop", f"{folder}.img")


def save_several(servers, count):
    arrays = {f"x{k}": noise(300, 300, seed=k) for k in range(count)}
    with sk.Mesh(2, store=servers.url):
        assert all(saves(x, name) for name, x in arrays.items())
    return arrays


def have_two_copies(files, folders):
    found = [chunk_files(x) for x in folders]
    return all(sum(file in x for x in found) > 1 for file in files)


def replace_b_and_load(servers, arrays):
    time.sleep(2)
    servers.stop("b")
    shutil.rmtree("b")
    servers.start("b")
    with sk.Mesh(2, store=servers.url):
        lost = [name for name, x in arrays.items() if not gives(name, x)]
    assert not lost, f"{len(lost)} of {len(arrays)} saves are lost"


@case("lost", seconds=180, in_memory=False)
def disk_with_a_bad_sector_in_a_folder_is_never_repaired_and_the_next_loss_takes_saves():
    """The copies of a disk that answers, but can list none of its chunks, must be made again."""
    with Servers("abc", repair_after=2) as servers:
        servers.drives = {"c": ["drive/c"]}
        with ext4("drive"):
            servers.begin()
            arrays = save_several(servers, 12)
            servers.stop(*"abc")
            as_root("fsfreeze", "--freeze", "drive")  # Another run's namespace may keep it mounted.
            try:
                shutil.copy("drive.img", "bad.img")
            finally:
                as_root("fsfreeze", "--unfreeze", "drive")
        block = int(subprocess.check_output(["debugfs", "-R", "bmap /c/versions 0", "bad.img"]))
        with open("bad.img", "r+b") as file:
            os.pwrite(file.fileno(), bytes(512), 4096 * block)
        with mounted("drive", "-oloop", "bad.img"):
            servers.start(*("cab" if TRIGGER else "ab"))
            comes(lambda: chunk_files("a") == chunk_files("b"), 40)
            replace_b_and_load(servers, arrays)


@case("lost", seconds=180, in_memory=False)
def dead_further_drive_counts_as_sound_and_the_next_loss_takes_saves():
    """The copies on a drive that Linux has shut down must be made again, though its folders are
    still listed from memory. In the control it is the first drive."""
    with ext4("one"), ext4("two"), Servers("abc", repair_after=2) as servers:
        servers.drives = {"c": ["one/c", "two/c"]}
        servers.begin()
        arrays = save_several(servers, 24)
        held = chunk_files("two/c") | (set() if TRIGGER else chunk_files("one/c"))
        fd = os.open("two" if TRIGGER else "one", os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN
        os.close(fd)
        comes(lambda: have_two_copies(held, ["a", "b", "one/c"][: 2 + TRIGGER]), 40)
        replace_b_and_load(servers, arrays)


@case("promise", seconds=150, in_memory=False)
def read_only_further_drive_blocks_the_repair_onto_its_machine():
    """A lost machine's copies must go to the drive that can still be written."""
    with ext4("one"), ext4("two"), Servers("abc", repair_after=2) as servers:
        servers.drives = {"c": ["one/c", "two/c"]}
        servers.begin()
        save_several(servers, 24)
        servers.stop(*"abc")
        if TRIGGER:
            as_root("mount", "-o", "remount,ro", "two")
        servers.drives["c"].pop()  # The first folder remembers it.
        servers.start("c", "a")
        assert comes(lambda: list(servers.states().values()) == 24 * ["ok"], 40, pause=2)


@contextlib.contextmanager
def store_to_sicken(names="abcd", repair_after=2, arrays=24):
    """Disk a, which also repairs, has the drives `first` and `further`."""
    with Servers(names, repair_after) as servers:
        servers.drives = {"a": ["first", "further"]}
        with mock.patch.dict(os.environ, sick_drives.environment()):
            servers.start("a")
        servers.start(*names[1:])
        assert not store("init", servers.url)[0]
        saved = save_several(servers, arrays)
        assert chunk_files("first") and chunk_files("further")
        yield servers, saved


def outlive(folder, calls, error):
    """Sicken a drive of a's, and then lose b. No save may be lost or refused, each must get two
    sound copies again, and nothing may be deleted from the sick drive."""
    drive = folder.partition("/")[0]
    with store_to_sicken() as (servers, arrays):
        held, sound = chunk_files(drive), {"first", "further", *"bcd"} - {drive}
        sick_drives.sicken(folder, calls, error)
        if error == sick_drives.HANG or calls in ("list", "read"):
            assert comes(lambda: have_two_copies(held, sound), 120), "its copies still count"
        if folder == "first":
            assert comes(lambda: "a" not in voters("c") + voters("d"), 120), "it keeps its vote"
        arrays["meanwhile"] = noise(300, 300)
        with sk.Mesh(2, store=servers.url):
            assert saves(arrays["meanwhile"], "meanwhile")
        assert comes(servers.all_ok, 60, pause=1), servers.states()
        servers.stop("b")
        with sk.Mesh(2, store=servers.url):
            assert all(gives(name, x) for name, x in arrays.items())
            assert saves(noise(300, 300), "afterwards")
        assert comes(servers.all_ok, 60, pause=1), servers.states()
        assert held <= chunk_files(drive)


@case("lost", seconds=400)
def first_drive_whose_chunks_cannot_be_read_is_outlived():
    outlive("first/versions", "read", errno.EIO)


@case("lost", seconds=400)
def drive_whose_few_chunks_cannot_be_read_is_given_no_copy_that_counts():
    """It has too few files to be judged sick as a whole, and its machine's partner goes at once."""
    with store_to_sicken("abc", arrays=4) as (servers, arrays):
        held = chunk_files("first")
        sick_drives.sicken("first/versions", "read", errno.EIO)
        assert comes(lambda: have_two_copies(held, ["further", *"bc"]), 120)
        with sk.Mesh(2, store=servers.url):
            for k in range(4):
                arrays[f"later{k}"] = noise(300, 300, seed=100 + k)
                assert saves(arrays[f"later{k}"], f"later{k}")
            sk.save({f"small{k}": sk.full(100, k) for k in range(40)}, "many")
            new = chunk_files("first") - held
            assert have_two_copies(new, ["further", *"bc"]), "an unreadable copy has counted"
            servers.stop("b")
            assert all(gives(name, x) for name, x in arrays.items())


@case("lost", seconds=400)
def further_drive_whose_chunks_may_not_be_listed_is_outlived():
    outlive("further/versions", "list", errno.EACCES)


@case("lost", seconds=400, long=True)
def further_drive_whose_reads_hang_is_outlived():
    outlive("further/versions", "read", sick_drives.HANG)


@case("promise", seconds=400)
def first_drive_that_lists_nothing_is_outlived():
    outlive("first", "list", errno.EIO)


@case("promise", seconds=400)
def further_drive_that_cannot_sync_is_outlived():
    outlive("further", "sync", errno.EIO)


@case("promise", seconds=400)
def first_drive_that_cannot_write_is_outlived_though_no_save_has_met_it():
    outlive("first", "write", errno.EIO)


@case("promise", seconds=400, long=True)
def first_drive_whose_writes_hang_is_outlived():
    outlive("first", "write,sync", sick_drives.HANG)


@case("lost", seconds=300)
def only_copy_on_a_sick_drive_is_read_and_copied():
    """A drive lists nothing, and the machine with the other copies goes before any repair."""
    with store_to_sicken("abc") as (servers, arrays):
        servers.stop(*"abc")
        sick_drives.sicken("further/versions", "list", errno.EIO)
        with mock.patch.dict(os.environ, sick_drives.environment()):
            servers.start("c", "a")
        held = chunk_files("b")
        with sk.Mesh(2, store=servers.url):
            assert all(gives(name, x) for name, x in arrays.items())
        assert comes(lambda: have_two_copies(held, ["first", "c"]), 120), servers.states()
        assert "drive that is failing" in store("ls", servers.url)[1]


@case("promise", seconds=300)
def drive_that_recovers_counts_again():
    with store_to_sicken("ab") as (servers, _):
        sick_drives.sicken("first", "write", errno.EIO)
        assert comes(lambda: "drive that is failing" in store("ls", servers.url)[1], 60, pause=1)
        sick_drives.cure()
        assert comes(lambda: "drive that is failing" not in store("ls", servers.url)[1], 60, 1)
        with sk.Mesh(2, store=servers.url):
            assert saves(noise(300, 300), "afterwards")
        assert servers.all_ok()


@case("promise", seconds=300)
def ls_warns_of_a_further_drive_that_takes_no_writes():
    with store_to_sicken("ab") as (servers, _):
        sick_drives.sicken("further", "write", errno.EROFS)
        assert comes(lambda: "drive that is failing" in store("ls", servers.url)[1], 60, pause=1)
        assert servers.all_ok()


@case("promise", seconds=300)
def full_drive_is_not_sick():
    with store_to_sicken("abc") as (servers, _):
        checked = Path("first/.skerry-checked")
        assert comes(lambda: size_of(checked), 60)
        sick_drives.sicken("first", "write", errno.ENOSPC)
        assert comes(lambda: size_of(checked) == 0, 60)
        status, said = store("ls", servers.url)
        assert not status and "drive that is failing" not in said, said


@case("promise", seconds=200)
def further_drive_that_has_moved_is_not_missed_at_its_old_path():
    with Servers("ab") as servers:
        servers.drives = {"a": ["first", "further"]}
        servers.begin()
        save_several(servers, 8)
        servers.stop("a")
        os.rename("further", "moved")
        servers.drives = {"a": ["first", "moved"]}
        servers.start("a")
        status, said = store("ls", servers.url)
        assert not status and "not mounted" not in said, said


def size_of(path):
    with contextlib.suppress(FileNotFoundError):
        return path.stat().st_size


if __name__ == "__main__":
    main()
