"""Placing successors in an allocation: on its spares, or else beside workers that leave room."""

import contextlib
from collections import Counter
from collections.abc import Callable, Sequence

from skerry.cluster import numerics
from skerry.cluster.hosts import Hosts
from skerry.cluster.messages import AgentInfo, AgentKey, AgentSettings, Failed
from skerry.cluster.remote.allocation import hang_up
from skerry.cluster.remote.ballast import BLOCK
from skerry.cluster.remote.protocol import Expect, Offer
from skerry.errors import MeshError
from skerry.net.channel import Channel
from skerry.net.wire import frame

# Machines that share a lost one's ranks. Each loads, repeats and saves only its part of them, so a
# loss costs less the more there are: see journal/successors.md.
MOST_SHARERS = 8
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
        memory_limit: Gives the bytes that each worker may take.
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
        memory_limit: Callable[[], int],
        idle: Sequence[Channel] = (),
    ) -> None:
        super().__init__([settings for settings, _, _ in placed])
        self._offers, self._blamed, self._call, self._start = offers, blamed, call, start
        self._sample, self._memory_limit = sample, memory_limit
        self._homes = {settings.key: offer for settings, offer, _ in placed}
        self._links = {settings.key: link for settings, _, link in placed}  # of those that run
        self._retired: set[str] = set()  # machines that have lost their ranks to others
        self._working, self._idle = working, idle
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

    def start(
        self, old: AgentKey, generation: int, in_place: bool, doubted: Sequence[AgentKey] = ()
    ) -> list[AgentInfo]:
        """A machine that fails to start them is blamed, so the next attempt does without it."""
        while True:
            blamed = len(self._blamed)
            try:
                return super().start(old, generation, in_place, doubted)
            except MeshError:
                if len(self._blamed) == blamed:
                    raise

    def promote(self, old: AgentKey, new: Sequence[AgentKey], is_suspect: bool) -> None:
        with self._lock:
            if (home := self._homes[old]) not in [self._homes[key] for key in new]:
                (self._blamed if is_suspect else self._retired).add(home.id)
            self._working |= {key[0]: self._homes[key] for key in new}
            self.dismiss(old)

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

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            for agent in list(self._links):
                self.dismiss(agent)

    def _computer(self, agent: AgentKey) -> tuple[str, int]:
        return self._homes[agent].id, self._homes[agent].cores

    def _place(
        self, old: AgentSettings, generation: int, in_place: bool, doubted: Sequence[AgentKey]
    ) -> list[AgentSettings]:
        if in_place and (home := self._homes[old.key]).id not in self._blamed:
            self.dismiss(old.key)
            placed = [(old._replace(generation=generation), home)]
        else:
            shares = self._share_out(old, {self._homes[key].id for key in doubted})
            split = self._split(old, generation, [count for _, count, _ in shares])
            each = (old.memory or 0) // len(old.ranks)
            placed = [(_moved(own, x, each, n), x) for own, (x, _, n) in zip(split, shares)]
        for settings, offer in placed:
            self._homes[settings.key], self._links[settings.key] = offer, None
        return [settings for settings, _ in placed]

    def _share_out(self, old: AgentSettings, doubted: set[str]) -> list[tuple[Offer, int, int]]:
        """Each rank goes where a core has the fewest. Gives each machine, with how many it takes
        and how many it then has."""
        ranks, taken = Counter[str](), Counter[str]()
        for key in self._links:
            ranks[self._homes[key].id] += len(self._settings[key].ranks)
        unfit = {*self._blamed, *self._retired, self._homes[old.key].id}
        offers, needed = [x for x in self._offers() if x.id not in unfit], self._memory_limit()
        # No allowance is made beside other workers, which count on all of their share.
        room = {x.id: x.memory if ranks[x.id] else x.memory / _NEARLY for x in offers}
        for _ in old.ranks:
            roomy = [x for x in offers if room[x.id] >= needed * (ranks[x.id] + 1)]
            if len(taken) >= MOST_SHARERS:
                roomy = [x for x in roomy if x.id in taken] or roomy
            if not roomy:
                raise MeshError("no machine has room for its ranks")
            best = min(roomy, key=lambda x: (x.id in doubted, ranks[x.id] / x.cores, -x.speed))
            ranks[best.id] += 1
            taken[best.id] += 1
        return [(x, taken[x.id], ranks[x.id]) for x in offers if x.id in taken]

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
