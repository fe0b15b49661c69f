"""The states of the mesh, and of a machine that is being replaced. Each holds only its own data.

A machine's state has two axes: the *verdict* on its old agent, and its replacement's *progress*.
A healthy machine has no state at all.
"""

import enum
from dataclasses import dataclass, field

from skerry.cluster.failover.stragglers import Trial
from skerry.cluster.messages import AgentInfo, AgentKey, Failed, Handover, Promote

# The mesh.


@dataclass(frozen=True)
class Running:
    pass


@dataclass(frozen=True)
class CancelDeferred:
    """The workers are told once a planned replacement has caught up, since that could not tell
    where to stop."""

    since: float


@dataclass(frozen=True)
class Cancelling:
    """Nothing more is sent until the script resumes. The script keeps the deadline."""

    since: float
    entered: list[int] = field(default_factory=list)  # the agents' answers to the first `Cancel`


Mode = Running | CancelDeferred | Cancelling

# The verdict on the old agent.


@dataclass(frozen=True)
class Suspect:
    """It is silent, and has yet to reach its deadline."""


@dataclass(frozen=True)
class OnTrial:
    """It is a straggler, and is replaced only if its replacement proves faster."""

    trial: Trial


@dataclass(frozen=True)
class Leaving:
    """It has given notice, and is replaced once its replacement has caught up, or at the last.

    If the move is only for a better balance, it is called off instead when its time `ends`.
    """

    ends: float
    is_optional: bool = False


@dataclass
class GivenUp:
    cause: Failed
    since: float
    is_planned: bool = (
        False  # It is being replaced because it is slow or leaving. It has not failed.
    )
    is_move: bool = False  # It is planned, and only for a better balance. That is no recovery.
    is_sick: bool = False  # Its workers keep being killed, so its computer is to be left.
    attempt: int = 1  # It is higher if an earlier replacement of these ranks has been lost.
    is_told: bool = False  # The user has been warned.


Verdict = Suspect | OnTrial | Leaving | GivenUp

# The replacement's progress.


class Gate(enum.Enum):
    """Whether new workers may run users' code again."""

    SHUT = enum.auto()
    HELD = enum.auto()  # It is shut, and their next batch has such code.
    OPEN = enum.auto()


@dataclass
class Team:
    """The agents that share an old one's ranks, and how far they have got."""

    agents: tuple[AgentInfo, ...]
    since: float
    fed: int  # the last batch that they have been sent
    answered: dict[AgentKey, int]  # the last that each has finished
    gate: Gate = Gate.SHUT

    @property
    def keys(self) -> tuple[AgentKey, ...]:
        return tuple(self.answered)

    @property
    def finished(self) -> int:
        return min(self.answered.values(), default=self.fed)

    def lose(self, key: AgentKey) -> None:
        self.agents = tuple(x for x in self.agents if x.key != key)
        del self.answered[key]


@dataclass(frozen=True)
class Launching:
    pass


@dataclass
class Shadowing:
    """The team repeats the batches that every rank has finished. Nothing that it does is used."""

    team: Team


@dataclass
class Promoted:
    team: Team
    repeats: int  # the last batch that the old agent was sent
    since: float


@dataclass
class Fencing(Promoted):
    """Every worker is to stop taking messages from the old ones, and say what it has had."""

    order: Promote
    awaited: set[tuple[int, int]]  # ranks, with their generations
    handover: Handover


@dataclass
class CatchingUp(Promoted):
    """The team has its handover, and runs the unfinished batches too."""

    has_joined: bool = False  # It has been sent every batch, and gets new ones with the others.


Progress = Launching | Shadowing | Fencing | CatchingUp


@dataclass(eq=False)
class Replacement:
    """One agent's failover, until its team has caught up or has been dismissed."""

    old: AgentInfo
    generation: int
    since: float
    verdict: Verdict
    progress: Progress = field(default_factory=Launching)

    @property
    def cause(self) -> Failed | None:
        return self.verdict.cause if isinstance(self.verdict, GivenUp) else None

    @property
    def team(self) -> Team | None:
        return self.progress.team if isinstance(self.progress, Shadowing | Promoted) else None

    @property
    def agents(self) -> tuple[AgentInfo, ...]:
        return team.agents if (team := self.team) else ()

    @property
    def is_optional(self) -> bool:
        """Whether the old agent could carry on, so that this gives way to any other."""
        verdict = self.verdict
        return isinstance(verdict, OnTrial) or (
            isinstance(verdict, Leaving) and verdict.is_optional
        )

    @property
    def is_promoted(self) -> bool:
        return isinstance(self.progress, Promoted)

    @property
    def is_held(self) -> bool:
        return bool((team := self.team) and team.gate is Gate.HELD)
