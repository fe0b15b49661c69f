"""What the state machine is told. An event carries every fact that its step needs."""

from collections.abc import Sequence, Set
from dataclasses import dataclass

from skerry.cluster.messages import (
    AgentInfo,
    AgentKey,
    Done,
    Entered,
    Failed,
    Fenced,
    Heartbeat,
    Overdue,
    Reading,
    Work,
)

# From the session's listener.


@dataclass(frozen=True)
class Started:
    """The first agents are running."""


@dataclass(frozen=True)
class Tick:
    """A tick has passed. `news` sums up the agents' latest heartbeats."""

    elapsed: float
    news: Heartbeat
    at_risk: float  # the seconds of work that a restart would repeat


@dataclass(frozen=True)
class Turn:
    """Everything that has arrived has been passed on, so it is time to act on it."""

    at_risk: float
    # The calls to users' code that a restart would make again. It is given only while a promoted
    # replacement is held, and the script is waiting for the workers.
    needed_calls: Set[int] | None = None


@dataclass(frozen=True)
class Replayed:
    """A replacement agent has finished this batch."""

    agent: AgentKey
    number: int


# From the script.


@dataclass(frozen=True)
class Submitted:
    batch: bytes
    payloads: list[tuple[frozenset[int], bytes]]
    calls: Sequence[int]  # that it makes to users' code


@dataclass(frozen=True)
class EpochBegun:
    """From now on a replacement would run this prologue, in place of all that has been sent."""

    prologue: Work


@dataclass(frozen=True)
class LogsDropped:
    """The script needs the room that the message logs take."""


@dataclass(frozen=True)
class MoveAsked:
    """These agents' ranks would be better off on other machines, within so many seconds."""

    agents: tuple[AgentKey, ...]
    seconds: float


@dataclass(frozen=True)
class CancelAsked:
    """The script abandons all that it has sent."""


@dataclass(frozen=True)
class Resumed:
    """The script has settled a cancellation."""


@dataclass(frozen=True)
class Closed:
    """The session has ended."""


# The outcomes of commands.


@dataclass(frozen=True)
class Launched:
    """A replacement's agents are running, and have answered the driver's call."""

    generation: int
    agents: tuple[AgentInfo, ...]


@dataclass(frozen=True)
class LaunchFailed:
    generation: int
    why: str
    unreachable: AgentKey | None = None  # an agent that was started, and could not be called


@dataclass(frozen=True)
class Dialled:
    """An orphan has answered the driver's call."""

    agent: AgentInfo


@dataclass(frozen=True)
class DialFailed:
    agent: AgentInfo
    why: str


@dataclass(frozen=True)
class HistoryLost:
    """The driver could not keep a batch."""


@dataclass(frozen=True)
class ReplayFailed:
    """The driver could not read back a batch that this agent lacks."""

    agent: AgentInfo
    why: str


@dataclass(frozen=True)
class Findings:
    """The answer to `Investigate`, if the workers were not ended for another mesh's sake."""

    readings: Sequence[Reading]
    silent: Failed | None  # an agent that has been silent for over half of the deadline
    has_spare: bool  # Some machine stands idle.


Outcome = Launched | LaunchFailed | Dialled | DialFailed  # Other threads post these.
Message = Done | Failed | Fenced | Entered | Overdue  # These come up the control tree.
Request = Submitted | EpochBegun | LogsDropped | MoveAsked | CancelAsked | Resumed | Closed
Answer = HistoryLost | ReplayFailed | Findings
Event = Started | Tick | Turn | Replayed | Message | Request | Outcome | Answer
