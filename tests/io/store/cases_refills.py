"""Saves while an empty disk is given its records."""

import shutil
import threading
import time
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.scenes.stores import SKERRY, Servers

SLOW_SYNCS = "--seccomp-bpf -Dfqq -o /dev/null -e trace=fsync -e inject=fsync:delay_enter=100000"


@case("hang", seconds=400)
def small_saves_go_on_while_an_empty_disk_is_given_its_records():
    """P47. A save waits until each member that answers can vote, and with two syncs for each name
    the refill took 30 s. The control's disk is as slow, but is not emptied.
    """
    if not shutil.which("strace"):
        raise Skipped("it needs strace")
    with Servers("abc", repair_after=600) as servers:
        servers.begin()
        with sk.Mesh(1, store=servers.url):
            x, is_refilled = sk.ones(9), False
            for k in range(150):
                sk.save(x, f"step/{k}")
            servers.stop("c")
            if TRIGGER:
                shutil.rmtree("c")
            SKERRY[:0] = ["strace", *SLOW_SYNCS.split()]
            servers.start("c")
            while not is_refilled:
                began = time.monotonic()
                (relief := threading.Timer(13, servers.running["c"].kill)).start()
                sk.save(x, "y")
                relief.cancel()
                assert time.monotonic() - began < 12, "a save of 72 bytes waited for the refill"
                is_refilled = len(list(Path("c").glob("records/*"))) >= 150


if __name__ == "__main__":
    main()
