"""The driver's end of one generation of workers: batches go out, and answers come back."""

import contextlib
import math
import pickle
import secrets
import select
import sys
import threading
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from typing import Any, Protocol

from skerry.cluster.coordinator import Coordinator
from skerry.cluster.failover import events as on
from skerry.cluster.failover.commands import Abort, Fail, Investigate
from skerry.cluster.failover.state_machine import Failover
from skerry.cluster.failover.states import CancelDeferred, Running, Suspect
from skerry.cluster.launcher import FalseStart, Homes, Launcher
from skerry.cluster.messages import (
    DRIVER,
    AgentInfo,
    AgentKey,
    Done,
    Failed,
    Reading,
    Start,
    Stop,
    Work,
)
from skerry.cluster.relay import Child, Relay
from skerry.cluster.runtime import REAL, Runtime
from skerry.errors import Cancelled, MeshError, misuse
from skerry.net import values
from skerry.net.wire import Garbled
from skerry.system import watchdog
from skerry.system.signals import held_back
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK, Ticker

Payload = tuple[Sequence[int], Any]  # some ranks, and what only they need

RELEASED = "the mesh's workers were released while it was idle"
FAN_OUT = 32
_WINDOW = 16  # batches in flight; beyond it the driver waits, so that no queue grows
_GLANCE = 0.25  # seconds between reports on a long wait
# Without replacements nothing is logged, and every fault restarts all the workers. That is only for
# tests of restarts, and for comparisons: see journal/successors.md.
HAS_REPLACEMENTS = True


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
        # A `Condition` is written in Python, so Ctrl-C within it can leave its lock held for ever.
        self._lock, self._bell = threading.RLock(), runtime.lock()
        self._replies: dict[int, bytes] = {}
        self._doorbell = runtime.doorbell()  # It wakes the listener.
        self._listening, self._is_closed = threading.RLock(), False
        self.failure: str | None = None
        self.cause: str | None = None  # the same, but not for an orderly close
        self.lasting = False  # the failure would happen again
        self._failed_idle = False  # no line was running, so errors name the one that hears of it
        self.worked = 0.0  # seconds for which the workers have had something to do
        self.secured = 0.0  # of those, the ones that new workers would not have to repeat
        self.securings = 0  # how often that has been noted
        self.last_site = 0  # the newest line sent, for a failure that knows of none
        self.last_calls: Sequence[int] = ()  # to users' code, in the newest batch
        self._is_awaited = False  # The script is waiting for the workers.
        self.on_wait: Callable[[], object] = bool  # It may raise, to leave a long wait.
        self.is_auditing: Callable[[], bool] = bool  # New workers would have that done again too.
        self._thread = runtime.thread(target=self._listen, name="skerry-session", daemon=True)
        launcher.end_last_session()
        launcher.end_last_session = self._end_if_unused
        try:
            agents = tuple(launcher.start(secret, deadline))
            self.keeps_logs = HAS_REPLACEMENTS and start.awaits_links and len(agents) > 1
            fan_out = start.fan_out or FAN_OUT
            start = start._replace(agents=agents, fan_out=fan_out, keeps_logs=self.keeps_logs)
            self.failover = Failover(
                watchdog.now(), start, deadline, launcher.partition_ends, launcher.deaths
            )
            self.coordinator = Coordinator(
                self.failover, self._relay, launcher, self._end, self._doorbell.ring
            )
            self.coordinator.handle(on.Started())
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
    def agents(self) -> tuple[AgentInfo, ...]:
        return self.failover.replacements.agents

    @property
    def busy(self) -> bool:
        return self.failover.busy

    @property
    def sent(self) -> int:
        """The number of the last batch."""
        return self.failover.sent

    @property
    def finished(self) -> int:
        """The last batch that every rank has finished."""
        return self.failover.finished

    @property
    def recoveries(self) -> int:
        """The faults that it has outlived."""
        return self.failover.partitions.healed + self.failover.replacements.recoveries

    @property
    def needs_an_epoch(self) -> bool:
        with self._lock:
            return self.failover.needs_an_epoch(watchdog.now())

    @property
    def time_to_checkpoint(self) -> float:
        """The seconds within which a checkpoint would help a machine that is leaving, or 0."""
        with self._lock:
            return self.failover.time_for_an_epoch(watchdog.now())

    @property
    def last_cause(self) -> str | None:
        return self.failover.replacements.last_cause or self.failover.partitions.cause

    @property
    def readings(self) -> Sequence[Reading]:
        """Each worker as it was a second or so ago."""
        # Until a lost agent is replaced, its last heartbeat still tells of those below it.
        return list({x.rank: x for x in self._relay.latest().readings}.values())

    @property
    def awaited_ranks(self) -> set[int]:
        """The ranks of silent or lost machines, whose replacements the others are waiting for."""
        stalled = (x for x in self.failover.replacements if x.cause or x.verdict == Suspect())
        return {rank for own in stalled for rank in own.old.workers}

    @property
    def replacement_readings(self) -> Sequence[Reading]:
        """The workers that are catching up, as they were a second or so ago."""
        keys = {agent.key for own in self.failover.replacements for agent in own.agents}
        beats = (x.heartbeat for x in list(self._relay.agents) if x.key in keys)
        return [reading for beat in beats if beat for reading in beat.readings]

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

    def move(self, agents: tuple[AgentKey, ...], seconds: float) -> None:
        """Replace these agents while the job goes on, if that can be done in so many seconds."""
        with held_back(), self._lock:
            self.coordinator.handle(on.MoveAsked(agents, seconds))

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
        self._wait_until(self.sent - window + 1)

    def submit(self, batch: bytes, payloads: Sequence[Payload] = ()) -> None:
        packed = _packed(payloads)
        with self._lock:
            self.check()
            self.coordinator.handle(on.Submitted(batch, packed, self.last_calls))

    def begin_epoch(self, batch: bytes, payloads: Sequence[Payload]) -> bool:
        """From now on a replacement would run this, in place of all that has been sent. Returns
        whether that is so."""
        packed = _packed(payloads)
        with held_back(), self._lock:
            if may_begin := self.failover.may_begin_epoch and not self.failure:
                self.coordinator.handle(on.EpochBegun(Work(self.sent, batch, packed)))
            return may_begin

    def drop_logs(self) -> bool:
        """Discard the message logs, unless a failover needs them. Return whether they were
        discarded. Workers delete theirs with the next batch."""
        with held_back(), self._lock:
            if may_go := self.failover.may_drop_logs:
                self.coordinator.handle(on.LogsDropped())
            return may_go

    def wait(self) -> dict[int, Any]:
        """Wait for everything sent, and return the ranks' replies to the last batch."""
        self._wait_until(self.sent)
        with self._lock:
            self._check_cancelled()
            replies, self._replies = self._replies, {}
        return self._decoded(replies)

    def cancel(self) -> None:
        """Abandon all that has been sent. It returns at once, and may be called from any thread."""
        with held_back(), self._lock:  # Ctrl-C must not leave a step's commands half performed.
            if self.failure is None:
                self.coordinator.handle(on.CancelAsked())
                self._ring()

    def inventories(self, grace: float) -> dict[int, Any] | None:
        """What the ranks have left. None if they have not stopped within `grace` of `cancel`."""
        while True:
            with self._lock:
                mode = self.failover.mode
                assert not isinstance(mode, Running)
                if not (isinstance(mode, CancelDeferred) or self.busy):
                    return self._decoded(self._replies)
            self.check()
            if watchdog.now() > mode.since + grace:
                return None
            self._bell.acquire(timeout=_GLANCE)

    def resume(self) -> None:
        with self._lock:
            self.coordinator.handle(on.Resumed())
            self._replies = {}

    @property
    def is_cancelled(self) -> bool:
        return not isinstance(self.failover.mode, Running)

    def _check_cancelled(self) -> None:
        if self.is_cancelled:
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

    def poll(self) -> None:
        """Raise whatever a wait for the workers would."""
        self._check_cancelled()
        self.check()

    def fail(self, reason: str, lasting: bool = False, suspect: int | None = None) -> None:
        """Stop every rank. Nothing more is ever taken from them."""
        with self._lock:
            if self.failure is None:
                self._launcher.note_failure(suspect)
                self._launcher.partition_ends += self.failover.partitions.ends
                self.lasting, self.cause, self.failure = lasting, reason, reason
                self._relay.broadcast(Stop(reason))
                self._ring()
                self._doorbell.ring()

    def close(self, reason: str = "the mesh is closed") -> None:
        """A second call finishes one that Ctrl-C cut short, before any new workers are started."""
        is_in_handler = self._lock._is_owned()  # type: ignore[attr-defined]
        with self._lock:
            if self.failure is None:
                self.failure = reason
                with held_back():  # or an alarm's error would pass for a broken link
                    self._relay.broadcast(Stop())
                self._doorbell.ring()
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
                self._doorbell.close()

    def _wait_until(self, number: int) -> None:
        """This needs no deadline of its own: the listener fails a mesh that gets nowhere."""
        first = self.finished
        if self._reaches(number):
            return
        try:
            self._is_awaited = True
            self._doorbell.ring()  # A replacement may be held until now.
            with self._onlooker() as onlooker:
                while not self._reaches(number):
                    self.on_wait()
                    readings = self.readings
                    hindmost = min((reading.position for reading in readings), default=first)
                    share = (max(hindmost, self.finished) - first) / (number - first)
                    filed = sum(reading.filed for reading in readings if reading.batch == number)
                    onlooker.show(share, filed, self.oldest_site())
        finally:
            self._is_awaited = False

    def _reaches(self, number: int) -> bool:
        until = watchdog.now() + _GLANCE
        while True:
            with self._lock:
                self.poll()
                if self.finished >= number:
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
                self.coordinator.close()
            self._launcher.stop()

    def _follow(self) -> None:
        """Turn all that arrives, and the passing of time, into events."""
        relay, failover, ticker, longest = self._relay, self.failover, Ticker(), TICK
        relay.poller.register(self._doorbell, select.EPOLLIN)
        try:
            while self.failure is None:
                ready = relay.poller.poll(min(longest, ticker.remaining()))
                with self._lock:
                    for fd, _ in ready:
                        if fd in relay.children:
                            self._hear(relay.children[fd])
                        else:
                            self._doorbell.clear()
                    if elapsed := ticker.tick():
                        self._tick(elapsed)
                    elif failover.awaits_deadline:
                        for failure in iter(relay.overdue, None):
                            self.coordinator.handle(failure)
                    if self.failure is None:
                        self._turn()
                    longest = relay.until_overdue() if failover.awaits_deadline else TICK
                    longest = min(longest, failover.longest_wait)
        except BaseException as error:
            self.fail(f"the driver could not follow its workers: {error!r}")

    def _hear(self, child: Child) -> None:
        handle, finished = self.coordinator.handle, child.finished
        try:
            for message in self._relay.hear(child):
                handle(message)
                if isinstance(message, Done):
                    self._replies = message.replies
                    self._ring()
        except OSError as error:
            self._relay.forget(child)
            handle(child.lost(f"was lost: {error}"))
        if child.generation and child.key and child.finished != finished:
            handle(on.Replayed(child.key, child.finished))

    def _tick(self, elapsed: float) -> None:
        self.worked += elapsed * (self.busy or self.is_auditing())
        if reason := self._launcher.trouble():
            self.coordinator.handle(Failed(reason))
        while isinstance(news := self._relay.tick(), Failed):
            self.coordinator.handle(news)
        self.coordinator.handle(on.Tick(elapsed, news, self.worked - self.secured))
        if self._launcher.is_elastic:
            agents, epoch = self.agents if self.failover.is_settled else (), self.failover.epoch
            self._launcher.hosts.watch(
                agents, news.readings, bool(epoch and not epoch.users_batches)
            )

    def _turn(self) -> None:
        self.coordinator.take_outcomes()
        self.coordinator.handle(on.Turn(at_risk := self.worked - self.secured))
        if self._is_awaited and self.failover.awaits_script and self.failure is None:
            self.coordinator.handle(on.Turn(at_risk, self.coordinator.needed_calls()))

    def _end(self, command: Investigate | Fail | Abort) -> on.Findings | None:
        """Perform a command that may end the session."""
        if isinstance(command, Abort):
            self.fail(command.reason)
        elif isinstance(command, Fail):
            self.fail(*self._explain(command.cause), command.suspect)
        elif self._launcher.was_evicted():
            self.failure = self.failure or RELEASED
            self._ring()
        else:
            silent = self._relay.silent_for(self._deadline / 2 + TICK)
            return on.Findings(self.readings, silent, self._launcher.hosts.has_spare())
        return None

    def _explain(self, cause: Failed) -> tuple[str, bool]:
        """Return a failure's message for the user, and whether it would happen again."""
        if ended := self._launcher.diagnose():
            sign = f"\n  first noticed as: {cause.reason}" * (cause.reason != ended.reason)
            cause = cause._replace(reason=ended.reason + sign, lasting=ended.lasting)
        site = cause.site or self.last_site
        where = f"\n  while running {self._describe_site(site)}" if site else ""
        if not cause.site and not self.busy and self.failure is None:
            where, self._failed_idle = "\n  while the mesh was idle", True
        return cause.reason + where, cause.lasting
