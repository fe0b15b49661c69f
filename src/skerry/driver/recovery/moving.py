"""Moving ranks to where the mesh would be faster, once staying has cost as much as a move would."""

import contextlib
import logging
from collections.abc import Callable, Iterator

from skerry.cluster.hosts import Move
from skerry.cluster.launcher import Launcher
from skerry.driver.program.program import Program
from skerry.driver.recovery.policy import CheckpointPolicy
from skerry.driver.recovery.supervisor import Supervisor
from skerry.errors import PlanError
from skerry.plan.steps import Report

_START = 2.0  # seconds that new workers take to start
_CATCH_UP, _CHECKPOINTS = 30.0, 10  # A replacement has these seconds, and so many checkpoints'.
_WARIER = 3  # times, after each attempt that the mesh has not been at rest since
_AT_REST = 5  # times a move's cost, in work that wasted nothing
_NO_CHECKPOINT = "its arrays cannot be checkpointed. They need a store= that has room for them"
_log = logging.getLogger("skerry")


class Mover:
    """Whole agents are replaced while the job goes on. Any other move restarts all the workers from
    a checkpoint, as does one for which replacement has been tried in vain."""

    def __init__(
        self,
        program: Program,
        supervisor: Supervisor,
        checkpoints: CheckpointPolicy,
        launcher: Launcher,
        has_room: Callable[[int], bool],
    ) -> None:
        self._program, self._supervisor, self._checkpoints = program, supervisor, checkpoints
        self._launcher, self._has_room = launcher, has_room
        self._wariness, self._seen = 1, 0.0  # and the waste at the last poll
        self._wasting = supervisor.current, 0.0  # a session, and its work when it last wasted time
        self._tried: object = None  # the agents, as they were when replacement was last asked for

    def poll(self) -> None:
        """Have the script's next operation make a move, if one is due. Any thread may call this."""
        session, waste = self._supervisor.current, self._launcher.balance.waste
        if session.failure or (waste == self._seen and self._wariness == 1):
            return
        cost = self._checkpoints.seconds_for(self._program.graph)
        restart, is_new, self._seen = _START + 2 * cost, waste != self._seen, waste
        if waste or session is not self._wasting[0]:
            self._wasting = session, session.worked
        elif session.worked > self._wasting[1] + _AT_REST * self._wariness * restart:
            self._wariness = 1
        if not is_new or waste < self._wariness * cost or self._move in self._program.before_next:
            return
        if waste > self._wariness * restart or self._replaceable(self._plain_move()):
            self._program.before_next.append(self._move)

    def scale(self, cores: int, wait: Callable[[], object]) -> None:
        """Restart on so many cores, or on as many as can be had. `wait` is for the workers."""
        launcher = self._launcher
        with self._wanting(cores) if self._supervisor.released else contextlib.nullcontext():
            wait()  # A mesh that wakes here must not queue for the cores that it had.
        present = launcher.hosts.cores()
        with self._wanting(cores) as asked:
            had = min(present, asked)  # Workers that need much memory have more cores than asked.
            is_nearer = cores < had or (cores > had and launcher.could_have_more())
            if is_nearer and not self._restart(keeps_machines=False):
                raise PlanError(f"the mesh keeps its {present} cores, since {_NO_CHECKPOINT}")
        wait()  # A worker may have been lost meanwhile.

    @contextlib.contextmanager
    def _wanting(self, cores: int) -> Iterator[int]:
        """Give the number that was asked for before, and go back to that if the block raises."""
        asked = self._launcher.want(cores)
        try:
            yield asked
        except BaseException:
            self._launcher.want(asked)  # The arrays may need all the memory that they had.
            raise

    def _move(self) -> None:
        launcher, program, session = self._launcher, self._program, self._supervisor.current
        if session.failure or not launcher.balance.waste or not session.failover.is_settled:
            return
        self._wariness *= _WARIER
        if launcher.balance.has_doubts:
            self._supervisor.restartable(self._rest)
            launcher.probe()
        move, graph = launcher.hosts.better_assignment(), program.graph
        launcher.balance.forget()
        if not move or session.failure:
            return
        if self._replaceable(move):
            self._tried, self._wariness = session.agents, self._wariness // _WARIER
            session.move(
                move.agents, _CATCH_UP + _CHECKPOINTS * self._checkpoints.seconds_for(graph)
            )
            return
        # The job's own save must still fit beside the checkpoint.
        nbytes = 2 * sum(x.spec.nbytes for x in graph.stored if not x.rereadable)
        has_room = self._supervisor.restartable(lambda: self._has_room(nbytes))
        self._supervisor.restartable(self._rest)
        if has_room and self._restart(move.is_held, lambda: launcher.prepare(move)):
            launcher.counts["moves by restart"] += 1
        else:
            _log.warning("skerry: the mesh would be faster if ranks moved, but %s", _NO_CHECKPOINT)

    def _plain_move(self) -> Move | None:
        """Return the move that is wanted, if that can be told without a probe."""
        launcher = self._launcher
        return None if launcher.balance.has_doubts else launcher.hosts.better_assignment()

    def _replaceable(self, move: Move | None) -> bool:
        session = self._supervisor.current
        return bool(
            move and move.agents and session.keeps_logs and self._tried is not session.agents
        )

    def _rest(self) -> None:
        """Wait for the workers, and note their counters, which end with them."""
        with self._program.aside():
            moved, peak, _, read, spilled = zip(*self._program.ask(Report()).values(), strict=True)
        self._supervisor.count(sum(moved), max(peak), sum(read), sum(spilled))

    def _restart(self, keeps_machines: bool, prepare: Callable[[], object] = bool) -> bool:
        session = self._supervisor.current
        if not self._checkpoints.release(keeps_machines):
            return False
        if session is self._supervisor.current:  # A recovery has not chosen other machines.
            prepare()
        _log.info("skerry: the workers are starting again, so that ranks can move")
        self._supervisor.retrying(lambda: None)
        return True
