"""Ending a node's own processes, and nobody else's."""

import contextlib
import os
import signal
from collections.abc import Collection

from skerry.linux import stat_of
from skerry.net.watchdog import attempts


def reap() -> None:
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def kill_descendants(spare: Collection[int] = ()) -> None:
    for _ in attempts(10, pause=0.02):
        reap()
        if not (found := _descendants(spare)):
            return
        for pid in found:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def _descendants(spare: Collection[int]) -> list[int]:
    children: dict[int, list[int]] = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            parent = int(stat_of(pid)[1])
            if pid not in spare:
                children.setdefault(parent, []).append(pid)
    found = [os.getpid()]
    for pid in found:
        found += children.get(pid, ())
    return found[1:]
