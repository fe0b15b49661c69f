"""The sockets and threads of the control tree. The simulator in tests/ passes in its own."""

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


class Runtime(NamedTuple):
    """Every way in which the driver or an agent waits. The time comes from `watchdog.now`."""

    dial: Callable[[AgentInfo, int, bytes, float], Channel] = _dial
    poller: Callable[[], "select.epoll"] = _epoll
    lock: Callable[[], Any] = threading.Lock
    thread: Callable[..., threading.Thread] = threading.Thread
    in_background: Callable[..., object] = threads.in_background
    in_parallel: Callable[..., list[Any]] = threads.in_parallel


REAL = Runtime()
