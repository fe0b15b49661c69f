"""Links on a kernel that lacks an option which newer ones have."""

import ctypes
import math
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

import skerry as sk
from skerry.system import linux, watchdog
from skerry.system.threads import in_background
from tests.support import network
from tests.support.cases import Skipped, case, main

BEFORE_6_15 = """
import errno, socket
def setsockopt(sock, *words, real=socket.socket.setsockopt):
    if words[:2] == (socket.IPPROTO_TCP, 44):  # TCP_RTO_MAX_MS
        raise OSError(errno.ENOPROTOOPT, "Protocol not available")
    real(sock, *words)
socket.socket.setsockopt = setsockopt
"""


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


def _on_an_older_kernel():
    """The driver too, and not only its workers."""
    if ctypes.CDLL(None).unshare(0x40000000):  # CLONE_NEWNET
        raise Skipped("it needs root, for network namespaces")
    network.prepare()
    Path("sitecustomize.py").write_text(BEFORE_6_15)
    os.environ["PYTHONPATH"] = os.getcwd()
    exec(BEFORE_6_15, {})


def _mesh_of_two(is_linked):
    mesh = sk.Mesh((2,), machines=2, shard_above=0, deadline=24)
    x = sk.arange(10)
    assert int(x.sum()) == 45 if is_linked else x.to_numpy().sum() == 45
    return x, mesh._program.session.agents[1]


@case("crash", seconds=90, measured=True, long=True)
def nor_is_one_between_a_driver_and_an_agent():
    """Left to itself, the kernel tries after 13 s and then after 26 s."""
    _on_an_older_kernel()
    x, agent = _mesh_of_two(is_linked=True)
    network.drop(f"dport {agent.address[1]}")
    network.drop(f"sport {agent.address[1]}")
    threading.Timer(16, network.heal).start()
    assert int((sk.roll(x, 1) * x).sum()) == 240


@case("crash", seconds=90, measured=True, long=True)
def nor_is_one_that_comes_before_a_link_is_made():
    """Left to itself, the kernel calls after 15 s or 19 s, and then not for 16 s."""
    _on_an_older_kernel()
    x, agent = _mesh_of_two(is_linked=False)
    network.drop(f"sport {agent.workers[1].tcp[1]}")
    threading.Timer(20.5, network.heal).start()
    assert int((sk.roll(x, 1) * x).sum()) == 240


@case("crash", seconds=120, measured=True, long=True)
def a_link_that_a_mesh_waits_for_outlasts_its_last_try_on_an_older_kernel():
    """The timeout that brings that try forward must not end the link."""
    _on_an_older_kernel()
    with sk.Mesh((2,), machines=2, shard_above=0, deadline=12, on_failure="recover") as mesh:
        x, workers = sk.arange(10), mesh.workers
        assert int(x.sum()) == 45
        port = mesh._program.session.agents[1].workers[1].tcp[1]
        network.drop(f"dport {port}")
        network.drop(f"sport {port}")
        threading.Timer(16, network.heal).start()
        assert int((sk.roll(x, 1) * x).sum()) == 240 and mesh.workers == workers


@case("crash", seconds=120, measured=True, long=True)
def a_link_that_comes_back_for_a_moment_is_not_given_up_on_an_older_kernel():
    """Two cuts of 9 s, under a deadline of 20 s. The link is too slow to catch up between them."""

    def send():
        while True:
            near.sendall(bytes(2**16))

    def slow_to(rate, queue):
        command = f"tc qdisc replace dev lo root tbf rate {rate} burst 2k latency {queue}"
        subprocess.run(command.split(), check=True)

    def poll():
        for _ in watchdog.attempts(math.inf, watchdog.TICK):
            watchdog.retry_in_time(near, 20)

    _on_an_older_kernel()
    network.ip("link set lo mtu 1500")
    slow_to("1mbit", "50ms")
    listener = socket.create_server(("127.0.0.1", 0))
    near = socket.create_connection(address := listener.getsockname())
    far = listener.accept()[0]
    in_background(send), in_background(poll)
    far.recv(2**17, socket.MSG_WAITALL)
    for _ in range(2):
        network.drop(f"dport {address[1]}")
        time.sleep(9)
        while linux.is_readable(far, 0):
            far.recv(2**20)
        slow_to("12kbit", "10s")
        network.heal()
        assert linux.is_readable(far, 40), "the link has been given up"


@case("crash", seconds=90)
def a_mesh_with_no_deadline_runs_on_an_older_kernel():
    _on_an_older_kernel()
    with sk.Mesh((2,), machines=2, shard_above=0, deadline=math.inf):
        x = sk.arange(10)
        time.sleep(2.5)
        assert int((sk.roll(x, 1) * x).sum()) == 240


if __name__ == "__main__":
    main()
