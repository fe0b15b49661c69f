"""The paths that the seeds must reach between them, so that no check passes for want of a case."""

from tests.cluster.simulator.faults import DEATHS, OTHERS, SILENCES, give_notice, sicken

# These are noted by the simulator's own parts, as they happen.
_SEEN = (
    *(f"fault: {harm.__name__}" for harm in (*DEATHS, *SILENCES, *OTHERS, give_notice, sicken)),
    *(f"a replacement is {x}" for x in ("launching", "launching after a loss", "shadowing")),
    *(f"a replacement is {x}" for x in ("on trial", "fencing", "catching up", "held")),
    *(f"a replacement starts {x}" for x in ("in place", "on a spare", "beside others")),
    "successors share a machine's ranks",
    "a replacement borrows cores",
    "a pilot does not answer",
    "a launch fails",
    "a call is refused",
    "a call is not answered",
    "a worker abandons a batch",
    "a cancellation is settled",
    "a false start",
    "a notice brings a checkpoint",
    "fault: add_machine",
    "fault: starve",
    "a machine is left behind in a save",
    "the limit is lowered",
)
# These are keys of `Mesh.recovery_counts`.
_COUNTED = (
    "successors",
    "reserves",
    "false alarms",
    "failed successors",
    "further successors",
    "slow machines",
    "sick machines",
    "notices",
    "crowded machines",
    "moves",
    "baselines",
    "logs lost",
)
# These are words of the library's log, or of its error.
_SAID = (
    "no machine has room for its ranks",
    "work has been cancelled, or a log was not kept",
    "a function was being audited, or a log has been lost",
    "whose result is no longer needed",
    "a restart would be sooner",
    "workers that are still starting",
    "below a lost one, could not be reached",
    "no machine has idle cores for its ranks",
    "the workers restart, so that ranks can move",
    "is starved by its host",
    "has been silent for",
    "has been stopped for",
    "was lost",
    "the link is back",
    "and has not come back",
    "did not leave cancelled work in time",
)
ALL = frozenset((*_SEEN, *_COUNTED, *_SAID))


def reached(world, outcome):
    said = "\n".join([*world.trace.log, outcome or ""])
    counted = (kind for kind in _COUNTED if world.cluster.counts[kind])
    return frozenset((*world.trace.paths, *counted, *(x for x in _SAID if x in said)))
