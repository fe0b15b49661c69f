"""What the driver, the agents and the workers say to one another."""

from collections.abc import Sequence
from typing import NamedTuple

from skerry.net.connections import Address
from skerry.net.transport import Endpoint
from skerry.shipping.current_folder import OpenFolder

DRIVER = -1  # its place in the control tree; an agent's is its machine's number


def link_name(place: int) -> str:
    """The name in the TLS certificate of the driver or an agent."""
    return "driver" if place == DRIVER else f"agent {place}"


class AgentSettings(NamedTuple):
    """Given to an agent over a link on which no other user can read the secret."""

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


class Start(NamedTuple):
    mesh: tuple[int, ...]
    agents: tuple[AgentInfo, ...] = ()
    fan_out: int = 0  # agents directly below the driver, and below each agent
    transport: str = "tcp"
    encrypt: bool = True  # array bytes between machines
    spill: str | None = None  # a folder, or empty for the default
    awaits_links: bool = False  # see `cuts`
    setup: bytes = b""  # the snapshot of a function that each worker runs first


class Work(NamedTuple):
    """With an empty `batch` it ends a cancellation, and each rank replies with its inventory."""

    number: int
    batch: bytes  # pickled, like the payloads: a worker runs its driver's code in any case
    payloads: list[tuple[frozenset[int], bytes]]  # each for some ranks only


class Done(NamedTuple):
    """Every rank below the sender has finished this batch. Batch 0 is start-up."""

    number: int
    replies: dict[int, bytes]  # by rank, as `net.values` encodes them. Only the driver reads them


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


class Heartbeat(NamedTuple):
    """Sent by an agent every tick: up the tree, and to the agents below as a sign of life."""

    progress: bool  # some rank below it is computing, or has got further
    readings: tuple[Reading, ...] = ()

    @classmethod
    def of(cls, heartbeats: Sequence["Heartbeat"]) -> "Heartbeat":
        readings = tuple(reading for beat in heartbeats for reading in beat.readings)
        return cls(any(beat.progress for beat in heartbeats), readings)


class Failed(NamedTuple):
    reason: str
    site: int = 0
    secondhand: bool = False  # a broken link, say, whose cause someone else may know
    lasting: bool = False  # see `MeshError.lasting`
    suspect: int | None = None  # a machine that the next generation should do without
    ends: tuple[int, ...] = ()  # if links failed: the machine that says so, then the far ends


class Overdue(NamedTuple):
    """A rank has timed out in a `local_map`, as it would if a link were cut. The driver passes this
    to every agent. One that has a rank at work knows that that rank is late, and reports it."""

    failure: Failed


class Stop(NamedTuple):
    """From above it is an order. From below it is an agent's last word, on why it is ending."""

    reason: str = ""  # empty for an orderly close


FROM_ABOVE = Start | Work | Heartbeat | Stop | Cancel | Overdue
FROM_BELOW = Done | Heartbeat | Failed | Entered | Stop | Overdue
