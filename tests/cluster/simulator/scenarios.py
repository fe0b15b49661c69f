"""What a seed stands for: a cluster, a job, the faults, and what must come of them."""

import random
from collections.abc import Callable
from typing import NamedTuple

from tests.cluster.simulator import faults
from tests.cluster.simulator.faults import DEATHS, FOR_EVER, OTHERS, SILENCES
from tests.cluster.simulator.workers import AUDIT, EXCHANGE, FUNCTION, LOCAL, SAVE

DEADLINE = 15.0
# What a script may do, beside sending a batch.
WAIT, REST, CHECKPOINT, EPOCH, DROP_LOGS = "wait", "rest", "checkpoint", "epoch", "drop logs"
# Whom a fault strikes, if not a machine's first agent by its number.
ANY, NEWEST, ABOVE, BELOW = "any", "the newest", "above the last", "below the last"
# What must come of a run, beside the checks that every run has.
UNTOUCHED, NO_RESTART = "no worker is replaced", "no restart"
IN_TIME = "ranks move before their machine goes"
SPREAD = "no machine stays crowded"
SHED = "a slow machine sheds ranks"
RELIEVED = "every starved machine is replaced"
# Races are found by striking just as the driver does one of these.
CUES = "launch", "dial", "Promote", "Handover", "Cancel", "Work", "Start"


class Fault(NamedTuple):
    harm: Callable
    victim: int | str
    at: float  # seconds after the start, or after the cue
    seconds: float = FOR_EVER
    cue: str | None = None  # It counts only once the fault before this one has struck.


class Scenario(NamedTuple):
    machines: int
    faults: tuple[Fault, ...] = ()
    job: tuple = (EXCHANGE, EXCHANGE, LOCAL, WAIT) * 4
    spares: int = 0
    fan_out: int = 32
    ranks_each: int = 1
    room: int = 0  # for more ranks, on each machine
    fullness: float = 1.0  # the share of its limit that a worker has needed
    is_elastic: bool = False  # The script moves ranks where that would gain.
    recovers: bool = True
    functions_are_needed: bool = True
    promise: str | None = None


def _shape(rng, machines):
    """A small mesh gets a small fan-out, so that its tree is at least as deep as a large one's."""
    machines = machines or rng.choice([2, 3, 4, 5, 6, 8, 12])
    fan_out = 32 if machines > 64 else rng.choice([2, 2, 3, 4])
    return Scenario(machines, fan_out=fan_out, ranks_each=rng.choice([1, 1, 2]))


def _job(rng, extras=()):
    steps = [EXCHANGE] * 5 + [LOCAL, LOCAL, WAIT, WAIT, WAIT, *extras]
    return (*rng.choices(steps, k=rng.randint(8, 20)), EXCHANGE, WAIT)


def harmless(rng, shape):
    """Silences that are shorter than the deadline cost only time."""
    harms = rng.choices([*SILENCES, faults.cut_from_neighbour], k=rng.randint(0, 3))
    struck = [Fault(x, ANY, rng.uniform(2, 4), rng.uniform(0.1, 10)) for x in harms]
    struck = struck or [Fault(faults.pause_driver, ANY, rng.uniform(2, 4), rng.uniform(1, 60))]
    options = {"spares": rng.randint(0, 2), "recovers": rng.random() < 0.7, "promise": UNTOUCHED}
    return shape._replace(faults=tuple(struck), job=_job(rng, [FUNCTION]), **options)


def losses(rng, shape):
    """Any machines are lost, together or in turn, and there are spares for all."""
    count = rng.randint(1, min(4, shape.machines)) if shape.machines < 64 else shape.machines // 32
    first, spread = rng.uniform(4, 8), rng.choice([0, 0, 1, 20])
    harms = [*DEATHS, *DEATHS, *SILENCES]
    victims = rng.sample(range(shape.machines), count)
    struck = [
        Fault(rng.choice(_losing(harms, shape, k)), k, first + rng.uniform(0, spread))
        for k in victims
    ]
    options = {"spares": shape.machines * shape.ranks_each, "promise": NO_RESTART}
    return shape._replace(faults=tuple(struck), job=_job(rng), **options)


def _losing(harms, shape, machine):
    """A cut between neighbouring ranks is a network partition, which may restart everyone."""
    parent = machine // shape.fan_out - 1
    is_neighbour = parent >= 0 and (machine - parent) % shape.machines in (1, shape.machines - 1)
    return [x for x in harms if not (is_neighbour and x is faults.cut_from_parent)]


def relapses(rng, shape):
    """A lost machine's replacement is lost too, or the machine is sick. There are spares for
    all."""
    victim, at = rng.randrange(shape.machines), rng.uniform(4, 8)
    struck = [Fault(faults.sicken, victim, at)]
    if rng.random() < 0.7:
        harms = faults.destroy, faults.kill_agent, faults.pause_machine, faults.isolate
        cue, delay = rng.choice(["dial", "Start", "Promote", "Handover"]), rng.choice([0, 0.003, 2])
        second = Fault(rng.choice(harms), NEWEST, rng.uniform(0, delay), cue=cue)
        struck = [Fault(rng.choice(harms), victim, at), second]
    return shape._replace(faults=tuple(struck), job=_job(rng), spares=8, promise=NO_RESTART)


def notices(rng, shape):
    """Machines give notice, and something else may happen while their ranks move."""
    victims = rng.sample(range(shape.machines), rng.randint(1, 2))
    struck = [Fault(faults.give_notice, k, rng.uniform(2, 10), rng.uniform(1, 30)) for k in victims]
    if is_mixed := rng.random() < 0.5:
        harm = rng.choice([*DEATHS, *SILENCES, *OTHERS, faults.give_notice])
        struck.append(_on_cue(rng, harm, CUES)._replace(seconds=rng.uniform(1, 40)))
    job = _job(rng, [FUNCTION, REST] if is_mixed else []) * 2
    is_ample = all(x.seconds > 16 for x in struck)
    promise = None if is_mixed else IN_TIME if is_ample else NO_RESTART
    return shape._replace(faults=tuple(struck), job=job, spares=8, promise=promise)


def answered(rng, shape):
    """A machine is lost after it has answered a batch, for which a straggler is still awaited."""
    straggler, victim = rng.sample(range(shape.machines), 2)
    struck = (
        Fault(faults.pause_worker, straggler, 4, rng.uniform(2, 10)),
        Fault(rng.choice(DEATHS), victim, rng.uniform(4, 6)),
    )
    return shape._replace(faults=struck, job=(WAIT,) * 20, spares=4, promise=NO_RESTART)


def functions(rng, shape):
    """A machine is lost in a job that runs users' functions, and whose script is often away."""
    return shape._replace(
        faults=(Fault(rng.choice(DEATHS), ANY, rng.uniform(3, 12)),),
        job=(*rng.choices([FUNCTION, AUDIT, EXCHANGE], k=3), REST, FUNCTION, WAIT),
        spares=2,
        functions_are_needed=rng.random() < 0.7,
    )


def raising(rng, shape):
    """With on_failure="raise", the first fault is fatal, and others may follow."""
    at = rng.uniform(2, 4)
    struck = [Fault(rng.choice([*DEATHS, *SILENCES]), rng.randrange(shape.machines), at)]
    struck += [
        Fault(rng.choice([*DEATHS, *SILENCES]), ANY, at + rng.uniform(0, 3))
        for _ in range(rng.choice([0, 0, 1, 3]))
    ]
    return shape._replace(faults=tuple(struck), job=_job(rng, [REST]), recovers=False)


def slowness(rng, shape):
    """A machine turns slow, and something else may happen during its replacement's trial."""
    struck = [Fault(faults.slow_down, ANY, rng.uniform(0, 3))]
    if rng.random() < 0.6:
        harm = rng.choice([*DEATHS, faults.pause_machine, faults.cancel, faults.cancel])
        struck.append(_on_cue(rng, harm, ("launch", "Promote", "Handover")))
    job = (EXCHANGE, WAIT, EXCHANGE) * 6
    return shape._replace(faults=tuple(struck), job=job, spares=rng.randint(1, 3))


def starvation(rng, shape):
    """Several machines are starved at once. Then one more may be lost, with no spare left."""
    machines = max(8, shape.machines)
    victims, shape = rng.sample(range(machines), 4), shape._replace(machines=machines, ranks_each=1)
    struck = [Fault(faults.starve, k, rng.uniform(0, 3)) for k in victims[: rng.randint(2, 3)]]
    spares = len(struck)
    struck += [Fault(faults.destroy, victims[3], 70)] * (rng.random() < 0.5)
    job = (EXCHANGE, EXCHANGE, WAIT) * 30
    return shape._replace(faults=tuple(struck), job=job, spares=spares, promise=RELIEVED)


def late_starvation(rng, shape):
    """A machine is starved just before a long save, or only for a while."""
    turns, shape = rng.randint(45, 60), shape._replace(machines=max(3, shape.machines))
    seconds = rng.choice([rng.uniform(5, 10), *[FOR_EVER] * 4])
    harm, early = rng.choice([(faults.starve, 0), (faults.stint, 13)])
    struck = (Fault(harm, ANY, 1.3 * turns - early - rng.uniform(6, 14), seconds),)
    job = (*(EXCHANGE, WAIT) * turns, SAVE, WAIT, EXCHANGE, WAIT)
    return shape._replace(faults=struck, job=job, spares=2, promise=NO_RESTART)


def starvation_among_faults(rng, shape):
    """Anything may happen while several machines are on trial."""
    struck = [Fault(faults.starve, ANY, rng.uniform(0, 3), _seconds(rng)) for _ in range(3)]
    for _ in range(rng.randint(1, 2)):
        harm = rng.choice([*DEATHS, *SILENCES, *OTHERS, faults.give_notice])
        fault = _on_cue(rng, harm, ("launch", "Start", "Promote", "Handover"))
        is_notice = harm is faults.give_notice
        struck.append(fault._replace(seconds=rng.uniform(1, 40)) if is_notice else fault)
    job, machines = _job(rng, [FUNCTION, EPOCH, SAVE]) * 2, max(8, shape.machines)
    job = (EXCHANGE, WAIT) * 6 + job
    return shape._replace(
        machines=machines, faults=tuple(struck), job=job, spares=rng.randint(1, 8)
    )


def mixed(rng, shape):
    """Anything at all. A restart is allowed."""
    struck = []
    for _ in range(rng.randint(1, 5)):
        harm = rng.choice([*DEATHS, *DEATHS, *SILENCES, *OTHERS, *OTHERS])
        if struck and rng.random() < 0.6:
            struck.append(_on_cue(rng, harm, CUES))
        else:
            struck.append(Fault(harm, ANY, rng.uniform(0, 12), _seconds(rng)))
    extras = rng.sample([FUNCTION, FUNCTION, AUDIT, REST, CHECKPOINT, EPOCH, EPOCH, DROP_LOGS], 3)
    return shape._replace(
        faults=tuple(struck),
        job=_job(rng, extras),
        spares=rng.choice([0, 1, 2, 8, 8]),
        room=rng.choice([0, 0, 2]),
        functions_are_needed=rng.random() < 0.7,
    )


def comings(rng, shape):
    """With no spare, a machine is lost or leaves, and another comes. More may happen meanwhile."""
    harm, at = rng.choice([faults.destroy, faults.give_notice]), rng.uniform(4, 8)
    struck = [
        Fault(harm, rng.randrange(shape.machines), at, rng.uniform(5, 30)),
        Fault(faults.add_machine, ANY, at + rng.uniform(-2, 30)),
    ]
    if is_mixed := rng.random() < 0.6:
        harm = rng.choice([*DEATHS, *SILENCES, *OTHERS, faults.give_notice, faults.add_machine])
        struck.append(_on_cue(rng, harm, ("launch", "Start", "Promote", "Handover")))
    return shape._replace(
        faults=tuple(struck),
        job=(*_job(rng, [FUNCTION, REST] * is_mixed), *(EXCHANGE, EXCHANGE, WAIT) * 25),
        ranks_each=rng.choice([1, 2, 4]),
        fullness=rng.choice([0.3, 0.3, 0.7]) if is_mixed else 0.3,
        is_elastic=True,
        promise=None if is_mixed else SPREAD,
    )


def shedding(rng, shape):
    """A machine turns slow, and there is no spare."""
    struck = (Fault(faults.slow_down, ANY, rng.uniform(0, 3)),)
    job, options = (EXCHANGE, WAIT) * 20, {"fullness": 0.3, "is_elastic": True, "promise": SHED}
    return shape._replace(
        machines=max(3, shape.machines), ranks_each=4, faults=struck, job=job, **options
    )


def _on_cue(rng, harm, cues):
    victim, delay = rng.choice([ANY, ANY, NEWEST, ABOVE, BELOW]), rng.choice([0, 0.003, 1, 5])
    return Fault(harm, victim, rng.uniform(0, delay), _seconds(rng), rng.choice(cues))


def _seconds(rng):
    return rng.choice([rng.uniform(0.1, 14), rng.uniform(14, 20), rng.uniform(20, 50), FOR_EVER])


FAMILIES = (harmless, raising, slowness, *[losses] * 3, answered, functions, *[mixed] * 4)


# Negative seeds have these, so that the others stand for what they always did.
LATER_FAMILIES = relapses, notices
ELASTIC_FAMILIES, ELASTIC = (*[comings] * 7, shedding), 10**6  # Seeds from that one up have these.
STARVED_FAMILIES, STARVED = (starvation, late_starvation, starvation_among_faults), 2 * ELASTIC


def scenario_of(seed, machines=None):
    rng, families = random.Random(seed), LATER_FAMILIES if seed < 0 else FAMILIES
    families = ELASTIC_FAMILIES if seed >= ELASTIC else families
    families = STARVED_FAMILIES if seed >= STARVED else families
    return families[seed % len(families)](rng, _shape(rng, machines))
