"""The agents below a lost one in the control tree, which become the driver's own children.

They are called as soon as their parent is suspected, so that a silent one costs no second deadline.
A call changes nothing until the driver speaks on it, once the parent has been given up.
"""

from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass

from skerry.cluster.failover import commands as do
from skerry.cluster.failover.events import DialFailed, Dialled
from skerry.cluster.messages import AgentInfo, AgentKey, Start
from skerry.cluster.tree import agents_below


@dataclass
class _Call:
    parent: AgentKey
    since: float
    outcome: Dialled | DialFailed | None = None


class Orphans:
    def __init__(
        self, start: Start, retired: Container[AgentKey], emit: Callable[[do.Command], None]
    ) -> None:
        self._start, self._retired, self._emit = start, retired, emit
        self._calls: dict[AgentKey, _Call] = {}
        self._is_given_up: dict[AgentKey, bool] = {}  # by each parent whose children are wanted

    @property
    def unanswered(self) -> dict[AgentKey, float]:
        """The agents that have yet to answer, and since when."""
        wanted = ((k, x) for k, x in self._calls.items() if x.parent in self._is_given_up)
        return {k: x.since for k, x in wanted if not isinstance(x.outcome, Dialled)}

    @property
    def are_awaited(self) -> bool:
        """Whether any agent has lost its parent, and has been neither adopted nor given up."""
        return any(self._is_given_up.get(x.parent) for x in self._calls.values())

    def call(self, now: float, parent: AgentInfo, is_given_up: bool) -> None:
        """Call the agents below this one, unless that has been done."""
        was_called = parent.key in self._is_given_up
        self._is_given_up[parent.key] = is_given_up
        if was_called or parent.generation:  # A replacement has nobody below it.
            return
        for agent in agents_below(parent.machine, self._start):
            if agent.key not in self._retired and agent.key not in self._calls:
                self._calls[agent.key] = _Call(parent.key, now)
                self._emit(do.Dial(agent))

    def leave(self, parent: AgentKey) -> None:
        """Hang up on the children of a suspect that is not to be replaced after all."""
        self._is_given_up.pop(parent, None)
        for key in [k for k, x in self._calls.items() if x.parent == parent and x.outcome]:
            self.forget(key)

    def forget(self, key: AgentKey) -> None:
        if self._calls.pop(key, None):
            self._emit(do.HangUp(key))

    def note(self, outcome: Dialled | DialFailed) -> None:
        call = self._calls.get(key := outcome.agent.key)
        if call and call.parent in self._is_given_up:
            call.outcome = outcome
        else:
            self._calls.pop(key, None)
            self._emit(do.HangUp(key))

    def take_due(self) -> Iterator[Dialled | DialFailed]:
        """Give the outcomes of the calls to agents whose parents have been given up."""
        for key, call in list(self._calls.items()):
            if call.outcome and self._is_given_up.get(call.parent):
                del self._calls[key]
                yield call.outcome
