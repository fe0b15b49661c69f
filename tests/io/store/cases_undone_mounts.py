"""A mount that a running server has met is taken away on purpose."""

import os

import skerry as sk
from tests.io.store.cases_copies_left_behind import copy
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.stores import Servers, drive_at


def save(servers, value):
    with sk.Mesh(1, store=servers.url, deadline=8):
        sk.save(sk.full(99, value), "thesis")
        assert int(sk.load("thesis")[0]) == value


@known_bug
@case("promise")
def drive_is_swapped_under_a_server_whose_last_one_was_first_mounted_on_top():
    """Drive 2 is mounted over drive 1, and later alone. Then drive 3 takes its place."""
    with Servers("ab", repair_after=600) as servers:
        servers.drives = {"a": ["data/skerry"]}
        with drive_at("data", "drive-1"):
            servers.begin()
            save(servers, 1)
            copy("drive-1", "drive-2")
            if TRIGGER:
                with drive_at("data", "drive-2"):
                    save(servers, 2)
        with drive_at("data", "drive-2"):
            save(servers, 3)
        copy("drive-2", "drive-3")
        with drive_at("data", "drive-3"):
            save(servers, 4)


@known_bug
@case("promise")
def server_goes_on_once_a_drive_that_hid_its_own_is_unmounted():
    """A blank drive is mounted at the wrong point. `skerry store ls` shows it, and it is undone."""
    with Servers("ab", repair_after=600) as servers, drive_at("data", "drive-1"):
        servers.drives = {"a": ["data/skerry"]}
        servers.begin()
        save(servers, 1)
        os.makedirs("blank/skerry", 0o700)  # A server notes a mount only once its folder is there.
        with drive_at("data" if TRIGGER else "data2", "blank"):
            servers.states()
        save(servers, 2)


if __name__ == "__main__":
    main()
