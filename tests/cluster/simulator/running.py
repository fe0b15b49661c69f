"""Running one scenario to its end, and judging it."""

import contextlib
import logging
from typing import NamedTuple

from tests.cluster.simulator import faults, paths
from tests.cluster.simulator.scenarios import (
    ABOVE,
    ANY,
    BELOW,
    IN_TIME,
    NEWEST,
    RELIEVED,
    SHED,
    SPREAD,
    UNTOUCHED,
    Scenario,
    scenario_of,
)
from tests.cluster.simulator.scheduler import Thread
from tests.cluster.simulator.script import FINISHED, Script
from tests.cluster.simulator.world import World

_RELIEF = 45.0  # seconds, by which starved machines must have been replaced
_LONGEST = 2000.0  # simulated seconds


class Result(NamedTuple):
    scenario: Scenario
    violation: str | None
    outcome: str | None  # FINISHED, or the reason for a restart or an error
    digest: str
    paths: frozenset[str]
    promoted_at: list[float]  # simulated seconds
    recoveries: int
    log: list[str]


class Striker:
    """Does a scenario's faults, each at its time or on its cue."""

    def __init__(self, world):
        self._world, self._last, self._armed = world, 0, []
        self._faults = world.scenario.faults
        world.trace.watchers.append(self._hear)
        for index, fault in enumerate(self._faults):
            if not fault.cue:
                world.scheduler.after(fault.at, None, self._strike, index)

    def _hear(self, kind, _):
        for index in [k for k in self._armed if self._faults[k].cue == kind]:
            self._armed.remove(index)
            self._world.scheduler.after(self._faults[index].at, None, self._strike, index)

    def _strike(self, index):
        world, fault = self._world, self._faults[index]
        if world.checks.failed_at is None and (agent := self._victim(fault.victim)):
            world.trace.note(f"FAULT {fault.harm.__name__}: {agent.process.name}, {fault.seconds}")
            world.trace.reach(f"fault: {fault.harm.__name__}")
            if not world.scenario.promise:
                world.checks.note_fatal_fault()
            fault.harm(world, agent, fault.seconds)
            self._last = agent.info.machine
        if any(following.cue for following in self._faults[index + 1 : index + 2]):
            self._armed.append(index + 1)

    def _victim(self, which):
        world, fan_out = self._world, self._world.scenario.fan_out
        living = [x for x in world.agents.values() if not x.process.is_dead]
        if which in (ANY, NEWEST):
            return living and (living[-1] if which == NEWEST else world.random.choice(living))
        number = {ABOVE: self._last // fan_out - 1, BELOW: (self._last + 1) * fan_out}
        return world.agents.get((number.get(which, which), 0))


def run_seed(seed, machines=None, show=None):
    return run(scenario_of(seed, machines), seed, show)


def run(scenario, seed=0, show=None):
    """`show` is given each line of the trace."""
    world = World(scenario, seed, show)
    script, scheduler, checks = Script(world), world.scheduler, world.checks

    def poll():
        limit = checks.limit_for_ending() or _LONGEST
        if scheduler.now > limit:
            left = [x.process.name for x in checks.survivors()] + ["the script"] * (
                not script.outcome
            )
            scheduler.require(False, f"these have neither raised nor ended in time: {left}")
        scheduler.is_over = bool(script.outcome) and not checks.survivors()
        scheduler.after(0.5, None, poll)

    with _logging_to(world.trace), scheduler.as_the_clock():
        Striker(world)
        Thread(scheduler, world.driver, script.run).start()
        poll()
        scheduler.run()
        _judge(world, script.outcome)
        result = Result(
            *(scenario, scheduler.violation, script.outcome, world.trace.digest),
            *(paths.reached(world, script.outcome), checks.promoted_at),
            *(world.session.recoveries if world.session else 0, world.trace.log[:]),
        )
    return result


def _judge(world, outcome):
    require, promise = world.scheduler.require, world.scenario.promise
    require("could not follow" not in (outcome or ""), f"the driver crashed: {outcome}")
    is_kept = world.checks.has_shed if promise == SHED else outcome == FINISHED
    require(not promise or is_kept, f"'{promise}' was broken by: {outcome}")
    is_crowded = promise == SPREAD and world.checks.most_ranks > world.scenario.ranks_each
    require(not is_crowded, f"'{promise}' was broken")
    require(promise != UNTOUCHED or not world.checks.promoted_at, f"'{promise}' was broken")
    if promise == RELIEVED:
        starved = sum(x.harm is faults.starve for x in world.scenario.faults)
        in_time = [x for x in world.checks.promoted_at if x < _RELIEF]
        require(len(in_time) >= starved, f"'{promise}' was broken")
    is_late = any("has been silent for" in line for line in world.trace.log)
    require(promise != IN_TIME or not is_late, f"'{promise}' was broken")


@contextlib.contextmanager
def _logging_to(handler):
    log = logging.getLogger("skerry")
    before = log.level, log.propagate, log.handlers
    log.setLevel(logging.INFO)
    log.propagate, log.handlers = False, [handler]
    try:
        yield
    finally:
        log.setLevel(before[0])
        log.propagate, log.handlers = before[1:]
