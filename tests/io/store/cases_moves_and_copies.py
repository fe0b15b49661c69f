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
    mounted,
    noise,
    state,
    until,
)

warnings.simplefilter("ignore")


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
    with sk.Mesh(1, store="s"):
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


@case("promise", seconds=300)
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
