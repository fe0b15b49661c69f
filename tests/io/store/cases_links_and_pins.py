"""What other readers of a folder rely on outlasts a full disk and a jump of the clock."""

import contextlib
import ctypes
import glob
import os
import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path

import skerry as sk
from tests.io.store.cases_leave_to_replace import when
from tests.support.cases import TRIGGER, Skipped, case, main


@case("wrong", 120)
def link_is_moved_by_a_save_that_fills_the_disk():
    """P52. Another program fills the disk, but for a block or two, as a save is about to commit."""
    import zarr

    def fill(blocks):
        with open("disk/other", "wb") as file:
            for left in 2**20, blocks * 4096:
                free = os.statvfs("disk").f_bavail * 4096 - left
                os.posix_fallocate(file.fileno(), 0, os.fstat(file.fileno()).st_size + free)
        is_full.set()

    def manifests():
        return set(glob.glob("disk/store/.skerry/manifests/*/0"))

    mount = (
        "mount --make-rprivate /; mkfs.ext4 -q -m 0 -b 4096 image 200M; mount -o loop image disk"
    )
    os.mkdir("disk")
    if ctypes.CDLL(None).unshare(0x20000) or subprocess.call(["sh", "-ec", mount]):  # CLONE_NEWNS
        raise Skipped("it needs root, and a loop device")
    sk.init_store(store := f"file://{os.path.abspath('disk/store')}")
    with sk.Mesh(1, store=store):
        sk.save(sk.full(2**20, 0), "state")
        for turn, blocks in enumerate([0, 1, 2, 3] * 3, 1):
            old, before, is_full = sk.load("state"), manifests(), threading.Event()
            when(lambda: manifests() - before, partial(fill, blocks) if TRIGGER else is_full.set)
            with contextlib.suppress(sk.StoreError):
                sk.save(old * 0 + turn, "state")
                found = zarr.open_group("disk/store/state", mode="r")["data"][0]
                assert found == turn, f"after save {turn} had returned, the link showed {found}"
            is_full.wait(10)
            Path("disk/other").unlink(missing_ok=True)


HOLD_AND_READ = """
import socket, sys, skerry as sk
socket.sethostname("another")
with sk.Mesh(1, store=sys.argv[1], memory_limit="8 MiB", spill=False):
    x = sk.load("state")
    print(flush=True), input()
    print(int(x.sum()))
"""


@case("lost", 60)
def pin_outlasts_a_jump_of_the_file_servers_clock():
    """P46, P95. Every file's date is set back by over a week, and the name is saved over before its
    reader on another machine has renewed its pin."""
    if subprocess.call(["unshare", "-u", "true"]):
        raise Skipped("it needs root")
    sk.init_store(store := f"file://{os.path.abspath('store')}")
    with sk.Mesh(1, store=store):
        sk.save(sk.ones(2**22, dtype="int64"), "state")
        words = "unshare", "-u", sys.executable, "-c", HOLD_AND_READ, store
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
            reader.stdout.readline()
            earlier = time.time() - (8 if TRIGGER else 6) * 86400
            for path in glob.glob("store/.skerry/**", recursive=True):
                with contextlib.suppress(FileNotFoundError):
                    os.utime(path, (earlier, earlier))
            sk.save(sk.zeros(4), "state")
            found, _ = reader.communicate(b"\n")
    assert found.strip() == b"%d" % 2**22, "the version that was being read had been removed"


if __name__ == "__main__":
    main()
