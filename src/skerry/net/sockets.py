"""The default transport: sealed TCP between machines, and direct copies within one."""

import contextlib
import os
import select
import socket
import threading
import time
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from skerry.net import seal
from skerry.net.connections import DROPPED, Acceptor, Connector
from skerry.net.link import Link, LocalLink, RemoteLink
from skerry.net.message_log import LoggedLink, MessageLog
from skerry.net.transport import LinkCut, LinkFault, Message, OnWait, Peers, Probes, Tag
from skerry.net.watchdog import TICK, Ticker, Watchdog, is_unanswered, keep_alive

_POLLING = 0.002  # seconds

OnCut = Callable[[int | None], None]  # told every tick of a wait: a rank that cannot be reached


class SocketTransport:
    """Links are made on first use, by the newer worker or else the lower rank, and kept.

    With `on_cut`, a link to another machine that is silent or broken raises nothing. The transfer
    waits for it to come back, or for the peer's successor to call, until the driver ends the mesh.
    """

    # A worker with a core of its own polls before it sleeps: waking takes longer than a message.
    polls = False

    def __init__(
        self,
        peers: Peers,
        listeners: Sequence[socket.socket],
        on_wait: OnWait,
        on_cut: OnCut | None = None,
        log: MessageLog | None = None,
        incarnation: seal.Incarnation = seal.FIRST,
    ) -> None:
        self._peers, self._on_wait, self._on_cut, self._log = peers, on_wait, on_cut, log
        self._incarnation, self._generation = incarnation, incarnation.generation
        self._links: dict[int, Link] = {}
        # Another thread admits callers. It changes links under the lock, and then rings the bell.
        self._lock, self._bell = log.lock if log else threading.RLock(), os.eventfd(0)
        self._admitted: list[Link] = []
        handshake = partial(seal.accept, peers.secret, peers.rank, on_call=self._answer)
        Acceptor(listeners, handshake).attend(self._admit)

    def transfer(self, tag: Tag, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        busy: dict[int, Link] = {}
        with self._lock:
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
        with self._lock:
            return self._link(peer).offer(tag, data)

    def _wait(self, tag: Tag, links: list[Link]) -> None:
        """Only the links that are ready are looked at, since there may be one for every rank."""
        ticker, watched, watchdogs = Ticker(), _Watched(self._bell), dict[Link, Watchdog]()
        probes = Probes(self._peers)
        with self._lock:
            for link in links:
                watched.update(link)
        sleep_at = time.monotonic() + _POLLING * self.polls
        while watched.left:
            self._on_wait(next(iter(watched.left)).peer)
            is_polling = time.monotonic() < sleep_at
            if not (ready := watched.ready(0 if is_polling else ticker.remaining())) and is_polling:
                os.sched_yield()
            with self._lock:
                ready += [link for link in self._admitted if link in watched.left]
                self._admitted.clear()
                if is_tick := ticker.tick():  # a call that failed is made again
                    ready += [link for link in watched.left if not _socket_of(link)]
                for link in ready:
                    self._advance(link, tag)
                    watched.update(link)
                if is_tick:
                    self._check(list(watched.left), watchdogs, probes)
        for link in watchdogs:  # a thousand machines should not probe links that nobody waits on
            if sock := link.sock:
                keep_alive(sock, on=False)
        if watchdogs and self._on_cut:
            self._on_cut(None)

    def _answer(self, peer: int, caller: seal.Incarnation) -> seal.Tally:
        with self._lock:
            link, generation = self._link(peer), caller.generation
            if generation < max(self._generation, link.generation):
                raise PermissionError  # it has been replaced, or should wait to be called
            link.generation = generation
            if generation and type(link) is LoggedLink:
                return link.hang_up(caller.repeated)
            return seal.Tally()

    def _admit(self, opened: seal.Opened) -> None:
        with self._lock:
            link = self._link(opened.peer)
            if link.sock is None:  # or else the caller has just been refused
                link.open(opened)
                self._admitted.append(link)
        os.eventfd_write(self._bell, 1)

    def _advance(self, link: Link, tag: Tag, receive: bool = True) -> None:
        is_caller = (self._generation, link.peer) > (link.generation, self._peers.rank)
        try:
            if link.sock is None and is_caller:
                self._connect(link)
            if link.sock is not None and not link.is_broken:
                link.catch_up(tag)
                if receive:
                    link.receive(tag)
                link.send()
        except OSError as error:
            blame = self._peers.blame(link.peer, error)
            if not self._on_cut or self._peers.is_near(link.peer) or isinstance(blame, LinkFault):
                raise blame from None
            if link.sock is not None and not (self._log and self._log.is_whole):
                raise blame from None
            link.connector, link.is_broken = None, link.sock is not None

    def _connect(self, link: Link) -> None:
        if connector := link.connector:
            with contextlib.suppress(*DROPPED):
                if opened := connector.advance():
                    link.open(opened)
                return
            connector.sock.close()
        peers, theirs = self._peers, self._peers.endpoints[link.peer]
        address = theirs.unix if peers.is_near(link.peer) else theirs.tcp
        call = partial(seal.call, peers.secret, peers.rank, link.peer, which=self._incarnation)
        link.connector = Connector(address, call)

    def _check(self, links: list[Link], watchdogs: dict[Link, Watchdog], probes: Probes) -> None:
        peers, cut = self._peers, None
        try:
            for link in links:
                watchdog = watchdogs.setdefault(link, Watchdog(peers.deadline, slack=TICK))
                if sock := _socket_of(link):
                    keep_alive(sock, on=True)
                if watchdog.expired(alive=not (sock and is_unanswered(sock))):
                    raise peers.cut_off(link.peer, watchdog.error())
            # A peer calls only when it gets here, and may compute for long before that.
            probes.check([x.peer for x in links if not (_socket_of(x) or peers.is_near(x.peer))])
        except LinkCut as error:
            if not self._on_cut:
                raise
            cut = error.peer
        if self._on_cut:
            self._on_cut(cut)

    def _link(self, peer: int) -> Link:
        if peer not in self._links:
            peers, theirs = self._peers, self._peers.endpoints[peer]
            link: Link
            if peers.is_near(peer):
                link = LocalLink(peer, theirs.pid if theirs.direct else None)
            elif self._log:
                link = LoggedLink(peers.rank, peer, peers.encrypt, self._log)
            else:
                link = RemoteLink(peers.rank, peer, peers.encrypt)
            self._links[peer], link.generation = link, theirs.generation
        return self._links[peer]


class _Watched:
    """The links that one transfer still waits on."""

    def __init__(self, bell: int) -> None:
        self.left: dict[Link, socket.socket | None] = {}  # holding a socket keeps its number ours
        self._bell, self._poller, self._by_fd = bell, select.poll(), dict[int, Link]()
        self._poller.register(bell, select.POLLIN)

    def update(self, link: Link) -> None:
        if (old := self.left.pop(link, None)) and self._by_fd.pop(old.fileno(), None):
            self._poller.unregister(old)
        if link.events:
            self.left[link] = sock = _socket_of(link)
            if sock:
                self._poller.register(sock, link.events if link.sock else select.POLLIN)
                self._by_fd[sock.fileno()] = link

    def ready(self, timeout: float) -> list[Link]:
        fds = dict(self._poller.poll(1000 * timeout))
        if self._bell in fds:
            os.eventfd_read(self._bell)
        return [self._by_fd[fd] for fd in fds if fd != self._bell]


def _socket_of(link: Link) -> socket.socket | None:
    return link.connector.sock if link.connector else None if link.is_broken else link.sock
