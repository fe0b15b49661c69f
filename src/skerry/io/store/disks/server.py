"""Serving one machine's disk to the others."""

import contextlib
import errno
import os
import pickle
import select
import socket
import sys
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

from skerry.io.store.disks import wire
from skerry.io.store.disks.disk import Disk, is_sound
from skerry.io.store.disks.link import DiskAddress, identity_of
from skerry.io.store.disks.stalls import LONGEST_CALL, Stalls, stuck
from skerry.net.auth import Acceptor

_LONGEST_IDLE = 300.0
_THREADS = 32
_WRITES = "put", "mend", "probe"


class DiskServer:
    def __init__(self, name: str, folder: str, secret: bytes, listener: socket.socket) -> None:
        self._disk, self._secret = Disk(folder), secret
        self._door = Acceptor([listener], secret, identity_of(name))
        self._pool = ThreadPoolExecutor(_THREADS)
        self._stalls = Stalls(folder)

    def serve(self, until_readable: int) -> None:
        poller = select.poll()
        poller.register(self._door, select.POLLIN)
        poller.register(until_readable, select.POLLIN)
        while all(fd != until_readable for fd, _ in poller.poll()):
            for _, sock in self._door.admit():
                threading.Thread(target=self._attend, args=(sock,), daemon=True).start()

    def _attend(self, sock: socket.socket) -> None:
        sock.settimeout(_LONGEST_IDLE)
        with sock, contextlib.suppress(OSError):
            while True:
                wire.send(sock, self._answer(sock, wire.receive(sock)))

    def _answer(self, sock: socket.socket, request: list[Any]) -> list[Any]:
        try:
            return ["done", self._result(sock, request)]
        except OSError as error:
            return ["failed", error.errno or 0, error.strerror or str(error)]
        except Exception as error:
            return ["failed", errno.EINVAL, f"a request was malformed: {error!r}"]

    def _result(self, sock: socket.socket, request: list[Any]) -> Any:
        self._stalls.check()  # a stuck disk refuses everything, and so counts as absent
        call = self._pool.submit(self._call, *request)
        try:
            for _ in range(LONGEST_CALL):
                if wait([call], 1.0).done:
                    return call.result()
                self._stalls.check()
                wire.send(sock, [])
            raise stuck()
        finally:
            call.cancel()

    def _call(self, method: str, *arguments: Any) -> Any:
        if method == "fetch":
            return self._fetch(*arguments)
        with self._stalls.watching(writes=method in _WRITES):
            return self._disk.call(method, *arguments)

    def _fetch(self, key: str, size: int, mark: str, name: str, server: Sequence[Any]) -> None:
        """Copy a chunk here from another disk, so that no data passes through whoever asked."""
        source = DiskAddress(name, "", (server[0], server[1]), self._secret).open()
        with contextlib.closing(source):
            chunk = source.call("get", key)
        if not is_sound(chunk, size, mark):
            raise OSError(errno.EBADMSG, f"the copy on {name} is damaged")
        self._call("mend", key, chunk)


def main() -> None:
    """A stand-in machine's server. It ends when its standard input closes."""
    name, folder, secret, fd = pickle.load(sys.stdin.buffer)
    DiskServer(name, folder, secret, socket.socket(fileno=fd)).serve(until_readable=0)
    os._exit(0)
