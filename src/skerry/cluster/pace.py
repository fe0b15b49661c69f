"""Where a mesh's time has gone, and which machines the others have waited for."""

from collections.abc import Callable, Sequence
from statistics import median_low

from skerry.cluster.messages import AgentInfo, AgentKey, Reading
from skerry.system import watchdog

# Healthy machines differ by their clocks, and by what runs on a core's other hardware thread.
_SLOW = 1.5
_NOTICEABLE = 3.0  # seconds
_MOST_NAMED = 5
_WORTH_A_TRIAL = 5.0  # seconds that a machine has cost the others, at least
_FASTER = 1.3  # times, by which a machine must lag, and its successor beat it
_FETCHING = 4  # A load takes so many times longer from other machines' disks.
_WARIER = 3  # times, after each trial, since a large shard looks just like a slow machine


def _computed(reading: Reading) -> float:
    return max(0.0, reading.busy - reading.read - reading.wrote)


_ACTIVITIES: dict[str, Callable[[Reading], float]] = {
    "computed": _computed,
    "waited": lambda reading: reading.waited,
    "loaded": lambda reading: reading.read,
    "saved": lambda reading: reading.wrote,
}


def slow_machines(agents: Sequence[AgentInfo], readings: Sequence[Reading]) -> str | None:
    """Those that have computed for far longer than the median one, whether because they are slower
    or because their shards are larger."""
    by_rank = {reading.rank: _computed(reading) for reading in readings}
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


class Laggards:
    """Finds a machine that has cost the others more than it costs them to serve a successor."""

    def __init__(self) -> None:
        self._before: dict[AgentKey, float] = {}  # the seconds that each had computed for
        self._excess: dict[AgentKey, float] = {}
        self._wariness = 1

    def forget(self) -> None:
        self._before, self._excess = {}, {}

    def look(self, agents: Sequence[AgentInfo], readings: Sequence[Reading]) -> AgentInfo | None:
        """Called every tick."""
        by_rank = {reading.rank: _computed(reading) for reading in readings}
        if len(by_rank) < sum(len(agent.workers) for agent in agents):
            return None
        now = {agent.key: max(by_rank.get(x, 0.0) for x in agent.workers) for agent in agents}
        spent = {key: now[key] - self._before.get(key, now[key]) for key in now}
        allowed, self._before = _FASTER * max(0.0, median_low(spent.values())), now
        self._excess = {k: max(0.0, self._excess.get(k, 0) + x - allowed) for k, x in spent.items()}
        slowest = max(agents, key=lambda agent: self._excess[agent.key])
        *_, second, most = sorted([0.0, *self._excess.values()])
        # Its successor has a whole load to make up. So it is tried early if no other is as slow.
        loads = 1 if most > 2 * second else _FETCHING
        cost = max(_WORTH_A_TRIAL, loads * median_low(reading.read for reading in readings))
        if most < self._wariness * cost:
            return None
        self._wariness *= _WARIER
        return slowest


class Trial:
    """Whether a slow machine's successor is quicker than the mesh, at the batches after `first`.

    `seconds_after` gives the time that the mesh has taken since a batch ended.
    """

    def __init__(self, first: int, seconds_after: Callable[[int], float]) -> None:
        self.first, self._seconds_after = first, seconds_after
        self._finished, self._is_busy, self._seconds = -1, False, 0.0
        self._noted = watchdog.now()
        self._give_up = self._noted + 30 + _FETCHING * seconds_after(0)

    def note(self, finished: int, sent: int) -> None:
        """The last batches that the successor has finished, and been sent."""
        now = watchdog.now()
        self._seconds += (now - self._noted) * self._is_busy
        self._noted, self._finished, self._is_busy = now, finished, self.first <= finished < sent

    @property
    def has_won(self) -> bool:
        """It must also have gained more than the others would now have to wait for it."""
        if self._finished <= self.first:
            return False
        behind = self._seconds_after(self._finished)
        theirs = self._seconds_after(self.first) - behind
        gain = theirs - self._seconds
        return theirs > _FASTER * self._seconds and gain > max(behind, _WORTH_A_TRIAL / 4)

    @property
    def has_failed(self) -> bool:
        return watchdog.now() > self._give_up


def summary(readings: Sequence[Reading]) -> str:
    spans = []
    for activity, measure in _ACTIVITIES.items():
        seconds = list(map(measure, readings))
        spans.append(f"{activity} for {median_low(seconds):.0f} s (at most {max(seconds):.0f})")
    return f"the median rank {', '.join(spans)}"
