"""Real `skerry node` processes, on this computer."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time

import psutil

import skerry as sk
from skerry.cluster.remote.finding import Finder
from skerry.tools import cli
from tests.support.faults import signal_all
from tests.support.processes import assert_all_end

_HUNDRED, _MOST_RESERVED = 100, 2
_reserved = []


def free_ports(count):
    """The first of a block below the kernel's own range, where nothing seems to be listening.

    No other test is given it while its nodes start or restart, since our latest two stay reserved.
    """
    taken = {link.laddr.port for link in psutil.net_connections("tcp")}
    for first in range(12000, 30000 - count, _HUNDRED):
        if taken.isdisjoint(range(first, first + count)) and _reserve(first, count):
            return first
    raise OSError(f"no {count} ports in a row are free")


def _reserve(first, count):
    """By sockets in the abstract namespace, which go with this process."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        for port in range(first, first + count, _HUNDRED):
            stack.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0skerry-test-ports-{port}")
        _reserved.append(stack.pop_all())
        if len(_reserved) > _MOST_RESERVED:
            _reserved.pop(0).close()
        return True
    return False


def family(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]
    return []


@contextlib.contextmanager
def command(*words, inside=(), env=None, **more):
    """Run `skerry ...` for a block. Told to stop, it must leave none of its processes behind."""
    words = [*inside, sys.executable, "-m", "skerry", *map(str, words)]
    with subprocess.Popen(words, env=os.environ | (env or {}), text=True, **more) as process:
        try:
            yield process
        finally:
            own = family(process) if process.poll() is None else []
            signal_all(own, signal.SIGCONT)
            process.terminate()
            assert_all_end(own)


def wait_for(address, condition, patience=120):
    give_up = time.monotonic() + patience
    while True:
        with contextlib.suppress(sk.MeshError, OSError):
            if condition(status := Finder(address).status(patience=0)):
                return status
        assert time.monotonic() < give_up, "the cluster did not reach that state"
        time.sleep(0.3)


def has(*names):
    return lambda status: sorted(m.name for m in status.machines if not m.silent) == sorted(names)


def init_store(where):
    assert cli.main(["store", "init", str(where)]) == 0
