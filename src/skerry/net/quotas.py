"""What one caller may take of a server, so that it can keep only itself waiting."""

import contextlib
import math
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from skerry.net.channel import Channel
from skerry.system.watchdog import TICK
from skerry.units import MiB

_THREADS = 32


class Limits(NamedTuple):
    """The defaults are for a caller that is trusted."""

    links: float = math.inf
    calls: float = math.inf  # that are being worked on
    memory: float = math.inf  # for requests, and as much again for answers that have yet to leave
    message: float = math.inf  # bytes
    attachment: int = 64 * MiB
    silence: float = 300.0  # seconds, in the middle of a request or an answer


class Allowance:
    """An amount that threads spend and give back, first come first served.

    The last to be served may overdraw it, so that no request is too large ever to have its turn.
    """

    def __init__(self, amount: float) -> None:
        self._left, self._lock = amount, threading.Lock()
        self._queue: dict[threading.Event, int] = {}

    @contextlib.contextmanager
    def spending(self, amount: int, waiting: Callable[[], object]) -> Iterator[None]:
        """`waiting` is called once a tick, and may raise."""
        turn = threading.Event()
        with self._lock:
            self._queue[turn] = amount
            self._serve()
        try:
            while not turn.wait(TICK):
                waiting()
            yield
        finally:
            with self._lock:
                if self._queue.pop(turn, None) is None:
                    self._left += amount
                self._serve()

    def _serve(self) -> None:
        while self._queue and self._left > 0:
            self._left -= self._queue.pop(turn := next(iter(self._queue)))
            turn.set()


class Account:
    """One caller's links, threads and memory."""

    def __init__(self, limits: Limits) -> None:
        self.limits, self.calls = limits, Allowance(limits.calls)
        self.requests, self.answers = Allowance(limits.memory), Allowance(limits.memory)
        self.pool = ThreadPoolExecutor(_THREADS, "skerry-call")
        self.relays = ThreadPoolExecutor(_THREADS, "skerry-relay")  # for calls that make calls
        self.links = set[Channel]()
        self.idle: dict[Channel, bool] = {}  # oldest first; the thread that pops one may use it
