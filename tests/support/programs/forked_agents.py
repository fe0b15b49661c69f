"""Agents that are forked from a process which has made their imports, and their workers' too.

Every random program loses a worker, and the new ones would each import everything again.
"""

import gc
import inspect
import os
import pkgutil
import signal
import socket
import subprocess
import sys
import threading
import traceback
from functools import cache
from importlib import import_module
from pathlib import Path
from typing import Any

from skerry import ops
from skerry.cluster import agent, local
from skerry.cluster.messages import AgentSettings
from skerry.system.linux import adopt_orphans
from skerry.worker.loops import compiler
from tests.support import loops

_IMPORTS = (
    *(x.name for x in pkgutil.walk_packages(ops.__path__, "skerry.ops.")),
    *("numpy.ma", "numpy.fft", "numpy.random", "numcodecs.blosc"),
    "cryptography.hazmat.primitives.ciphers.aead",
    "cryptography.x509",
    "tests.support.programs.checks",
)
_lock = threading.Lock()


def enable() -> None:
    """From now on this process adopts all orphans, so it had better be the campaign's own."""
    adopt_orphans()
    local.AgentProcess = _AgentProcess


class _AgentProcess(local.AgentProcess):
    """Only one that is to preload the tests' `loops` is forked. The other mesh of `twins` starts as
    a user's does, so each program also meets workers that must import what they need."""

    def __init__(self, settings: AgentSettings, *more: Any) -> None:
        self._is_forked = loops.__name__ in settings.preload
        super().__init__(settings, *more)

    def _execute_child(self, *arguments: Any) -> None:
        """This is how `Popen` starts a program."""
        if not self._is_forked:
            return super()._execute_child(*arguments)
        given = inspect.signature(super()._execute_child).bind(*arguments).arguments
        with _lock:
            _, link = _template(frozenset(given["env"].items()))
            socket.send_fds(link, [b"?"], [given["p2cread"]])
            self.pid, self._child_created = int(link.recv(16)), True


@cache
def _template(environment: frozenset[tuple[str, str]]) -> tuple[object, socket.socket]:
    """It ends when this process does."""
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        command = sys.executable, "-c", f"from {__name__} import _serve; _serve()"
        paths = os.pathsep.join([str(Path(__file__).parents[3]), *sys.path])
        options = {"env": dict(environment, PYTHONPATH=paths), "stdin": theirs, "stdout": 2}
        return subprocess.Popen(command, process_group=0, **options), ours


def _serve() -> None:
    for number in signal.SIGUSR1, signal.SIGUSR2:  # as `python_command` does
        signal.signal(number, signal.SIG_IGN)
    for name in _IMPORTS:
        import_module(name)
    compiler._llvm()
    gc.freeze()
    link = socket.socket(fileno=os.dup(0))
    while channels := socket.recv_fds(link, 1, 1)[1]:
        link.send(_fork_orphan(link, channels[0]))
        os.close(channels[0])


def _fork_orphan(link: socket.socket, channel: int) -> bytes:
    """An agent must be its driver's child. So it begins, and its pid is returned, only once the
    process between has ended."""
    ours, theirs = socket.socketpair()
    if not (between := os.fork()):
        try:
            if not os.fork():
                os.setpgid(0, 0)
                os.dup2(channel, 0)
                os.close(channel)
                with link, ours, theirs:
                    theirs.recv(1)
                    theirs.send(b"%d" % os.getpid())
                agent.main()
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)
    theirs.close()
    os.waitpid(between, 0)
    with ours:
        ours.send(b"!")
        return ours.recv(16)
