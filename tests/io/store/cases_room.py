"""Disk servers whose drives are short of room."""

import contextlib
import shutil

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.stores import Servers, comes, gives, mounted, noise, saves, store


@case("crash", seconds=90)
def server_whose_first_drive_is_full_can_be_given_another():
    with mounted("first", "-ttmpfs", "-osize=20m,mode=755", "none"), Servers("ab") as servers:
        servers.drives = {"a": ["first/data"]}
        servers.begin()
        servers.stop("a")
        with contextlib.suppress(OSError), open("first/filler", "wb", buffering=0) as file:
            while TRIGGER:
                file.write(bytes(4096))
        servers.drives["a"].append("second")
        servers.start("a")
        with sk.Mesh(1, store=servers.url):
            assert saves(noise(300, 300), "x") and gives("x", noise(300, 300))


@known_bug
@case("promise", seconds=150)
def room_comes_back_after_a_machine_has_been_off():
    """The copies that were made while it was off are surplus once it is back, and must not keep
    out a save that would have fitted."""

    def mebibytes(count, seed):
        return sk.asarray(np.random.default_rng(seed).integers(0, 256, count * 2**20, dtype="u1"))

    with contextlib.ExitStack() as stack:
        for name in "abc":
            stack.enter_context(mounted(name, "-ttmpfs", "-osize=100m,mode=755", "none"))
        servers = stack.enter_context(Servers("abc"))
        servers.drives = {name: [f"{name}/data"] for name in "abc"}
        servers.begin()
        with sk.Mesh(1, store=servers.url):
            for k in range(9):
                sk.save(mebibytes(10, k), f"x{k}")
            if TRIGGER:
                servers.stop("c")
                comes(lambda: min(shutil.disk_usage(x).used for x in "ab") > 90 * 2**20)
                servers.start("c")
            status, said = store("repair", servers.url)
            assert not status, said
            sk.save(mebibytes(25, 9), "more")


if __name__ == "__main__":
    main()
