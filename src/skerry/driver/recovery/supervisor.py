"""One generation of workers after another, which a program sees as a single session."""

import contextlib
import logging
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from skerry.cluster.messages import AgentInfo
from skerry.cluster.session import RELEASED, FalseStart, Parcel, Session
from skerry.driver.program import Program
from skerry.driver.recovery.aside import Aside
from skerry.driver.recovery.record import Record, Source
from skerry.driver.recovery.replay import SourceGone, replay, write_script
from skerry.errors import MeshError, StoreError, misuse
from skerry.worker import shards

_T = TypeVar("_T")

ATTEMPTS = 5  # automatic recoveries in a row, with nothing achieved between them
_log = logging.getLogger("skerry")


class Supervisor:
    """Sending never raises: a batch is recorded, so it has been issued whether it arrives or not.

    A failure is dealt with where the program would notice it: in `wait`, or before an operation.
    """

    def __init__(self, program: Program, start: Callable[[], Session], automatic: bool) -> None:
        self._program, self._start, self.automatic = program, start, automatic
        self.record = Record()
        self.current = self._first_start()
        self.recoveries = self.last_site = 0
        self.last_cause: str | None = None  # of the failure that was last recovered from
        self.last_used = time.monotonic()
        self.on_full: Callable[[], None] = lambda: None
        self.on_rest: Callable[[], None] = lambda: None  # the workers have just caught up
        self._unanswered: bytes | None = None  # the last batch, until it has been waited for
        self._counted, self._carried = (0, 0), 0
        self._given_up = self._reported = False
        self._restartable = self._sending = self._torn = False

    @property
    def hosts(self) -> Sequence[AgentInfo]:
        return () if self.released else self.current.hosts

    @property
    def failure(self) -> str | None:
        return self.current.failure

    @property
    def released(self) -> bool:
        return self.current.failure == RELEASED

    def wait_for_room(self) -> None:
        with contextlib.suppress(MeshError):
            self.current.wait_for_room()
        self._sending = True

    def submit(self, batch: bytes, parcels: Sequence[Parcel] = ()) -> None:
        self.record.add(batch)
        self._unanswered = batch
        self._sending, self.last_used = False, time.monotonic()
        self.note_growth()
        try:
            self.current.last_site = self.last_site
            self.current.submit(batch, parcels)
        except MeshError:
            pass

    def note_growth(self) -> None:
        if self.record.has_grown:
            self._before_next(self.on_full)

    def wait(self) -> dict[int, Any]:
        try:
            replies = self.current.wait()
        except MeshError:
            if self._restartable or not self._may_revive():
                raise
            replies = None
        if replies is None:
            replies = self._revive(resume=True)
        self._unanswered = None
        self.last_used = time.monotonic()
        if self.automatic:
            self._before_next(self.on_rest)
        return replies

    def check(self) -> None:
        if self.failure is not None:
            if not self._may_revive():
                self.current.check()
            self._before_next(self._revive_if_down)

    def fail(self, reason: str, lasting: bool = False) -> None:
        self._torn |= self._sending  # a batch has left the outbox, and is not in the record
        self._reported |= lasting
        self.current.fail(reason, lasting)

    def close(self) -> None:
        self.current.close()

    def restartable(self, work: Callable[[], _T]) -> _T:
        """Do work that cannot be resumed halfway, such as a save: a recovery starts it anew."""
        if self._restartable:
            return work()
        attempts = 0
        while True:
            self._revive_if_down()
            self._restartable, attempts = True, attempts + 1
            try:
                return work()
            except (MeshError, StoreError) as error:
                self._given_up |= attempts > ATTEMPTS
                # A lost machine's disk may be missed before its workers are.
                if (self.automatic and self._answers()) or not self._may_revive():
                    raise
                traceback.clear_frames(error.__traceback__)  # half-made values need no replay
            finally:
                self._restartable = False

    def count(self, moved: int, peak: int) -> tuple[int, int]:
        """These workers' counters, with the last that were heard from earlier ones."""
        self._counted = self._carried + moved, max(self._counted[1], peak)
        return self._counted

    def release(self) -> None:
        """End the workers. They come back when next needed."""
        self.current.close(RELEASED)

    def recover(self) -> None:
        self._program.flush()
        if not self._answers():
            self._revive(resume=False)

    def _first_start(self) -> Session:
        for _ in range(ATTEMPTS - 1 if self.automatic else 0):
            try:
                return self._start()
            except FalseStart as error:
                _log.warning("skerry: trying again, after: %s", error)
        return self._start()

    def _answers(self) -> bool:
        try:
            Aside(self._program, self.current).ask(shards.CHECK)
        except MeshError:
            return False
        return True

    def _may_revive(self) -> bool:
        if self._program.closed:
            return False
        if self.current.lasting and not self._reported:
            self._reported = True  # the user must hear of it, as only they can mend it
            return False
        return self.released or (self.automatic and not self._given_up)

    def _revive_if_down(self) -> None:
        if self.failure is not None:
            if not self._may_revive():
                self.current.check()
            self._program.flush()
            self._revive(resume=False)

    def _revive(self, resume: bool) -> dict[int, Any]:
        """If it is to `resume` a wait, the step waited for is run again for its replies."""
        program, record, gone = self._program, self.record, dict[Source, str]()
        if self._torn:
            raise MeshError(f"the mesh cannot be recovered: {self.failure}")
        question = record.question(self._unanswered) if resume and self._unanswered else None
        began, failed, attempts = time.monotonic(), not self.released, 0
        if failed:
            _log.warning("skerry: recovering the mesh, after: %s", self.failure)
        while True:
            self.current.close()
            session = None
            try:
                script = write_script(record, gone, question)
                session = self._start()
                program.ledger.require(program.ledger.peak if failed else program.ledger.held)
                replies = replay(Aside(program, session), record, script, gone)
                break
            except BaseException as error:
                lasting = getattr(error, "lasting", False) or (session and session.lasting)
                if session:
                    session.give_up()
                if isinstance(error, SourceGone):
                    gone[error.source] = error.reason
                elif not isinstance(error, MeshError):
                    raise
                elif lasting or (attempts := attempts + 1) >= ATTEMPTS or program.closed:
                    self._given_up = failed
                    error.add_note(f"This was while recovering from: {self.failure}")
                    raise
                else:
                    _log.warning("skerry: trying again, after: %s", error)
        program.forget_steps()
        self.last_cause = self.current.cause or self.last_cause
        self.current, self._reported, self._given_up = session, False, False
        self._unanswered = None
        self._carried = self._counted[0]
        if program.closed:  # by another thread, meanwhile
            session.close()
            raise misuse("the mesh was closed while it was recovering")
        self.recoveries += failed
        _log.log(
            logging.WARNING if failed else logging.INFO,
            "skerry: the mesh is back after %.1f s, from %d arrays and %d instructions",
            *(time.monotonic() - began, len(script.given), len(script.instructions)),
        )
        return replies

    def _before_next(self, chore: Callable[[], None]) -> None:
        if chore not in self._program.before_next:
            self._program.before_next.append(chore)
