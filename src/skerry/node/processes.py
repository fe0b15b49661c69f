"""Ending a node's own processes, and nobody else's."""

import contextlib
import os
import signal
from collections.abc import Collection

from skerry.linux import ProcessTree
from skerry.net.watchdog import attempts


def reap() -> None:
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def kill_descendants(spare: Collection[int] = ()) -> None:
    for _ in attempts(10, pause=0.02):
        reap()
        tree = ProcessTree()
        spared = {pid for top in spare for pid in (top, *tree.descendants(top))}
        if not (doomed := [pid for pid in tree.descendants(os.getpid()) if pid not in spared]):
            return
        for pid in doomed:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
