"""The messages still to pass between this worker and one peer."""

import contextlib
import itertools
import select
import socket
import struct
from collections import deque
from typing import Any

import numpy as np

from skerry.errors import MeshError
from skerry.net import direct
from skerry.net.auth import Connector
from skerry.net.base import Tag

_HEADER = struct.Struct("<QQQQ")  # sequence, fingerprint, size, address for a direct copy
_DIRECT_ABOVE = 2**16
_NOTHING = np.empty(0, np.uint8)


class Link:
    """A large message to a peer on this machine is only a header: the peer copies the rest.

    It answers with a *receipt*, a header of size 0, to say that the buffer may be reused. That may
    come behind messages which we have yet to ask for, so those are set aside. There are only as
    many as the peer passes in one transfer, since it cannot end that without our message.
    """

    def __init__(self, peer: int, pid: int | None) -> None:
        self.peer = peer
        self.sock: socket.socket | None = None
        self.dial: Connector | None = None
        self.unanswered = 0.0  # seconds
        self._pid = pid  # set if the peer's memory can be read directly
        self._outgoing: deque[Any] = deque()  # headers, and arrays of bytes
        self._incoming: deque[np.ndarray] = deque()
        self._early: deque[tuple[tuple[int, ...], np.ndarray]] = deque()  # headers and bodies
        self._header, self._got = memoryview(bytearray(_HEADER.size)), 0
        self._body = _NOTHING  # of the message that is arriving
        self._lent = 0  # receipts to come
        self._offered = 0  # bytes of the next message, with its header, that have gone already

    def offer(self, tag: Tag, data: np.ndarray) -> bool:
        """Give the kernel as much of the next message as it will take now."""
        if self.sock is None:
            return False
        data = np.ascontiguousarray(data).reshape(-1).view(np.uint8)
        with contextlib.suppress(OSError):  # if the link is broken, the transfer will say so
            self._offered = self.sock.sendmsg([_HEADER.pack(*tag, len(data), 0), data.data])
        gone = self._offered == _HEADER.size + len(data)
        if gone:
            self._offered = 0
        return gone

    def will_send(self, tag: Tag, data: np.ndarray) -> None:
        if self._is_direct(len(data)):
            self._outgoing.append(_HEADER.pack(*tag, len(data), data.ctypes.data))
            self._lent += 1
        else:
            self._outgoing += _HEADER.pack(*tag, len(data), 0), data
            if self._offered:
                self._offered, offered = 0, self._offered
                self._forget(offered)

    def will_receive(self, into: np.ndarray) -> None:
        self._incoming.append(into)

    def catch_up(self, tag: Tag) -> None:
        """Take what was set aside."""
        while self._early and self._incoming:
            self._deliver(tag, *self._early.popleft())

    @property
    def events(self) -> int:
        """What to poll for: 0 once everything has passed."""
        reading = select.POLLIN if self._incoming or self._lent else 0
        return reading | (select.POLLOUT if self._outgoing else 0)

    def send(self) -> None:
        assert self.sock
        outgoing = self._outgoing
        while outgoing:
            try:
                sent = self.sock.sendmsg(itertools.islice(outgoing, 64))
            except BlockingIOError:
                return
            if self._forget(sent):
                return

    def _forget(self, sent: int) -> bool:
        """Take so many bytes off the queue. Returns whether that split a buffer."""
        outgoing = self._outgoing
        while outgoing and sent >= len(outgoing[0]):
            sent -= len(outgoing.popleft())
        if sent:
            outgoing[0] = outgoing[0][sent:]
        return bool(sent)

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
        into = self._incoming.popleft()
        if self._pid and self._is_direct(len(into)):
            direct.pull(self._pid, header[3], into)
            self._outgoing.append(_HEADER.pack(*tag, 0, 0))
        elif body is not into:
            into[...] = body

    def _check(self, tag: Tag, header: tuple[int, ...]) -> None:
        if header[:3] != (*tag, len(self._incoming[0])):
            raise MeshError(
                f"rank {self.peer} is out of step: it sent {header[2]} bytes for "
                f"{Tag(*header[:2])}, and {len(self._incoming[0])} were expected for {tag}"
            )

    def _is_direct(self, size: int) -> bool:
        return self._pid is not None and size > _DIRECT_ABOVE
