"""Having `skerry node` start an allocation's pilots. Ray then only counts the cores.

A pilot that is an actor costs the head some 40 ms, one machine after another, and starts a second
later: see journal/starting.md.
"""

import contextlib
import math
import queue
import socket
import threading
import time
import weakref
from collections.abc import Iterator, Mapping
from typing import Any

from skerry.cluster.messages import Failed
from skerry.cluster.remote.pilot import Host
from skerry.cluster.remote.protocol import NODE, Full, Offer, Place, StartPilot, StopPilot, connect
from skerry.net.channel import Channel
from skerry.system.linux import is_readable
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK, comes_true

PORT_LABEL, STAY_LABEL = "skerry-port", "skerry-joined"  # of each node, in Ray
_ANSWER = 10.0  # seconds, after which a node is called again


class Tenure:
    """What the head's threads share of one allocation, whether they granted it or adopted it."""

    def __init__(self, title: str, lease: float) -> None:
        self.title, self.is_over = title, False
        self.renew(lease)

    def renew(self, lease: float) -> None:
        self.lease, self._ends = lease, time.monotonic() + lease

    def has_lapsed(self) -> bool:
        return time.monotonic() > self._ends


_tenures, _naming = weakref.WeakValueDictionary[str, Tenure](), threading.Lock()


def tenure_of(title: str, lease: float = math.inf) -> Tenure:
    with _naming:
        return _tenures.setdefault(title, Tenure(title, lease))


class NodePilots:
    """A pilot lasts until it is stopped. If its link is lost first, it ends with its workers."""

    outlive_holder = True

    def __init__(self, secret: bytes) -> None:
        self._secret, self._is_stopped = secret, threading.Event()
        self._links, self._lock = set[Channel](), threading.Lock()
        self._news = queue.SimpleQueue[tuple[Host, Offer | Failed | Full]]()

    def start(
        self, driver_key: bytes, host: Host, node: Mapping[str, Any], inside: Any, tenure: Tenure
    ) -> None:
        """`node` is as Ray lists it. Only an actor needs to be `inside` the placement group."""
        labels = node["Labels"]
        order = StartPilot(
            labels.get(STAY_LABEL, ""), driver_key, host.id, host.cores, tenure.title, tenure.lease
        )
        in_background(self._ask, host, int(labels.get(PORT_LABEL, 0)), order)

    def news(self) -> Iterator[tuple[Host, Offer | Failed | Full]]:
        while not self._news.empty():
            yield self._news.get()

    def hang_up(self) -> None:
        """Each node then brings its pilot to the head again, if that has workers."""
        with self._lock:
            self._is_stopped.set()
            for link in self._links:
                link.hang_up()

    def stop(self, within: float) -> None:
        """A node hangs up in its turn, once the pilot has ended its workers."""
        with self._lock:
            self._is_stopped.set()
            links = list(self._links)
        for link in links:
            with contextlib.suppress(OSError):
                link.put(StopPilot(), within)
                link.sock.shutdown(socket.SHUT_WR)
        comes_true(lambda: all(is_readable(link.sock, 0) for link in links), within)
        for link in links:
            link.hang_up()
            link.close()

    def _ask(self, host: Host, port: int, order: StartPilot) -> None:
        """A node that is out of reach is only late. The allocation decides when to give it up."""
        while not self._is_stopped.is_set():
            with contextlib.suppress(OSError):
                self._news.put((host, self._answer_of((host.address, port), order)))
                return
            self._is_stopped.wait(TICK)

    def _answer_of(self, place: Place, order: StartPilot) -> Offer | Failed | Full:
        link = connect(place, self._secret, NODE, _ANSWER)
        try:
            with self._lock:
                if self._is_stopped.is_set():
                    raise ConnectionAbortedError
                self._links.add(link)
                link.put(order, _ANSWER)  # It is short and the link is new, so this cannot block.
            answer: Offer | Failed | Full = link.take(Offer | Failed | Full, math.inf)
        except OSError:
            with self._lock:
                if not (self._is_stopped.is_set() and link in self._links):  # or `stop` does this
                    self._links.discard(link)
                    link.close()
            raise
        return answer
