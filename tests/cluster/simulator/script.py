"""The user's script, with as much of the supervisor as uses a session. A restart ends the run."""

import contextlib

from skerry.cluster.launcher import FalseStart
from skerry.cluster.messages import Start
from skerry.cluster.session import Session
from skerry.driver.recovery.supervisor import GRACE
from skerry.errors import Cancelled, MeshError
from tests.cluster.simulator import checks
from tests.cluster.simulator.scenarios import CHECKPOINT, DEADLINE, DROP_LOGS, EPOCH, REST, WAIT
from tests.cluster.simulator.workers import FUNCTION, LOCAL, PROLOGUE

FINISHED, MOVES = "finished", "the workers restart, so that ranks can move"
_COST = 3.0  # seconds of a move
_REST = 20.0  # seconds for which the script does something else


class _Blind(contextlib.nullcontext):
    def __enter__(self):
        return self

    def show(self, *_): ...


class Script:
    def __init__(self, world):
        self._world, self._scenario, self._calls = world, world.scenario, set()
        self._tried = None
        self.outcome = None  # FINISHED, or why it is not

    def run(self):
        world, scenario = self._world, self._scenario
        start = Start((world.ranks,), fan_out=scenario.fan_out, awaits_links=scenario.recovers)
        try:
            session = Session(
                start, world.cluster, DEADLINE, str, _Blind, world.runtime(world.driver)
            )
        except FalseStart as error:
            world.trace.reach("a false start")
            world.checks.failed_at, self.outcome = world.scheduler.now, str(error)
            return
        world.session = self._session = session
        if scenario.functions_are_needed:
            session.coordinator.needed_calls = lambda: self._calls
        try:
            for step in scenario.job:
                self._do(step)
            self._outlast_faults()
            outcome = FINISHED
        except MeshError as error:
            outcome = str(error)
        session.close()
        self.outcome = outcome

    def _do(self, step):
        world, session = self._world, self._session
        if session.time_to_checkpoint and step != EPOCH:
            world.trace.reach("a notice brings a checkpoint")
            self._do(EPOCH)
        if world.cluster.balance.waste > _COST and session.failover.is_settled:
            self._move()
        try:
            if step == WAIT:
                self._wait()
            elif step == REST:
                world.comes_true(lambda: session.failure, _REST)
            elif step in (CHECKPOINT, EPOCH):
                self._wait()
                session.note_secured()
                if step == EPOCH and session.keeps_logs:
                    session.begin_epoch(PROLOGUE, ())
            elif step == DROP_LOGS:
                session.drop_logs()
            else:
                session.wait_for_room()
                session.last_calls = [session.sent] if step == FUNCTION else ()
                self._calls.update(session.last_calls)
                session.submit(step)
        except Cancelled:
            self._settle()

    def _move(self):
        """As `Mover` does."""
        cluster, session = self._world.cluster, self._session
        cluster.probe()
        move = cluster.hosts.better_assignment()
        cluster.balance.forget()
        if move and move.agents and self._tried is not session.agents:
            self._tried = session.agents
            session.move(move.agents, 30)
        elif move:
            self._world.checks.move(move)
            session.dismiss()
            raise MeshError(MOVES)

    def _wait(self):
        """Send a short batch, and check the replies to it."""
        self._session.submit(LOCAL)
        number, replies = self._session.sent, self._session.wait()
        self._world.checks.replies(number, replies)

    def _settle(self):
        if (inventories := self._session.inventories(GRACE)) is None:
            self._session.dismiss()
            raise MeshError("the workers did not leave cancelled work in time")
        self._world.checks.replies(self._session.sent, inventories)
        self._world.trace.reach("a cancellation is settled")
        self._session.resume()

    def _outlast_faults(self):
        """Stay idle until every replacement has ended, since no batch then shows up a stall."""

        def under_way():
            return {*checks.states(session).values()} - {"on trial", "held"}

        world, session = self._world, self._session
        while world.checks.fatal_at is not None and not (
            self._scenario.recovers or session.failure
        ):
            self._do(REST)
        while under_way() and not session.failure:
            world.scheduler.sleep(1)
        self._do(WAIT)
        threads = [x for x in world.scheduler.threads if x.process is world.driver]
        if len(threads) == 2 and not checks.states(session):  # No launch is under way.
            world.scheduler.sleep(1.1)  # for the session to hear of the last one
            if not (checks.states(session) or session.failure):
                world.checks.at_rest(session)
