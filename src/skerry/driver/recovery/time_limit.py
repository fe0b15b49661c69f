"""Outliving a job's time limit: checkpoint shortly before it, and let the next use ask again."""

import logging
import math
import time

from skerry.cluster.launcher import Launcher
from skerry.cluster.session import Session
from skerry.driver.program import BATCH_LENGTH, Program
from skerry.driver.recovery.policy import CheckpointPolicy
from skerry.driver.recovery.supervisor import Supervisor
from skerry.units import MiB

# To stop too soon wastes a little of a job, and to stop too late wastes all of it.
_LEAST_MARGIN = 15.0  # seconds
_SHARE = 0.02  # of the job, in case the machines slow down
_SLOW_STORE = 10 * MiB  # bytes a second for each worker, when all write to one file system
_BATCHES = 3  # the two that may be in flight, and one that is about to leave
_FEWEST_CALLS = 32
_BATCH_SHARE, _SHORT_BATCH = 0.05, 2.0  # of the time that is left, and seconds that always do
_BUSY = 0.8  # share of a job: if more than that is at risk, a replay would fill the next one too
_log = logging.getLogger("skerry")


class TimeLimit:
    """`look` is called many times a second, from a thread that never waits for the workers."""

    def __init__(
        self,
        program: Program,
        supervisor: Supervisor,
        checkpoints: CheckpointPolicy,
        launcher: Launcher,
    ) -> None:
        self._program, self._supervisor = program, supervisor
        self._checkpoints, self._launcher = checkpoints, launcher
        self._session: Session | None = None
        self._has_tried = False
        self._whole_job = 0.0  # seconds. A recovery begins a session with only part of them left

    def look(self) -> None:
        launcher, session, now = self._launcher, self._supervisor.newest, time.monotonic()
        if math.isinf(launcher.ends) or not launcher.can_renew or session.failure:
            return
        if session is not self._session:
            self._session, self._has_tried = session, False
            self._ready = self._advanced = now
            self._finished, self._longest_batch = session.finished, 0.0
        self._longest_batch = max(self._longest_batch, now - self._advanced)
        if not session.busy or session.finished != self._finished:
            self._finished, self._advanced = session.finished, now
        self._whole_job = max(self._whole_job, launcher.ends - now)
        launcher.is_futile = session.worked - session.secured > _BUSY * self._whole_job
        if session is not self._supervisor.current:  # It is still replaying.
            self._ready, self._longest_batch = now, 0.0
        elif not self._has_tried and now > launcher.ends - self._margin():
            self._act_soon()

    def _margin(self) -> float:
        """It leaves at least half of what the replay left, so that each job does some new work."""
        usable = self._launcher.ends - self._ready
        writing = self._program.graph.nbytes / _SLOW_STORE
        margin = _LEAST_MARGIN + _SHARE * usable + writing + _BATCHES * self._longest_batch
        return min(margin, usable / 2)

    def _act_soon(self) -> None:
        program = self._program
        if program.lock.acquire(blocking=False):
            try:
                self._move_on()
            finally:
                program.lock.release()
        elif self._move_on not in program.before_next:
            program.before_next.append(self._move_on)

    def _move_on(self) -> None:
        supervisor = self._supervisor
        if self._has_tried or supervisor.current is not self._session or supervisor.failure:
            return
        if (left := self._launcher.ends - time.monotonic()) > self._margin():
            return  # It was asked for in the last job, while the move to this one was under way.
        is_released = self._checkpoints.release()
        self._has_tried = True  # but not if that was cancelled
        if is_released:
            _log.warning(
                "skerry: the job had %.0f s left, so its arrays were checkpointed. "
                "The mesh will carry on in another",
                left,
            )
        else:
            _log.warning(
                "skerry: the job ends in %.0f s, and its arrays cannot be checkpointed. "
                "They need a store= that has room for them",
                left,
            )


class ShortBatches:
    """Nothing can be checkpointed within a batch, and nothing says how long one will take. So a
    job with a limit begins with short ones, which grow for as long as they are quick."""

    def __init__(self, program: Program, launcher: Launcher) -> None:
        self._program, self._launcher = program, launcher
        self._quick = 0  # batches in a row

    def look(self) -> None:
        launcher, program = self._launcher, self._program
        if launcher.ends < math.inf and launcher.can_renew and math.isinf(program.most_fresh):
            program.most_fresh, program.on_cut = _FEWEST_CALLS, self._pace

    def _pace(self, waited: float) -> None:
        """Once the window is full, each batch waits for about as long as one takes to run."""
        program = self._program
        wanted = max(_SHORT_BATCH, _BATCH_SHARE * (self._launcher.ends - time.monotonic()))
        self._quick = self._quick + 1 if waited < wanted / 2 else 0
        if waited > wanted:
            program.most_fresh = max(_FEWEST_CALLS, program.most_fresh * wanted // waited)
        elif self._quick >= _BATCHES:
            program.most_fresh, self._quick = min(BATCH_LENGTH, 2 * program.most_fresh), 0
