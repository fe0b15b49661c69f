"""One node of the control tree. The driver and every host each have one."""

import contextlib
import select
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from skerry.cluster.channel import Channel, frame
from skerry.cluster.messages import DRIVER, AgentInfo, Done, Failed, Heartbeat, Start, Work
from skerry.net import watchdog
from skerry.net.auth import Connector

_FROM_A_HOST = Done | Heartbeat | Failed


@dataclass(eq=False)
class Child:
    """A worker, or a host with all that is below it."""

    name: str
    channel: Channel
    ranks: frozenset[int]
    machine: int | None = None  # set for a host
    silent: float = 0.0  # seconds
    heard: bool = False  # since the last tick
    beat: Heartbeat | None = None

    def lost(self, how: str) -> Failed:
        return Failed(f"{self.name} {how}", suspect=self.machine)


def hosts_below(parent: int, start: Start) -> Sequence[AgentInfo]:
    """Hosts are numbered as in a heap whose root is the driver."""
    return start.hosts[(parent - DRIVER) * start.fan_out :][: start.fan_out]


def describe(host: AgentInfo) -> str:
    ranks = sorted(host.workers)
    which = f"rank {ranks[0]}" if len(ranks) == 1 else f"rank {ranks[0]} to rank {ranks[-1]}"
    return f"machine {host.name or host.machine} ({host.address[0]}, {which})"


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

    def connect(
        self, identity: int, start: Start, secret: bytes, on_tick: Callable[[], None]
    ) -> Failed | None:
        """Adopt the hosts directly below `identity`, or name one that cannot be reached."""
        ticker, waited, poller = watchdog.Ticker(), 0.0, select.poll()
        pending: dict[int, tuple[AgentInfo, Connector]] = {}

        def dial(host: AgentInfo) -> None:
            call = Connector(host.address, secret, identity, host.machine)
            pending[call.sock.fileno()] = host, call
            poller.register(call.sock, select.POLLIN)

        try:
            for host in hosts_below(identity, start):
                dial(host)
            while pending:
                for fd, _ in poller.poll(1000 * ticker.remaining()):
                    host, call = pending[fd]
                    try:
                        if call.advance():
                            poller.unregister(fd)
                            del pending[fd]
                            ranks = frozenset(_ranks_from(host, start))
                            self.adopt(
                                Child(describe(host), Channel(call.sock), ranks, host.machine)
                            )
                    except ConnectionResetError:  # its door is being flooded
                        poller.unregister(fd)
                        pending.pop(fd)[1].sock.close()
                        dial(host)
                if elapsed := ticker.tick():
                    on_tick()
                    if (waited := waited + elapsed) >= self._deadline and pending:
                        host, _ = next(iter(pending.values()))
                        raise TimeoutError(f"no answer for {self._deadline:g} s")
        except OSError as error:
            reason = f"{describe(host)} could not be reached at start-up: {error}"
            return Failed(reason, suspect=host.machine)
        finally:
            for _, call in pending.values():
                call.sock.close()
        return None

    @property
    def hosts(self) -> list[Child]:
        return [child for child in self.children.values() if child.machine is not None]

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
        for message in child.channel.receive(Any if child.machine is None else _FROM_A_HOST):
            if isinstance(message, Done):
                count, replies = self._done.pop(message.number, (0, {}))
                replies.update(message.replies)
                if count + 1 == len(self.children):
                    yield Done(message.number, replies)
                else:
                    self._done[message.number] = count + 1, replies
            elif isinstance(message, Heartbeat):
                child.beat = message
            else:
                yield message
        child.silent, child.heard = 0.0, True

    def forget(self, child: Child) -> None:
        """Stop listening to a child that is gone. It still counts, so no batch can complete."""
        self.poller.unregister(child.channel.sock)

    def tick(self, elapsed: float) -> Heartbeat | Failed:
        """Sum up the hosts below, or name one that has been silent too long."""
        hosts = self.hosts
        # We may have been held up since we last read, so a beat that is waiting counts.
        unread = {self.children.get(fd) for fd, on in self.poller.poll(0) if on & select.EPOLLIN}
        for child in hosts:
            # If we were held up before we read, that time was not its silence either.
            gone = min(elapsed, watchdog.TICK) if child.heard else elapsed
            child.silent, child.heard = 0.0 if child in unread else child.silent + gone, False
            if child.silent >= self._deadline + watchdog.SLACK:
                return child.lost(
                    f"has been silent for {self._deadline:g} s: it is paused, cut off or lost"
                )
        return self.latest()

    def latest(self) -> Heartbeat:
        return Heartbeat.of([child.beat for child in self.hosts if child.beat])

    def close(self) -> None:
        for child in self.children.values():
            child.channel.sock.close()
        self.poller.close()


def _ranks_from(host: AgentInfo, start: Start) -> Iterator[int]:
    yield from host.workers
    for below in hosts_below(host.machine, start):
        yield from _ranks_from(below, start)
