"""Whether Ray's daemons are answering now. Ray itself takes a minute to notice that one is not.

A paused machine's kernel still accepts connections, so that proves nothing. But a gRPC server
speaks first, and only a running process can.
"""

import contextlib
import select
import socket
import time
from collections.abc import Collection

from skerry.cluster.remote.protocol import Place

_RETRY = 4.0  # seconds, after which a silent place is called afresh


class Probes:
    """A place that was silent last time is not waited for again, but is heard if it answers."""

    def __init__(self) -> None:
        self._calls: dict[Place, tuple[socket.socket, float]] = {}

    def answering(self, places: Collection[Place], patience: float) -> set[Place]:
        began, silent = time.monotonic(), set(self._calls)
        for place, (_, since) in list(self._calls.items()):
            if place not in places or began - since > _RETRY:
                self._calls.pop(place)[0].close()
        poller, by_fd, answered = select.poll(), {}, set()
        for place in places:
            with contextlib.suppress(OSError):
                sock, _ = self._calls.get(place) or self._call(place)
                poller.register(sock, select.POLLIN)
                by_fd[sock.fileno()] = place
        awaited = set(self._calls) - silent
        while by_fd:
            left = max(0.0, began + patience - time.monotonic()) if awaited else 0
            if not (ready := poller.poll(1000 * left)):
                break
            for fd, _ in ready:
                poller.unregister(fd)
                awaited.discard(place := by_fd.pop(fd))
                with self._calls.pop(place)[0] as sock, contextlib.suppress(OSError):
                    if sock.recv(1):
                        answered.add(place)
        return answered

    def close(self) -> None:
        self.answering((), 0)

    def _call(self, place: Place) -> tuple[socket.socket, float]:
        address = socket.gethostbyname(place[0]), place[1]
        sock = socket.socket()
        sock.setblocking(False)
        sock.connect_ex(address)
        self._calls[place] = sock, time.monotonic()
        return self._calls[place]


def all_answer(places: Collection[Place], patience: float) -> bool:
    with contextlib.closing(Probes()) as probes:
        return len(probes.answering(places, patience)) == len(places)
