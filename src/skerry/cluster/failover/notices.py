"""Machines that have given notice, as a spot machine does shortly before it is taken away.
An agent that the script wants moved is treated alike, but its notice is *optional*, and may lapse.

A replacement repeats its whole epoch while the job goes on, so it would seldom catch up with a long
one in time. The script is therefore asked to checkpoint and begin another epoch first.
"""

from collections.abc import Callable, Iterable, Set
from dataclasses import dataclass

from skerry.cluster.failover.epoch import Epoch
from skerry.cluster.failover.states import Leaving
from skerry.cluster.messages import AgentKey

_SHORT = 3.0  # seconds of work, in an epoch that is not worth a checkpoint


@dataclass
class _Notice:
    verdict: Leaving
    waits_until: float | None  # for a new epoch, which has half of the notice


class Notices:
    def __init__(self) -> None:
        self._by_agent: dict[AgentKey, _Notice] = {}

    def note(
        self,
        now: float,
        leaving: Iterable[tuple[AgentKey, float]],
        epoch: Epoch | None,
        is_optional: bool = False,
    ) -> None:
        """Note the agents that are leaving, and the seconds that each has left."""
        for key, left in leaving:
            if not (known := self._by_agent.get(key)) or known.verdict.is_optional:
                is_fit = epoch and epoch.is_whole and not epoch.users_batches
                will_do = epoch and is_fit and epoch.seconds_after(now, 0) <= _SHORT
                waits_until = None if will_do else now + left / 2
                self._by_agent[key] = _Notice(Leaving(now + left, is_optional), waits_until)

    def drop_optional(self, is_over: Callable[[AgentKey, Leaving], bool]) -> None:
        kept = self._by_agent.items()
        self._by_agent = {
            k: x for k, x in kept if not (x.verdict.is_optional and is_over(k, x.verdict))
        }

    def are_pending(self, retired: Set[AgentKey]) -> bool:
        return not self._by_agent.keys() <= retired

    def note_epoch(self) -> None:
        """Note that a new epoch has begun."""
        for notice in self._by_agent.values():
            notice.waits_until = None

    def time_for_an_epoch(self, now: float) -> float:
        """Return the seconds for which a new epoch is still waited for, or 0 if none is."""
        waits = (x.waits_until - now for x in self._by_agent.values() if x.waits_until)
        return min((x for x in waits if x > 0), default=0.0)

    def due(self, now: float) -> dict[AgentKey, Leaving]:
        """Return the verdicts on the agents whose replacements should be at work."""
        return {k: x.verdict for k, x in self._by_agent.items() if (x.waits_until or now) <= now}
