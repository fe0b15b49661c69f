"""The default transport: authenticated TCP between machines, and direct copies within one."""

import contextlib
import os
import select
import socket
from collections import deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from skerry.errors import MeshError
from skerry.net import watchdog
from skerry.net.auth import Acceptor, Connector
from skerry.net.base import LinkCut, Message, OnWait, Tag
from skerry.net.link import Link


class Endpoint(NamedTuple):
    """How to reach one worker."""

    machine: int
    pid: int
    tcp: tuple[str, int]
    unix: str
    direct: bool  # workers of its machine may read one another's memory
    name: str = ""  # its machine's, if that has more than a number


class Probes:
    """For one wait: whether the machines of peers can be reached, where we have no link to ask."""

    def __init__(self, endpoints: Sequence[Endpoint], deadline: float) -> None:
        self._endpoints, self._deadline = endpoints, deadline
        self._by_machine: dict[int, watchdog.Probe] = {}

    def check(self, peers: Iterable[int], elapsed: float) -> None:
        for machine, peer in {self._endpoints[peer].machine: peer for peer in peers}.items():
            if machine not in self._by_machine:
                self._by_machine[machine] = watchdog.Probe(self._endpoints[peer].tcp)
            if self._by_machine[machine].unanswered_for(elapsed) >= self._deadline + watchdog.TICK:
                raise cut_off(self._endpoints, peer, f"no answer for {self._deadline:g} s")


class SocketTransport:
    """Links are made on first use, by the lower rank, and kept."""

    def __init__(
        self,
        rank: int,
        endpoints: Sequence[Endpoint],
        listeners: Sequence[socket.socket],
        secret: bytes,
        deadline: float,
        on_wait: OnWait,
    ) -> None:
        self._rank, self._endpoints, self._secret = rank, endpoints, secret
        self._deadline, self._on_wait = deadline, on_wait
        self._links: dict[int, Link] = {}
        self._arrivals, self._bell = deque[tuple[int, socket.socket]](), os.eventfd(0)
        Acceptor(listeners, secret, rank).attend(self._ring)

    def transfer(self, tag: Tag, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        busy: dict[int, Link] = {}
        for peer, data in sends:
            busy[peer] = link = self._link(peer)
            link.will_send(tag, data.reshape(-1).view(np.uint8))
        for peer, data in receives:
            busy[peer] = link = self._link(peer)
            link.will_receive(data.reshape(-1, copy=False).view(np.uint8))
        for link in busy.values():
            self._advance(link, tag, receive=False)
        self._wait(tag, [link for link in busy.values() if link.events])

    def offer(self, tag: Tag, peer: int, data: np.ndarray) -> bool:
        return not self._is_near(peer) and self._link(peer).offer(tag, data)

    def _wait(self, tag: Tag, links: list[Link]) -> None:
        """Only the links that are ready are looked at, since there may be one for every rank."""
        ticker, poller, probed = watchdog.Ticker(), select.poll(), set[Link]()
        left, by_fd = dict.fromkeys(links), dict[int, Link]()
        probes: Probes | None = None

        def watch(link: Link) -> None:
            if not link.events:
                left.pop(link, None)
            elif sock := link.sock or (link.dial and link.dial.sock):
                poller.register(sock, link.events if link.sock else select.POLLIN)
                by_fd[sock.fileno()] = link
            else:
                poller.register(self._bell, select.POLLIN)

        for link in links:
            watch(link)
        while left:
            self._on_wait(next(iter(left)).peer)
            for fd, _ in poller.poll(1000 * ticker.remaining()):
                if fd in by_fd:
                    poller.unregister(fd)
                    self._advance(link := by_fd.pop(fd), tag)
                    watch(link)
                else:
                    os.eventfd_read(self._bell)
                    while self._arrivals:
                        peer, admitted = self._arrivals.popleft()
                        self._link(peer).sock = admitted
                        watch(self._link(peer))
            if elapsed := ticker.tick():
                for link in left:
                    self._check(link, elapsed)
                probed.update(left)
                # A lower rank calls only when it gets here, and may compute for long before that.
                uncalled = [link.peer for link in left if not (link.sock or link.dial)]
                probes = probes or Probes(self._endpoints, self._deadline)
                probes.check([peer for peer in uncalled if not self._is_near(peer)], elapsed)
        for link in probed:  # a thousand machines should not probe links that nobody waits on
            assert link.sock
            link.unanswered = 0
            watchdog.probe(link.sock, on=False)

    def _ring(self, peer: int, sock: socket.socket) -> None:
        self._arrivals.append((peer, sock))
        os.eventfd_write(self._bell, 1)

    def _advance(self, link: Link, tag: Tag, receive: bool = True) -> None:
        try:
            if link.sock is None and link.peer > self._rank:
                self._connect(link)
            if link.sock is not None:
                link.catch_up(tag)
                if receive:
                    link.receive(tag)
                link.send()
        except OSError as error:
            # A refusal or a reset means that the peer has ended. Anything else is the network.
            if isinstance(error, (ConnectionError, ProcessLookupError)):
                name = _name(self._endpoints, link.peer)
                raise MeshError(f"the link to {name} broke: {error}") from None
            raise cut_off(self._endpoints, link.peer, error) from None

    def _connect(self, link: Link) -> None:
        if dial := link.dial:
            # A door that is being flooded drops its oldest callers, who call again.
            with contextlib.suppress(ConnectionResetError, BrokenPipeError):
                if dial.advance():
                    link.sock, link.dial = dial.sock, None
                return
            dial.sock.close()
        theirs = self._endpoints[link.peer]
        address = theirs.unix if self._is_near(link.peer) else theirs.tcp
        link.dial = Connector(address, self._secret, self._rank, link.peer)

    def _check(self, link: Link, elapsed: float) -> None:
        if sock := link.sock or (link.dial and link.dial.sock):
            watchdog.probe(sock, on=True)
            link.unanswered = link.unanswered + elapsed if watchdog.is_unanswered(sock) else 0
        if link.unanswered >= self._deadline + watchdog.TICK:
            raise cut_off(self._endpoints, link.peer, f"no answer for {self._deadline:g} s")

    def _link(self, peer: int) -> Link:
        if peer not in self._links:
            theirs = self._endpoints[peer]
            readable = theirs.direct and self._is_near(peer)
            self._links[peer] = Link(peer, theirs.pid if readable else None)
        return self._links[peer]

    def _is_near(self, peer: int) -> bool:
        return self._endpoints[peer].machine == self._endpoints[self._rank].machine


def cut_off(endpoints: Sequence[Endpoint], peer: int, cause: object) -> LinkCut:
    error = LinkCut(f"the link to {_name(endpoints, peer)} is cut: {cause}")
    error.machine = endpoints[peer].machine
    return error


def _name(endpoints: Sequence[Endpoint], peer: int) -> str:
    return f"rank {peer} on machine {endpoints[peer].name or endpoints[peer].machine}"
