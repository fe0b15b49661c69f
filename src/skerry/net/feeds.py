"""A *feed* brings a worker its messages from a peer's log, whatever that peer is doing by now.

It can begin at any message, so one that breaks is simply opened again.
"""

import contextlib
import select
import socket
import struct
import time
from collections.abc import Callable
from functools import partial

import numpy as np

from skerry.errors import MeshError
from skerry.net import seal
from skerry.net.connections import Connector
from skerry.net.message_log import MessageLog, Tally
from skerry.net.transport import FOLLOWER, Peers, Tag, rank_in

_REQUEST = struct.Struct("<QQ")  # the log's epoch, and the first message that is wanted
_HEADER = struct.Struct("<QQQI")  # sequence, fingerprint, size, the tally's checksum after it
_REFUSAL = 0, 0, 0, 0
_GLANCE = 0.05  # seconds

# Given an epoch, a rank and a message's number, it waits until the log has that message, and calls
# its last argument now and then. It returns None if that log has gone.
AwaitMessage = Callable[[int, int, int, Callable[[], None]], MessageLog | None]


class _Pipe:
    """Sealed records. `poll` is called while the socket is waited for, and may raise."""

    def __init__(self, opened: seal.Opened, peers: Peers, poll: Callable[[], object]) -> None:
        self.sock, self.poll, peer = opened.sock, poll, rank_in(opened.peer)
        self._out = seal.Seal(opened.key, peers.rank, peer, peers.encrypt)
        self._in = seal.Seal(opened.key, peer, peers.rank, peers.encrypt)

    def put(self, record: bytes) -> None:
        for buffer in self._out.wrap(np.frombuffer(record, np.uint8)):
            rest = memoryview(buffer)
            while rest:
                try:
                    rest = rest[self.sock.send(rest) :]
                except BlockingIOError:
                    _wait(self.sock, select.POLLOUT, self.poll)

    def fill(self, record: np.ndarray) -> None:
        for room in (rooms := self._in.rooms(record)):
            rest = room.data
            while rest:
                try:
                    if not (count := self.sock.recv_into(rest)):
                        raise ConnectionResetError("it closed the connection")
                    rest = rest[count:]
                except BlockingIOError:
                    _wait(self.sock, select.POLLIN, self.poll)
        self._in.unwrap(rooms, record)

    def take(self, form: struct.Struct) -> tuple[int, ...]:
        self.fill(record := np.empty(form.size, np.uint8))
        return form.unpack(record.data)


def _wait(sock: socket.socket, events: int, poll: Callable[[], object]) -> None:
    (poller := select.poll()).register(sock, events)
    poll()
    while not poller.poll(1000 * _GLANCE):
        poll()


def serve(opened: seal.Opened, peers: Peers, await_message: AwaitMessage) -> None:
    """It takes a thread, until the follower hangs up or the log goes."""

    def see_follower() -> None:
        with contextlib.suppress(BlockingIOError):
            raise ConnectionAbortedError(opened.sock.recv(1))

    def see_log() -> None:
        if not await_message(epoch, peer, -1, see_follower):
            raise ConnectionAbortedError

    with opened.sock, contextlib.suppress(OSError):
        pipe, peer = _Pipe(opened, peers, bool), rank_in(opened.peer)
        (epoch, number), pipe.poll = pipe.take(_REQUEST), see_log
        while log := await_message(epoch, peer, number, see_follower):
            tag, size, records = log.read(peer, number)
            pipe.put(_HEADER.pack(*tag, size, log.tally(peer, number := number + 1).checksum))
            for record in records:
                pipe.put(record)
        pipe.put(_HEADER.pack(*_REFUSAL))


class Feed:
    """From whichever worker has the rank `peer`, by `peers`, which may change at any time."""

    def __init__(self, peers: Peers, peer: int, epoch: int, on_wait: Callable[[], None]) -> None:
        self._peers, self._peer, self._epoch, self._on_wait = peers, peer, epoch, on_wait
        self._name = peers.name_of(peer)  # of the worker that was last called
        self._pipe: _Pipe | None = None
        self._connector: Connector[seal.Opened] | None = None

    def call_ahead(self) -> None:
        """A first packet may take seconds, and the waits for many peers must not add up."""
        if not (self._pipe or self._connector):
            with contextlib.suppress(OSError):
                self._connector = self._call()

    def receive(self, tag: Tag, into: np.ndarray, before: Tally) -> Tally:
        """Fill flat bytes with the message that comes after those `before`."""
        while True:
            if self._name != self._peers.name_of(self._peer):
                self.close()
            try:
                pipe = self._pipe = self._pipe or self._open(before.messages)
                if (header := pipe.take(_HEADER)) == _REFUSAL:
                    raise self._error("has not been able to keep the messages that it sent")
                if header[:3] != (*tag, len(into)):
                    raise self._error("has logged another message than was expected")
                for record in seal.records(into):
                    pipe.fill(record)
                if (after := before.after(into)).checksum != header[3]:
                    raise self._error("has logged other values than were sent")
                return after
            except OSError:  # If the peer is lost, the driver replaces it or ends the mesh.
                self.close()
                self._on_wait()
                time.sleep(_GLANCE)

    def close(self) -> None:
        if link := self._pipe or self._connector:
            link.sock.close()
        self._pipe = self._connector = None

    def _call(self) -> Connector[seal.Opened]:
        peers, self._name = self._peers, self._peers.name_of(self._peer)
        call = partial(seal.call, peers.secret, peers.name_of(peers.rank) | FOLLOWER, self._name)
        return Connector(peers.endpoints[self._peer].tcp, call)

    def _open(self, first: int) -> _Pipe:
        peers, connector, self._connector = self._peers, self._connector or self._call(), None
        try:
            while not (opened := connector.advance()):
                _wait(connector.sock, select.POLLIN, self._look)
            (pipe := _Pipe(opened, peers, self._look)).put(_REQUEST.pack(self._epoch, first))
        except BaseException:
            connector.sock.close()
            raise
        return pipe

    def _look(self) -> None:
        self._on_wait()
        if self._name != self._peers.name_of(self._peer):
            raise ConnectionAbortedError("it has been replaced")

    def _error(self, what: str) -> MeshError:
        return MeshError(f"{self._peers.describe(self._peer)} {what}")
