"""The driver's links to whoever holds its machines, and the latest that it has heard of those."""

import contextlib
import logging
import math
import queue
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from skerry.cluster.remote.protocol import (
    FROM_A_HOLDER,
    Ended,
    Granted,
    Rejoin,
    Renew,
    Renewed,
    Request,
    Waiting,
)
from skerry.errors import MeshError
from skerry.net import wire
from skerry.net.channel import Channel
from skerry.system import watchdog
from skerry.system.linux import is_readable
from skerry.system.threads import in_background

_log = logging.getLogger("skerry")

ANSWER = 4.0  # seconds for a holder or a pilot that is already running to answer


class Engine(NamedTuple):
    """How Slurm, Ray and Dask differ, as far as the driver is concerned."""

    name: str  # as in "a mesh of 4 workers ..."
    holder: str  # what has been lost, if the holder falls silent
    connect: Callable[[], Channel]  # to a new holder
    keep_failed: float  # seconds for which a failed mesh keeps its machines, for `recover`
    is_quick: bool  # it is better to ask for new machines than to crowd those that are left


class _Link:
    """To one holder."""

    def __init__(self, channel: Channel, first: Request | Rejoin, patience: float) -> None:
        self.channel, self.silence = channel, watchdog.Watchdog(patience)
        self.sent = self.answered = 0
        self.send(first)

    def send(self, message: Request | Rejoin | Renew) -> None:
        with contextlib.suppress(OSError):  # it is reported when the link is next read
            self.channel.send(wire.frame(message))


class Allocation:
    """Machines that outlive their holder stay granted, and another holder is sought meanwhile.

    A silent link is kept, since its holder may wake, and would take a hang-up for the mesh's end.
    """

    def __init__(self, engine: Engine, request: Request, patience: float) -> None:
        self._engine, self._request, self._patience = engine, request, patience
        self._links = [_Link(engine.connect(), request, patience)]
        self._search: threading.Thread | None = None  # once the first holder has been lost
        self._found = queue.SimpleQueue[Channel]()
        self._is_closed = False
        self.state: Waiting | Granted | Ended = Waiting("it has just been asked for")
        self.wanted, self.ends = False, math.inf
        self.idle: dict[str, tuple[int, int]] = {}  # see `Renewed`
        self.end_is_told = False  # its end has been given as the cause of a failure

    def hear(self, within: float = 0.0) -> None:
        if isinstance(self.state, Ended):
            return
        if isinstance(self.state, Granted) and not self._found.empty():
            rejoin = Rejoin(self._request, self.state)
            self._links.append(_Link(self._found.get(), rejoin, self._patience))
        errors = [self._hear(link, within) for link in list(self._links)]
        if not all(errors):
            return
        if isinstance(self.state, Granted) and self.state.title:
            self._seek_holder()
        else:
            self.state = Ended(f"{self._engine.holder} was lost: {errors[-1]}")

    def renew(self, lease: float, **questions: Any) -> None:
        for link in () if isinstance(self.state, Ended) else self._links:
            link.sent += 1
            link.send(Renew(link.sent, lease, **questions))

    def confirm(self, lease: float, **questions: Any) -> bool:
        """Whether the first holder answers now, and still has the machines."""
        self.hear()
        self.renew(lease, **questions)
        for _ in watchdog.attempts(ANSWER, pause=0):
            if self._search or not isinstance(self.state, Granted):
                break
            if all(link.answered >= link.sent for link in self._links):
                return True
            self.hear(within=0.1)
        return False

    def leave(self, lease: float) -> None:
        """Have the holder end it, once the engine has said whether it had ended already."""
        if isinstance(self.state, Granted):
            self.renew(lease, leaving=True)
            self.state = Waiting("its machines are being given back", placed=True)

    def close(self) -> None:
        self._is_closed = True
        for link in self._links:
            hang_up(link.channel)
        with contextlib.suppress(queue.Empty):
            hang_up(self._found.get_nowait())

    def _hear(self, link: _Link, within: float) -> OSError | None:
        try:
            is_ready = is_readable(link.channel.sock, within)
            for message in link.channel.receive(FROM_A_HOLDER) if is_ready else ():
                link.silence.feed()
                if isinstance(message, Renewed):
                    link.answered, self.wanted, time_left, idle = message
                    self.idle = self.idle if idle is None else idle
                    if not time_left and math.isinf(self.ends) and self._engine.is_quick:
                        _log.warning("skerry: a mesh that has waited longer needs these cores now")
                    self.ends = time.monotonic() + time_left
                else:
                    self.state = message
        except OSError as error:
            self._links = [other for other in self._links if other is not link]
            hang_up(link.channel)
            return error
        watchdog.retry_in_time(link.channel.sock, link.silence.limit)
        is_silent = link.silence.expired(alive=link.answered == link.sent)
        return link.silence.error() if is_silent else None

    def _seek_holder(self) -> None:
        def seek() -> None:
            time.sleep(watchdog.TICK)
            with contextlib.suppress(MeshError, OSError):
                if not self._is_closed:
                    self._found.put(self._engine.connect())
            if self._is_closed:
                self.close()

        if not self._search:
            _log.warning("skerry: %s was lost; workers elsewhere go on", self._engine.holder)
        if not (self._search and self._search.is_alive()) and self._found.empty():
            self._search = in_background(seek)


def hang_up(channel: Channel) -> None:
    channel.hang_up()
    channel.close()
