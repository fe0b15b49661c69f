"""A running server's folder is copied to a drive, which is mounted over it with no restart.

That mount goes, a save returns, and it is mounted again. The control restarts the servers at once.
"""

import contextlib
import os

import skerry as sk
from tests.io.store.cases_copies_left_behind import copy
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.stores import Servers, drive_at


def save(servers, value):
    with sk.Mesh(2, store=servers.url, deadline=8), contextlib.suppress(sk.StoreError):
        sk.save({f"v{k}": sk.full(99, value) for k in range(40)}, "thesis")
        return True


def check_with(drives):
    with Servers("ab", repair_after=600) as servers:
        servers.drives = {x: drives(x) for x in "ab"}
        for x in "ab":
            os.mkdir(f"more-{x}")
        servers.begin()
        assert save(servers, 1)
        with contextlib.ExitStack() as mounts:
            for x in "ab":
                copy(f"more-{x}", f"drive-{x}")
                mounts.enter_context(drive_at(f"more-{x}", f"drive-{x}"))
            if not TRIGGER:
                servers.stop(*"ab")
                servers.start(*"ab")
            latest = 2 if save(servers, 2) else 1
            mounts.close()
            latest = 3 if save(servers, 3) else latest
            servers.stop(*"ab")
        with drive_at("more-a", "drive-a"), drive_at("more-b", "drive-b"):
            servers.start(*"ab")
            with sk.Mesh(2, store=servers.url, deadline=8):
                got = {int(x.sum()) // 99 for x in sk.load("thesis").values()}
            assert got == {latest}, f"version {latest} was confirmed, and {got} was loaded"


@case("lost", seconds=200)
def further_drive_that_was_mounted_after_its_server_started_is_guarded():
    check_with(lambda x: [x, f"more-{x}/skerry"])


@case("lost", seconds=200)
def first_drive_that_was_mounted_after_its_server_started_is_guarded():
    check_with(lambda x: [f"more-{x}/skerry"])


if __name__ == "__main__":
    main()
