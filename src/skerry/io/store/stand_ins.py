"""The store of a local mesh that plays several machines."""

import contextlib
import logging
import os
import secrets
import shlex
import socket
import threading
import weakref
from collections.abc import Mapping

from skerry.cluster import helpers
from skerry.errors import StoreError
from skerry.io.store import kinds
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.disks.server import ServerSettings, Started
from skerry.io.store.in_folders import InFolder
from skerry.io.store.kinds import Kind
from skerry.net import rpc

_log = logging.getLogger("skerry")
_PATIENCE = 2.0  # seconds for killed servers to go


class StandIns(InFolder):
    """Folders that stand in for machines' disks, each behind a server process of its own.

    One that is there is served even if this mesh has fewer machines, as a real one would be.
    """

    def __init__(self, root: str, machines: int) -> None:
        self._secret, self._lock = secrets.token_bytes(32), threading.Lock()
        self._needed = {f"machine-{k}" for k in range(machines)}
        self._servers: dict[str, helpers.Helper] = {}
        self._found: dict[str, DiskAddress] = {}
        self._starting, self._awaiting = list[helpers.Helper](), threading.Lock()
        self._end = weakref.finalize(self, _end, self._servers, os.getpid())
        super().__init__(root, Kind.STAND_INS, self._running)
        self._start()

    def how_to_begin(self) -> str:
        machines = max(2, len(self._needed))
        return f"run `skerry store init {shlex.quote(self.where)} --machines={machines}`"

    def has_lost_a_server(self) -> bool:
        return any(server.has_ended() for server in list(self._servers.values()))

    def _running(self) -> list[DiskAddress]:
        """A server that is still starting is waited for, or it would be taken for silent."""
        addresses = self._start()
        with self._awaiting:
            while self._starting:
                with contextlib.suppress(OSError, ValueError):  # It has died, or been dismissed.
                    self._starting.pop().first_word(Started, rpc.SILENCE)
        return addresses

    def _start(self) -> list[DiskAddress]:
        """Folders come and go, as when a larger mesh uses the same store, and servers may die."""
        names = sorted({*self._needed, *kinds.stand_ins(self._root)})
        with self._lock:
            if not self._end.alive:
                raise StoreError("this store has been closed")
            for name in names:
                if (server := self._servers.get(name)) and server.has_ended():
                    _log.info("skerry: the server of %s %s", name, helpers.fate(server.returncode))
                if not server or server.returncode is not None:
                    self._found[name] = self._serve(name)
            return [self._found[name] for name in names]

    def _serve(self, name: str) -> DiskAddress:
        folder, secret = f"{self._root}/{name}", self._secret
        try:  # workers may still have the address of a server that has died
            former = self._found[name].server or ("127.0.0.1", 0)
            listener = socket.create_server(former, backlog=4096)
        except (KeyError, OSError):
            listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
        with listener:
            fd, module = listener.fileno(), "skerry.io.store.disks.server"
            self._servers[name] = helpers.Helper(module, pass_fds=[fd], process_group=0)
            self._servers[name].tell(ServerSettings(name, folder, secret, fd))
            self._starting.append(self._servers[name])
            return DiskAddress(name, folder, listener.getsockname(), secret)

    def disk_of(self, machine: int | str) -> str:
        return f"machine-{machine}"

    def close(self) -> None:
        super().close()
        with self._lock:
            self._end()


def _end(servers: Mapping[str, helpers.Helper], parent: int) -> None:
    if os.getpid() == parent:
        helpers.end(servers.values(), grace=0, patience=_PATIENCE)
