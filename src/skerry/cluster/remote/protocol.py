"""What drivers, nodes and the broker say to one another."""

import math
import socket
from typing import Any, NamedTuple

from skerry.cluster.messages import AgentInfo
from skerry.net import connections, tls
from skerry.net.channel import Channel
from skerry.net.wire import Garbled

Place = tuple[str, int]  # a host and a port

DEFAULT_PORT = 7400  # Ray's, and the first of a node's range. The node itself answers on the next
NODE, BROKER, ANYONE = -2, -3, 0  # identities on a link
NODE_VARIABLE = "SKERRY_NODE"  # how a node tells the processes that Ray starts about their machine


class NodeStatus(NamedTuple):
    """What `skerry node` tells anyone who holds the secret."""

    heads: tuple[Place, ...]
    term: str  # new each time that it becomes the head; empty if it is not
    followers: int
    broker: Place | None  # set once it is the head, and ready


class Machine(NamedTuple):
    id: str  # Ray's, which is new each time that the machine joins
    name: str
    address: str
    cores: int
    memory: int
    versions: dict[str, str]
    instruction_sets: tuple[str, ...]
    data: str | None = None  # its own disk, if `skerry node` runs it
    disk_port: int = 0
    ports: range | None = None  # for hosts and workers to listen on
    busy: int = 0  # cores that Ray has handed out, to us or to anyone
    silent: float = 0.0  # seconds for which it has not answered


class Request(NamedTuple):
    """A driver asks for a mesh. The mesh lasts as long as the connection does."""

    owner: str
    workers: int
    cores: int
    versions: dict[str, str]
    machines: int = 1  # the fewest to spread over
    instruction_set: str | None = None
    least: int | None = None  # cores that will do, for a mesh that is recovering
    avoid: frozenset[str] = frozenset()  # machines' ids
    former: tuple[str, ...] = ()  # the machines that it last had, in order of rank
    age: float = 0.0  # seconds since the mesh first asked, so that it keeps its turn
    secret: bytes = b""
    deadline: float = 15.0
    path: tuple[str, ...] = ()
    preload: tuple[str, ...] = ()
    lease: float = math.inf  # seconds for which a suspended driver keeps cores that others want


class Share(NamedTuple):
    machine: Machine
    cores: int
    ranks: range

    @property
    def memory(self) -> int:
        return self.machine.memory * self.cores // self.machine.cores


class Waiting(NamedTuple):
    reason: str
    for_others: bool = False  # rather than for more machines


class Granted(NamedTuple):
    shares: tuple[Share, ...]
    instruction_set: str


class Started(NamedTuple):
    hosts: tuple[AgentInfo, ...]


class Refused(NamedTuple):
    reason: str
    suspects: tuple[int, ...] = ()  # shares whose hosts did not start


class Alive(NamedTuple):
    """Sent every tick for as long as Ray's head answers."""

    queueing: bool  # some mesh is waiting for cores that others hold


class Awake(NamedTuple):
    """Sent every tick by a driver that is not suspended."""


class Evicted(NamedTuple):
    """The driver slept past its lease while others queued, so its workers have been ended."""


class AskStatus(NamedTuple):
    pass


class MeshStatus(NamedTuple):
    owner: str
    workers: int
    seconds: float
    cores: dict[str, int]  # by machine's id; empty while it waits
    reason: str


class Status(NamedTuple):
    head: str
    machines: tuple[Machine, ...]
    meshes: tuple[MeshStatus, ...]


FROM_THE_BROKER = Waiting | Granted | Started | Refused | Alive | Evicted


def parse_places(text: str, port: int = DEFAULT_PORT) -> tuple[Place, ...]:
    """`HOST[:PORT][,HOST[:PORT]...]`"""
    places = []
    for entry in text.split(","):
        host, colon, number = entry.strip().partition(":")
        if not host or (colon and not (number.isdigit() and 0 < int(number) < 2**16 - 1)):
            raise ValueError(
                f"{entry!r} is not an address: give HOST or HOST:PORT of the cluster's head, "
                f"or several with commas between"
            )
        places.append((host, int(number) if colon else port))
    return tuple(places)


def connect(place: Place, secret: bytes, identity: int, listener: int, patience: float) -> Channel:
    if not (place[0].isprintable() and 0 < place[1] < 2**16):
        raise OSError(f"{place} is not an address")
    try:
        address = socket.gethostbyname(place[0]), place[1]
    except UnicodeError as error:
        raise OSError(f"{place[0]!r} is not a host's name: {error}") from None
    return connections.connect(address, tls.issue(secret, str(identity)), str(listener), patience)


def first_message(channel: Channel, expected: Any, patience: float) -> Any:
    return channel.take(expected, patience)


def read_request(channel: Channel, patience: float) -> Request | AskStatus:
    """One queue serves everyone, so nothing may enter it that it could not schedule."""
    found = first_message(channel, Request | AskStatus, patience)
    if isinstance(found, Request) and not (
        1 <= found.machines <= found.cores <= found.workers < 2**63
        and found.deadline > 0
        and math.isfinite(found.age)
    ):
        raise Garbled("the request makes no sense")
    return found
