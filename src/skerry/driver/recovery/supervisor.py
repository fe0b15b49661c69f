"""One generation of workers after another, which a program sees as a single session."""

import contextlib
import logging
import math
import pickle
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

from skerry.cluster import pace
from skerry.cluster.launcher import FalseStart, Homes
from skerry.cluster.messages import AgentInfo
from skerry.cluster.session import RELEASED, Payload, Session
from skerry.driver.program.graph import ancestors
from skerry.driver.program.lineage import Source
from skerry.driver.program.program import Program
from skerry.driver.recovery.cancelling import leave_out, roll_back, unsure_origins
from skerry.driver.recovery.ceiling import Ceiling
from skerry.driver.recovery.gaps import Gaps
from skerry.driver.recovery.intervals import Uptimes
from skerry.driver.recovery.replay import Replay, SourceGone
from skerry.errors import MeshError, StoreError, misuse
from skerry.plan.instructions import Batch
from skerry.system import signals

_T = TypeVar("_T")

ATTEMPTS = 5  # automatic recoveries in a row, with nothing achieved between them
GRACE = 10.0  # seconds for workers to leave cancelled work, before they are replaced
_LONG_JOB = 60.0  # seconds of work, after which slow machines are worth a warning
_OVERFULL = "the job needs more memory than the machines that took over some ranks can spare"
_NOTHING = pickle.dumps(Batch({}, [], ([], []), {}))
_log = logging.getLogger("skerry")


class Supervisor:
    """Sending never raises: the graph has the batch, so it counts whether it arrives or not.

    A failure is dealt with where the program would notice it: in a read, or before an operation.
    """

    def __init__(self, program: Program, start: Callable[[], Session], automatic: bool) -> None:
        self._program, self._new_session, self.automatic = program, start, automatic
        self._ceiling, self.gaps = Ceiling(program.ledger), Gaps(program)
        self._replayed = 0.0  # the current session's seconds of work, when it had caught up
        self._killed_replacements = 0  # as of the last restart
        self._heeded: Session | None = None  # the last whose failure has been counted
        self.current, self.is_replaying = self._first_start(), False
        self._recoveries = self.last_site = 0
        self.last_calls: Sequence[int] = ()
        self._last_cause: str | None = None
        self.uptimes = Uptimes()
        self.last_used = time.monotonic()
        self.on_rest: Callable[[], None] = lambda: None  # the workers have just caught up
        self.on_work: Callable[[], None] = lambda: None  # a batch has left, or a save has ended
        self._counted, self._carried = (0, 0, 0, 0), (0, 0, 0, 0)
        self._given_up = self._reported = False
        self._restartable = False
        # The number and the first name of more batches than can be in flight.
        self._sent: deque[tuple[int, int]] = deque(maxlen=64)
        self._newest, self._cancelling = self.current, threading.RLock()

    @property
    def agents(self) -> Sequence[AgentInfo]:
        return () if self.released else self.current.agents

    @property
    def newest(self) -> Session:
        """The current one, or one that is replaying and will take its place."""
        return self._newest

    @property
    def recoveries(self) -> int:
        return self._recoveries + self.current.recoveries

    @property
    def last_cause(self) -> str | None:
        """Of the failure that was last recovered from."""
        return self.current.last_cause or self._last_cause

    @property
    def failure(self) -> str | None:
        return self.current.failure

    @property
    def released(self) -> bool:
        return self.current.failure == RELEASED

    @property
    def is_in_restartable(self) -> bool:
        return self._restartable

    def wait_for_room(self) -> None:
        with contextlib.suppress(MeshError):
            self.current.wait_for_room()

    def submit(self, batch: bytes, payloads: Sequence[Payload] = ()) -> None:
        self.last_used = time.monotonic()
        if self._program.ledger.is_overfull:
            self.current.fail(_OVERFULL)
        try:
            self.current.last_site, self.current.last_calls = self.last_site, self.last_calls
            self._sent.append((self.current.sent + 1, self._program.first_name))
            self.current.submit(batch, payloads)
            self.on_work()
        except MeshError:
            pass

    def wait(self) -> dict[int, Any]:
        try:
            replies = self.current.wait()
        except (
            KeyboardInterrupt
        ):  # so that a save's writers stop before its staged write is cleared away
            self._program.cancellations += 1
            self.cancel()
            raise
        self.last_used = time.monotonic()
        if self.automatic:
            self._before_next(self.on_rest)
        return replies

    def retrying(self, question: Callable[[], _T]) -> _T:
        """Ask something of the workers, and if they are lost meanwhile, of the next."""
        try:
            if self.failure is None or self._restartable:
                return question()
        except MeshError:
            if self._restartable or not self._may_revive():
                raise
        else:
            if not self._may_revive():
                self.current.check()
        return self._revive(question)

    def check(self) -> None:
        if self.failure is not None:
            if self._restartable or not self._may_revive():
                self.current.check()
            self._before_next(self._revive_if_down)

    def poll(self) -> None:
        """A failure that the mesh will recover from can wait until the workers are needed."""
        if self._restartable or not (self.released or (self.automatic and not self._given_up)):
            self.current.check()

    def fail(self, reason: str, lasting: bool = False) -> None:
        self._reported |= lasting
        self.current.fail(reason, lasting)

    def close(self) -> None:
        session = self.current
        if session.failure is None and (readings := session.readings):
            slow = pace.slow_machines(session.agents, readings)
            level = logging.WARNING if slow and session.worked > _LONG_JOB else logging.INFO
            _log.log(level, "skerry: %s%s", pace.summary(readings), f"; {slow}" if slow else "")
        session.close()
        self._newest.close()  # which may be in the middle of a replay

    def restartable(self, work: Callable[[], _T]) -> _T:
        """Do work that cannot be resumed halfway, such as a save: a recovery starts it anew."""
        if self._restartable or self.is_replaying:
            return work()
        attempts = 0
        while True:
            self._revive_if_down()
            self._restartable, attempts, recoveries = True, attempts + 1, self.recoveries
            try:
                return work()
            except (MeshError, StoreError) as error:
                self._given_up |= attempts > ATTEMPTS
                # A lost machine's disk may be missed before its workers are.
                is_unharmed = self.automatic and self._answers() and self.recoveries == recoveries
                if is_unharmed or not self._may_revive():
                    raise
                traceback.clear_frames(error.__traceback__)  # half-made values need no replay
            finally:
                self._restartable = False
                self.on_work()

    def count(self, moved: int, peak: int, read: int, spilled: int) -> tuple[int, int, int, int]:
        """These workers' counters, with the last that were heard from earlier ones."""
        before = self._carried
        self._counted = (
            before[0] + moved,
            max(before[1], peak),
            before[2] + read,
            before[3] + spilled,
        )
        return self._counted

    def release(self, keeps_machines: bool = False) -> None:
        """End the workers. They come back when next needed."""
        if keeps_machines:
            self.current.dismiss()
        else:
            self.current.close(RELEASED)

    def move_to(self, homes: Homes) -> None:
        """Start the workers again where their chunks are, if they hold nothing yet."""
        self._program.graph.collect()
        if self.current.would_gain_by(homes) and not self._program.graph.stored:
            _log.info("skerry: moving the ranks to the machines that have their chunks")
            self.current.dismiss()
            self._revive(lambda: None)

    def cancel(self) -> None:
        """Tell the workers to stop. It returns at once, and may be called from any thread."""
        with signals.held_back(), self._cancelling:
            if not self._program.closed:
                self._program.is_cancelling = True
                self._newest.cancel()  # which may be in the middle of a replay

    def stop_writers(self) -> None:
        """Cancel, and wait for the workers to leave their work. It is settled later, as usual."""
        self.cancel()
        with contextlib.suppress(MeshError):
            if (session := self.current).is_cancelled:
                session.inventories(GRACE)

    def settle(self, on_trust: bool = False) -> None:
        """Wait for the workers to stop, or end them. Whatever they lack is then pending again."""
        session, left = self.current, None
        with self._cancelling:
            session.cancel()
        if session.is_cancelled:
            with contextlib.suppress(MeshError):
                left = session.inventories(GRACE)
        if self._program.closed:
            return
        if left is None and session.failure is None:
            self._check_replaceable(on_trust)
        if left is None and session.is_cancelled:
            cause = session.failure or f"they did not stop within {GRACE:g} s"
            _log.warning("skerry: replacing the workers of cancelled work, after: %s", cause)
            session.dismiss()
        roll_back(self._program, [own for _, own in sorted((left or {}).items())])
        with signals.held_back(), self._cancelling:
            session.resume()
            self._program.is_cancelling = False
        if session.failure is None:
            with self._program.aside():
                self._program.flush()  # which frees what only some ranks have

    def _check_replaceable(self, on_trust: bool) -> None:
        """`on_trust` takes it that files are still there, and that users' functions repeat."""
        try:
            Replay(self._program, {})
        except MeshError as error:
            lost, remedy = str(error).splitlines()[1:-1], ""
        else:
            finished = self.current.finished
            first = min((name for batch, name in self._sent if batch > finished), default=math.inf)
            if on_trust or not (lost := unsure_origins(self._program, first)):
                return
            remedy = ". If those are as they were, mesh.recover() replaces the workers now"
        raise MeshError(
            "\n".join(
                [
                    "the workers have not yet left the work that was cancelled. To replace them "
                    "could lose live arrays, which depend on",
                    *lost,
                    f"Try again later, or first delete every array that came from there{remedy}",
                ]
            )
        )

    def recover(self) -> None:
        if self._program.is_cancelling:
            self.settle(on_trust=True)
        if not self._answers():
            self._revive(lambda: None)

    def _start(self) -> Session:
        def note_fault() -> None:
            self.uptimes.note(worked := self._newest.worked)
            self.uptimes.note_release(-worked)  # The session goes on, and so does its count.

        (session := self._new_session()).coordinator.on_fault = note_fault
        session.coordinator.needed_calls = self._needed_calls
        self._program.ledger.lower_limit(self._ceiling.nbytes)
        return session

    def _heed(self, cause: str | None, worked: float = 0.0) -> bool:
        """Returns whether the next workers will be given less memory than these had."""
        counts, before = self.current.coordinator.counts, self._killed_replacements
        self._killed_replacements = counts["killed successors"]
        rounds = 1 + (self._killed_replacements > before)
        if is_lowered := self._ceiling.note_failure(cause, rounds, worked):
            counts["lowered limits"] += 1
        return is_lowered

    def _needed_calls(self) -> set[int]:
        """The session's thread asks, while the one that has the program's lock is waiting."""
        graph = self._program.graph
        nodes = ancestors([*graph.stored, *graph.pending], lambda node: bool(node.sources))
        return {node.serial for node in nodes if not (node.sources or node.is_truncated)}

    def _first_start(self) -> Session:
        for _ in range(ATTEMPTS - 1 if self.automatic else 0):
            try:
                return self._start()
            except FalseStart as error:
                _log.warning("skerry: trying again, after: %s", str(error))
        return self._start()

    def _answers(self) -> bool:
        try:
            self.current.submit(_NOTHING)
            self.current.wait()
        except MeshError:
            return False
        return True

    def _may_revive(self) -> bool:
        if self._program.closed:
            return False
        if self.current.lasting and not self._reported:
            self._reported = True  # the user must hear of it, as only they can fix it
            return False
        return self.released or (self.automatic and not self._given_up)

    def _revive_if_down(self) -> None:
        if self.failure is not None:
            if not self._may_revive():
                self.current.check()
            self._revive(lambda: None)

    @contextlib.contextmanager
    def _replaying(self) -> Iterator[None]:
        try:
            self.is_replaying = True
            yield
        finally:
            self.is_replaying = False

    def _revive(self, question: Callable[[], _T]) -> _T:
        """A question that the new workers fail on counts as a recovery that failed."""
        program, gone, lost = self._program, dict[Source, str](), self.current
        began, failed, attempts = time.monotonic(), not self.released, 0
        if failed:
            _log.warning("skerry: recovering the mesh, after: %s", self.failure)
            if lost is not self._heeded:  # A recovery that was interrupted comes here again.
                self._heeded = lost
                self.uptimes.note(lost.worked)
                self._heed(lost.cause, lost.worked - self._replayed)
        else:
            self.uptimes.note_release(lost.worked)
        self._carried = self._counted
        while True:
            lost.close()
            session = replay = None
            try:
                replay = Replay(program, gone)
                session = self._newest = self._start()
                program.raise_if_cancelled()  # who could not reach this session until now
                replay.may_leave_out = self.automatic or not failed
                with self._replaying():
                    replay.run(session)
                leave_out(program, replay.left_out, replay.why_left_out)
                self._sent.clear()
                self._replayed = session.worked
                self.current, outer, self._restartable = session, self._restartable, True
                try:
                    answer = question()
                finally:
                    self._restartable = outer
                break
            except BaseException as error:
                if session is self.current and not isinstance(error, MeshError):
                    self._recovered(lost, failed)  # it is only the question that has failed
                    raise
                lasting = getattr(error, "lasting", False) or (session and session.lasting)
                self.current = lost
                if session:
                    if isinstance(error, MeshError):
                        self.uptimes.note(session.worked)
                    session.give_up()
                is_lowered = isinstance(error, MeshError) and self._heed(str(error))
                if is_lowered or (replay and replay.has_got_further):
                    attempts = 0
                if isinstance(error, SourceGone):
                    gone[error.source] = error.reason
                elif not isinstance(error, MeshError):
                    raise
                elif lasting or (attempts := attempts + 1) >= ATTEMPTS or program.closed:
                    self._given_up = failed
                    error.add_note(f"This was while recovering from: {self.failure}")
                    raise
                else:
                    _log.warning("skerry: trying again, after: %s", str(error))

        self._recovered(lost, failed)
        _log.log(
            logging.WARNING if failed else logging.INFO,
            "skerry: the mesh is back after %.1f s, from %d arrays and %d steps",
            *(time.monotonic() - began, len(replay.given), len(replay.nodes) - len(replay.given)),
        )
        return answer

    def _recovered(self, lost: Session, failed: bool) -> None:
        self._last_cause = lost.cause or lost.last_cause or self._last_cause
        self._reported = self._given_up = False
        if self._program.closed:  # by another thread, meanwhile
            self.current.close()
            raise misuse("the mesh was closed while it was recovering")
        self._recoveries += failed + lost.recoveries
        lost.coordinator.counts["restarts"] += failed

    def _before_next(self, callback: Callable[[], None]) -> None:
        if callback not in self._program.before_next:
            self._program.before_next.append(callback)
