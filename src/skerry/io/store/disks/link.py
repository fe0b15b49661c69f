"""Reaching another machine's disk, through its server."""

import contextlib
import errno
import hmac
import os
import weakref
from typing import Any, NamedTuple

from skerry.io.store.disks.disk import Disk
from skerry.net import rooms, rpc, tls
from skerry.net.quotas import Limits
from skerry.system.watchdog import attempts
from skerry.units import MiB

PROTOCOL = 6  # Each request begins with it, as in "6/seat". Those of protocol 1 had no number.
_UNREACHABLE = errno.EHOSTUNREACH, errno.EHOSTDOWN, errno.ENETUNREACH, errno.ENETDOWN
_KEPT = 3  # idle connections to one disk
MANY = 2000  # small requests that may go as one
TRUSTED, _PERSON = "client", "person "  # in callers' certificates
# A piece has about 4 MiB. The longest message is a record of format 1, which lists its arrays.
EACH_PERSON = Limits(
    links=1024, calls=32, memory=256 * MiB, message=16 * MiB, attachment=8 * MiB, silence=20
)


class _Link(rpc.Client):
    patience = 0.0

    def call(self, method: str, *arguments: Any, into: rooms.Room = None) -> Any:
        try:
            return self._call_if_reachable(numbered(method), arguments, into)
        except OSError as error:
            # Every operation begins with one of these, which no server of this protocol forbids.
            if method in ("seat", "disks") and str(error).endswith(
                (f"has no method {numbered(method)!r}", "is not allowed to do that")
            ):
                raise _mismatch(server=1, caller=PROTOCOL) from None
            raise

    def _call_if_reachable(self, request: str, arguments: Any, into: rooms.Room) -> Any:
        """A machine that is switched off is silent, though the network may say so on its behalf."""
        for _ in attempts(self.patience, pause=0.2):
            try:
                return super().call(request, *arguments, into=into)
            except OSError as error:
                if error.errno not in _UNREACHABLE:
                    raise
                why = error.strerror
        raise TimeoutError(f"it does not answer: {why}")

    def trim(self) -> None:
        """Close the connections that only a burst of calls has needed."""
        with contextlib.suppress(IndexError):
            while len(self._idle) > _KEPT:
                self._idle.popleft().close()


def numbered(method: str) -> str:
    return f"{PROTOCOL}/{method}"


def method_in(request: str) -> str:
    """It undoes `numbered`, and refuses a request of any other protocol."""
    number, _, method = request.rpartition("/")
    if number != str(PROTOCOL):
        raise _mismatch(server=PROTOCOL, caller=number[:9] or 1)
    return method


def _mismatch(server: int, caller: int | str) -> OSError:
    return OSError(
        errno.EPROTO,
        f"this disk's server speaks protocol {server} of the store, and its caller protocol "
        f"{caller}. Upgrade Skerry to one release everywhere, and restart the servers",
    )


class DiskAddress(NamedTuple):
    """A disk is used as `where` by its own machine, and through its server by any other."""

    name: str
    where: str  # empty if only its server may open it
    server: tuple[str, int] | None = None  # None if every machine sees it at `where`
    secret: bytes | tls.Credentials = b""  # the store's own, or what one person was given
    is_private: bool = False  # `where` is a node's `--data`; see `Folder`

    def open(
        self, *, own: bool = False, crowd: int = 0, patience: float = 0.0
    ) -> Disk | rpc.Client:
        if (own and self.where) or self.server is None:
            return Disk(self.where, self.is_private)
        return self.link(crowd, patience)

    def link(self, crowd: int = 0, patience: float = 0.0) -> _Link:
        assert self.server
        proof = tls.issue(self.secret, TRUSTED) if isinstance(self.secret, bytes) else self.secret
        link = _Link(self.server, proof, link_name(self.name), crowd, patience)
        link.patience = patience
        return link

    def __repr__(self) -> str:
        return self.name


class Links:
    """Those of one store, which outlast its operations, since greeting a server costs far more
    than a call. A forked process makes its own."""

    def __init__(self) -> None:
        self._links: dict[tuple[int, DiskAddress, float], _Link] = {}
        weakref.finalize(self, _close, self._links)

    def close(self) -> None:
        _close(self._links)

    def to(self, address: DiskAddress, patience: float) -> _Link:
        key = os.getpid(), address, patience
        return self._links.get(key) or self._links.setdefault(key, address.link(0, patience))

    def trim(self) -> None:
        for link in list(self._links.values()):
            link.trim()


def _close(links: dict[Any, _Link]) -> None:
    for link in list(links.values()):
        with contextlib.suppress(IndexError):  # Another thread has just taken its last connection.
            link.close()


def link_name(disk: str) -> str:
    """The name in the TLS certificate of a disk's server."""
    return f"disk {disk}"


def person_name(person: str) -> str:
    """The name in the TLS certificate of somebody who may reach only their own saves."""
    return _PERSON + person


def person_in(name: str) -> str:
    if not name.startswith(_PERSON):
        raise PermissionError(f"{name!r} may not use a disk")
    return name.removeprefix(_PERSON)


def disk_secret(key: bytes) -> bytes:
    """A cluster's workers are given this one, so the cluster's own never crosses our links."""
    return hmac.digest(key, b"disks", "sha256")
