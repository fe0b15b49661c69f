"""What a session needs of whatever starts its agents."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from functools import cached_property

from skerry.cluster.failover.balance import Balance
from skerry.cluster.failover.deaths import Deaths
from skerry.cluster.hosts import Hosts, Move
from skerry.cluster.messages import AgentInfo, Failed
from skerry.errors import MeshError

Homes = Callable[[str], Collection[int]]  # the ranks whose chunks are on a machine of that name


class FalseStart(MeshError):
    """A worker, a machine or the head was lost before the mesh was ready. It can be tried again."""


class MemoryPlan:
    """The part of the driver's `Ledger` that says where ranks fit."""

    room = math.inf  # bytes for each worker of the most crowded machine. Any thread may set it.

    @property
    def high_water(self) -> int:
        """The bytes that a worker has needed so far, and must have wherever it is moved."""
        return 0

    @property
    def is_overfull(self) -> bool:
        """Whether a batch needs more than crowded machines have. It was planned before they were
        crowded, or could not have run with less."""
        return False


class Launcher:
    """The defaults are for machines that no engine hands out, and that nobody else wants."""

    lease = math.inf  # seconds for which a suspended driver may keep machines that are wanted
    memory_needed = 0  # by each worker so far, which a recovery should not go below
    preload: tuple[str, ...] = ()  # see `AgentSettings`
    memory_per_worker = 0  # known once started
    instruction_set: str | None = None
    ends = math.inf  # when the engine will take the machines back, by the monotonic clock
    can_renew = False  # the driver will outlive that, and can ask again
    is_elastic = False  # It looks for the cores that it lacks, so that ranks can move there.
    recovers_unasked = False  # it is started again after a failure that the user has not heard of
    is_futile = False  # if the time ran out now, the next job would get no further than this one
    partition_ends: tuple[
        str, ...
    ] = ()  # the machines at both ends of each cut that has ended a session
    # A start calls this at least once a second, and is ended by whatever it raises.
    poll: Callable[[], object] = bool
    end_last_session: Callable[[], object] = bool  # Each session calls it, and then sets its own.
    # These are for replacements. The mesh sets the last two.
    hosts = Hosts([])  # of the last start
    ledger = MemoryPlan()
    disk_of: Callable[[int | str], str | None] = staticmethod(lambda machine: None)

    @cached_property
    def counts(self) -> Counter[str]:
        """How often each path of recovery has been taken; see `Mesh.recovery_counts`."""
        return Counter()

    @cached_property
    def deaths(self) -> Deaths:
        return Deaths()

    @cached_property
    def balance(self) -> Balance:
        return Balance()

    def start(self, secret: bytes, deadline: float) -> Sequence[AgentInfo]:
        """Get every agent running, or raise `MeshError`. Agents are numbered from 0, in order."""
        raise NotImplementedError

    def stop(self) -> None:
        """End every agent that is left. It must not hang, and may be called twice."""

    def close(self) -> None:
        """There will be no recovery, so give back any machines that were kept for one."""

    def others_are_queueing(self) -> bool:
        """Whether another mesh is waiting for these machines. It must return at once."""
        return False

    def was_evicted(self) -> bool:
        """Whether the workers were ended for others' sake, while the driver was suspended."""
        return False

    def trouble(self) -> str | None:
        """Asked every tick: why the mesh cannot go on, if whatever supervises it has been lost."""
        return None

    def diagnose(self) -> Failed | None:
        """Asked once, as the mesh fails: whether its engine ended it, as at a time limit."""
        return None

    def note_failure(self, suspect: int | None) -> None:
        """The next start is a recovery, which should do without the machine that is suspected."""

    def probe(self) -> None:
        """Time the machines while their workers are idle, and tell `balance` their speeds."""

    def prepare(self, move: Move) -> None:
        """Have the next start make this move."""

    def want(self, cores: int) -> int:
        """Ask for so many cores from now on, and return how many were asked for until now."""
        raise NotImplementedError

    def could_have_more(self) -> bool:
        """Whether a new allocation would have more of the cores that are wanted."""
        raise NotImplementedError

    def prefer(self, homes: Homes) -> bool:
        """Position the ranks by these from the next start on. Returns whether that would gain
        much."""
        return False
