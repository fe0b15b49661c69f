"""Reaching another machine's disk, over an authenticated connection."""

import socket
import zlib
from collections import deque
from typing import Any, NamedTuple

from skerry.io.store.disks import wire
from skerry.io.store.disks.disk import Disk
from skerry.linux import is_readable
from skerry.net.auth import call

CLIENT = -2  # the identity that every dialler claims
_SILENCE = 8.0  # seconds; a disk that is only slow says so every second


class DiskAddress(NamedTuple):
    """A disk is used as `where` by its own machine, and through its server by any other."""

    name: str
    where: str
    server: tuple[str, int] | None = None  # None if every machine sees it at `where`
    secret: bytes = b""

    def open(self, *, own: bool = False) -> "Disk | Link":
        return Disk(self.where) if own or self.server is None else Link(self)

    def __repr__(self) -> str:
        return self.name


def identity_of(name: str) -> int:
    return zlib.crc32(name.encode())


class Link:
    """Calls may come from several threads. Each borrows a connection."""

    def __init__(self, address: DiskAddress) -> None:
        self._address = address
        self._idle: deque[socket.socket] = deque()

    def call(self, method: str, *arguments: Any, into: memoryview | None = None) -> Any:
        sock = self._borrow()
        try:
            wire.send(sock, [method, *arguments])
            while not (reply := wire.receive(sock, into)):
                pass  # it is still working
        except BaseException:
            sock.close()
            raise
        self._idle.append(sock)
        match reply:
            case ["done", result]:
                return result
            case ["failed", int(code), str(reason)]:
                raise OSError(code, reason) if code else OSError(reason)
        raise ConnectionError("a reply was malformed")

    def close(self) -> None:
        while self._idle:
            self._idle.pop().close()

    def _borrow(self) -> socket.socket:
        while True:
            try:
                sock = self._idle.pop()
            except IndexError:
                return self._dial()
            if not is_readable(sock, 0):
                return sock
            sock.close()  # the server has hung up since

    def _dial(self) -> socket.socket:
        name, _, server, secret = self._address
        assert server
        sock = call(server, secret, CLIENT, identity_of(name), _SILENCE)
        sock.settimeout(_SILENCE)
        return sock
