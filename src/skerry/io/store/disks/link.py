"""Reaching another machine's disk, through its server."""

from typing import NamedTuple

from skerry.io.store.disks.disk import Disk
from skerry.net import rpc, tls


class DiskAddress(NamedTuple):
    """A disk is used as `where` by its own machine, and through its server by any other."""

    name: str
    where: str
    server: tuple[str, int] | None = None  # None if every machine sees it at `where`
    secret: bytes = b""

    def open(self, *, own: bool = False) -> Disk | rpc.Client:
        if own or self.server is None:
            return Disk(self.where)
        return rpc.Client(self.server, tls.issue(self.secret, "client"), link_name(self.name))

    def __repr__(self) -> str:
        return self.name


def link_name(disk: str) -> str:
    """The name in the TLS certificate of a disk's server."""
    return f"disk {disk}"
