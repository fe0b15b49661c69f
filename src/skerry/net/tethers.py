"""Watching a call from another thread, and cutting it off."""

import contextlib
import errno
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextvars import ContextVar

_LAST_HEARD = struct.Struct("52xII")  # of `tcp_info`: milliseconds since data came, and an ACK
_current = ContextVar["Tether | None"]("tether", default=None)


class Tether:
    """Follows the calls that one thread makes inside its `with` block, from socket to socket."""

    def __init__(self) -> None:
        self._sock: socket.socket | None = None
        self._began, self._is_cut, self._lock = time.monotonic(), False, threading.Lock()

    def __enter__(self) -> None:
        self._token = _current.set(self)

    def __exit__(self, *_: object) -> None:
        _current.reset(self._token)

    def silence(self) -> float:
        """Seconds since the peer last sent or took in anything, or 0 if it is not being waited
        for. The kernel knows that, however slow the link is and however busy this process."""
        with self._lock, contextlib.suppress(OSError):
            if self._sock:
                info = self._sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_HEARD.size)
                return min(time.monotonic() - self._began, min(_LAST_HEARD.unpack(info)) / 1000)
        return 0.0

    def cut(self) -> None:
        """The call then raises `OSError`, though its peer may yet do as it was asked."""
        with self._lock, contextlib.suppress(OSError):
            self._is_cut = True
            if self._sock:
                self._sock.shutdown(socket.SHUT_RDWR)

    def _hold(self, sock: socket.socket | None) -> None:
        with self._lock:
            self._sock = None if self._is_cut else sock
            if self._is_cut:
                raise OSError(errno.ECANCELED, "the call was cut off")


@contextlib.contextmanager
def waiting_on(sock: socket.socket) -> Iterator[None]:
    """Show the socket to this thread's tether, if it has one. Close it only after the block."""
    if tether := _current.get():
        tether._hold(sock)
    try:
        yield
    finally:
        if tether:
            tether._hold(None)
