"""The messages still to pass between this worker and one peer, over a socket that never blocks."""

import abc
import contextlib
import itertools
import select
import socket
import struct
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.errors import MeshError
from skerry.net.connections import Connector
from skerry.net.seal import RECORD, Opened, Seal, records
from skerry.net.transport import Tag
from skerry.system.linux import read_memory

_HEADER = struct.Struct("<QQQQ")  # sequence, fingerprint, size, address for a direct copy
_RECORD_HEADER = struct.Struct("<QQQ")  # sequence, fingerprint, bytes left of the message
_DIRECT_ABOVE = 2**16
_MOST_BUFFERS = 64  # in one system call
_MOST_BACKLOG = 4 * RECORD
_NOTHING = np.empty(0, np.uint8)


class Link(abc.ABC):
    """There may be one for every rank. So its queues are lists: an empty deque takes 760 bytes."""

    def __init__(self, peer: int) -> None:
        self.peer = peer
        self.sock: socket.socket | None = None
        self.connector: Connector[Opened] | None = None
        self.is_broken = False  # and waits for its peer to be replaced
        self._outgoing: list[Any] = []  # buffers of bytes, ready for the socket

    def open(self, opened: Opened) -> None:
        self.sock, self.connector = opened.sock, None

    @abc.abstractmethod
    def will_send(self, tag: Tag, data: np.ndarray) -> None: ...

    @abc.abstractmethod
    def will_receive(self, into: np.ndarray) -> None: ...

    @abc.abstractmethod
    def receive(self, tag: Tag) -> None:
        """Read what the socket has."""

    @property
    @abc.abstractmethod
    def events(self) -> int:
        """What to poll for: 0 once everything has passed."""

    def close(self) -> None:
        """Its peer has been replaced."""
        if sock := self.connector.sock if self.connector else self.sock:
            sock.close()

    def catch_up(self, tag: Tag) -> None:  # noqa: B027
        """Take any messages that were set aside."""

    def offer(self, tag: Tag, data: np.ndarray) -> bool:
        """See `Transport.offer`."""
        return False

    def send(self) -> None:
        """Write what the socket will take."""
        assert self.sock
        while self._outgoing:
            try:
                sent = self.sock.sendmsg(itertools.islice(self._outgoing, _MOST_BUFFERS))
            except BlockingIOError:
                return
            if _consume(self._outgoing, sent):
                return

    def _out_of_step(self, header: Sequence[int], expected: Sequence[int]) -> MeshError:
        return MeshError(
            f"rank {self.peer} is out of step, or its message was damaged: it sent {header[2]} "
            f"bytes for {Tag(*header[:2])}, and {expected[2]} were expected for "
            f"{Tag(*expected[:2])}"
        )


def _consume(buffers: list[Any], count: int) -> bool:
    """Take so many bytes off the queue. Returns whether that split a buffer."""
    while buffers and count >= len(buffers[0]):
        count -= len(buffers.pop(0))
    if count:
        buffers[0] = buffers[0][count:]
    return bool(count)


class Backlog:
    """The sealed bytes that all of a worker's links keep while their sockets are full."""

    nbytes = 0


class RemoteLink(Link):
    """To another machine. Records are sealed only as the socket takes them, to bound memory.

    A link that finds the `backlog` full keeps none, and seals them again when its socket has room.
    So no link ever waits for another, whose peer might in turn be waiting for this one's.
    """

    def __init__(self, rank: int, peer: int, encrypt: bool, backlog: Backlog | None = None) -> None:
        super().__init__(peer)
        self._rank, self._encrypt, self._backlog = rank, encrypt, backlog or Backlog()
        self._kept = 0  # its share of the backlog
        self._gone = 0  # bytes that the socket has taken of records that are to be sealed again
        self._unsealed: list[tuple[bytes, np.ndarray]] = []  # each with its header
        self._incoming: list[tuple[int, np.ndarray]] = []  # and its message's bytes left
        self._header = memoryview(bytearray(_RECORD_HEADER.size))
        self._rooms: list[np.ndarray] = []  # of the record that is arriving
        self._unfilled: list[Any] = []  # what is left of the header and those rooms
        self._is_checked = False  # that header
        # After an offer that did not all go: how many records were sealed, and their unsent end.
        self._offered: tuple[int, bytes] | None = None

    def open(self, opened: Opened) -> None:
        super().open(opened)
        self._out = Seal(opened.key, self._rank, self.peer, self._encrypt)
        self._in = Seal(opened.key, self.peer, self._rank, self._encrypt)

    def close(self) -> None:
        super().close()
        self._backlog.nbytes -= self._kept

    def will_send(self, tag: Tag, data: np.ndarray) -> None:
        (sealed, unsent), self._offered = self._offered or (0, b""), None
        if unsent:
            self._outgoing.append(unsent)
        for index, record in enumerate(records(data)):
            if index >= sealed:
                header = _RECORD_HEADER.pack(*tag, len(data) - index * RECORD)
                self._unsealed.append((header, record))

    def will_receive(self, into: np.ndarray) -> None:
        for index, record in enumerate(records(into)):
            self._incoming.append((len(into) - index * RECORD, record))

    def offer(self, tag: Tag, data: np.ndarray) -> bool:
        if self.sock is None:
            return False
        count = self._offered[0] if self._offered else 0
        self.will_send(tag, np.ascontiguousarray(data).reshape(-1).view(np.uint8))
        count += len(self._unsealed)
        with contextlib.suppress(OSError):  # if the link is broken, the transfer will say so
            self._send_until_full()
        if self._outgoing or self._unsealed:
            self._offered = count - len(self._unsealed), b"".join(self._outgoing)
            self._outgoing.clear()
            self._unsealed.clear()
        return not self._offered

    @property
    def events(self) -> int:
        reading = select.POLLIN if self._incoming else 0
        return reading | (select.POLLOUT if self._outgoing or self._unsealed else 0)

    def send(self) -> None:
        lot, size = self._send_until_full()
        if lot or not self._outgoing:
            self._backlog.nbytes, self._kept = self._backlog.nbytes - self._kept, 0
        if not (lot and self._outgoing):
            return
        if self._backlog.nbytes + size <= _MOST_BACKLOG:
            self._backlog.nbytes, self._kept = self._backlog.nbytes + size, size
            return
        self._gone = size - sum(map(len, self._outgoing))
        self._outgoing.clear()
        self._unsealed[:0] = lot
        self._out.rewind(len(lot))

    def _send_until_full(self) -> tuple[list[tuple[bytes, np.ndarray]], int]:
        """Gives the last lot of records that it sealed, if any, and how many bytes they made."""
        lot, size = list[tuple[bytes, np.ndarray]](), 0
        super().send()
        while self._unsealed and not self._outgoing:
            lot, size = [], 0
            while self._unsealed and size < RECORD and len(self._outgoing) < _MOST_BUFFERS:
                header, record = self._unsealed.pop(0)
                self._outgoing += (buffers := [header, *self._out.wrap(record)])
                lot.append((header, record))
                size += sum(map(len, buffers))
            _consume(self._outgoing, self._gone)
            self._gone = 0
            super().send()
        return lot, size

    def receive(self, tag: Tag) -> None:
        assert self.sock
        unfilled = self._unfilled
        while self._incoming:
            left, record = self._incoming[0]
            if not unfilled:
                self._rooms, self._is_checked = self._in.rooms(record), False
                unfilled += self._header, *self._rooms
            try:
                count = self.sock.recvmsg_into(unfilled)[0]
            except BlockingIOError:
                return
            if not count:
                raise ConnectionResetError("it closed the connection")
            _consume(unfilled, count)
            if not self._is_checked and len(unfilled) <= len(self._rooms):
                if (header := _RECORD_HEADER.unpack(self._header)) != (*tag, left):
                    raise self._out_of_step(header, (*tag, left))
                self._is_checked = True
            if unfilled:
                return
            self._in.unwrap(self._rooms, record)
            self._rooms = []
            self._incoming.pop(0)


class LocalLink(Link):
    """Within a machine. A large message is only a header, and the peer copies the rest.

    It answers with a *receipt*, a header of size 0, to say that the buffer may be reused. That may
    come behind messages which we have yet to ask for, so those are set aside. There are only as
    many as the peer passes in one transfer, since it cannot end that without our message.
    """

    def __init__(self, peer: int, pid: int | None) -> None:
        super().__init__(peer)
        self._pid = pid  # set if the peer's memory can be read directly
        self._incoming: list[np.ndarray] = []
        self._early: list[tuple[tuple[int, ...], np.ndarray]] = []  # headers and bodies
        self._header, self._got = memoryview(bytearray(_HEADER.size)), 0
        self._body = _NOTHING  # of the message that is arriving
        self._lent = 0  # receipts to come

    def will_send(self, tag: Tag, data: np.ndarray) -> None:
        if self._is_direct(len(data)):
            self._outgoing.append(_HEADER.pack(*tag, len(data), data.ctypes.data))
            self._lent += 1
        else:
            self._outgoing += _HEADER.pack(*tag, len(data), 0), data

    def will_receive(self, into: np.ndarray) -> None:
        self._incoming.append(into)

    def catch_up(self, tag: Tag) -> None:
        while self._early and self._incoming:
            self._deliver(tag, *self._early.pop(0))

    @property
    def events(self) -> int:
        reading = select.POLLIN if self._incoming or self._lent else 0
        return reading | (select.POLLOUT if self._outgoing else 0)

    def receive(self, tag: Tag) -> None:
        assert self.sock
        while self._incoming or self._lent:
            if not self._got:  # with no receipt due, the body can be read along with its header
                self._body = _NOTHING if self._lent else self._place_for(len(self._incoming[0]))
            got = self._got
            buffers: list[Any] = [self._header[got:], self._body[max(0, got - _HEADER.size) :]]
            try:
                count = self.sock.recvmsg_into(buffers)[0]
            except BlockingIOError:
                return
            if not count:
                raise ConnectionResetError("it closed the connection")
            self._got += count
            if self._got < _HEADER.size:
                return
            header = _HEADER.unpack(self._header)
            if self._lent and not header[2]:
                self._got, self._lent = 0, self._lent - 1
                continue
            if self._incoming:
                self._check(tag, header)
            if not len(self._body):
                self._body = self._place_for(header[2])
            if self._got == _HEADER.size + len(self._body):
                body, self._body, self._got = self._body, _NOTHING, 0
                if self._incoming:
                    self._deliver(tag, header, body)
                else:
                    self._early.append((header, body))

    def _place_for(self, size: int) -> np.ndarray:
        if self._is_direct(size):
            return _NOTHING
        return self._incoming[0] if self._incoming else np.empty(size, np.uint8)

    def _deliver(self, tag: Tag, header: tuple[int, ...], body: np.ndarray) -> None:
        self._check(tag, header)
        into = self._incoming.pop(0)
        if self._pid and self._is_direct(len(into)):
            read_memory(self._pid, header[3], into.ctypes.data, len(into))
            self._outgoing.append(_HEADER.pack(*tag, 0, 0))
        elif body is not into:
            into[...] = body

    def _check(self, tag: Tag, header: tuple[int, ...]) -> None:
        if header[:3] != (*tag, len(self._incoming[0])):
            raise self._out_of_step(header, (*tag, len(self._incoming[0])))

    def _is_direct(self, size: int) -> bool:
        return self._pid is not None and size > _DIRECT_ABOVE
