"""A drive that takes writes and cannot read them, but has too few files to be judged sick."""

import errno
import os
import time

import skerry as sk
from tests.io.store.cases_sick_drives import have_two_copies, store_to_sicken
from tests.support import sick_drives
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.stores import chunk_files, flip, gives, noise, store, until


def sicken_the_first_drive():
    """Return once its server has found that out, and its copies have been made again."""
    held = chunk_files("first")
    sick_drives.sicken("first/versions", "read", errno.EIO)
    until(lambda: have_two_copies(held, ["further", "b"]), 120)


@case("lost", seconds=400)
def drive_whose_unreadable_chunks_have_been_removed_is_given_no_copy_that_counts():
    """In the control the earlier saves stay."""
    with store_to_sicken("ab", arrays=4) as (servers, earlier), sk.Mesh(2, store=servers.url):
        sicken_the_first_drive()
        if TRIGGER:
            assert not any(store("rm", servers.url, name)[0] for name in earlier)
            until(lambda: not os.listdir("first/versions"), 120)
            time.sleep(5)  # Its server may now see that they have gone.
        arrays = {f"later{k}": noise(300, 300, seed=k) for k in range(2)}
        for name, x in arrays.items():
            sk.save(sk.asarray(x), name)
        servers.stop("b")
        lost = [name for name, x in arrays.items() if not gives(name, x)]
        assert not lost, f"{len(lost)} of {len(arrays)} saves are lost"


@case("promise", seconds=400)
def large_save_on_two_machines_goes_round_a_drive_whose_few_chunks_cannot_be_read():
    """Each machine has a sound drive. In the control each file is one piece."""
    with store_to_sicken("ab", arrays=4) as (servers, _), sk.Mesh(2, store=servers.url):
        sicken_the_first_drive()
        x = noise(1024 if TRIGGER else 64, 4096)
        sk.save(sk.asarray(x), "later")
        servers.stop("b")
        assert gives("later", x)


@case("lost", seconds=400)
def damaged_copy_stays_until_the_one_that_replaces_it_has_been_read_back():
    """Each large file's two copies are damaged in different pieces, so both are needed to mend
    either. In the control no drive is unreadable."""
    with store_to_sicken("ab", arrays=4) as (servers, _), sk.Mesh(2, store=servers.url):
        small, x = chunk_files("b"), noise(2048, 4096)
        sk.save(sk.asarray(x), "large")
        if TRIGGER:
            sicken_the_first_drive()
        for file in chunk_files("further") - small:
            flip(f"further/{file}")
            flip(f"b/{file}", os.path.getsize(f"b/{file}") * 9 // 10)
        _, said = store("repair", servers.url)
        assert gives("large", x), said


if __name__ == "__main__":
    main()
