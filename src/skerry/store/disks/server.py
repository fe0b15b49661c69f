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

from skerry.store.disks import wire
from skerry.store.disks.disk import Disk, is_sound
from skerry.store.disks.link import DiskAddress, identity_of
from skerry.transport.auth import Door

_LONGEST_CALL = 120  # seconds, after which the disk counts as stuck
_LONGEST_IDLE = 300.0
_THREADS = 32


class DiskServer:
    def __init__(self, name: str, folder: str, secret: bytes, listener: socket.socket) -> None:
        self._disk, self._secret = Disk(folder), secret
        self._door = Door([listener], secret, identity_of(name))
        self._pool = ThreadPoolExecutor(_THREADS)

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
        call = self._pool.submit(self._call, *request)
        for _ in range(_LONGEST_CALL):
            if wait([call], 1.0).done:
                break
            wire.send(sock, [])
        else:
            call.cancel()
            return ["failed", errno.ETIMEDOUT, "the disk is stuck"]
        try:
            return ["done", call.result()]
        except OSError as error:
            return ["failed", error.errno or 0, error.strerror or str(error)]
        except Exception as error:
            return ["failed", errno.EINVAL, f"a request was malformed: {error!r}"]

    def _call(self, method: str, *arguments: Any) -> Any:
        if method == "fetch":
            return self._fetch(*arguments)
        return self._disk.call(method, *arguments)

    def _fetch(self, key: str, size: int, name: str, server: Sequence[Any]) -> None:
        """Copy a chunk here from another disk, so that no data passes through whoever asked."""
        source = DiskAddress(name, "", (server[0], server[1]), self._secret).open()
        with contextlib.closing(source):
            chunk = source.call("get", key)
        if not is_sound(chunk, size):
            raise OSError(errno.EBADMSG, f"the copy on {name} is damaged")
        self._disk.mend(key, chunk)


def main() -> None:
    """A stand-in machine's server. It ends when its standard input closes."""
    name, folder, secret, fd = pickle.load(sys.stdin.buffer)
    DiskServer(name, folder, secret, socket.socket(fileno=fd)).serve(until_readable=0)
    os._exit(0)
