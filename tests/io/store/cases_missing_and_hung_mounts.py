"""Stores whose mounts are missing or hung, and copies that are left in their place."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.scenes import sites
from tests.support.scenes.stores import (
    SKERRY,
    Servers,
    at_home,
    comes,
    drive_at,
    gives,
    loaded,
    noise,
    saves,
    script,
    store,
    until,
)
from tests.support.stores import begun


@case("lost", seconds=240)
def missing_mount_is_noticed_though_the_store_was_copied_from_under_it():
    """A store is moved to a larger drive, which is mounted at the same path. The old files stay
    beneath the mount, as they usually do. One day the drive is not mounted.

    P129, P4. This account has a note of the mount.

    Expected: saves and loads raise. Got: a load gives the version from before the move, and a save
    returns, and is hidden once the drive is back. Nothing raises then either.

    Cause: `check` in disks/mounts.py compares the mounts only if the identities differ, and
    `remember` then writes over the note.
    """
    at_home()
    old, new, result = (noise(100, seed=k) for k in range(3))
    os.mkdir("data")
    assert not store("init", "data/saves")[0]
    with sk.Mesh(1, store=begun("data/saves")):
        assert saves(old, "state")
    subprocess.run(["cp", "-a", "data", "drive"], check=True)
    if not TRIGGER:
        shutil.rmtree("data/saves")
    with drive_at("data", "drive"), sk.Mesh(1, store="data/saves"):
        assert not store("init", "data/saves")[0]
        assert saves(new, "state")
    with sk.Mesh(1, store="data/saves"):
        is_stale, is_saved = gives("state", old), saves(result, "result")
    with drive_at("data", "drive"), sk.Mesh(1, store="data/saves"):
        is_lost = is_saved and not gives("result", result)
    assert not (is_stale or is_lost), (
        f"an old version loaded: {is_stale}; a save is lost: {is_lost}"
    )


@case("wrong")
def half_restored_store_is_refused_though_its_roster_is_yet_to_come():
    """A restore that keeps dates is cut short, or is still running, within `records`. `cp -a` and
    `tar` take a folder's entries in no fixed order, so that folder may come first, and its
    membership after some records.

    P4, and saving.md: such a copy "refuses the names that it does not have, until it is whole or
    you run `repair`".

    Expected: `StoreError`. Got: `FileNotFoundError`, on which the manual's script starts again from
    zeros, and saves those over its progress.

    Cause: `_restore_only_membership` in io/store/access.py makes a membership for any load, and
    that one counts only the entries that have arrived. No entry there has its manifest, which would
    tell.
    """
    at_home()
    names = [f"run-{k}" for k in range(4)]
    with sk.Mesh(1, store=begun("backup")):
        assert all(saves(np.ones(10), name) for name in names)
    *entries, membership = sorted(Path("backup/.skerry/records").iterdir())
    os.makedirs("saves/.skerry/records")
    for file in entries[0], entries[1] if TRIGGER else membership:
        shutil.copy2(file, "saves/.skerry/records")
    with sk.Mesh(1, store="saves"):
        denied = [name for name in names if isinstance(loaded(name), FileNotFoundError)]
    assert not denied, f"{denied} are said never to have been saved"


@case("lost", seconds=240)
def servers_notice_missing_mounts_though_their_disks_were_copied_from_under_them():
    """The same move to larger drives, for machines' own disks. After a power cut the servers start
    before the drives are mounted, which nothing in deploy/skerry-store.service prevents.

    P4. Each server has a note of its mount.

    Expected: they refuse to start, as on a blank folder. Got: a load gives the version from before
    the move, and a save that returns is gone once the drives are back.

    Cause: `claim_all` in node/config.py looks at the note and at /etc/fstab only if `is_blank`.
    """
    old, new, result = (noise(100, seed=k) for k in range(3))
    with Servers("abc") as servers:
        servers.drives = {x: [f"data/{x}"] for x in "abc"}

        @contextlib.contextmanager
        def serving():
            try:
                servers.start(*"abc")
                with sk.Mesh(1, store=servers.url):
                    yield
            finally:
                servers.stop(*"abc")

        with serving():
            assert not store("init", servers.url)[0] and saves(old, "state")
        subprocess.run(["cp", "-a", "data", "drive"], check=True)
        if not TRIGGER:
            shutil.rmtree("data")
        with drive_at("data", "drive"), serving():
            assert saves(new, "state")
        is_stale = is_saved = False
        with contextlib.suppress(AssertionError), serving():  # They may refuse to start.
            is_stale, is_saved = gives("state", old), saves(result, "result")
        with drive_at("data", "drive"), serving():
            is_lost = is_saved and not gives("result", result)
    assert not (is_stale or is_lost), f"an old version: {is_stale}; a lost save: {is_lost}"


@contextlib.contextmanager
def hung(folder):
    """Meanwhile it is a mount whose server never answers, as a hard mount of NFS may be."""
    if not TRIGGER:
        yield
        return
    if not os.access("/dev/fuse", os.W_OK):
        raise Skipped("it needs /dev/fuse")
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"-ofd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        words = ["mount", "-ic", "-tfuse", options, "none", folder := os.path.abspath(folder)]
        if subprocess.run(words, pass_fds=[device.fileno()]).returncode:
            raise Skipped("it needs root, to mount")
        try:
            yield
        finally:
            device.close()
            subprocess.run(["umount", "-lc", folder])


SAVER = """
import os, sys, time, skerry as sk
with sk.Mesh(2, machines=2, **{sys.argv[1]: sys.argv[2]}):
    sk.save(x := sk.ones(100), "x")
    open("saved", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.05)
    try:
        sk.save(x, "x")
    finally:
        open("ended", "w").close()
"""


def check_that_a_save_ends(folder, *argument):
    with script(SAVER, *argument):
        until(Path("saved").exists, 90)
        with hung(folder):
            Path("go").touch()
            assert comes(Path("ended").exists, 120), "the save has neither returned nor raised"


@case("hang", seconds=240, long=True)
@sites.isolated
def save_to_a_clusters_disks_ends_though_the_home_folder_hangs():
    """The file server of the home folders stops answering, under a job that does not use it.

    P7, P51.

    Expected: the save returns, since the driver has the key already, or it raises. Got: it waits
    for as long as the home folder does.

    Cause: `ClusterStore.locate` in io/store/cluster.py reads ~/.skerry/secret again for every
    operation, with no time limit.
    """
    at_home()
    for k in range(2):
        sites.start_node(
            k, "--cores=1", SKERRY_SECRET_FILE=shutil.copy("home/.skerry/secret", "/mnt")
        )
    sites.await_nodes(2)
    assert not store("init", sites.HEAD)[0]
    check_that_a_save_ends("home/.skerry", "cluster", sites.HEAD)


@case("hang", seconds=240, long=True)
def save_to_stand_in_disks_ends_though_their_file_system_hangs():
    """P7, P51. Expected: `StoreError` within 30 s, as from a plain folder. Got: it waits for ever.

    Cause: `StandIns._start` and `_unserved` in io/store/locations.py call `kinds.stand_ins` without
    `_in_time`.
    """
    at_home()
    check_that_a_save_ends("saves", "store", "saves")


@case("hang", seconds=240, long=True)
def verify_ends_though_the_stores_file_system_hangs():
    """So do `ls`, `repair`, `rm` and `init`, if they are given a path. With file:// they end.

    P7, P51. Expected: an error within 30 s. Got: a nightly check waits for ever, and says nothing.

    Cause: `_open` in tools/cli/store.py calls `os.path.isdir(where)` without `unless_hung`.
    """
    at_home()
    assert not store("init", "scratch/saves")[0]
    with hung("scratch"), subprocess.Popen([*SKERRY, "store", "verify", "scratch/saves"]) as verify:
        has_ended = comes(lambda: verify.poll() is not None, 120)
        verify.kill()
    assert has_ended, "verify has not ended"


if __name__ == "__main__":
    main()
