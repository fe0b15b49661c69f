"""Links on a kernel that lacks an option which newer ones have."""

import ctypes
import os
import threading
from pathlib import Path

import skerry as sk
from tests.support import network
from tests.support.cases import Skipped, case, known_bug, main

BEFORE_6_15 = """
import errno, socket
def setsockopt(sock, *words, real=socket.socket.setsockopt):
    if words[:2] == (socket.IPPROTO_TCP, 44):  # TCP_RTO_MAX_MS
        raise OSError(errno.ENOPROTOOPT, "Protocol not available")
    real(sock, *words)
socket.socket.setsockopt = setsockopt
"""


@known_bug
@case("crash", seconds=90)
def cut_that_heals_before_the_deadline_is_no_failure_on_an_older_kernel():
    """A cut of 14 s between two workers, under a deadline of 20 s, only delays the job."""
    if ctypes.CDLL(None).unshare(0x40000000):  # CLONE_NEWNET
        raise Skipped("it needs root, for network namespaces")
    network.prepare()
    Path("sitecustomize.py").write_text(BEFORE_6_15)
    os.environ["PYTHONPATH"] = os.getcwd()
    with sk.Mesh((2,), machines=2, shard_above=0, deadline=20) as mesh:
        x, port = sk.arange(10), mesh._program.session.agents[1].workers[1].tcp[1]
        assert int(x.sum()) == 45
        network.drop(f"dport {port}")
        network.drop(f"sport {port}")
        threading.Timer(14, network.heal).start()
        assert int((sk.roll(x, 1) * x).sum()) == 240


if __name__ == "__main__":
    main()
