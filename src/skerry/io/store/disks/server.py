"""Serving one machine's disk to the others."""

import contextlib
import errno
import math
import os
import socket
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

from skerry.cluster import helpers
from skerry.io.store.disks import mounts
from skerry.io.store.disks.copying import copy_file
from skerry.io.store.disks.disk import Disk
from skerry.io.store.disks.guard import Guard
from skerry.io.store.disks.link import (
    EACH_PERSON,
    TRUSTED,
    DiskAddress,
    Links,
    link_name,
    method_in,
    numbered,
    person_in,
)
from skerry.io.store.disks.stalls import Stalls
from skerry.io.store.format import shards
from skerry.io.store.format.keys import boot_id
from skerry.io.store.protocol.terms import Document
from skerry.net import rpc, tls
from skerry.net.quotas import Limits
from skerry.system.linux import allow_many_files

_WRITES = "put", "repair", "append"


class ServerSettings(NamedTuple):
    """Given to a stand-in machine's server by the store that starts it."""

    name: str
    folder: str
    secret: bytes
    listener: int  # an inherited descriptor


class Started(NamedTuple):
    """Its answer, once Python has started."""


class DiskServer:
    """It serves from threads, until the process ends.

    `services` are further methods, which take no arguments and which anybody may call.
    `labels`, such as its rack, are given with its voter state.
    `learn_readers` is given a list's key and this disk's voter state, and returns the voters'
    latest list. `peers` are the only servers from which a guest may have it copy. Given a
    `grace`, it keeps checking its drives, which may pause for so many seconds.
    """

    def __init__(
        self,
        name: str,
        folder: str,
        secret: bytes,
        listener: socket.socket,
        services: Mapping[str, Callable[[], Any]] | None = None,
        is_private: bool = True,
        labels: Mapping[str, object] | None = None,
        learn_readers: Callable[[str, Document], Document] | None = None,
        peers: Iterable[DiskAddress] = (),
        grace: float | None = None,
    ) -> None:
        self._services, self._labels = services or {}, dict(labels or {})
        self._labels["kernel"] = boot_id()
        is_guarded = is_private or mounts.is_a_mount(folder)  # A mesh sees to its whole folder's.
        self._disk = Disk(folder, is_private, mounts.guard(folder) if is_guarded else bool)
        if grace is not None:
            self._disk.watch_drives(grace)
        self._secret, self._stalls = secret, Stalls(folder)
        self._links, self._peers = Links(), {peer.name: peer.server for peer in peers}
        self._learn_readers, self._learnt = learn_readers, set[str]()
        credentials = tls.issue(secret, link_name(name))
        # A stuck disk refuses everything, and so counts as absent.
        relayed = {numbered("fetch")}
        rpc.Server(listener, credentials, self._handle, self._stalls.check, _limits, relayed)

    def _handle(self, caller: str, request: str, *arguments: Any) -> Any:
        if (method := method_in(request)) in self._services:
            return self._services[method]()
        if method in _WRITES:
            # TLS vouches for the network, and this for the memory at both ends of it.
            *_, checksum, data = arguments
            if shards.crc(data) != checksum:
                raise OSError(errno.EBADMSG, "the chunk was damaged on its way")
        if caller == TRUSTED and method == "fetch":
            return self._fetch(*arguments)
        if caller == TRUSTED:
            return self._call(method, *arguments)
        return Guard(self._call_for_guest, self._secret, person_in(caller)).call(method, *arguments)

    def _call_for_guest(self, method: str, *arguments: Any) -> Any:
        """A list of readers may have changed while this server was stopped."""
        if method == "readers" and self._learn_readers and arguments[0] not in self._learnt:
            latest = self._learn_readers(key := arguments[0], self._call("seat"))
            self._call("note_readers", {key: (latest["version"], latest.get("readers", ()))})
            self._learnt.add(key)
        return self._call(method, *arguments)

    def _call(self, method: str, *arguments: Any) -> Any:
        if method == "fetch":  # A guest's own addresses could be anybody's.
            key, size, mark, count, sources = arguments
            if not (known := {name: self._peers[name] for name in sources if name in self._peers}):
                raise OSError(errno.ENOENT, "none of those sources is in this server's list")
            return self._fetch(key, size, mark, count, known)
        with self._stalls.watching(writes=method in _WRITES):
            answer = self._disk.call(method, *arguments)
        return answer | self._labels if method == "seat" else answer

    def _fetch(
        self, key: str, size: int, mark: str, count: int, sources: Mapping[str, Any]
    ) -> None:
        """Copy a file here from the disks with these names and servers, so that no data passes
        through whoever asked."""
        addresses = (DiskAddress(k, "", (x[0], x[1]), self._secret) for k, x in sources.items())
        calls = [self._links.to(address, 0.0).call for address in addresses]
        try:
            copy_file(shards.File(key, size, mark, count), calls, self._call)
        finally:
            self._links.trim()


def _limits(caller: str) -> Limits:
    return Limits() if caller == TRUSTED else EACH_PERSON


def main() -> None:
    """A stand-in machine's server."""
    allow_many_files()  # Each worker of a large mesh has links to it.
    starter = helpers.link_to_starter()
    with contextlib.suppress(ConnectionError):
        name, folder, secret, fd = starter.take(ServerSettings, math.inf)
        starter.put(Started(), helpers.PATIENCE)
        DiskServer(name, folder, secret, socket.socket(fileno=fd), is_private=False)
        starter.take(ServerSettings, math.inf)  # None comes, so this ends when the link does.
    os._exit(0)
