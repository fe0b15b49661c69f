"""Carrying chunks to and from whichever disks are quick.

A request that takes much longer than other disks need is *hedged*: it goes to the next disk as
well, and the first answer counts. The slow disk is then asked last for a while. Each process
learns this for itself, so nothing waits for a collective or for the driver.

A write that goes elsewhere stays there, and leaves the disks uneven. So a disk is first allowed to
fall behind by some *slack*, which it earns back by being on time. A hiccup then moves nothing.

Few hedges may run at once, as each has a buffer. A silent disk is not allowed to use them up: a
request that nothing is heard of starts a `RollCall`, and those to the disks that miss it are passed
at once, and cut off when their races end.
"""

import itertools
import math
import queue
import statistics
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cache, lru_cache, partial
from typing import Any, NamedTuple

from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.disks.roll_call import RollCall
from skerry.net import rpc
from skerry.net.tethers import Tether
from skerry.system.threads import attended, on_a_kept_thread
from skerry.system.watchdog import Watchdog

HEDGES = 2  # overdue requests that a process may leave running, each with a buffer, by default
_SLOWER = 3  # times what the other disks take, after which a request is overdue
_LEAST_PATIENCE = 0.15  # seconds
# Seconds. A long save fills the links, and then each hedge makes other requests late.
_SLACK = {"get": 0.0, "put": 1.0, "long put": 5.0}
_OWN_SLACK = 1.0  # Our own disk seems slow whenever our cores are, and another costs them more.
_NEAREST = 6  # how many of a chunk's best disks are tried while another is still being waited for
_ROLL = 17  # of a chunk's best disks that are called, which is the most that a group has
_LEAST_DOUBT = 0.6  # seconds of silence before a roll call, and for answering it
_AFTER_ERROR = 10.0  # seconds for which a disk that failed is asked last
_SECOND_CHANCE = 4.0  # seconds given to an only disk that has just hung
_LONGEST_RACE = 22.0  # seconds, if two disks have not answered; their waits must not add up to 30


class Outcome(NamedTuple):
    results: dict[str, Any]
    errors: dict[str, Exception]
    overdue: list[str]  # these have not answered, and may yet do as they were asked


@dataclass(eq=False)
class _Request:
    disk: str
    roll: Callable[[], list[str]]  # gives the disks that could be asked in its place
    began: float = field(default_factory=time.monotonic)
    tether: Tether = field(default_factory=Tether)
    doubted: float = 0.0  # seconds of silence at which it last started a roll call
    is_left: bool = False  # Nobody waits for it any more.
    counts: bool = True  # as a hedge, once it is overdue


class HedgedClient:
    """Any number of threads may use it. `own` is the disk that is used without its server."""

    def __init__(
        self,
        addresses: Iterable[DiskAddress],
        own: str | None,
        slack: float,
        crowd: int = 0,
        patience: float = 0.0,
    ) -> None:
        self.links = {
            x.name: x.open(own=x.name == own, crowd=crowd, patience=patience) for x in addresses
        }
        self.own, self._lock = own, threading.Lock()
        self.served = {x: link for x, link in self.links.items() if isinstance(link, rpc.Client)}
        self._running, self._overdue = set[_Request](), set[_Request]()
        self._roll_call = RollCall(self.served, self._silence)
        self._most_slack = {x: max(slack, _OWN_SLACK * (x == own)) for x in self.links}
        self._slack = dict(self._most_slack)
        self._seconds: dict[str, float] = {}  # that a request to each disk has taken of late
        self._avoided_until: dict[str, float] = {}
        self._hung: dict[str, tuple[float, str]] = {}  # when, and in which operation

    def race(
        self,
        disks: Iterable[str],
        request: Callable[[str], Any],
        needed: int,
        operation: str,
        absent: frozenset[str] = frozenset(),
        check: Callable[[], object] = bool,
        hedges: int = HEDGES,
        grace: float | None = None,
        spare: int = 1,
    ) -> Outcome:
        """Make a request of `disks`, best first, until `needed` of them have done it.

        `FileNotFoundError` and `ValueError` speak of one chunk, and are not held against its disk.
        `check` is called while disks are slow, and may raise to end the wait. If a `grace` is
        given, a disk has that many more seconds, and is then left even if no other is to be asked.
        The store is made to do without `spare` disks. Those that are `absent` hold up no search.
        """
        outcome, running, tried = Outcome({}, {}, []), dict[str, _Request](), 0
        answers = queue.SimpleQueue[tuple[str, bool, Any]]()
        disks, others = itertools.tee(disks)
        roll = cache(lambda: list(itertools.islice(others, _ROLL)))
        order, waiting = self._quick_first(disks, absent), Watchdog(_LONGEST_RACE)

        def make(call: _Request) -> None:
            try:
                answer = call.disk, True, self._make(call, partial(request, call.disk))
            except Exception as error:
                answer = call.disk, False, error.with_traceback(None)
            self._note(call, None if answer[1] else answer[2], operation)
            answers.put(answer)

        try:
            while len(outcome.results) < needed:
                with self._lock:
                    hoped_for = sum(call not in self._overdue for call in running.values())
                may_ask = len(outcome.results) + hoped_for < needed
                may_ask &= tried < _NEAREST or all(map(self._is_silent, running.keys() - absent))
                if may_ask and (disk := next(order, None)):
                    tried += 1
                    if self._has_hung(disk, operation):
                        outcome.errors[disk] = TimeoutError("it does not answer")
                        continue
                    running[disk] = _Request(disk, roll)
                    on_a_kept_thread(partial(make, running[disk]))
                elif not running or (grace is not None and not hoped_for):
                    break
                else:
                    try:
                        disk, is_done, answer = answers.get(timeout=_LEAST_PATIENCE / 3)
                    except queue.Empty:
                        check()
                        is_lost = waiting.expired() and self._is_lost(outcome, operation, spare)
                        if is_lost or self._is_hopeless(running.values(), operation):
                            outcome.errors.update(
                                dict.fromkeys(running, TimeoutError("it is stuck"))
                            )
                            break
                        self._find_overdue(list(running.values()), hedges, grace or 0.0)
                    else:
                        (outcome.results if is_done else outcome.errors)[disk] = answer
                        del running[disk]
        finally:
            self._leave(running.values())
        return outcome._replace(overdue=list(running))

    def ask(self, disk: str, others: Iterable[str], *request: Any) -> Any:
        """Make a small request of one disk. It raises `TimeoutError` as soon as that is found
        silent, beside the `others`."""

        def poll() -> None:
            self._doubt(call, 0.0)
            if self._is_silent(disk):
                call.tether.cut()
                raise TimeoutError("it does not answer")

        call, work = _Request(disk, partial(list, others)), partial(self.links[disk].call, *request)
        if disk not in self.served:
            return work()
        poll()
        make = partial(self._make, call, work)
        return attended(make, poll, _LEAST_PATIENCE, on_a_kept_thread)

    def _make(self, call: _Request, work: Callable[[], Any]) -> Any:
        self._running.add(call)
        try:
            with call.tether:
                answer = work()
        finally:
            self._running.discard(call)
        self._roll_call.note_answer(call.disk)
        return answer

    def _is_silent(self, disk: str) -> bool:
        return self._roll_call.is_silent(disk)

    def _silence(self, disk: str) -> float:
        calls = [call for call in self._running.copy() if call.disk == disk]
        return min((call.tether.silence() for call in calls), default=math.inf)

    def _doubt(self, call: _Request, grace: float) -> None:
        """Call the roll when a request has been silent for half of its time. The disks have the
        other half."""
        half = max(_LEAST_DOUBT, (self.patience(call.disk) + self._slack[call.disk] + grace) / 2)
        silence = call.tether.silence()
        if silence > max(half, 2 * call.doubted) and not self._roll_call.is_waiting_for(call.disk):
            call.doubted = silence
            with self._lock:
                roll = [call.disk, *call.roll()]
            self._roll_call.call(roll, half)

    def give_up(self, operation: str) -> None:
        """Another process has found that no disk answers, so this operation need not ask."""
        self._hung |= dict.fromkeys(self.links, (time.monotonic(), operation))

    def _quick_first(self, disks: Iterator[str], absent: frozenset[str]) -> Iterator[str]:
        def is_overdue(disk: str) -> bool:
            with self._lock:
                return any(call.disk == disk for call in self._overdue)

        def is_lost(disk: str) -> bool:
            return disk in absent or disk in self._hung or self._is_silent(disk)

        later = []
        for disk in itertools.islice(disks, _NEAREST):
            is_avoided = time.monotonic() < self._avoided_until.get(disk, 0)
            if is_overdue(disk) or disk in absent or is_avoided or self._is_silent(disk):
                later.append(disk)
            else:
                yield disk
        yield from sorted(later, key=lambda x: (is_lost(x), is_overdue(x)))
        yield from disks

    def patience(self, disk: str) -> float:
        """The seconds that a request to it may take, if it has no slack left."""
        with self._lock:
            return self._patience(disk)

    def _patience(self, disk: str) -> float:
        """Our own disk is a poor yardstick: behind a slow link, every other would seem slow."""
        others = [x for other, x in self._seconds.items() if other not in (disk, self.own)]
        others = others or [x for other, x in self._seconds.items() if other != disk] or [0]
        return max(_LEAST_PATIENCE, _SLOWER * statistics.median_low(others))

    def _find_overdue(self, calls: list[_Request], hedges: int, grace: float) -> None:
        """Among those of one race. All its silent disks together count as one hedge, since writes
        share their piece, and a read has no buffer until its answer comes."""
        for call in calls:
            self._doubt(call, grace)
        for call in self._overdue.copy():
            if call.is_left:
                self._doubt(call, 0.0)
                if self._is_silent(call.disk):
                    call.tether.cut()
        with self._lock:
            for call in (x for x in calls if x not in self._overdue):
                is_silent = self._is_silent(call.disk)
                patience = 0 if is_silent else self._patience(call.disk) + self._slack[call.disk]
                if time.monotonic() - call.began > patience + grace:
                    call.counts = not (
                        is_silent and any(x.counts for x in self._overdue & {*calls})
                    )
                    if not call.counts or sum(x.counts for x in self._overdue) < hedges:
                        self._overdue.add(call)

    def _leave(self, calls: Iterable[_Request]) -> None:
        for call in calls:
            call.is_left = True
            if not call.counts or self._is_silent(call.disk):
                call.tether.cut()

    def _note(self, call: _Request, error: Exception | None, operation: str) -> None:
        with self._lock:
            now, disk = time.monotonic(), call.disk
            took, call.began = now - call.began, math.inf  # so it can no longer become overdue
            self._overdue.discard(call)
            if error is None:
                self._hung.pop(disk, None)
                self._seconds[disk] = (took + self._seconds.get(disk, took)) / 2
                slack = self._slack[disk] + self._patience(disk) - took
                self._slack[disk] = min(max(slack, 0), self._most_slack[disk])
                if slack < 0:
                    self._avoided_until[disk] = now + _SLOWER * took
            elif not isinstance(error, (FileNotFoundError, ValueError)):
                self._avoided_until[disk] = now + _AFTER_ERROR
                if isinstance(error, TimeoutError):
                    self._hung[disk] = now, operation

    def _has_hung(self, disk: str, operation: str | None = None) -> bool:
        when, during = self._hung.get(disk, (-math.inf, ""))
        return time.monotonic() - when < _AFTER_ERROR and operation in (during, None)

    def _is_lost(self, outcome: Outcome, operation: str, spare: int) -> bool:
        """Whether more disks have been silent than a store is made to do without."""
        silent = sum(isinstance(error, TimeoutError) for error in outcome.errors.values())
        if spare < silent == len(outcome.errors) and not outcome.results:
            self.give_up(operation)
        return silent > spare

    def _is_hopeless(self, calls: Iterable[_Request], operation: str) -> bool:
        """A job may read many saves. Their waits for one stuck folder must not add up."""
        if len(self.links) > 1:
            return False
        (call,) = calls
        if self._has_hung(call.disk) and time.monotonic() - call.began > _SECOND_CHANCE:
            self.give_up(operation)
            return True
        return False


@lru_cache(maxsize=4)
def hedged_client_for(
    addresses: tuple[DiskAddress, ...],
    own: str | None,
    purpose: str,
    crowd: int = 0,
    patience: float = 0.0,
) -> HedgedClient:
    """It keeps its connections, and what it has learnt. Reads and writes go at different paces."""
    return HedgedClient(addresses, own, _SLACK[purpose], crowd, patience)
