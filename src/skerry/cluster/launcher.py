"""What a session needs of whatever starts its agents."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from functools import cached_property

from skerry.cluster.failover.deaths import Deaths
from skerry.cluster.hosts import Hosts
from skerry.cluster.messages import AgentInfo, Failed
from skerry.errors import MeshError

Homes = Callable[[str], Collection[int]]  # the ranks whose chunks are on a machine of that name


class FalseStart(MeshError):
    """A worker, a machine or the head was lost before the mesh was ready. It can be tried again."""


class Launcher:
    """The defaults are for machines that no engine hands out, and that nobody else wants."""

    lease = math.inf  # seconds for which a suspended driver may keep machines that are wanted
    memory_needed = 0  # by each worker so far, which a recovery should not go below
    preload: tuple[str, ...] = ()  # see `AgentSettings`
    memory_per_worker = 0  # known once started
    instruction_set: str | None = None
    ends = math.inf  # when the engine will take the machines back, by the monotonic clock
    can_renew = False  # the driver will outlive that, and can ask again
    recovers_unasked = False  # it is started again after a failure that the user has not heard of
    is_futile = False  # if the time ran out now, the next job would get no further than this one
    cut_ends: tuple[str, ...] = ()  # the machines at both ends of each cut that has ended a session
    # A start calls this at least once a second, and is ended by whatever it raises.
    look: Callable[[], object] = bool
    end_last_session: Callable[[], object] = bool  # Each session calls it, and then sets its own.
    # These are for successors. The mesh sets the last two.
    hosts = Hosts([])  # of the last start
    memory_limit = 0  # of each worker
    disk_of: Callable[[int | str], str | None] = staticmethod(lambda machine: None)

    @cached_property
    def counts(self) -> Counter[str]:
        """How often each path of recovery has been taken; see `Mesh.recovery_counts`."""
        return Counter()

    @cached_property
    def deaths(self) -> Deaths:
        return Deaths()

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

    def prefer(self, homes: Homes) -> bool:
        """Seat the ranks by these from the next start on. Returns whether that would gain much."""
        return False
