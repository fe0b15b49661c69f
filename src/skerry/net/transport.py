"""The interface that every transport keeps, and what they have in common."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np

from skerry.errors import MeshError
from skerry.net import wire
from skerry.system.watchdog import TICK, Probe, Watchdog

Message = tuple[int, np.ndarray]  # a peer's rank, and a contiguous buffer that is not empty

# Told the rank being waited for: when a wait begins, and about once a second during it.
OnWait = Callable[[int], None]

Transfer = Callable[[Sequence[Message], Sequence[Message]], None]  # sends, and receives

DOUBT = 1.5 * TICK  # seconds of silence, after which a link may be why a rank is late

UNPROMOTED = 2**62  # as the last batch that a replacement repeats
FOLLOWER = 2**62  # is added to the name of a caller that wants a feed
_RANKS = 2**32


class Endpoint(NamedTuple):
    """How to reach one worker."""

    machine: int
    pid: int
    tcp: tuple[str, int]
    unix: str
    direct: bool  # workers of its machine may read one another's memory
    name: str = ""  # its machine's, if that has more than a number
    generation: int = 0  # higher for each replacement; see `cluster.failover`
    repeats: int = -1  # the last batch that an earlier worker of its rank was sent

    def supersedes(self, other: "Endpoint") -> bool:
        return (self.generation, other.repeats) > (other.generation, self.repeats)


def rank_in(name: int) -> int:
    return name % _RANKS


class Peers(NamedTuple):
    """What one worker must know to reach the others."""

    rank: int  # its own
    endpoints: Sequence[Endpoint]
    secret: bytes
    deadline: float
    encrypt: bool = True

    def is_near(self, peer: int) -> bool:
        theirs, ours = self.endpoints[peer], self.endpoints[self.rank]
        return theirs.machine == ours.machine and theirs.generation == ours.generation

    def name_of(self, rank: int) -> int:
        """In a handshake. It rises with the generation, so a replaced worker is known as such."""
        return rank + _RANKS * self.endpoints[rank].generation

    def describe(self, peer: int) -> str:
        endpoint = self.endpoints[peer]
        return f"rank {peer} on machine {endpoint.name or endpoint.machine}"

    def blame(self, peer: int, error: OSError) -> MeshError:
        """A refusal or a reset means that the peer has ended. Anything else is the network."""
        if isinstance(error, wire.Garbled):
            return LinkFault(f"the link from {self.describe(peer)} is faulty: {error}")
        if isinstance(error, (ConnectionError, ProcessLookupError)):
            broken = LinkBroke(f"the link to {self.describe(peer)} broke: {error}")
            broken.ends = () if self.is_near(peer) else self._ends(peer)
            return broken
        return self.cut_off(peer, error)

    def cut_off(self, peer: int, cause: object) -> "LinkPartitioned":
        error = LinkPartitioned(f"the link to {self.describe(peer)} is cut: {cause}")
        error.peer, error.ends = peer, self._ends(peer)
        return error

    def _ends(self, peer: int) -> tuple[int, int]:
        return self.endpoints[self.rank].machine, self.endpoints[peer].machine


class LinkFault(MeshError):
    """Bytes were damaged between two machines, and nobody but this worker knows."""


class LinkBroke(MeshError):
    """The peer has ended, unless a firewall has answered for it."""

    ends: tuple[int, ...]  # this worker's machine and the peer's, if they differ


class LinkPartitioned(MeshError):
    """The network no longer joins this worker to `peer`."""

    peer: int
    ends: tuple[int, ...]  # this worker's machine, the peer's, and any others that are silent


class Tag(NamedTuple):
    """What both ends believe they are doing. It is checked before any byte is taken as data."""

    sequence: int
    fingerprint: int


class Transport(Protocol):
    def transfer(self, tag: Tag, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        """Make progress on all the messages at once, and return when each is done.

        Messages between two ranks match in order, and their tags and sizes must agree. Nothing
        is buffered without bound. Raises `MeshError` on a mismatch, damage or a broken link.
        """

    def offer(self, tag: Tag, peer: int, data: np.ndarray) -> bool:
        """Send the next message to `peer` ahead of time, if that needs no waiting and no buffer.

        Returns whether all of it went. If not, it must be the next to be offered or sent there.
        """


class Probes:
    """For one wait: whether the machines of peers can be reached, where we have no link to ask."""

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._by_machine: dict[int, tuple[Probe, Watchdog]] = {}
        self.doubted: list[int] = []  # ranks whose machines have lately failed to answer

    def check(self, ranks: Iterable[int]) -> None:
        """Call it once a tick. Raises `LinkPartitioned`."""
        endpoints, self.doubted, cut = self._peers.endpoints, [], None
        for machine, peer in {endpoints[peer].machine: peer for peer in ranks}.items():
            if machine not in self._by_machine:
                probe = Probe(endpoints[peer].tcp)
                self._by_machine[machine] = probe, Watchdog(self._peers.deadline, slack=TICK)
            probe, watchdog = self._by_machine[machine]
            probe.retry_in_time(watchdog.limit)
            if watchdog.expired(probe.is_answered()):
                cut = cut or self._peers.cut_off(peer, watchdog.error())
            self.doubted += [peer] * (watchdog.silence > TICK / 2)  # It has had a tick to answer.
        if cut:
            raise cut


def send_messages(transfer: Transfer, peers: Sequence[int], messages: Sequence[object]) -> None:
    """Send each peer a typed message, whose length it need not know."""
    frames = [np.frombuffer(wire.frame(message), np.uint8) for message in messages]
    for part in (slice(wire.HEADER), slice(wire.HEADER, None)):
        transfer([(peer, framed[part]) for peer, framed in zip(peers, frames)], ())


def receive_messages(transfer: Transfer, peers: Sequence[int], expected: Any) -> list[Any]:
    def take(sizes: Sequence[int]) -> list[bytes]:
        transfer((), rooms := [(p, np.empty(size, np.uint8)) for p, size in zip(peers, sizes)])
        return [room.tobytes() for _, room in rooms]

    try:
        headers = take([wire.HEADER] * len(peers))
        bodies = take([wire.length_of(header) - wire.HEADER for header in headers])
        return [wire.parse(header + body, expected) for header, body in zip(headers, bodies)]
    except wire.Garbled as error:
        raise MeshError(f"{error}, on its way from one of the ranks {list(peers)}") from None
