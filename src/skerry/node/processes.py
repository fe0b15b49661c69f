"""Ending a node's own processes, and nobody else's."""

import contextlib
import errno
import os
import signal
from collections.abc import Collection

from skerry.system import syscalls
from skerry.system.beneath import closing
from skerry.system.linux import ProcessTree, stat_of
from skerry.system.watchdog import attempts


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
        family = {os.getpid(), *doomed}
        for pid in doomed:
            with contextlib.suppress(OSError, IndexError):  # It has ended.
                _kill_if_child_of(family, pid)


def _kill_if_child_of(parents: Collection[int], pid: int) -> None:
    """Since it was listed, its number may have gone to another's process, or to one's thread."""
    with closing(os.open(f"/proc/{pid}", os.O_DIRECTORY)) as process:  # It serves as a pidfd.
        if int(stat_of(pid)[1]) in parents:
            try:
                syscalls.pidfd_send_signal(process, signal.SIGKILL)
            except OSError as error:
                if error.errno != errno.ESRCH:  # The kernel is too old, or a sandbox forbids it.
                    os.kill(pid, signal.SIGKILL)
