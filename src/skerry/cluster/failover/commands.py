"""What the state machine asks for. The commands of one step are performed in order."""

from dataclasses import dataclass

from skerry.cluster.messages import AgentInfo, AgentKey, Done, Failed, Promote, Start, Work

# For the control tree.


@dataclass(frozen=True)
class Broadcast:
    message: object


@dataclass(frozen=True)
class Send:
    agent: AgentKey
    message: object


@dataclass(frozen=True)
class Dial:
    """Call an orphan, in the background. The outcome is `Dialled` or `DialFailed`."""

    agent: AgentInfo


@dataclass(frozen=True)
class HangUp:
    """Close the link to an agent, if there is one."""

    agent: AgentKey


@dataclass(frozen=True)
class AdoptOrphan:
    """Make an orphan the driver's own child. It may answer batches up to `finished` again."""

    agent: AgentInfo
    ranks: frozenset[int]  # its own, and all below it
    finished: int


@dataclass(frozen=True)
class AdoptShadow:
    """Make a replacement agent the driver's child, whose answers do not count, and start it."""

    agent: AgentInfo
    start: Start
    lost: tuple[AgentInfo, ...] = ()  # whose machines' disks it should ask last


@dataclass(frozen=True)
class Replay:
    """Send these agents some batches from the history. It may end in `ReplayFailed`."""

    agents: tuple[AgentInfo, ...]
    numbers: range
    borrows_through: int = -1  # the last batch for which they may use waiting workers' cores
    borrowers: tuple[AgentKey, ...] = ()  # all the agents that share those cores


@dataclass(frozen=True)
class Switch:
    """Count these replacement agents in place of the old one, and tell every worker so."""

    order: Promote
    agents: tuple[AgentKey, ...]
    blames_host: bool  # The old agent's computer is not to be used again, even after a restart.


@dataclass(frozen=True)
class Join:
    """A replacement agent has been sent every batch, so it gets new ones with all the others."""

    agent: AgentKey


# For the computers.


@dataclass(frozen=True)
class Launch:
    """Start agents for an old one's ranks and call them, in the background. The outcome is
    `Launched` or `LaunchFailed`."""

    old: AgentKey
    generation: int
    in_place: bool  # on the same computer
    doubted: tuple[AgentKey, ...]  # agents whose computers are to be used only as a last resort
    may_crowd: bool  # Busy machines may take the ranks, as they may for anything but a trial.


@dataclass(frozen=True)
class Dismiss:
    """End a replacement that has not been promoted, even if it is still being launched."""

    generation: int


@dataclass(frozen=True)
class Blame:
    """Start no more agents on this one's computer."""

    agent: AgentKey


@dataclass(frozen=True)
class StandBy:
    """Have the spares get ready for workers that each hold so many bytes."""

    nbytes: int


# For the history. Any of the first two may end in `HistoryLost`.


@dataclass(frozen=True)
class BeginHistory:
    prologue: Work | None


@dataclass(frozen=True)
class Record:
    message: Work | Done


@dataclass(frozen=True)
class DiscardHistory:
    pass


# For the session, and its user.


@dataclass(frozen=True)
class Investigate:
    """Some reports are unexplained. The answer is `Findings`."""


@dataclass(frozen=True)
class Fail:
    """End the session. Under `on_failure="recover"` every worker then restarts."""

    cause: Failed
    suspect: int | None  # a machine that the next session should do without


@dataclass(frozen=True)
class Abort:
    """End the session for a reason that is already known, and blame no machine."""

    reason: str


@dataclass(frozen=True)
class NoteFault:
    """The mesh has outlived a fault, which the policy of checkpoints should know."""


@dataclass(frozen=True)
class Count:
    """Add to `Mesh.recovery_counts`."""

    kind: str
    times: int = 1


@dataclass(frozen=True)
class Log:
    text: str
    is_warning: bool = False


ForTree = Broadcast | Send | Dial | HangUp | AdoptOrphan | AdoptShadow | Replay | Switch | Join
ForHosts = Launch | Dismiss | Blame | StandBy
ForHistory = BeginHistory | Record | DiscardHistory
ForSession = Investigate | Fail | Abort | NoteFault | Count | Log
Command = ForTree | ForHosts | ForHistory | ForSession
