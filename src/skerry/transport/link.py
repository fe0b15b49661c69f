"""The messages still to pass between this worker and one peer."""

import itertools
import select
import socket
import struct
from collections import deque
from typing import Any

import numpy as np

from skerry.errors import MeshError
from skerry.transport import direct
from skerry.transport.auth import Dial
from skerry.transport.base import Tag

_HEADER = struct.Struct("<QQQQ")  # sequence, fingerprint, size, address for a direct copy
_DIRECT_ABOVE = 2**16
_RECEIPT = np.empty(0, np.uint8)


class Link:
    """A large message to a peer on this machine is only a header: the peer copies the rest.

    It then sends one receipt, after its own messages, to say that the buffers may be reused.
    """

    def __init__(self, peer: int, pid: int | None) -> None:
        self.peer = peer
        self.sock: socket.socket | None = None
        self.dial: Dial | None = None
        self.unanswered = 0.0  # seconds
        self._pid = pid  # set if the peer's memory can be read directly
        self._outgoing: deque[Any] = deque()  # headers, and arrays of bytes
        self._incoming: deque[np.ndarray] = deque()
        self._header, self._got = memoryview(bytearray(_HEADER.size)), 0
        self._to_copy, self._lent = 0, False

    def will_send(self, tag: Tag, data: np.ndarray) -> None:
        if self._is_direct(data):
            self._outgoing.append(_HEADER.pack(*tag, len(data), data.ctypes.data))
            self._lent = True
        else:
            self._outgoing += _HEADER.pack(*tag, len(data), 0), data

    def will_receive(self, into: np.ndarray) -> None:
        self._incoming.append(into)
        self._to_copy += self._is_direct(into)

    def begin(self) -> None:
        if self._lent:
            self._incoming.append(_RECEIPT)
            self._lent = False

    @property
    def events(self) -> int:
        """What to poll for: 0 once everything has passed."""
        return (select.POLLIN if self._incoming else 0) | (select.POLLOUT if self._outgoing else 0)

    def send(self) -> None:
        assert self.sock
        outgoing = self._outgoing
        while outgoing:
            try:
                sent = self.sock.sendmsg(itertools.islice(outgoing, 64))
            except BlockingIOError:
                return
            while outgoing and sent >= len(outgoing[0]):
                sent -= len(outgoing.popleft())
            if sent:
                outgoing[0] = outgoing[0][sent:]
                return

    def receive(self, tag: Tag) -> None:
        assert self.sock
        while self._incoming:
            into, got = self._incoming[0], self._got
            inline = _RECEIPT if self._is_direct(into) else into
            buffers: list[Any] = [self._header[got:], inline[max(0, got - _HEADER.size) :]]
            try:
                count = self.sock.recvmsg_into(buffers)[0]
            except BlockingIOError:
                return
            if not count:
                raise ConnectionResetError("it closed the connection")
            self._got += count
            if self._got < _HEADER.size:
                return
            *theirs, size, address = _HEADER.unpack(self._header)
            if (*theirs, size) != (*tag, len(into)):
                raise MeshError(
                    f"rank {self.peer} is out of step: it sent {size} bytes for {Tag(*theirs)}, "
                    f"and {len(into)} were expected for {tag}"
                )
            if self._got < _HEADER.size + len(inline):
                return
            if self._pid and self._is_direct(into):
                direct.pull(self._pid, address, into)
                self._to_copy -= 1
                if not self._to_copy:
                    self._outgoing.append(_HEADER.pack(*tag, 0, 0))
            self._incoming.popleft()
            self._got = 0

    def _is_direct(self, data: np.ndarray) -> bool:
        return self._pid is not None and len(data) > _DIRECT_ABOVE
