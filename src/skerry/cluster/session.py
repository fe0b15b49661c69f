"""The driver's end of one generation of workers: batches go out, and answers come back."""

import contextlib
import math
import os
import pickle
import secrets
import select
import sys
import threading
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from typing import Any, Protocol

from skerry.cluster.cuts import Cuts
from skerry.cluster.deadlocks import Deadlocks
from skerry.cluster.launcher import FalseStart, Homes, Launcher
from skerry.cluster.messages import (
    DRIVER,
    Cancel,
    Done,
    Entered,
    Failed,
    Fenced,
    Overdue,
    Paused,
    Reading,
    Start,
    Stop,
    Work,
)
from skerry.cluster.relay import Child, Relay, depth_of
from skerry.cluster.runtime import REAL, Runtime
from skerry.cluster.successions import Successions
from skerry.errors import Cancelled, MeshError, misuse
from skerry.net import values
from skerry.net.wire import Garbled
from skerry.system import watchdog
from skerry.system.signals import held_back
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK, Ticker, Watchdog
from skerry.worker.context import State

Payload = tuple[Sequence[int], Any]  # some ranks, and what only they need

RELEASED = "the mesh's workers were released while it was idle"
FAN_OUT = 32
_WINDOW = 16  # batches in flight; beyond it the driver waits, so that no queue grows
_GLANCE = 0.25  # seconds between reports on a long wait
_FIRSTHAND_WAIT = 0.5  # seconds to let the cause of a broken link be reported
_SUCCESSORS_WAIT = 3.0  # the same, if knowing that cause could spare everyone a restart
# Without successors nothing is logged, and every fault restarts all the workers. That is only for
# tests of restarts, and for comparisons: see journal/successors.md.
HAS_SUCCESSORS = True


class Onlooker(Protocol):
    def show(self, share: float, filed: int, site: int) -> None:
        """Called during a long wait: the share done, the bytes saved or loaded, and the line."""


def _packed(payloads: Sequence[Payload]) -> list[tuple[frozenset[int], bytes]]:
    return [(frozenset(ranks), pickle.dumps(data, 5)) for ranks, data in payloads]


class Session:
    """A thread listens to the agents, so a failure is noticed even while the analyst is away."""

    def __init__(
        self,
        start: Start,
        launcher: Launcher,
        deadline: float,
        describe_site: Callable[[int | None], str],
        onlooker: Callable[[], AbstractContextManager[Onlooker]],
        runtime: Runtime = REAL,
    ) -> None:
        """`start` lacks only its agents."""
        secret = secrets.token_bytes(32)
        self._launcher, self._deadline, self._describe_site = launcher, deadline, describe_site
        self._relay, self._onlooker = Relay(deadline, DRIVER, secret, runtime=runtime), onlooker
        # A little longer than the deadline, so that a more exact cause gets there first.
        self._patience = deadline + 6 * TICK
        self._progress = Watchdog(self._patience)
        self._deadlocks = Deadlocks(self._patience) if start.transport == "mpi" else None
        # A `Condition` is written in Python, so Ctrl-C within it can leave its lock held for ever.
        self._lock, self._bell = threading.RLock(), runtime.lock()
        self._sent, self._finished, self._replies = 0, -1, dict[int, bytes]()
        self._reports: list[Failed] = []
        self._firsthand: Watchdog | None = None  # runs from the first report
        self._wake, self._listening, self._is_closed = os.eventfd(0), threading.RLock(), False
        self.failure: str | None = None
        self.cause: str | None = None  # the same, but not for an orderly close
        self.lasting = False  # the failure would happen again
        self._failed_idle = False  # no line was running, so errors name the one that hears of it
        self.worked = 0.0  # seconds for which the workers have had something to do
        self.secured = 0.0  # of those, the ones that new workers would not have to repeat
        self.securings = 0  # how often that has been noted
        self.last_site = 0  # the newest line sent, for a failure that knows of none
        self.last_calls: Sequence[int] = ()  # to users' code, in the newest batch
        self._cancelled_at: float | None = None  # until `resume`, nothing is sent or awaited
        self._is_cancel_due = False  # The workers have yet to be told.
        self.on_wait: Callable[[], object] = bool  # It may raise, to leave a long wait.
        self.is_auditing: Callable[[], bool] = bool  # New workers would have that done again too.
        self._entered: list[int] = []  # the agents' answers to a `Cancel`
        self._thread = runtime.thread(target=self._listen, name="skerry-session", daemon=True)
        launcher.end_last_session()
        launcher.end_last_session = self._end_if_unused
        try:
            self.agents = tuple(launcher.start(secret, deadline))
            self.cuts = Cuts(self.agents, deadline, launcher.cut_ends)
            self.keeps_logs = HAS_SUCCESSORS and start.awaits_links and len(self.agents) > 1
            fan_out = start.fan_out or FAN_OUT
            # Seconds for the silence of an agent that is above others to become known here.
            self._climb = 2 * TICK * depth_of(len(self.agents) - 1, fan_out)
            start = start._replace(agents=self.agents, fan_out=fan_out, keeps_logs=self.keeps_logs)
            self.successions = Successions(
                start, self._relay, launcher, lambda: self.worked - self.secured
            )
            if failure := self._relay.connect(start):
                self._launcher.note_failure(failure.suspect)
                raise FalseStart(failure.reason)
            self._relay.broadcast(start)
            with held_back():
                self._thread.start()
            try:
                rooms = self.wait().values()
                if not all(isinstance(x, tuple) and [*map(type, x)] == [int] * 4 for x in rooms):
                    raise MeshError("a worker's first reply made no sense")
                self.disk_per_worker: int = min((x[0] for x in rooms), default=0)  # to spill to
                self.mappable_per_worker: int = min((x[1] for x in rooms), default=0)
                self.cap_per_worker: int = min((x[2] for x in rooms), default=sys.maxsize)
                self.shows_files = all(x[3] for x in rooms)  # that a user's function opens
            except MeshError as error:
                raise misuse(*error.args) if self.lasting else FalseStart(*error.args) from None
        except BaseException:
            self.close()
            raise

    @property
    def busy(self) -> bool:
        return self._finished < self._sent

    @property
    def sent(self) -> int:
        """The number of the last batch."""
        return self._sent

    @property
    def finished(self) -> int:
        """The last batch that every rank has finished."""
        return self._finished

    @property
    def recoveries(self) -> int:
        """The faults that it has outlived."""
        return self.cuts.healed + self.successions.recoveries

    @property
    def needs_an_epoch(self) -> bool:
        with self._lock:
            return self.successions.needs_an_epoch

    @property
    def last_cause(self) -> str | None:
        return self.successions.cause or self.cuts.cause

    @property
    def readings(self) -> Sequence[Reading]:
        """Each worker as it was a second or so ago."""
        # Until a lost agent is replaced, its last heartbeat still tells of those below it.
        return list({x.rank: x for x in self._relay.latest().readings}.values())

    def note_secured(self) -> None:
        """New workers would start from what has just been saved."""
        self.secured, self.securings = self.worked, self.securings + 1

    def oldest_site(self) -> int:
        """The line that the hindmost worker is on."""
        behind = min(self.readings, key=lambda reading: reading.position, default=None)
        return behind.site if behind and behind.state else self.last_site

    def dismiss(self) -> None:
        """End workers that are of no more use, but keep their machines for the next."""
        self._launcher.note_failure(None)
        self.close(RELEASED)
        self.failure, self.lasting = RELEASED, False
        self.resume()

    def would_gain_by(self, homes: Homes) -> bool:
        """Whether new workers would be much nearer to these chunks."""
        with self._lock:
            return self.failure is None and self._launcher.prefer(homes)

    def give_up(self) -> None:
        """Close after a replay that failed, so that the next start is still a recovery."""
        self._launcher.note_failure(None)
        self.close()

    def _end_if_unused(self) -> None:
        """Ctrl-C may have come before anyone had this session, and so could close it."""
        if self.failure is None:
            self.give_up()
        self.close()

    def wait_for_room(self) -> None:
        # A checkpoint before a job's time limit must wait for all that is in flight.
        window = _WINDOW if math.isinf(self._launcher.ends) else 2
        self._wait_until(self._sent - window + 1)

    def submit(self, batch: bytes, payloads: Sequence[Payload] = ()) -> None:
        packed = _packed(payloads)
        with self._lock:
            self.check()
            if self._cancelled_at is None:
                self._sent += 1
                self._relay.broadcast(self.successions.keep(Work(self._sent, batch, packed)))
                if self.last_calls and (history := self.successions.history):
                    history.calls[self._sent] = self.last_calls

    def begin_epoch(self, batch: bytes, payloads: Sequence[Payload]) -> bool:
        """From now on a successor would run this, in place of all that has been sent. Returns
        whether that is so."""
        packed = _packed(payloads)
        with self._lock:
            is_at_rest = not (self.busy or self.is_cancelled or self.failure)
            return is_at_rest and self.successions.begin_epoch(Work(self._sent, batch, packed))

    def drop_logs(self) -> bool:
        """The workers do so with the next batch. Returns whether they have any that can go."""
        with self._lock:
            if may_go := bool(self.successions.history and not self.successions.pending):
                self.successions.forget()
            return may_go

    def wait(self) -> dict[int, Any]:
        """Wait for everything sent, and return the ranks' replies to the last batch."""
        self._wait_until(self._sent)
        with self._lock:
            self._check_cancelled()
            replies, self._replies = self._replies, {}
        return self._decoded(replies)

    def cancel(self) -> None:
        """Abandon all that has been sent. It returns at once, and may be called from any thread."""
        with self._lock:
            if self.failure is None and self._cancelled_at is None:
                self._is_cancel_due = True
                self._pass_cancel_on()
                self._ring()

    def _pass_cancel_on(self) -> None:
        """A successor could not tell where to stop. If nothing has failed, it is waited for."""
        cause = self.successions.pending
        if cause and self.successions.has_loss:
            return self.fail(cause.reason)
        if self._cancelled_at is None:
            self._cancelled_at = watchdog.now()
        if not cause:
            self.successions.forget()  # Ranks stop at different places, which no batch records.
            self._entered = []
            self._relay.broadcast(Cancel(self._sent))
            self._sent += 1
            self._relay.broadcast(Work(self._sent, b"", []))
            self._is_cancel_due = False

    def inventories(self, grace: float) -> dict[int, Any] | None:
        """What the ranks have left. None if they have not stopped within `grace` of `cancel`."""
        assert self._cancelled_at is not None
        while self._is_cancel_due or self.busy:
            self.check()
            if watchdog.now() > self._cancelled_at + grace:
                return None
            self._bell.acquire(timeout=_GLANCE)
        with self._lock:
            return self._decoded(self._replies)

    def resume(self) -> None:
        self._cancelled_at, self._replies = None, {}

    @property
    def is_cancelled(self) -> bool:
        return self._cancelled_at is not None

    def _check_cancelled(self) -> None:
        if self._cancelled_at is not None:
            raise Cancelled

    def _decoded(self, replies: dict[int, bytes]) -> dict[int, Any]:
        try:
            with held_back():  # or a handler's error would pass for a damaged reply
                return {rank: values.decode(reply) for rank, reply in replies.items()}
        except Garbled as error:
            self.fail(f"{error}\n  while running {self._describe_site(self.last_site)}")
            raise MeshError(self.failure) from None

    def check(self) -> None:
        if self.failure is not None:
            now = self._failed_idle and f"\n  noticed while running {self._describe_site(None)}"
            raise MeshError(self.failure + (now or ""))

    def look(self) -> None:
        """Raise whatever a wait for the workers would."""
        self._check_cancelled()
        self.check()

    def fail(self, reason: str, lasting: bool = False, suspect: int | None = None) -> None:
        """Stop every rank. Nothing more is ever taken from them."""
        with self._lock:
            if self.failure is None:
                self._launcher.note_failure(suspect)
                self._launcher.cut_ends += self.cuts.ends
                self.lasting, self.cause, self.failure = lasting, reason, reason
                self._relay.broadcast(Stop(reason))
                self._ring()
                os.eventfd_write(self._wake, 1)

    def close(self, reason: str = "the mesh is closed") -> None:
        """A second call finishes one that Ctrl-C cut short, before any new workers are started."""
        is_in_handler = self._lock._is_owned()  # type: ignore[attr-defined]
        with self._lock:
            if self.failure is None:
                self.failure = reason
                with held_back():  # or an alarm's error would pass for a broken link
                    self._relay.broadcast(Stop())
                os.eventfd_write(self._wake, 1)
            self._ring()
        if is_in_handler:  # The listener needs the lock that the interrupted call is holding.
            in_background(self.close)
            return
        if self._thread.ident:
            self._thread.join()  # which no longer waits, once it has been interrupted
        with self._listening:
            if not self._is_closed:
                self._launcher.stop()
            if not self._is_closed:  # A signal's handler may have closed it meanwhile.
                self._is_closed = True
                self._relay.close()
                os.close(self._wake)

    def _wait_until(self, number: int) -> None:
        """This needs no deadline of its own: the listener fails a mesh that gets nowhere."""
        first = self._finished
        if self._reaches(number):
            return
        try:
            self.successions.is_awaited = True
            with self._onlooker() as onlooker:
                while not self._reaches(number):
                    self.on_wait()
                    readings = self.readings
                    hindmost = min((reading.position for reading in readings), default=first)
                    share = (max(hindmost, self._finished) - first) / (number - first)
                    filed = sum(reading.filed for reading in readings if reading.batch == number)
                    onlooker.show(share, filed, self.oldest_site())
        finally:
            self.successions.is_awaited = False

    def _reaches(self, number: int) -> bool:
        until = watchdog.now() + _GLANCE
        while True:
            with self._lock:
                self.look()
                if self._finished >= number:
                    return True
            if (left := until - watchdog.now()) <= 0:
                return False
            self._bell.acquire(timeout=left)

    def _ring(self) -> None:
        """Wake whoever waits. It is only rung under the lock, and a needless ring does no harm."""
        if self._bell.locked():
            with contextlib.suppress(RuntimeError):  # A signal's handler has rung it meanwhile.
                self._bell.release()

    def _listen(self) -> None:
        with self._listening:
            self._follow()
            with self._lock:
                self.successions.close()
            self._launcher.stop()

    def _follow(self) -> None:
        relay, ticker, is_hurried, longest = self._relay, Ticker(), False, TICK
        relay.poller.register(self._wake, select.EPOLLIN)
        try:
            while self.failure is None:
                ready = relay.poller.poll(0.02 if is_hurried else min(longest, ticker.remaining()))
                with self._lock:
                    for fd, _ in ready:
                        if fd in relay.children:
                            self._hear(relay.children[fd])
                    if elapsed := ticker.tick():
                        self._tick(elapsed)
                    elif self.successions.is_waiting:
                        self._reports += iter(relay.overdue, None)
                    if self.keeps_logs and self.failure is None:
                        self._mend()
                    if self._reports:
                        self._judge()
                    is_hurried = bool(self._reports) or self.successions.is_starting
                    longest = relay.until_overdue() if self.successions.is_waiting else TICK
        except BaseException as error:
            self.fail(f"the driver could not follow its workers: {error!r}")

    def _mend(self) -> None:
        successions = self.successions
        self._reports = successions.unexplained(self._reports)
        if all(report.secondhand for report in self._reports):
            self._reports = successions.unexplained(self._reports + successions.advance())
        if not self._reports:
            self._firsthand = None
        if successions.agents is not self.agents:
            self.agents = successions.agents
            self.cuts.seat(self.agents)
            self._progress.feed()
        if self._is_cancel_due:
            self._pass_cancel_on()

    def _hear(self, child: Child) -> None:
        try:
            for message in self._relay.hear(child):
                if isinstance(message, Done):
                    self._finished, self._replies, _ = message
                    self.successions.note(message)
                    self._progress.feed()
                    self._ring()
                elif isinstance(message, Overdue):
                    self._relay.broadcast(message)
                elif isinstance(message, Entered):
                    self._entered.append(message.sequence)
                    if len(self._entered) == len(self.agents):
                        self._relay.broadcast(Cancel(self._sent - 1, max(self._entered)))
                elif isinstance(message, Fenced):
                    self.successions.hear(message)
                else:
                    self._reports.append(message)
        except OSError as error:
            self._relay.forget(child)
            self._reports.append(child.lost(f"was lost: {error}"))

    def _tick(self, elapsed: float) -> None:
        self.worked += elapsed * (self.busy or self.is_auditing())
        if reason := self._launcher.trouble():
            self._reports.append(Failed(reason))
        while isinstance(news := self._relay.tick(), Failed):
            self._reports.append(news)
        if self.busy and (news.quiet or any(x.stopped for x in news.readings)):
            self._relay.broadcast(Paused(int(1000 * elapsed)))
        readings = self.successions.tick(news) if self.keeps_logs else news.readings
        if cut := self.cuts.watch(readings, elapsed):
            self._reports.append(cut)
        is_held = self.cuts.held > 0 or (self.successions.pending and self.successions.is_starting)
        if self.successions.has_suspect:  # It may have fallen silent late in the stall.
            self._progress.slack = self._patience
        elif not self._progress.silence:
            self._progress.slack = 0.0
        if self._progress.expired(news.progress or bool(is_held) or not self.busy):
            waiting = [x for x in news.readings if x.state == State.WAITING][:4]
            waits = "".join(f"; rank {x.rank} waits for rank {x.peer}" for x in waiting)
            reason = f"no rank has made progress for {self._patience:.0f} s{waits}"
            self._reports.append(Failed(reason, waiting[0].site if waiting else 0))
        elif self._deadlocks and (deadlock := self._deadlocks.look(news.readings, elapsed)):
            self._reports.append(deadlock)

    def _judge(self) -> None:
        if self._launcher.was_evicted():
            self.failure = self.failure or RELEASED
            self._ring()
            return
        # A cut or a lost machine comes before the links that broke as ranks gave up because of it.
        cause = min(self._reports, key=lambda report: (report.secondhand, report.suspect is None))
        # A cut makes ranks late for a `local_map`. A real mistake will come again after recovery.
        if cause.lasting:
            cause = self.cuts.excuse(cause, self.readings) or cause
        may_gain = self.successions.history and cause.ends
        self._firsthand = self._firsthand or Watchdog(
            _SUCCESSORS_WAIT + self._climb if may_gain else _FIRSTHAND_WAIT
        )
        is_awaited = self.successions.may_explain(self._reports)
        if not cause.secondhand or self._firsthand.expired(alive=is_awaited):
            site = cause.site or self.last_site
            long = self._deadline / 2 + TICK
            quiet = [agent for agent, watch in self._relay.agents.items() if watch.silence > long]
            if cause.secondhand and quiet:
                cause = quiet[0].lost(f"is silent: it is paused, cut off or lost ({cause.reason})")
            if ended := self._launcher.diagnose():
                sign = f"\n  first noticed as: {cause.reason}" * (cause.reason != ended.reason)
                cause = cause._replace(reason=ended.reason + sign, lasting=ended.lasting)
            where = f"\n  while running {self._describe_site(site)}" if site else ""
            if not cause.site and not self.busy and self.failure is None:
                where, self._failed_idle = "\n  while the mesh was idle", True
            self.fail(cause.reason + where, cause.lasting, self.cuts.blame(cause, self.readings))
