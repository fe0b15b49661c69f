"""Outliving a job's time limit: checkpoint shortly before it, and let the next use ask again."""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Sequence

from skerry.cluster.launcher import Launcher
from skerry.cluster.session import Session
from skerry.driver.program.graph import Node, ancestors
from skerry.driver.program.program import BATCH_LENGTH, Program
from skerry.driver.recovery.policy import CheckpointPolicy
from skerry.driver.recovery.supervisor import Supervisor
from skerry.errors import PlanError
from skerry.plan.exchange import Exchange
from skerry.plan.stages import map_of
from skerry.plan.steps import Step
from skerry.units import MiB

# To stop too soon wastes a little of a job, and to stop too late wastes all of it.
_LEAST_MARGIN = 15.0  # seconds
_SHARE = 0.02  # of the job, in case the machines slow down
_SLOW_STORE = 10 * MiB  # bytes a second for each worker, when all write to one file system
_SLOW_ARRAY = 0.05  # seconds that each array adds there, however small it is
_SLOWER = 2  # times what earlier checkpoints suggest, if that is more
_BATCHES = 3  # the two that may be in flight, and one that is about to leave
_FIRST_CALLS, _FEWEST_CALLS = 32, 2  # that may wait to be sent
_MOST_FOREIGN = 64  # the same, beside users' functions, whose cost may change at any call
_LARGER = 4  # times the largest array so far, at which earlier timings no longer count
_MOST_TRIES = 512  # places in a row at which a run could not be cut, before it is sent whole
_BATCH_SHARE, _SHORT_BATCH = 0.05, 2.0  # of the time that is left, and seconds that always do
_BUSY = 0.8  # share of a job: if more than that is at risk, a replay would fill the next one too
_log = logging.getLogger("skerry")


class TimeLimit:
    """`poll` is called many times a second, from a thread that never waits for the workers."""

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
        self._next_try = 0.0  # by the monotonic clock. It is 0 until this job's first
        self._whole_job = 0.0  # seconds. A recovery begins a session with only part of them left

    def poll(self) -> None:
        launcher, session, now = self._launcher, self._supervisor.newest, time.monotonic()
        if math.isinf(launcher.ends) or not launcher.can_renew or session.failure:
            return
        if session is not self._session:
            self._session, self._next_try = session, 0.0
            self._ready = self._advanced = now
            self._finished, self._longest_batch = session.finished, 0.0
        self._longest_batch = max(self._longest_batch, now - self._advanced)
        if not session.busy or session.finished != self._finished:
            self._finished, self._advanced = session.finished, now
        self._whole_job = max(self._whole_job, launcher.ends - now)
        lasted = self._whole_job + max(0.0, now - launcher.ends)  # Slurm ends a job a little late.
        launcher.is_futile = session.worked - session.secured > _BUSY * lasted
        if session is not self._supervisor.current:  # It is still replaying.
            self._ready, self._longest_batch = now, 0.0
        elif now > max(self._next_try, launcher.ends - self._margin()):
            self._act_soon()

    def between_batches(self) -> None:
        """A read that sends many batches calls this, since the next operation may be too late."""
        if self._supervisor.is_in_restartable:  # A save must not be begun anew for this.
            return
        if self._move_on in self._program.before_next:
            self._program.before_next.remove(self._move_on)
            self._move_on()
        self._supervisor.retrying(lambda: None)

    def _margin(self) -> float:
        """It leaves at least half of what the replay left, so that each job does some new work."""
        usable = self._launcher.ends - self._ready
        graph = self._program.graph
        slowly = graph.nbytes / _SLOW_STORE + self._checkpoints.count_in(graph) * _SLOW_ARRAY
        writing = max(slowly, _SLOWER * self._checkpoints.seconds_for(graph))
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
        supervisor, began = self._supervisor, time.monotonic()
        if began < self._next_try or supervisor.current is not self._session or supervisor.failure:
            return
        if (left := self._launcher.ends - time.monotonic()) > self._margin():
            return  # It was asked for in the last job, while the move to this one was under way.
        is_released = self._checkpoints.release()
        # The store may have room again. Most of the time that is left still goes to the job.
        is_first, pause = not self._next_try, 1 + 4 * (time.monotonic() - began)
        self._next_try = math.inf if is_released else began + pause
        if is_released:
            _log.warning(
                "skerry: the job had %.0f s left, so its arrays were checkpointed. "
                "The mesh will carry on in another",
                max(0.0, left),
            )
        elif is_first:
            _log.warning(
                "skerry: the job ends in %.0f s, and its arrays cannot be checkpointed. "
                "They need a store= that has room for them",
                left,
            )


class ShortBatches:
    """Nothing can be checkpointed within a batch, and nothing says how long one will take. So a
    job with a limit begins with short ones, which grow for as long as they are quick."""

    def __init__(
        self, program: Program, launcher: Launcher, between: Callable[[], object] = bool
    ) -> None:
        self._program, self._launcher, self._between = program, launcher, between
        self._quick = 0  # batches in a row
        self._foreign_sites, self._largest = set[int](), 0  # of the calls so far

    def poll(self) -> None:
        launcher, program = self._launcher, self._program
        if launcher.ends < math.inf and launcher.can_renew and math.isinf(program.most_fresh):
            program.most_fresh, program.short_batches = _FIRST_CALLS, self

    def note(self, step: Step) -> None:
        """Earlier batches say nothing of a new function, or of a much larger array."""
        program, nbytes = self._program, max((x.shard_bytes for x in step.results), default=0)
        if step.foreign and program.site not in self._foreign_sites:
            self._foreign_sites.add(program.site)
            program.most_fresh, self._quick = _FEWEST_CALLS, 0
        elif step.foreign:
            program.most_fresh = min(program.most_fresh, _MOST_FOREIGN)
        if nbytes > _LARGER * self._largest and not step.view:
            program.most_fresh, self._quick = min(program.most_fresh, _FIRST_CALLS), 0
            self._largest = nbytes

    def pace(self, waited: float) -> None:
        """Once the window is full, each batch waits for about as long as one takes to run."""
        program = self._program
        wanted = max(_SHORT_BATCH, _BATCH_SHARE * (self._launcher.ends - time.monotonic()))
        self._quick = self._quick + 1 if waited < wanted / 2 else 0
        if waited > wanted:
            program.most_fresh = max(_FEWEST_CALLS, program.most_fresh * wanted // waited)
        elif self._quick >= _BATCHES:
            program.most_fresh, self._quick = min(BATCH_LENGTH, 2 * program.most_fresh), 0

    def approach(self, wanted: Sequence[Node] | None) -> None:
        """Work on a file, and work that was cancelled, waits until its result is needed. So by then
        it may be long, and is sent in short batches too."""
        program = self._program
        if (settled := program.settled_before) < 0:
            return
        program.graph.collect()
        route = _route(wanted := _live(program) if wanted is None else wanted)
        if len(route) <= program.most_fresh:
            return
        last_use = {x: k for k, node in enumerate(route) for x in node.operands}
        last_use |= dict.fromkeys(wanted, len(route))
        worth_storing, crossing, start = _worth_storing(route, wanted), list[Node](), 0
        for cut, node in enumerate(route[:-1], 1):
            if node.serial > settled or cut - start > _MOST_TRIES:
                return
            crossing = [x for x in (*crossing, node) if last_use.get(x, 0) >= cut]
            is_whole = all(len(x.step.results) == 1 for x in crossing)
            crossing = [x for x in crossing if x in worth_storing or len(x.step.results) > 1]
            if not (crossing and is_whole and 2 * (cut - start) >= program.most_fresh):
                continue
            waiting = route[start : start + _MOST_TRIES]
            if program.may_split(waiting, cut - start, sum(x.nbytes for x in crossing)):
                try:
                    program.store_on_the_way(crossing)
                except PlanError:  # The rest may still fit as one batch.
                    return
                crossing, start = [], cut
                self._between()


def _live(program: Program) -> list[Node]:
    """The pending nodes that `mesh.wait()` is for."""
    graph = program.graph
    uses = Counter(x for node in graph.pending for x in node.operands)
    return [x for x in graph.pending if x.holds > uses[x] and x.serial > graph.cancelled_at]


def _route(wanted: Sequence[Node]) -> list[Node]:
    def is_given(node: Node) -> bool:
        return node.name is not None or node.is_truncated or bool(node.sources)

    return [node for node in ancestors(wanted, is_given) if not is_given(node)]


def _worth_storing(route: list[Node], wanted: Sequence[Node]) -> set[Node]:
    """Those of which most is needed, and that are more than a file's own elements."""
    needed, plain = set(wanted), set[Node]()
    for node in reversed(route):
        if node in needed:
            indexing = map_of(node.step, tuple(x.spec for x in node.operands))
            shares = indexing.shares if indexing else [1.0] * len(node.operands)
            needed.update(x for x, share in zip(node.operands, shares) if share > 0.5)
    for node in route:
        step = node.step
        only_moves = (step.view or type(step) is Exchange) and plain.issuperset(node.operands)
        if only_moves or step.is_file or step.stays_loaded or step.uniform:
            plain.add(node)
    return needed - plain
