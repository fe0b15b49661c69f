"""Finding a machine that keeps the others waiting, and whether its replacement would be faster."""

from collections.abc import Sequence
from statistics import median_low

from skerry.cluster.failover.epoch import Epoch
from skerry.cluster.messages import AgentInfo, AgentKey, Reading

_WORTH_A_TRIAL = 5.0  # seconds that a machine has cost the others, at least
_FASTER = 1.3  # times, by which a machine must lag, and its replacement beat it
_FETCHING = 4  # A load takes so many times longer from other machines' disks.
_WARIER = 3  # times, after each trial, since a large shard looks just like a slow machine


def computed(reading: Reading) -> float:
    return max(0.0, reading.busy - reading.read - reading.wrote)


class Stragglers:
    """Finds a machine that has cost the others more than it costs them to serve a replacement."""

    def __init__(self) -> None:
        self._before: dict[AgentKey, float] = {}  # the seconds that each had computed for
        self._excess: dict[AgentKey, float] = {}
        self._wariness = 1

    def forget(self) -> None:
        self._before, self._excess = {}, {}

    def find(self, agents: Sequence[AgentInfo], readings: Sequence[Reading]) -> AgentInfo | None:
        """Return the machine that is worth a trial, if any is. Call this every tick."""
        by_rank = {reading.rank: computed(reading) for reading in readings}
        if len(by_rank) < sum(len(agent.workers) for agent in agents):
            return None
        now = {agent.key: max(by_rank.get(x, 0.0) for x in agent.workers) for agent in agents}
        spent = {key: now[key] - self._before.get(key, now[key]) for key in now}
        allowed, self._before = _FASTER * max(0.0, median_low(spent.values())), now
        self._excess = {k: max(0.0, self._excess.get(k, 0) + x - allowed) for k, x in spent.items()}
        slowest = max(agents, key=lambda agent: self._excess[agent.key])
        *_, second, most = sorted([0.0, *self._excess.values()])
        # Its replacement has a whole load to make up. So it is tried early if no other is as slow.
        loads = 1 if most > 2 * second else _FETCHING
        cost = max(_WORTH_A_TRIAL, loads * median_low(reading.read for reading in readings))
        if most < self._wariness * cost:
            return None
        self._wariness *= _WARIER
        return slowest


class Trial:
    """Whether a straggler's replacement is quicker than the mesh, at the batches after `first`."""

    def __init__(self, now: float, epoch: Epoch) -> None:
        self.first, self._epoch = epoch.finished, epoch
        self._finished, self._is_busy, self._seconds, self._noted = -1, False, 0.0, now
        self._give_up = now + 30 + _FETCHING * epoch.seconds_after(now, 0)

    def note(self, now: float, finished: int, sent: int) -> None:
        """Note the last batches that the replacement has finished, and been sent."""
        self._seconds += (now - self._noted) * self._is_busy
        self._noted, self._finished, self._is_busy = now, finished, self.first <= finished < sent

    def has_won(self, now: float) -> bool:
        """Whether it is faster, and has gained more than the others would now wait for it."""
        if self._finished <= self.first:
            return False
        behind = self._epoch.seconds_after(now, self._finished)
        theirs = self._epoch.seconds_after(now, self.first) - behind
        gain = theirs - self._seconds
        return theirs > _FASTER * self._seconds and gain > max(behind, _WORTH_A_TRIAL / 4)

    def has_failed(self, now: float) -> bool:
        return now > self._give_up
