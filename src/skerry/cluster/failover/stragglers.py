"""Finding the machines that keep the others waiting, and whether a replacement would be faster."""

import math
from collections import Counter
from collections.abc import Container, Sequence
from statistics import median_low

from skerry.cluster.failover.epoch import Epoch
from skerry.cluster.messages import AgentInfo, AgentKey, Reading
from skerry.cluster.tree import BEAT
from skerry.worker.context import State

_WORTH_A_TRIAL = 5.0  # seconds that a machine has cost the others, at least
_FASTER = 1.3  # times, by which a machine must lag, and its replacement beat it
_FETCHING = 4  # A load takes so many times longer from other machines' disks.
_WARIER = 3  # times, after each trial, since a large shard looks just like a slow machine
_STARVED = 0.25  # the share of its processor time that a machine may lose to its host
_RECENT = 20.0  # seconds, over which that is weighed
_HEAD_START = 0.4  # of the usual cost, at which a machine that is known to be starved is tried
_TO_REPEAT = 0.04  # or this share of the seconds that its replacement would have to make up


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


class Starvation:
    """Finds the virtual machines from which their hosts have lately taken far more than is usual.

    No large shard looks like that, so they can be tried early, and several at once.
    """

    def __init__(self) -> None:
        self._busy: dict[AgentKey, float] = {}  # recent seconds
        self._stolen: dict[AgentKey, float] = {}  # and those of them that the host took
        self._excess: dict[AgentKey, float] = {}
        self._trials, self._noted = Counter[AgentKey](), math.inf

    def note(self, now: float, agents: Sequence[AgentInfo], readings: Sequence[Reading]) -> None:
        """Call this every tick."""
        elapsed, self._noted = min(max(0.0, now - self._noted), 2 * BEAT), now
        by_rank, kept = {x.rank: x for x in readings}, math.exp(-elapsed / _RECENT)
        busy, stolen = dict[AgentKey, float](), dict[AgentKey, float]()
        for agent in agents:
            own = [by_rank[x] for x in agent.workers if x in by_rank]
            seconds = elapsed * max((x.busy_now for x in own), default=0.0)
            taken = seconds * max((x.stolen for x in own), default=0.0)
            busy[agent.key] = kept * self._busy.get(agent.key, 0.0) + seconds
            stolen[agent.key] = kept * self._stolen.get(agent.key, 0.0) + taken
        usual = median_low([stolen[k] / x for k, x in busy.items() if x] or [0.0])
        allowed = max(_STARVED, 1 - (1 - usual) / _FASTER)
        self._excess = {k: stolen[k] - allowed * x for k, x in busy.items()}
        self._busy, self._stolen = busy, stolen

    def find(self, seconds_to_repeat: float, on_trial: Container[AgentKey]) -> AgentKey | None:
        """Return the worst machine that is worth a trial, if any is."""
        cost = max(_HEAD_START * _WORTH_A_TRIAL, _TO_REPEAT * seconds_to_repeat)
        due = (k for k, x in self._excess.items() if x >= cost * _WARIER ** self._trials[k])
        worst = max(
            (k for k in due if k not in on_trial), key=self._excess.__getitem__, default=None
        )
        self._trials.update([worst] if worst else ())
        return worst

    def has_passed(self, key: AgentKey) -> bool:
        return self._excess.get(key, 0.0) <= 0


class LongSave:
    """The running batch, if it is one. A replacement would have to begin it again, and meanwhile
    takes its peers' links. So as a rule it would finish after the machine that it replaced."""

    def __init__(self) -> None:
        self._batch, self._before = -1, 0.0
        self._usual = self._seconds = 0.0  # that the median rank has saved for, and the last
        self._filed = 0  # bytes, by the median rank
        self._readings: Sequence[Reading] = ()

    @property
    def is_running(self) -> bool:
        return self._usual > _WORTH_A_TRIAL

    def note(self, now: float, epoch: Epoch | None, readings: Sequence[Reading]) -> None:
        """Call this every tick."""
        wrote = median_low([x.wrote for x in readings] or [self._before])
        if not epoch or self._batch != epoch.finished:
            self._batch, self._before = epoch.finished if epoch else -1, wrote
            self._filed = 0
        current = [x.filed for x in readings if x.batch == self._batch + 1]
        if 2 * len(current) > len(readings):  # The others have not begun it, or have gone on.
            self._filed = max(self._filed, median_low(current))
        self._usual, self._readings = wrote - self._before, readings
        self._seconds = epoch.seconds_after(now, epoch.finished) if epoch else 0.0

    def is_left_behind(self, agent: AgentInfo) -> bool:
        """Whether it needs far longer to catch up with the median rank than that one has taken."""
        own = (x for x in self._readings if x.rank in agent.workers and x.state == State.WORKING)
        filed = [x.filed for x in own if x.batch == self._batch + 1]
        return any(self._seconds * (self._filed - x) > _FASTER * self._usual * x for x in filed)


class Trial:
    """Whether a straggler's replacement is quicker than the mesh, at the batches after `first`."""

    def __init__(self, now: float, epoch: Epoch, is_for_starvation: bool = False) -> None:
        self.is_for_starvation = is_for_starvation
        self.wins_once_level = False  # The old machine has been left behind in a long save.
        self.first, self._epoch = epoch.finished, epoch
        self._finished, self._is_busy, self._seconds, self._noted = -1, False, 0.0, now
        self._give_up = now + 30 + _FETCHING * epoch.seconds_after(now, 0)

    def note(self, now: float, finished: int, sent: int) -> None:
        """Note the last batches that the replacement has finished, and been sent."""
        self._seconds += (now - self._noted) * self._is_busy
        self._noted, self._finished, self._is_busy = now, finished, self.first <= finished < sent

    def has_won(self, now: float) -> bool:
        """Whether it is faster, and has gained more than the others would now wait for it."""
        if self.wins_once_level:
            return self._finished >= self._epoch.finished
        if self._finished <= self.first:
            return False
        behind = self._epoch.seconds_after(now, self._finished)
        theirs = self._epoch.seconds_after(now, self.first) - behind
        gain = theirs - self._seconds
        return theirs > _FASTER * self._seconds and gain > max(behind, _WORTH_A_TRIAL / 4)

    def has_failed(self, now: float) -> bool:
        return now > self._give_up
