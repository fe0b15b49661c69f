"""Pickled messages over an authenticated or inherited socket."""

import itertools
import os
import pickle
import socket
import struct
import weakref
from collections import deque
from typing import Any

_LENGTH = struct.Struct("<Q")
_READ = 2**16


def frame(message: object) -> bytes:
    data = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    return _LENGTH.pack(len(data)) + data


class Channel:
    """Blocks or not as its socket does. Raises `OSError` once the other end is gone."""

    def __init__(self, sock: socket.socket) -> None:
        self.sock = sock
        self.unsent: deque[memoryview] = deque()
        self._unread = bytearray()
        _open.add(self)

    def send(self, framed: bytes) -> None:
        self.unsent.append(memoryview(framed))
        self.flush()

    def flush(self) -> None:
        unsent = self.unsent
        while unsent:
            try:
                sent = self.sock.sendmsg(itertools.islice(unsent, 64))
            except BlockingIOError:
                return
            while unsent and sent >= len(unsent[0]):
                sent -= len(unsent.popleft())
            if sent:
                unsent[0] = unsent[0][sent:]

    def receive(self) -> list[Any]:
        """Read once, and return the messages that are now whole."""
        unread, messages = self._unread, []
        try:
            data = self.sock.recv(_READ if len(unread) < _READ else 8 * _READ)
        except BlockingIOError:
            return []
        if not data:
            raise ConnectionResetError("it closed the connection")
        unread += data
        while len(unread) >= _LENGTH.size:
            end = _LENGTH.size + _LENGTH.unpack_from(unread)[0]
            if len(unread) < end:
                break
            with memoryview(unread) as view:
                messages.append(pickle.loads(view[_LENGTH.size : end]))
            del unread[:end]
        return messages


def _close_copies() -> None:
    """A link closes when its process dies, and a forked child must not keep it open."""
    for channel in list(_open):
        channel.sock.close()


_open: weakref.WeakSet[Channel] = weakref.WeakSet()
os.register_at_fork(after_in_child=_close_copies)
