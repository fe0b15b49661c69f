"""Placing replacements in an allocation: on its spares, or else beside workers that leave room."""

import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from statistics import fmean

from skerry.cluster import numerics
from skerry.cluster.failover.balance import MOST_SHARERS, Balance, Machine, assign, highest_load
from skerry.cluster.failover.stragglers import computed
from skerry.cluster.hosts import Hosts, Move
from skerry.cluster.launcher import MemoryPlan
from skerry.cluster.messages import AgentInfo, AgentKey, AgentSettings, Failed, Reading
from skerry.cluster.remote.allocation import hang_up
from skerry.cluster.remote.ballast import BLOCK
from skerry.cluster.remote.protocol import Expect, Offer
from skerry.errors import MeshError
from skerry.net.channel import Channel
from skerry.net.wire import frame

_NO_ROOM = "no machine has room for its ranks"
_TOO_FEW = "the other machines have fewer than min_cores"
_NEARLY = 0.95  # Like machines differ a little in their memory.


class Spares(Hosts):
    """
    Args:
        placed: Each agent's machine, and the link to its pilot, with which the agent ends.
        offers: Gives the machines that the allocation has now.
        working: The launcher's machines by their numbers, which this keeps up to date.
        blamed: Its set of machines to do without, which this adds to.
        call: Makes a link to a pilot.
        start: Has a pilot start an agent.
        sample: What every agent's arithmetic must give.
        ledger: Has the bytes that a worker needs, and is told how many it may have.
        balance: Has the machines' speeds, and is told how the workers get on.
        idle: Links to the spares' pilots, with which their reserves end.
    """

    def __init__(
        self,
        placed: Sequence[tuple[AgentSettings, Offer, Channel | None]],
        offers: Callable[[], Sequence[Offer]],
        working: dict[int, Offer],
        blamed: set[str],
        call: Callable[[Offer], Channel],
        start: Callable[[Channel, AgentSettings], AgentInfo | Failed],
        sample: dict[str, str],
        ledger: MemoryPlan,
        balance: Balance,
        idle: Sequence[Channel] = (),
    ) -> None:
        super().__init__([settings for settings, _, _ in placed])
        self._offers, self._blamed, self._call, self._start = offers, blamed, call, start
        self._sample, self._ledger, self._balance = sample, ledger, balance
        self._homes = {settings.key: offer for settings, offer, _ in placed}
        self._links = {settings.key: link for settings, _, link in placed}  # of those that run
        self._retired: set[str] = set()  # machines that have lost their ranks to others
        self._working, self._idle = working, idle
        self._first = {offer.id for _, offer, _ in placed}
        self._watched: Sequence[AgentInfo] = ()
        ledger.room = math.inf
        balance.forget()
        self._expected: int | None = None  # bytes, as the spares were last told

    def stand_by(self, nbytes: int) -> None:
        ranks, sharers = len(self._settings[0, 0].ranks), min(len(self._idle), MOST_SHARERS)
        nbytes *= -(-ranks // max(1, sharers))
        if self._expected is None:
            self._expected = 0
            self._tell_idle(self._for_a_reserve)
        elif nbytes > self._expected + BLOCK:
            self._expected = nbytes
            self._tell_idle(Expect(nbytes))

    def _tell_idle(self, message: AgentSettings | Expect) -> None:
        with self._lock:  # The launcher hangs up on them once this is closed.
            for link in () if self._is_closed else self._idle:
                with contextlib.suppress(OSError):
                    link.send(frame(message))

    def watch(self, agents: Sequence[AgentInfo], readings: Sequence[Reading], tries: bool) -> None:
        by_rank = {x.rank: computed(x) for x in readings}
        seconds = defaultdict[str, list[float]](list)
        with self._lock:
            if agents is not self._watched or not agents:
                self._watched = agents
                self._balance.forget()
            elif len(by_rank) == sum(len(agent.workers) for agent in agents):
                for agent in agents:
                    seconds[self._homes[agent.key].id] += (by_rank[x] for x in agent.workers)
                if seconds.keys() == self._ranks().keys():
                    judges, needed = not (tries and self.has_spare()), self._ledger.high_water
                    means = {key: fmean(x) for key, x in seconds.items()}
                    self._balance.watch(self.machines(), needed, means, judges)

    def machines(self) -> dict[str, Machine]:
        """Return those that have ranks or could, by id, with the quickest at their probes first."""
        with self._lock:
            ranks, unfit = self._ranks(), self._blamed | self._retired
            offers = {x.id: x for x in self._offers() if x.id not in unfit}
            offers |= {x.id: x for x in map(self._homes.__getitem__, self._links)}
        speeds = self._balance.speeds
        return {
            x.id: Machine(
                x.cores, self._memory(x), ranks[x.id], speeds.get(x.id, 1.0), x.id in unfit
            )
            for x in sorted(offers.values(), key=lambda x: -x.speed)
        }

    def cores(self) -> int:
        return sum(x.cores for x in self.machines().values() if x.ranks)

    def better_assignment(self) -> Move | None:
        with self._lock:
            machines = self.machines()
            if not (counts := self._balance.wanted(machines, self._ledger.high_water)[0]):
                return None
            excess = {key: x.ranks - counts[key] for key, x in machines.items()}
            is_held, agents = not any(counts.get(key) for key in self._balance.on_offer), []
            # Messages within an agent are not logged, so only a whole one can be replaced.
            for key in reversed(self._links):
                if (size := len(self._settings[key].ranks)) <= excess[home := self._homes[key].id]:
                    excess[home] -= size
                    agents.append(key)
            is_enough = is_held and max(excess.values()) <= 0
            return Move(counts, tuple(agents) * is_enough, is_held)

    def start(
        self,
        old: AgentKey,
        generation: int,
        in_place: bool,
        doubted: Sequence[AgentKey] = (),
        may_crowd: bool = True,
    ) -> list[AgentInfo]:
        """A machine that fails to start them is blamed, so the next attempt does without it.
        One that has been retired, as for being slow, is better than none."""
        while True:
            blamed = len(self._blamed)
            try:
                return super().start(old, generation, in_place, doubted, may_crowd)
            except MeshError as error:
                is_short = str(error).startswith((_NO_ROOM, _TOO_FEW))
                with self._lock:
                    if may_crowd and is_short and self._retired - self._blamed:
                        self._retired.clear()
                    elif len(self._blamed) == blamed:
                        raise

    def promote(self, old: AgentKey, new: Sequence[AgentKey], is_suspect: bool) -> None:
        with self._lock:
            self.dismiss(old)
            home = self._homes[old]
            if is_suspect and home not in [self._homes[key] for key in new]:
                self._blamed.add(home.id)
            elif not self._ranks()[home.id]:
                self._retired.add(home.id)
            self._working |= {key[0]: self._homes[key] for key in new}

    def has_spare(self) -> bool:
        with self._lock:
            taken = {*self._blamed, *self._retired, *(x.id for x in self._working.values())}
            return any(x.id not in taken for x in self._offers())

    def blame(self, agent: AgentKey) -> None:
        with self._lock:
            self._blamed.add(self._homes[agent].id)

    def dismiss(self, agent: AgentKey) -> None:
        with self._lock:
            if link := self._links.pop(agent, None):
                hang_up(link)
            self._note_room()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            for agent in list(self._links):
                self.dismiss(agent)

    def _computer(self, agent: AgentKey) -> tuple[str, int]:
        return self._homes[agent].id, self._homes[agent].cores

    def _ranks(self) -> Counter[str]:
        ranks = Counter[str]()
        for key in self._links:
            ranks[self._homes[key].id] += len(self._settings[key].ranks)
        return ranks

    def _memory(self, offer: Offer) -> float:
        """No allowance is made beside the first workers, which count on all of their share."""
        return offer.memory if offer.id in self._first else offer.memory / _NEARLY

    def _note_room(self) -> None:
        """Hold the driver's plans to what the most crowded machine has for each of its ranks."""
        if not self._is_closed:
            ranks, homes = self._ranks(), map(self._homes.__getitem__, self._links)
            self._ledger.room = min(
                (self._memory(x) / ranks[x.id] for x in homes), default=math.inf
            )

    def _place(
        self,
        old: AgentSettings,
        generation: int,
        in_place: bool,
        doubted: Sequence[AgentKey],
        may_crowd: bool,
    ) -> list[AgentSettings]:
        if in_place and (home := self._homes[old.key]).id not in self._blamed:
            self.dismiss(old.key)
            placed = [(old._replace(generation=generation), home)]
        else:
            shares = self._share_out(old, {self._homes[key].id for key in doubted}, may_crowd)
            split = self._split(old, generation, [count for _, count, _ in shares])
            each = (old.memory or 0) // len(old.ranks)
            placed = [(_moved(own, x, each, n), x) for own, (x, _, n) in zip(split, shares)]
        for settings, offer in placed:
            self._homes[settings.key], self._links[settings.key] = offer, None
            self._settings[settings.key] = settings
        self._note_room()
        if self._ledger.is_overfull:  # A larger batch has left since `high_water` was read.
            for settings, _ in placed:
                self.dismiss(settings.key)
            raise MeshError(_NO_ROOM)
        return [settings for settings, _ in placed]

    def _share_out(
        self, old: AgentSettings, doubted: set[str], may_crowd: bool
    ) -> list[tuple[Offer, int, int]]:
        """Return each machine that takes some ranks, with how many, and how many it then has."""
        unfit, everyone = {*self._blamed, *self._retired, self._homes[old.key].id}, self.machines()
        offers = {x.id: x for x in self._offers() if x.id not in unfit and x.id in everyone}
        machines = {
            key: x._replace(is_doubted=key in doubted)
            for key, x in everyone.items()
            if key in offers
        }
        if sum(x.cores for x in machines.values()) < (least := self._balance.min_cores):
            raise MeshError(f"{_TOO_FEW}={least}")
        if not (counts := assign(machines, self._ledger.high_water, len(old.ranks))):
            raise MeshError(_NO_ROOM)
        counts = {key: counts[key] for key in offers if counts[key] > machines[key].ranks}
        if not may_crowd and highest_load(machines, counts) > self._balance.tolerated:
            raise MeshError("no machine has idle cores for its ranks")
        return [(offers[key], n - machines[key].ranks, n) for key, n in counts.items()]

    def _launch(self, settings: AgentSettings) -> AgentInfo:
        offer = self._homes[settings.key]
        try:
            link = self._call(offer)
        except (OSError, ValueError) as error:
            raise self._failure(settings, f"did not answer: {error}") from None
        with self._lock:
            if settings.key not in self._links:
                link.close()
                raise MeshError("it is no longer wanted")
            self._links[settings.key] = link
        if isinstance(agent := self._start(link, settings), Failed):
            raise self._failure(settings, f"failed to start: {agent.reason}")
        if numerics.difference(self._sample, agent.sample):
            raise self._failure(settings, "gives other bits than the mesh's")
        return agent

    def _failure(self, settings: AgentSettings, what: str) -> MeshError:
        if settings.key in self._links:  # Otherwise it was we who hung up.
            self._blamed.add(self._homes[settings.key].id)
        return MeshError(f"{settings.label} {what}")


def _moved(settings: AgentSettings, offer: Offer, each: int, crowd: int) -> AgentSettings:
    """`each` is a worker's memory, and `crowd` how many the machine has in all."""
    return settings._replace(
        interface=offer.place[0],
        name=offer.name,
        ports=offer.ports,
        memory=min(offer.memory, each * len(settings.ranks)),
        cores=offer.cores // crowd,
    )
