"""What a launcher, its holder, its pilots and the nodes of `skerry node` say to one another."""

import math
import socket
from typing import NamedTuple

from skerry.net import connections, tls
from skerry.net.channel import Channel

Place = tuple[str, int]  # a host and a port

DEFAULT_PORT = 7400  # Ray's, and the first of a node's range. The node itself answers on the next
NODE, GATEWAY, PILOT, CLIENT = "node", "gateway", "pilot", "client"  # the names in certificates


class Request(NamedTuple):
    """A launcher asks for an allocation. A slot is one core, and holds one worker or more."""

    owner: str
    workers: int
    slots: int
    key: bytes  # the public half; see `pilot.link_secret`
    versions: dict[str, str]
    machines: int = 1  # the fewest to spread over
    spares: int = 0  # machines beyond those
    memory: int = 0  # bytes that each slot must have
    instruction_set: str | None = None
    fewest: int | None = None  # slots that will do, for a mesh that is recovering
    avoid: tuple[str, ...] = ()  # ids of machines that have failed this mesh
    patience: float = 20.0  # seconds for the next pilot to start, once the machines are granted
    job: tuple[tuple[str, str | None], ...] = ()  # Slurm's options; a flag has no value
    may_submit: bool = False  # a new job, if the one that the driver is in is too small
    may_crowd: bool = True  # It has no arrays yet, so it can do with fewer cores and their memory.
    least: int = 0  # If not 0, it takes whatever slots are free, as soon as there are so many.


class Offer(NamedTuple):
    """A pilot's description of its part of the allocation."""

    id: str  # the engine's name for the machine
    name: str
    place: Place
    key: bytes  # the public half
    cores: int
    memory: int
    versions: dict[str, str]
    instruction_sets: tuple[str, ...]
    ports: range | None = None  # for agents and workers to listen on
    speed: float = 1.0  # see `seating.measure_speed`


class Expect(NamedTuple):
    """Told to a spare's pilot, once it has been asked for a reserve."""

    nbytes: int  # that its workers would hold


class Probe(NamedTuple):
    """Asks a pilot for its `Offer`, with its speed measured again."""


class Waiting(NamedTuple):
    reason: str
    placed: bool = False  # it is past the queue: its pilots are starting, or it is being ended


class Granted(NamedTuple):
    offers: tuple[Offer, ...]
    spares: int = 0  # how many of them are to be held in reserve
    instruction_sets: tuple[str, ...] = ()  # if any, those that the whole cluster can run
    has_driver: bool = False  # the driver is inside it, and will end with it
    positions: tuple[str, ...] = ()  # the machines of the last mesh of this size, in order of rank
    title: str = ""  # by which another head would know it, if it can outlive its holder


class Rejoin(NamedTuple):
    """A launcher that has lost its holder asks for another, for the machines that it has."""

    request: Request
    grant: Granted


class Ended(NamedTuple):
    """There is no allocation, or none any longer."""

    reason: str
    lasting: bool = False  # to ask again would not help
    suspects: tuple[str, ...] = ()  # ids of machines whose pilots did not start
    expired: bool = False  # its lease was not renewed
    timed_out: bool = False  # it met its time limit


class Renew(NamedTuple):
    """Sent every tick by a driver that is not suspended."""

    number: int
    lease: float  # seconds from now, after which the allocation may be given back
    ask_queue: bool = False
    diagnose: bool = False  # the mesh has just failed, perhaps because the engine ended it
    unreachable: tuple[str, ...] = ()  # ids of machines whose pilots the driver could not call
    positions: tuple[str, ...] = ()  # the names of the machines that have just been given workers
    leaving: bool = False  # it wants another Slurm job, unless this one has been cancelled
    lacking: int = 0  # cores. If there are any, it asks which of the cluster's are idle


class Renewed(NamedTuple):
    number: int
    wanted: bool = False  # if asked: whether an idle mesh should give its machines back
    time_left: float = math.inf  # seconds until the engine ends the allocation
    idle: dict[str, tuple[int, int]] | None = None  # if asked: cores and memory, by machine's id


class Starting(NamedTuple):
    """A holder says this once it has imported, and a pilot every tick while its agent does."""


FROM_A_HOLDER = Waiting | Granted | Ended | Renewed


DISK_OFFSET = 3  # from a node's first port to that of its disk's server


class Machine(NamedTuple):
    """A machine that `skerry node` runs."""

    name: str
    address: str
    cores: int
    memory: int
    instruction_set: str
    data: str
    disk_port: int
    silent: float = 0.0  # seconds for which the head has missed it


class NodeCall(NamedTuple):
    """A question to a node. A follower's call to the head is also its heartbeat."""

    follower: Machine | None = None
    joined: bool = False
    ask_machines: bool = False


class StartPilot(NamedTuple):
    """A holder's order to a node, which answers with the pilot's `Offer`, `Failed` or `Full`.

    If the pilot outlives that holder, the node hands the order to each later head, to be adopted.
    """

    stay: str  # a node that has joined again since has cores that the holder was not granted
    driver_key: bytes
    id: str
    cores: int
    title: str = ""  # of the allocation
    lease: float = math.inf


class Full(NamedTuple):
    """Pilots that the head has not counted have the cores."""


class StopPilot(NamedTuple):
    """The head says this to a node, since a link that only closes may mean that the head died."""


class Orphaned(NamedTuple):
    """A node tells a pilot that its holder is lost, so that it should end with its agent."""


class Held(NamedTuple):
    """A Dask holder tells a pilot to last for as long as this link does."""


class NodeStatus(NamedTuple):
    heads: tuple[Place, ...]
    term: str  # new each time that it becomes the head; empty if it is not
    followers: int  # including those that are still joining
    gateway: Place | None  # set once it is the head, and ready
    machines: tuple[Machine, ...] = ()
    joining: tuple[Machine, ...] = ()  # Their Ray is still starting, but their disks are served.


class Arrival(NamedTuple):
    """A node says this to the gateway, which repeats it once meshes can be placed there."""

    stay: str


class AskMeshes(NamedTuple):
    pass


class MeshStatus(NamedTuple):
    owner: str
    workers: int
    seconds: float
    cores: dict[str, int]  # by machine's name; empty while it waits


class Meshes(NamedTuple):
    meshes: tuple[MeshStatus, ...]


def parse_places(text: str, port: int = DEFAULT_PORT) -> tuple[Place, ...]:
    """`HOST[:PORT][,HOST[:PORT]...]`"""
    places = []
    for entry in text.split(","):
        host, colon, number = entry.strip().partition(":")
        if not host or (colon and not (number.isdigit() and 0 < int(number) < 2**16 - 1)):
            raise ValueError(
                f'{entry!r} is not an address: give "slurm", or HOST or HOST:PORT of a Ray '
                f"cluster's head, or several with commas between"
            )
        places.append((host, int(number) if colon else port))
    return tuple(places)


def connect(place: Place, secret: bytes, listener: str, patience: float) -> Channel:
    if not (place[0].isprintable() and 0 < place[1] < 2**16):
        raise OSError(f"{place} is not an address")
    try:
        address = socket.gethostbyname(place[0]), place[1]
    except UnicodeError as error:
        raise OSError(f"{place[0]!r} is not a host's name: {error}") from None
    proof = secret if listener == PILOT else tls.issue(secret, CLIENT)  # see `pilot.link_secret`
    return connections.connect(address, proof, listener, patience)
