"""Copies of stores, disks that are moved or added, and stores that may only be read."""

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
    drive_at,
    gives,
    loaded,
    mounted,
    noise,
    saves,
    script,
    state,
    store,
    until,
)
from tests.support.stores import begun

warnings.simplefilter("ignore")


@case("lost")
def disk_of_a_copy_is_refused_by_a_store_that_has_been_renamed():
    """saving.md: a disk that brings changes from another folder is refused.

    Cause: until its next commit, every disk of a renamed store has moved, so `_need_no_copy`
    gives up. It does not see that they came from different places.
    """
    at_home()
    with sk.Mesh(2, machines=2, store=begun("saves")):
        assert saves(noise(10), "thesis")
    shutil.copytree("saves", "backup")
    assert not store("rm", "./backup", "thesis")[0]
    os.rename("saves", own := "archive" if TRIGGER else "saves")
    shutil.rmtree(f"{own}/machine-1")
    shutil.copytree("backup/machine-1", f"{own}/machine-1")
    status, _ = store("repair", f"./{own}")
    assert chunk_files(f"{own}/machine-0"), f"the save has been deleted, and repair gave {status}"


@case("lost")
def save_under_a_missing_mount_is_refused_though_the_job_has_written_a_file_there():
    """P4, K1. The job's own `to_zarr` goes under the bare mount point, and then its save does.

    Cause: `mounts.check_new` suspected only a folder that is empty at the first save.
    """
    at_home()
    with drive_at("scratch", "drive"), sk.Mesh(1, store=begun("scratch/saves")):
        assert saves(first := noise(9), "x")
    os.mkdir("container-home")
    os.environ["HOME"] = os.path.abspath("container-home")
    with sk.Mesh(1, store="scratch/saves"):
        if TRIGGER:
            sk.to_zarr(sk.ones(3), "scratch/out.zarr")
        is_confirmed = saves(noise(9, seed=1), "x")
    at_home()
    with drive_at("scratch", "drive"), sk.Mesh(1, store="scratch/saves"):
        assert not (is_confirmed and gives("x", first)), "a save returned; a load gives the older"


@case("wrong")
def half_restored_store_is_refused_though_a_first_save_was_once_killed():
    """P4, saving.md: a copy that lacks a record fails `verify`, and refuses that name.

    Cause: entries are counted only at a name's first commit. A first save that was killed, or was
    running during the backup, leaves an uncounted entry, which `lacking` takes for the missing one.
    """
    at_home()
    with sk.Mesh(1, store=begun("s")):
        assert saves(noise(10), "state")
    (record,) = Path("s/.skerry/records").glob("[0-9a-f]*")
    code = """import skerry as sk
with sk.Mesh(1, store="s"):
    sk.save(sk.random.default_rng(0).random(10**8), "other")"""
    if TRIGGER:
        with script(code):
            until(lambda: any(Path("s").glob(".skerry/leases/*")), pause=0.005)
    shutil.copytree(record.parent, "t/.skerry/records", ignore=lambda *_: [record.name])
    with sk.Mesh(1, store="t"):
        assert not isinstance(loaded("state"), FileNotFoundError), store("verify", "./t")


@case("promise")
def save_made_while_machines_are_being_added_outlives_one_lost_machine():
    """P5, P47, P213. Only `a` has been restarted with the longer list. A save is made; `a` is lost.

    Cause: `View.is_listed` keeps votes from disks that the other voters do not list, but they are
    still given chunks. With `a` gone, neither a script nor the repairing server knows of them.
    """
    with Servers("abc", spare="de", repair_after=600) as servers:
        servers.begin()
        url = servers.url
        servers.listed += "de"
        servers.start("d", "e")
        for name in "a" if TRIGGER else "abc":
            servers.stop(name)
            servers.start(name)
        with sk.Mesh(3, store=url):
            sk.save(state(1.0), "state")
        servers.stop("a")
        with sk.Mesh(1, store=url):
            assert all(float(x.mean()) == 1 for x in sk.load("state").values())


@contextlib.contextmanager
def read_only(folder):
    with drive_at(folder, folder):
        if TRIGGER:
            as_root("mount", "-o", "remount,bind,ro", folder)
        yield


@case("promise")
def load_from_a_read_only_store_leaves_the_spill_disk_to_work_that_needs_it():
    """One row is wanted of an array that is larger than memory, and then another array is sorted.

    Cause: `load` in driver/data/saving.py computes whatever it cannot pin, and may spill it.
    """
    at_home()
    with sk.Mesh(1, store=begun("s")):
        sk.save(sk.full((2000, 4000), 2.0), "x")
    with (
        read_only("s"),
        mounted("spill", "-t", "tmpfs", "-o", "size=100m", "tmpfs"),
        sk.Mesh(1, store="s", memory_limit="24 MiB", spill=os.path.abspath("spill")) as mesh,
    ):
        x = sk.load("x")
        assert float(x[0].mean()) == 2
        print(mesh.stats())
        y = sk.asarray(own := noise(1000, 4000))
        assert np.array_equal(np.sort(y, axis=1).to_numpy(), np.sort(own, axis=1))


@case("promise")
def disk_that_was_moved_to_another_folder_stands_in_for_an_absent_one():
    """P47. `c` misses a save. `b` is moved to a larger drive, and `a` does not come back.

    Cause: `_need_no_copy` compares `b` only with those that answer. The whole store is refused.
    """
    with Servers("abc", repair_after=600) as servers:
        servers.begin()
        servers.stop("c")
        with sk.Mesh(1, store=servers.url):
            assert saves(x := noise(1000), "x")
        servers.stop("a", "b")
        if TRIGGER:
            os.rename("b", "larger")
            servers.drives["b"] = ["larger"]
        servers.start("b", "c")
        with sk.Mesh(1, store=servers.url):
            assert gives("x", x), loaded("x")


@case("promise", seconds=300, measured=True)
def emptied_disk_is_refilled_while_another_machine_restarts():
    """P136, P49: machines that only restart do not hold repair up.

    Cause: `_Copier._choose` waits for any restarting disk that hashes first, even one that could
    never have been chosen, as it shares a rack with the file's other copy.
    """
    names = "abcdefgh"
    with Servers(names, racks={x: f"r{k % 4}" for k, x in enumerate(names)}) as servers:
        servers.begin()
        with sk.Mesh(3, store=servers.url):
            for k in range(6):  # The files are placed by chance, so there must be many.
                sk.save(state(1.0), f"state{k}")
        before = {x: chunk_files(x) for x in names}
        servers.stop(lost := max(names[1:], key=lambda x: len(before[x])))
        until((note := Path("a/.skerry-absences")).exists)
        until(lambda: "1000000000" in note.read_text())
        servers.listed.remove(lost)
        servers.stop(*servers.listed)
        held = {x: chunk_files(x) for x in servers.listed}

        def at_stake(pair):
            return len(held[pair[0]] - before[pair[0]] & before[names[names.index(pair[1]) - 4]])

        others = [x for x in servers.listed[1:] if servers.racks[x] != servers.racks[lost]]
        emptied, away = max(((x, y) for x in others for y in others if x != y), key=at_stake)
        files = held[emptied] - held[away]
        shutil.rmtree(emptied)
        os.mkdir(emptied, 0o700)
        servers.repair_after = 600
        servers.start("a")
        servers.start(*(x for x in servers.listed[1:] if x != away or not TRIGGER))

        def short():
            now = [chunk_files(x) for x in servers.listed]
            return [file for file in files if sum(file in x for x in now) < 2]

        assert comes(lambda: not short(), 25), f"{len(short())} of {len(files)} have one copy"


if __name__ == "__main__":
    main()
