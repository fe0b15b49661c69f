"""The default transport: sealed TCP between machines, and direct copies within one."""

import contextlib
import os
import select
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial

import numpy as np

from skerry.net import seal
from skerry.net.connections import DROPPED, Acceptor, Connector
from skerry.net.link import Backlog, Link, LocalLink, RemoteLink
from skerry.net.transport import (
    DOUBT,
    FOLLOWER,
    Endpoint,
    LinkBroke,
    LinkFault,
    LinkPartitioned,
    Message,
    OnWait,
    Peers,
    Probes,
    Tag,
    rank_in,
)
from skerry.system.linux import POLLING
from skerry.system.threads import in_background
from skerry.system.watchdog import (
    TICK,
    Ticker,
    Watchdog,
    backs_off,
    is_unanswered,
    keep_alive,
    retry_in_time,
)

# It is told two ranks at every tick of a wait: one that has been silent for the whole deadline,
# and one that has been so for a moment.
OnPartition = Callable[[int | None, int | None], None]


class SocketTransport:
    """Links are made on first use, by the lower rank, and kept.

    If it `awaits_links`, a link to another machine that is silent or cannot be made raises nothing.
    The transfer waits for it to come back, until the driver ends the mesh.
    """

    # A worker with a core of its own polls before it sleeps: waking takes longer than a message.
    polls = False
    # It is told of a link to another machine that has broken. If it returns True, the transfer
    # waits for that peer to be replaced.
    on_break: Callable[[Endpoint, LinkBroke], bool] | None = None

    def __init__(
        self,
        peers: Peers,
        listeners: Sequence[socket.socket],
        on_wait: OnWait,
        on_partition: OnPartition = lambda cut, doubted: None,
        awaits_links: bool = False,
        on_follower: Callable[[seal.Opened], object] | None = None,
    ) -> None:
        self._endpoints, self._on_wait, self._on_partition = (
            list(peers.endpoints),
            on_wait,
            on_partition,
        )
        self._peers = peers._replace(endpoints=self._endpoints)
        self._awaits_links, self._on_follower = awaits_links, on_follower
        self._replacements = deque[tuple[int, Endpoint]]()
        self._early: list[seal.Opened] = []  # calls from replacements that we have yet to hear of
        self._links: dict[int, Link] = {}
        self._turned_away: set[int] = set()  # ranks to which a call has failed, as at a firewall
        self._backlog = Backlog()
        self._arrivals, self._bell = deque[seal.Opened](), os.eventfd(0)
        Acceptor(listeners, partial(seal.accept, peers.secret, peers.name_of(peers.rank))).attend(
            self._ring
        )
        if backs_off() and not all(map(peers.is_near, range(len(peers.endpoints)))):
            in_background(self._retry_in_time)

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
        return self._link(peer).offer(tag, data)

    def replace(self, endpoints: Mapping[int, Endpoint]) -> None:
        """A transfer that is under way gives up its messages to and from these ranks, and later
        ones go to their new workers. Any thread may call it."""
        self._replacements += endpoints.items()
        os.eventfd_write(self._bell, 1)

    def note_replacements(self, forget: Callable[[Link], None] = lambda _: None) -> None:
        """For the thread that transfers."""
        while self._replacements:
            rank, endpoint = self._replacements.popleft()
            self._endpoints[rank] = endpoint
            if not self._peers.is_near(rank) and (link := self._links.pop(rank, None)):
                forget(link)
                link.close()
            self._turned_away.discard(rank)
            while self._early:
                self._ring(self._early.pop())

    def _wait(self, tag: Tag, links: list[Link]) -> None:
        """Only the links that are ready are looked at, since there may be one for every rank."""
        ticker, poller, watchdogs = Ticker(), select.poll(), dict[Link, Watchdog]()
        left, by_fd = dict.fromkeys(links), dict[int, Link]()
        # Any other thread would take the core from the main one's arithmetic.
        polls = self.polls and threading.current_thread() is threading.main_thread()
        probes, sleep_at = Probes(self._peers), time.monotonic() + POLLING * polls

        def watch(link: Link) -> None:
            if not link.events:
                left.pop(link, None)
            elif sock := _socket_of(link):
                poller.register(sock, link.events if link.sock else select.POLLIN)
                by_fd[sock.fileno()] = link
            else:
                poller.register(self._bell, select.POLLIN)

        def forget(link: Link) -> None:
            left.pop(link, None)
            if watchdogs.pop(link, None):
                self._on_partition(None, None)
            if (sock := _socket_of(link)) and by_fd.pop(sock.fileno(), None):
                poller.unregister(sock)

        for link in links:
            watch(link)
        if self._on_follower:
            poller.register(self._bell, select.POLLIN)
        while left:
            self._on_wait(next(iter(left)).peer)
            is_polling = time.monotonic() < sleep_at
            ready = poller.poll(0 if is_polling else 1000 * ticker.remaining())
            if is_polling and not ready:
                os.sched_yield()
            for fd, _ in ready:
                if fd in by_fd:
                    poller.unregister(fd)
                    self._advance(link := by_fd.pop(fd), tag)
                    watch(link)
                elif fd == self._bell:
                    os.eventfd_read(self._bell)
                    self.note_replacements(forget)
                    for link in self._admitted():
                        watch(link)
            if ticker.tick():
                for link in [link for link in left if not _socket_of(link)]:
                    self._advance(link, tag)  # a call that failed is made again
                    watch(link)
                self._check(list(left), watchdogs, probes)
        for link in watchdogs:  # a thousand machines should not probe links that nobody waits on
            assert link.sock
            keep_alive(link.sock, on=False)
        if watchdogs:
            self._on_partition(None, None)

    def _retry_in_time(self) -> None:
        """The kernel may still be sending on a link that no transfer is waiting for."""
        while True:
            time.sleep(TICK)
            for link in list(self._links.values()):
                if sock := _socket_of(link):
                    retry_in_time(sock, self._peers.deadline)

    def _admitted(self) -> Iterator[Link]:
        while self._arrivals:
            peer = rank_in((opened := self._arrivals.popleft()).peer)
            if opened.peer == self._peers.name_of(peer):
                (link := self._link(peer)).open(opened)
                yield link
            elif opened.peer > self._peers.name_of(peer):
                self._early.append(opened)
            else:
                opened.sock.close()

    def _ring(self, opened: seal.Opened) -> None:
        if self._on_follower and opened.peer >= FOLLOWER:
            self._on_follower(opened)
            return
        self._arrivals.append(opened)
        os.eventfd_write(self._bell, 1)

    def _advance(self, link: Link, tag: Tag, receive: bool = True) -> None:
        try:
            if link.sock is None and link.peer > self._peers.rank:
                self._connect(link)
            if link.sock is not None and not link.is_broken:
                link.catch_up(tag)
                if receive:
                    link.receive(tag)
                link.send()
        except OSError as error:
            blame = self._peers.blame(link.peer, error)
            is_far = not self._peers.is_near(link.peer)
            if self.on_break and link.sock and is_far and isinstance(blame, LinkBroke):
                link.is_broken = self.on_break(self._endpoints[link.peer], blame)
            if link.is_broken:
                return
            may_heal = link.sock is None and is_far
            if not (self._awaits_links and may_heal) or isinstance(blame, LinkFault):
                raise blame from None
            link.connector = None
            self._turned_away.add(link.peer)

    def _connect(self, link: Link) -> None:
        if connector := link.connector:
            with contextlib.suppress(*DROPPED):
                if opened := connector.advance():
                    link.open(opened)
                return
            connector.sock.close()
        peers, theirs = self._peers, self._peers.endpoints[link.peer]
        address = theirs.unix if peers.is_near(link.peer) else theirs.tcp
        names = peers.name_of(peers.rank), peers.name_of(link.peer)
        link.connector = Connector(address, partial(seal.call, peers.secret, *names))

    def _check(self, links: list[Link], watchdogs: dict[Link, Watchdog], probes: Probes) -> None:
        peers, cut, doubted = self._peers, None, list[int]()
        for link in links:
            watchdog = watchdogs.setdefault(link, Watchdog(peers.deadline, slack=TICK))
            if sock := _socket_of(link):
                keep_alive(sock, on=True)
                if link.peer in self._turned_away and _is_connected(sock):
                    self._turned_away.remove(link.peer)  # It may be too busy for the handshake.
            is_turned_away = link.sock is None and link.peer in self._turned_away
            if watchdog.expired(alive=not (is_turned_away or (sock and is_unanswered(sock)))):
                cut = cut or peers.cut_off(link.peer, watchdog.error())
            doubted += [link.peer] * (watchdog.silence > DOUBT)
        try:  # A lower rank calls only when it gets here, and may compute for long before that.
            probes.check([x.peer for x in links if not (_socket_of(x) or peers.is_near(x.peer))])
        except LinkPartitioned as error:
            cut = cut or error
        doubted += probes.doubted
        if cut and not self._awaits_links:
            cut.ends = tuple(
                dict.fromkeys([*cut.ends, *(peers.endpoints[x].machine for x in doubted)])
            )
            raise cut from None
        self._on_partition(cut.peer if cut else None, doubted[0] if doubted else None)

    def _link(self, peer: int) -> Link:
        if peer not in self._links:
            peers, theirs = self._peers, self._peers.endpoints[peer]
            if peers.is_near(peer):
                self._links[peer] = LocalLink(peer, theirs.pid if theirs.direct else None)
            else:
                self._links[peer] = RemoteLink(peers.rank, peer, peers.encrypt, self._backlog)
        return self._links[peer]


def _is_connected(sock: socket.socket) -> bool:
    try:
        return bool(sock.getpeername())
    except OSError:
        return False


def _socket_of(link: Link) -> socket.socket | None:
    if link.is_broken:
        return None
    return connector.sock if (connector := link.connector) else link.sock
