"""Reaching another machine's disk, through its server."""

import hmac
from typing import NamedTuple

from skerry.io.store.disks.disk import Disk
from skerry.net import rpc, tls
from skerry.net.quotas import Limits
from skerry.units import MiB

TRUSTED, _PERSON = "client", "person "  # in callers' certificates
# A chunk has at most 4 MiB. The longest message is a commit, with about 2 MB for an array of 3 TB.
EACH_PERSON = Limits(
    links=1024, calls=32, memory=256 * MiB, message=16 * MiB, attachment=8 * MiB, silence=20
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
        proof = tls.issue(self.secret, TRUSTED) if isinstance(self.secret, bytes) else self.secret
        return rpc.Client(self.server, proof, link_name(self.name), crowd, patience)

    def __repr__(self) -> str:
        return self.name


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
