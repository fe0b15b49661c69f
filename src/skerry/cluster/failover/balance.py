"""How many ranks each machine should have, and when it is worth moving them.

A mesh keeps its shape, so no choice here changes a bit. It goes at the pace of the machine with the
highest *load*, which is its ranks for each core of the usual speed.
"""

import heapq
import math
from collections.abc import Mapping
from statistics import median_high
from typing import NamedTuple

# Machines that share a lost one's ranks. Each loads, repeats and saves only its part of them, so a
# loss costs less the more there are: see journal/successors.md.
MOST_SHARERS = 8
_SLOW = 1.5  # times the usual seconds. Healthy machines differ by less.
_LEAST_GAIN = 1.1  # times the pace, for ranks to be moved
_WINDOW, _BRIEF = 1.0, 0.01  # seconds of computing: the least that is judged, and as good as none
_EXACT = 1 + 1e-9


class Machine(NamedTuple):
    cores: int
    memory: float  # bytes for all its ranks
    ranks: int = 0  # that it has now
    speed: float = 1.0  # as a share of the usual
    is_doubted: bool = False  # It gets more ranks only if no other has room.

    def load(self, ranks: int) -> float:
        return ranks / (self.cores * self.speed)


Machines = Mapping[str, Machine]
_Bid = tuple[bool, float, int, str]  # a machine's doubt, load with one more rank, place and key


def assign(
    machines: Machines, needed: float, homeless: int = 0, tolerated: float = math.inf
) -> dict[str, int] | None:
    """Return each machine's wanted number of ranks, or None if they lack the memory.

    The `homeless` ranks get places. Others move only from a machine whose load is above both
    `tolerated` and the least that the mesh could have. Each rank takes `needed` bytes. Of machines
    that are equally good, the earlier is chosen.
    """
    kept = {key: x.ranks for key, x in machines.items()}
    total = homeless + sum(kept.values())
    if highest_load(machines, kept) > tolerated * _EXACT:
        best = _filled(machines, dict.fromkeys(machines, 0), total, needed, math.inf)
        bound = max(tolerated, highest_load(machines, best or kept)) * _EXACT
        kept = {key: min(x.ranks, int(bound / x.load(1))) for key, x in machines.items()}
        return _filled(machines, kept, total - sum(kept.values()), needed, math.inf)
    return _filled(machines, kept, homeless, needed, MOST_SHARERS)


def highest_load(machines: Machines, counts: Mapping[str, int]) -> float:
    return max((machines[key].load(count) for key, count in counts.items()), default=0.0)


def _filled(
    machines: Machines, counts: dict[str, int], more: int, needed: float, sharers: float
) -> dict[str, int] | None:
    """Add each rank where the load is then lowest. Beyond `sharers` machines, another is used only
    if those are full."""

    def offer(heap: list[_Bid], place: int, key: str) -> None:
        if (x := machines[key]).memory >= needed * (counts[key] + 1):
            heapq.heappush(heap, (x.is_doubted, x.load(counts[key] + 1), place, key))

    fresh, used, taken = list[_Bid](), list[_Bid](), 0
    for place, key in enumerate(machines if more else ()):
        offer(fresh, place, key)
    for _ in range(more):
        is_fresh = bool(fresh) and (not used or (taken < sharers and fresh[0] < used[0]))
        if not (is_fresh or used):
            return None
        *_, place, key = heapq.heappop(fresh if is_fresh else used)
        counts[key], taken = counts[key] + 1, taken + is_fresh
        offer(used, place, key)
    return counts


class Balance:
    """Counts the seconds that a better assignment would have saved. It outlasts a session.

    A machine whose shards are large looks just like a slow one. So a speed that has been observed
    is acted on only once a probe of the idle machine has confirmed it.
    """

    def __init__(self) -> None:
        self.tolerated = math.inf  # the load on the cores that were asked for
        self.min_cores = 0
        self.on_offer: Machines = {}  # idle cores, which only a new allocation could have
        self.speeds: dict[str, float] = {}  # of the machines that have proved slow
        self.waste = 0.0
        self._observed: dict[str, float] = {}
        self._before: Mapping[str, float] = {}

    @property
    def has_doubts(self) -> bool:
        """Whether any speed that has been observed awaits a probe."""
        return any(x != self.speeds.get(key, 1.0) for key, x in self._observed.items())

    def forget(self) -> None:
        """Begin the count again, as the ranks have moved or could not."""
        self.waste, self._observed, self._before = 0.0, {}, {}

    def watch(
        self, machines: Machines, needed: float, computed: Mapping[str, float], judges: bool
    ) -> None:
        """Note the seconds for which each machine's mean rank has `computed` so far. Unless it
        `judges` them, the machines' speeds stand."""
        self._before = self._before if self._before.keys() == computed.keys() else computed
        spent = {key: seconds - self._before[key] for key, seconds in computed.items()}
        if (longest := max(spent.values(), default=0.0)) < _WINDOW:
            return
        rates = {
            k: machines[k].ranks / machines[k].cores / max(x, _BRIEF) for k, x in spent.items()
        }
        self._observed = _relative(rates) if judges else {}
        seen = {k: x._replace(speed=self._observed.get(k, x.speed)) for k, x in machines.items()}
        wanted, gain = self.wanted(seen, needed)
        self.waste = longest * (1 - 1 / gain)
        if (
            not wanted
        ):  # Otherwise the window grows, since the others compute only part of the time.
            self._before = computed

    def confirm(self, probes: Mapping[str, float]) -> None:
        """Take a machine to be slow if it is so both at its work and in its probe."""
        speeds = {k: max(x, self._observed.get(k, 0.0)) for k, x in _relative(probes).items()}
        is_known = self._observed.keys() | self.speeds.keys()
        self.speeds = {k: x for k, x in (self.speeds | speeds).items() if x < 1 and k in is_known}

    def wanted(self, machines: Machines, needed: float) -> tuple[dict[str, int], float]:
        """Return a better assignment, if there is one, and how many times faster it would be."""
        now = highest_load(machines, {key: x.ranks for key, x in machines.items()})
        enlarged = dict(machines)
        for key, more in self.on_offer.items():
            x = machines.get(key, Machine(0, 0))
            enlarged[key] = x._replace(cores=x.cores + more.cores, memory=x.memory + more.memory)
        best, lowest = dict[str, int](), now
        for choice in machines, enlarged:
            counts = assign(choice, needed, tolerated=self.tolerated)
            if counts and _LEAST_GAIN * (load := highest_load(choice, counts)) < lowest:
                best, lowest = counts, load
        return best, now / lowest if best else 1.0


def _relative(rates: Mapping[str, float]) -> dict[str, float]:
    """Return each rate as a share of the median, or as 1 unless it is clearly lower."""
    usual = median_high(rates.values()) if rates else 0.0
    return {key: x / usual if _SLOW * x < usual else 1.0 for key, x in rates.items()}
