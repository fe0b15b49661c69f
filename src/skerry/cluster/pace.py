"""Where a mesh's time has gone, and which machines the others have waited for."""

from collections.abc import Callable, Sequence
from statistics import median_low

from skerry.cluster.failover.stragglers import computed
from skerry.cluster.messages import AgentInfo, Reading

# Healthy machines differ by their clocks, and by what runs on a core's other hardware thread.
_SLOW = 1.5
_NOTICEABLE = 3.0  # seconds
_MOST_NAMED = 5


_ACTIVITIES: dict[str, Callable[[Reading], float]] = {
    "computed": computed,
    "waited": lambda reading: reading.waited,
    "loaded": lambda reading: reading.read,
    "saved": lambda reading: reading.wrote,
}


def slow_machines(agents: Sequence[AgentInfo], readings: Sequence[Reading]) -> str | None:
    """Those that have computed for far longer than the median one, whether because they are slower
    or because their shards are larger."""
    by_rank = {reading.rank: computed(reading) for reading in readings}
    seconds = {
        agent.name or str(agent.machine): max(by_rank.get(rank, 0.0) for rank in agent.workers)
        for agent in agents
    }
    usual = median_low(seconds.values())
    slow = [name for name in seconds if seconds[name] > max(_SLOW * usual, usual + _NOTICEABLE)]
    if not slow:
        return None
    slow.sort(key=seconds.__getitem__, reverse=True)
    named = ", ".join(f"{name} ({seconds[name]:.0f} s)" for name in slow[:_MOST_NAMED])
    rest = f" and {len(slow) - _MOST_NAMED} more" if len(slow) > _MOST_NAMED else ""
    return f"machine {named}{rest} computed for far longer than the median machine's {usual:.0f} s"


def summary(readings: Sequence[Reading]) -> str:
    spans = []
    for activity, measure in _ACTIVITIES.items():
        seconds = list(map(measure, readings))
        spans.append(f"{activity} for {median_low(seconds):.0f} s (at most {max(seconds):.0f})")
    return f"the median rank {', '.join(spans)}"
