"""One node of the control tree. The driver and every host each have one."""

import contextlib
import select
import socket
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from skerry.cluster.channel import Channel, frame
from skerry.cluster.messages import DRIVER, Beat, Done, Failed, HostInfo, Work
from skerry.errors import MeshError
from skerry.transport.auth import Dial

FAN_OUT = 32


@dataclass(eq=False)
class Child:
    """A worker, or a host with all that is below it."""

    name: str
    channel: Channel
    ranks: frozenset[int]
    is_host: bool
    silent: float = 0.0  # seconds
    beat: Beat | None = None


def hosts_below(parent: int, hosts: Sequence[HostInfo]) -> Sequence[HostInfo]:
    """Hosts are numbered as in a heap whose root is the driver."""
    return hosts[(parent - DRIVER) * FAN_OUT :][:FAN_OUT]


def describe(host: HostInfo) -> str:
    ranks = sorted(host.workers)
    which = f"rank {ranks[0]}" if len(ranks) == 1 else f"rank {ranks[0]} to rank {ranks[-1]}"
    return f"machine {host.machine} ({host.address[0]}, {which})"


class Relay:
    def __init__(self, deadline: float) -> None:
        self.children: dict[int, Child] = {}
        self.poller = select.epoll()
        self._deadline = deadline
        self._done: dict[int, tuple[int, dict[int, Any]]] = {}
        self._writing: set[Channel] = set()

    def adopt(self, child: Child) -> None:
        child.channel.sock.setblocking(False)
        self.children[child.channel.sock.fileno()] = child
        self.poller.register(child.channel.sock, select.EPOLLIN)

    def connect(self, identity: int, hosts: Sequence[HostInfo], secret: bytes) -> None:
        """Adopt the hosts directly below `identity`."""
        below = hosts_below(identity, hosts)
        for host, sock in _dial_all(below, secret, identity, self._deadline):
            ranks = frozenset(_ranks_from(host, hosts))
            self.adopt(Child(describe(host), Channel(sock), ranks, is_host=True))

    def broadcast(self, message: object) -> None:
        framed = frame(message._replace(parcels=[]) if isinstance(message, Work) else message)
        parcels = message.parcels if isinstance(message, Work) else []
        for child in self.children.values():
            if isinstance(message, Work) and parcels:
                own = [(ranks & child.ranks, data) for ranks, data in parcels]
                self.send(child.channel, frame(message._replace(parcels=[p for p in own if p[0]])))
            else:
                self.send(child.channel, framed)

    def send(self, channel: Channel, framed: bytes | None = None) -> None:
        """Write what the socket will take, and poll for room if that is not all."""
        # A broken channel is reported when it is read, after whatever last words it holds.
        with contextlib.suppress(OSError):
            channel.send(framed) if framed else channel.flush()
            if bool(channel.unsent) != (channel in self._writing):
                self._writing ^= {channel}
                room = select.EPOLLOUT if channel.unsent else 0
                self.poller.modify(channel.sock, select.EPOLLIN | room)

    def hear(self, child: Child) -> Iterator[Done | Failed]:
        """Serve a child's socket, and give what must go up the tree. Raises if it is gone."""
        if child.channel.unsent:
            self.send(child.channel)
        for message in child.channel.receive():
            if isinstance(message, Done):
                count, replies = self._done.pop(message.number, (0, {}))
                replies.update(message.replies)
                if count + 1 == len(self.children):
                    yield Done(message.number, replies)
                else:
                    self._done[message.number] = count + 1, replies
            elif isinstance(message, Beat):
                child.beat = message
            else:
                yield message
        child.silent = 0.0

    def forget(self, child: Child) -> None:
        """Stop listening to a child that is gone. It still counts, so no batch can complete."""
        self.poller.unregister(child.channel.sock)

    def tick(self, elapsed: float) -> Beat | Failed:
        """Sum up the hosts below, or name one that has been silent too long."""
        hosts = [child for child in self.children.values() if child.is_host]
        for child in hosts:
            child.silent += elapsed
            if child.silent >= self._deadline:
                return Failed(
                    f"{child.name} has been silent for {self._deadline:g} s: "
                    f"it is paused, cut off or lost"
                )
        beats = [child.beat for child in hosts if child.beat]
        return Beat(any(b.progress for b in beats), [w for b in beats for w in b.waits][:4])

    def close(self) -> None:
        for child in self.children.values():
            child.channel.sock.close()
        self.poller.close()


def _ranks_from(host: HostInfo, hosts: Sequence[HostInfo]) -> Iterator[int]:
    yield from host.workers
    for below in hosts_below(host.machine, hosts):
        yield from _ranks_from(below, hosts)


def _dial_all(
    hosts: Sequence[HostInfo], secret: bytes, identity: int, patience: float
) -> Iterator[tuple[HostInfo, socket.socket]]:
    give_up, poller, pending = time.monotonic() + patience, select.poll(), {}
    try:
        for host in hosts:
            dial = Dial(host.address, secret, identity, host.machine)
            pending[dial.sock.fileno()] = host, dial
            poller.register(dial.sock, select.POLLIN)
        while pending:
            ready = poller.poll(1000 * max(0.0, give_up - time.monotonic()))
            if not ready:
                host, _ = next(iter(pending.values()))
                raise TimeoutError(f"no answer for {patience:g} s")
            for fd, _ in ready:
                host, dial = pending[fd]
                if dial.advance():
                    poller.unregister(fd)
                    yield host, pending.pop(fd)[1].sock
    except OSError as error:
        raise MeshError(f"{describe(host)} could not be reached at start-up: {error}") from None
