"""The sockets and threads of the control tree. The simulator in tests/ passes in its own."""

import contextlib
import os
import select
import threading
from collections.abc import Callable
from typing import Any, NamedTuple

from skerry.cluster.messages import AgentInfo, link_name
from skerry.net import connections, tls
from skerry.net.channel import Channel
from skerry.system import threads


def _dial(agent: AgentInfo, place: int, secret: bytes, deadline: float) -> Channel:
    """Call an agent, from this place in the tree."""
    name = link_name(agent.machine)
    if isinstance(agent.address, str):
        return connections.dial(agent.address, connections.with_process(agent.pid, name), deadline)
    return connections.connect(agent.address, tls.issue(secret, link_name(place)), name, deadline)


def _epoll() -> "select.epoll":
    return select.epoll()  # Only Linux has it, and a dry run must import this anywhere.


class Doorbell:
    """A file that any thread can make readable, to wake the one that polls it."""

    def __init__(self) -> None:
        self._fd, self._lock = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC), threading.RLock()

    def fileno(self) -> int:
        return self._fd

    def ring(self) -> None:
        with self._lock:  # Once it is closed, its number may be another file's.
            if self._fd >= 0:
                os.eventfd_write(self._fd, 1)

    def clear(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self._fd)

    def close(self) -> None:
        with self._lock:
            fd, self._fd = self._fd, -1
            os.close(fd)


class Runtime(NamedTuple):
    """Every way in which the driver or an agent waits. The time comes from `watchdog.now`."""

    dial: Callable[[AgentInfo, int, bytes, float], Channel] = _dial
    poller: Callable[[], "select.epoll"] = _epoll
    doorbell: Callable[[], Doorbell] = Doorbell
    lock: Callable[[], Any] = threading.Lock
    thread: Callable[..., threading.Thread] = threading.Thread
    in_background: Callable[..., object] = threads.in_background
    in_parallel: Callable[..., list[Any]] = threads.in_parallel


REAL = Runtime()
