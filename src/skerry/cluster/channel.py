"""Pickled messages over an authenticated or inherited socket."""

import io
import itertools
import os
import pickle
import socket
import weakref
from collections import deque
from typing import Any

from skerry.cluster.schemas import checker_for
from skerry.net import checksums
from skerry.net.checksums import HEADER, Garbled

_READ = 2**16


def frame(message: object) -> bytes:
    """It is pickled behind room for its header, since joining the two would copy it again."""
    file = io.BytesIO()
    file.seek(HEADER)
    pickle.dump(message, file, pickle.HIGHEST_PROTOCOL)
    with file.getbuffer() as view:
        view[:HEADER] = checksums.header_for(view[HEADER:])
    return file.getvalue()


class Channel:
    """Blocks or not as its socket does. Raises `OSError` once the other end is gone or garbled."""

    def __init__(self, sock: socket.socket) -> None:
        self.sock = sock
        self.unsent: deque[memoryview] = deque()
        self._unread = bytearray()
        self._garbled = ""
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

    def receive(self, expected: Any = Any) -> list[Any]:
        """Read once, and return the messages that are now whole. Each has the `expected` type."""
        if self._garbled:
            raise Garbled(self._garbled)
        unread, messages = self._unread, []
        try:
            data = self.sock.recv(_READ if len(unread) < _READ else 8 * _READ)
        except BlockingIOError:
            return []
        if not data:
            raise ConnectionResetError("it closed the connection")
        unread += data
        try:
            while len(unread) >= HEADER:
                end = HEADER + checksums.length_in(header := bytes(unread[:HEADER]))
                if len(unread) < end:
                    break
                with memoryview(unread)[HEADER:end] as body:
                    messages.append(_parsed(header, body, expected))
                del unread[:end]
        except Garbled as error:
            self._garbled = str(error)
            raise
        return messages


def _parsed(header: bytes, body: memoryview, expected: Any) -> Any:
    checksums.verify(header, body)
    try:
        message = pickle.loads(body)
    except Exception as error:
        raise Garbled(f"a message could not be read: {error!r}") from None
    if not checker_for(expected)(message):
        raise Garbled(f"a message, {type(message).__name__}, is not what this release expects")
    return message


def _close_copies() -> None:
    """A link closes when its process dies, and a forked child must not keep it open."""
    for channel in list(_open):
        channel.sock.close()


_open: weakref.WeakSet[Channel] = weakref.WeakSet()
os.register_at_fork(after_in_child=_close_copies)
