"""What the driver, the agents and the workers say to one another."""

from collections.abc import Sequence
from typing import NamedTuple

from skerry.net.connections import Address
from skerry.net.logged import Choice
from skerry.net.message_log import Tally
from skerry.net.transport import Endpoint
from skerry.shipping.current_folder import OpenFolder
from skerry.worker.repeating import Note

DRIVER = -1  # its place in the control tree; an agent's is its machine's number

AgentKey = tuple[int, int]  # its machine's number, and its generation


def link_name(place: int) -> str:
    """The name in the TLS certificate of the driver or an agent."""
    return "driver" if place == DRIVER else f"agent {place}"


class AgentSettings(NamedTuple):
    """Given to an agent over a link on which no other user can read the secret.

    One that is given no ranks is a *reserve*. It makes its imports, and waits for other settings.
    """

    machine: int
    ranks: tuple[int, ...]
    interface: str  # the address to listen on
    secret: bytes
    deadline: float
    path: tuple[str, ...]  # where workers look for the user's modules
    name: str = ""  # stays the same from one cluster to the next; a stand-in machine has none
    ports: range | None = None  # to listen on; by default, any
    instruction_set: str | None = None  # if set, the agent gives a sample of its arithmetic
    preload: tuple[str, ...] = ()  # modules to import once, before the workers are forked
    memory: int | None = None  # bytes for all its workers, on a machine that others may share
    cores: int = 0  # that each of its workers has to itself, or 0 if they share some
    is_alone: bool = False  # the only agent, and the driver's own child, so no link needs TLS
    hash_seed: int = 0  # the same for every agent, so that a set of strings has one order
    source: str = ""  # the driver's `numerics.SOURCE`, which the agent's must equal
    open_folders: tuple[OpenFolder, ...] = ()  # on `path`
    ballast: int = 0  # bytes that its machine may touch while the mesh starts
    generation: int = 0  # see `Endpoint`

    @property
    def key(self) -> AgentKey:
        return self.machine, self.generation

    @property
    def label(self) -> str:
        return f"machine {self.name or self.machine}"


class AgentInfo(NamedTuple):
    """An agent's answer to its settings, unless that is `Failed`."""

    machine: int
    pid: int
    address: Address
    workers: dict[int, Endpoint]
    name: str
    sample: dict[str, str]  # see `numerics.sample`
    generation: int = 0
    was_reserve: bool = False

    @property
    def key(self) -> AgentKey:
        return self.machine, self.generation


class Notice(NamedTuple):
    """From a node to its pilots, and from those to their agents: this machine is about to go."""

    seconds: float


class Start(NamedTuple):
    mesh: tuple[int, ...]
    agents: tuple[AgentInfo, ...] = ()
    fan_out: int = 0  # agents directly below the driver, and below each agent
    transport: str = "tcp"
    encrypt: bool = True  # array bytes between machines
    spill: str | None = None  # a folder, or empty for the default
    awaits_links: bool = False  # see `failover.partitions`
    setup: bytes = b""  # the snapshot of a function that each worker runs first
    added_setups: tuple[bytes, ...] = ()  # those that the mesh has been given since it opened
    keeps_logs: bool = False  # see `failover.replacements`
    # These are for a replacement.
    disk: str | None = None  # see `Worker.disk`
    lost_disks: tuple[str, ...] = ()
    number: int = 0  # the batch that its start-up counts as, so that the next is its first


class Work(NamedTuple):
    """With an empty `batch` it ends a cancellation, and each rank replies with its inventory."""

    number: int
    batch: bytes  # pickled, like the payloads: a worker runs its driver's code in any case
    payloads: list[tuple[frozenset[int], bytes]]  # each for some ranks only
    epoch: int = 0  # see `Epoch`. In epoch 0, nothing is logged
    notes: dict[int, Note] | None = None  # by rank, if every rank has finished it already
    cores: int = 0  # that each worker may borrow for it, since the others are waiting

    def for_ranks(self, ranks: frozenset[int]) -> "Work":
        payloads = [(own & ranks, data) for own, data in self.payloads]
        notes = self.notes and {rank: self.notes[rank] for rank in ranks & self.notes.keys()}
        return self._replace(payloads=[x for x in payloads if x[0]], notes=notes)


class Done(NamedTuple):
    """Every rank below the sender has finished this batch. Batch 0 is start-up."""

    number: int
    replies: dict[int, bytes]  # by rank, as `net.values` encodes them. Only the driver reads them
    notes: dict[int, Note] = {}  # noqa: RUF012  By rank, but for those that are blank.


class Promote(NamedTuple):
    """These workers have taken an agent's ranks. It also overtakes the work that is under way."""

    old: AgentKey
    workers: dict[int, Endpoint]


class Fenced(NamedTuple):
    """Each worker's answer to that: all that it will ever have had from the old workers."""

    promoted: int  # the new workers' generation
    rank: int
    generation: int
    tallies: dict[int, Tally]  # by the sender's rank
    choices: list[Choice]


class Handover(NamedTuple):
    """All those answers, for the new workers."""

    tallies: list[tuple[int, int, Tally]]  # each with its sender and its receiver
    choices: list[Choice]


class Cancel(NamedTuple):
    """It overtakes the work that it cancels, as agents write it on their workers' boards.

    It is sent twice: to find the last collective that any rank has entered, and to say which it is.
    """

    through: int  # this batch, and all before it
    limit: int = -1


class Entered(NamedTuple):
    """Each agent's answer to the first `Cancel`."""

    sequence: int  # of the last collective that one of its workers has entered


class Reading(NamedTuple):
    """One worker as its agent last saw it, for people and for `deadlocks`."""

    rank: int
    state: int
    stopped: bool
    site: int
    peer: int  # whom it waits for
    position: float  # the batches that it has finished, and a share of the next
    batch: int
    filed: int  # bytes that this batch has saved or loaded
    memory: int  # the process's resident bytes
    busy: float  # seconds, so far
    waited: float
    received: int  # array bytes, so far
    busy_now: float  # shares of the last tick
    waiting_now: float
    busy_lately: float  # and of the last few
    receiving: float  # bytes a second
    turns: int = 0  # under MPI, how often it has answered pings and looked for answers
    callee: int = 0  # who owes an answer to its oldest ping
    call: int = 0  # that ping's number, if there is one
    read: float = 0.0  # seconds of `busy` that went on loading
    wrote: float = 0.0  # and on saving
    cut: int = -1  # a rank that it has failed to reach for the whole deadline
    doubted: int = -1  # and one that it has failed to reach for a moment
    stolen: float = 0.0  # the share of its machine's processor time that the host took, last tick


class Heartbeat(NamedTuple):
    """Sent by an agent every tick: up the tree, and to the agents below as a sign of life."""

    progress: bool  # some rank below it is computing, or has got further
    readings: tuple[Reading, ...] = ()
    quiet: tuple[AgentKey, ...] = ()  # agents below it that have missed some heartbeats
    leaving: tuple[tuple[AgentKey, float], ...] = ()  # those that have had a `Notice`, as it is now

    @classmethod
    def of(cls, heartbeats: Sequence["Heartbeat"]) -> "Heartbeat":
        readings = tuple(reading for beat in heartbeats for reading in beat.readings)
        quiet = tuple(key for beat in heartbeats for key in beat.quiet)
        leaving = tuple(notice for beat in heartbeats for notice in beat.leaving)
        return cls(any(beat.progress for beat in heartbeats), readings, quiet, leaving)


class Failed(NamedTuple):
    reason: str
    site: int = 0
    secondhand: bool = False  # a broken link, say, whose cause someone else may know
    lasting: bool = False  # see `MeshError.lasting`
    suspect: int | None = None  # a machine that the next generation should do without
    ends: tuple[int, ...] = ()  # if links failed: the machine that says so, then the far ends
    about: AgentKey | None = None  # the agent whose replacement would mend it
    was_killed: bool = False  # a worker has had SIGKILL, as from a kernel that is short of memory


class Overdue(NamedTuple):
    """A rank has timed out in a `local_map`, as it would if a link were cut. The driver passes this
    to every agent. One that has a rank at work knows that that rank is late, and reports it."""

    failure: Failed


class Paused(NamedTuple):
    """Some rank has been stopped or silent. That time counts towards the mesh's deadline, and not
    towards the timeout of a `local_map`."""

    milliseconds: int


class Stop(NamedTuple):
    """From above it is an order. From below it is an agent's last word, on why it is ending."""

    reason: str = ""  # empty for an orderly close


FROM_ABOVE = Start | Work | Heartbeat | Stop | Cancel | Overdue | Paused | Promote | Handover
FROM_BELOW = Done | Heartbeat | Failed | Entered | Stop | Overdue | Fenced
