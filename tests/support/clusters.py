"""Real `skerry node` processes, on this computer."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import psutil

import skerry as sk
from skerry.cluster.remote.finding import Finder
from skerry.tools import cli
from tests.support.faults import signal_all
from tests.support.ports import free_ports as free_ports
from tests.support.processes import assert_all_end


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
