"""The operator's tools on full, damaged and newly added disks."""

import contextlib
import os
import shutil
import warnings
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.stores import (
    Servers,
    as_root,
    at_home,
    chunk_files,
    comes,
    flip,
    gives,
    loaded,
    mounted,
    noise,
    saves,
    store,
    voters,
)
from tests.support.stores import begun

warnings.simplefilter("ignore")


def small_drive(folder, size="8m"):
    return mounted(folder, "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs")


def fill(folder):
    """As another program's log would."""
    with open(f"{folder}/log", "ab", buffering=0) as log, contextlib.suppress(OSError):
        while True:
            log.write(bytes(4096))


def damage_every_copy_and_repair(where, disks):
    with sk.Mesh(2, store=begun(where)):
        sk.save(sk.asarray(noise(200, 200)), "x")
    for disk in disks if TRIGGER else ():
        for file in chunk_files(disk):
            flip(Path(disk, file))
    status, said = store("repair", where)
    with sk.Mesh(2, store=where):
        assert status or gives("x", noise(200, 200)), f"it does not load; repair gave 0: {said}"


@case("wrong")
def repair_says_ok_and_exits_with_0_for_a_save_that_it_found_lost():
    """P50, P93, P210: `repair` exits with 1 unless every name is `ok`, which means sound.

    Trigger: one flipped bit in a folder store's chunk.
    Cause: `mend` in tools/cli/store.py throws away the healths of its deep pass, and reports by
    `_show(deep=False)`, which goes by files' sizes. So all damage that it cannot mend is `ok`.
    """
    at_home()
    damage_every_copy_and_repair("./s", ["s/.skerry"])


@case("wrong")
def repair_says_ok_for_a_damaged_copy_that_it_had_no_room_to_mend():
    """P50, P5: `ok` means that the save would outlive any one machine.

    Trigger: of two machines, one has a damaged copy and a full disk. Cause: as in the last case.
    """
    with small_drive("a"), Servers("ab") as servers:
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            sk.save(sk.asarray(noise(200, 200)), "x")
        flip(Path("a", min(chunk_files("a"))))
        if TRIGGER:
            fill("a")
        status, said = store("repair", servers.url)
        Path("a/log").unlink(missing_ok=True)
        servers.stop("b")
        with sk.Mesh(2, store=servers.url):
            assert status or gives("x", noise(200, 200)), f"lost with b; repair gave 0: {said}"


@case("lost")
def loaded_version_that_is_removed_on_full_disks_is_never_repaired():
    """P46, P211: a loaded version stays readable, and is repaired, though its name is removed.

    Trigger: `rm` is run while the disks are full. Then room is made, one machine is lost, `repair`
    exits with 0, and a second is lost. `ls` never shows the old version, which keeps its room.
    Cause: `Disk._accept` writes `retired/` outside the lock, so without the ballast, and
    `_after_a_commit` swallows ENOSPC. Repair knows a pinned old version only by that file.
    """
    with small_drive("a"), small_drive("b"), small_drive("c"), Servers("abc") as servers:
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            sk.save(sk.asarray(noise(200, 200)), "x")
            x, (first, second) = sk.load("x"), filter(chunk_files, "abc")
            for disk in "abc" * TRIGGER:
                fill(disk)
            assert store("rm", servers.url, "x") == (0, "")
            for disk in "abc" * TRIGGER:
                os.unlink(f"{disk}/log")
            servers.stop(first)
            status, said = store("repair", servers.url)
            assert not status, said
            servers.stop(second)
            assert np.array_equal(x.to_numpy(), noise(200, 200))


@case("promise")
def one_lost_machine_stops_all_loads_while_two_are_being_added():
    """P5, P47, P213: machines are added by restarting the servers one at a time.

    Trigger: two are added to three. The first old server is restarted with the longer list, and is
    lost before the next has been.
    Cause: it gave the new disks votes at once (`View.wanted`), though it alone of the old servers
    has their addresses. The membership has only names, so a script finds two of five voters.
    """
    with Servers("abc", spare="de") as servers:
        servers.begin()
        with sk.Mesh(2, store=(url := servers.url)):
            sk.save(sk.asarray(noise(200, 200)), "x")
        if TRIGGER:
            servers.stop("a")
            servers.start("d", "e", "a", listed="abcde")
            comes(lambda: all(len(voters(x)) == 5 for x in "abcde"), 20)
        servers.stop("a")
        with sk.Mesh(2, store=url):
            assert np.array_equal(got := loaded("x"), noise(200, 200)), got


@case("wrong")
def verify_reads_the_page_cache_and_passes_a_copy_that_is_damaged_on_its_drive():
    """P50, P93, P5: `verify` reads every copy, and finds damage that keeps a file's size.

    Trigger: a bit flips on the drive itself (an ext4 image), under a file that is cached. `repair`
    and `verify` exit with 0. That machine restarts, the other is lost, and the save is gone.
    Cause: `Disk.is_sound` reads through the page cache, and so also keeps the file there.
    """
    as_root("mkfs.ext4", "-q", "drive.img", "32M")
    with mounted("drive", "-o", "loop", "drive.img"), Servers("ab") as servers:
        servers.drives = {"a": ["drive/a"]}
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            sk.save(sk.asarray(noise(200, 200)), "x")
        assert not store("verify", servers.url)[0]
        some = Path("drive/a", min(chunk_files("drive/a"))).read_bytes()[:64]
        if TRIGGER:
            flip("drive.img", Path("drive.img").read_bytes().index(some))
        status, said = max(store("repair", servers.url), store("verify", servers.url))
        servers.stop("a", "b")
        as_root("umount", "drive")
        as_root("mount", "-o", "loop", "drive.img", "drive")
        servers.start("a")
        with sk.Mesh(2, store=servers.url):
            assert status or gives("x", noise(200, 200)), f"lost with b; verify gave 0: {said}"


@case("lost")
def disk_of_a_copy_is_refused_when_it_is_served_where_it_lies():
    """saving.md: a disk that brings changes from another folder is refused.

    Cause: only disks that had moved were suspected. A server that is pointed at the
    backup's folder has not. The control copies that folder to the lost one's place.
    """
    with Servers("abc", repair_after=600) as servers:
        servers.begin()
        with sk.Mesh(1, store=servers.url):
            assert saves(noise(10), "thesis")
        servers.stop(*"abc")
        servers.drives = {x: [shutil.copytree(x, f"backup/{x}")] for x in "abc"}
        servers.start(*"abc")
        assert not store("rm", servers.url, "thesis")[0]
        servers.stop(*"abc")
        shutil.rmtree("c")
        servers.drives = {"c": ["backup/c" if TRIGGER else shutil.copytree("backup/c", "c")]}
        servers.start(*"abc")
        status, _ = store("repair", servers.url)
        assert any(map(chunk_files, "ab")), f"the save has been deleted, and repair gave {status}"


if __name__ == "__main__":
    main()
