"""The store that is made of the disks of a cluster's machines."""

import os
from collections import Counter
from collections.abc import Callable
from functools import partial

from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import Finder, Status
from skerry.errors import MeshError, StoreError
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.link import DiskAddress, disk_secret
from skerry.io.store.disks.stalls import unless_hung
from skerry.io.store.locations import Served, Store, open_store
from skerry.io.store.standalone import SCHEME, Standalone
from skerry.system.threads import attended

_GIVEN_UP = 8.0  # seconds of silence, after which a machine's disk is asked only if it is needed


class ClusterStore(Served):
    """Every machine's disk, not only the mesh's."""

    def __init__(self, address: str) -> None:
        self.finder, self.where = Finder(address), address
        self._key, self._home_has_hung = b"", False
        super().__init__(lambda: _disks(self._status(0.0), self._disks_key))

    def disk_of(self, machine: int | str) -> str:
        return str(machine)

    def locate(self, disk_pool: DiskPool, patience: float = 0.0) -> None:
        """A head knows only the machines that have joined it, and all of those may be blank. So a
        store can be begun only once every host in `--head`, and two machines, have been heard."""
        status = attended(partial(self._status, patience), disk_pool.check)
        disk_pool.relist(_disks(status, partial(attended, self._disks_key, disk_pool.check)))
        heard = {machine.name for machine in status.machines if machine.silent < _GIVEN_UP}
        disk_pool.pass_over(disk_pool.addresses.keys() - heard)
        disk_pool.unlisted = ["{}:{} (it is in --head)".format(*x) for x in status.missing_heads]
        if len(disk_pool.addresses) < self.copies and not disk_pool.unlisted:
            disk_pool.unlisted = ["a second machine (two copies need two machines' disks)"]

    def _status(self, patience: float) -> Status:
        try:
            return self.finder.settled_status(patience)
        except (MeshError, OSError) as error:
            raise StoreError(f"the machines' disks cannot be found: {error}") from None

    def _disks_key(self) -> bytes:
        """A home folder may be away for a moment. A `FileNotFoundError` must not get out of a load,
        where it means that nothing is saved."""
        try:
            if not (self._key and self._home_has_hung):
                self._key = disk_secret(unless_hung(lambda: secret.read(secret.location())))
        except OSError as error:
            self._home_has_hung = isinstance(error, TimeoutError)
            if not self._key:
                raise StoreError(f"the cluster's secret cannot be read: {error}") from None
        return self._key


def _disks(status: Status, read_key: Callable[[], bytes]) -> list[DiskAddress]:
    if not (machines := [machine for machine in status.machines if machine.data]):
        raise StoreError(
            "this cluster was not started by `skerry node`, so it has no disks of its own; "
            "give the mesh a shared folder or a bucket, as store=..."
        )
    answering = Counter(machine.name for machine in machines if not machine.silent)
    if twice := [name for name, count in answering.items() if count > 1]:
        raise StoreError(f"two machines are called {twice[0]}; give each its own --name")
    key = read_key()  # only now, since somebody else's Ray cluster has no secret of ours
    machines.sort(key=lambda machine: -machine.silent)  # one that moved replaces its old self
    by_name = sorted({machine.name: machine for machine in machines}.items())
    return [
        DiskAddress(name, x.data, (x.address, x.disk_port), key, is_private=True)
        for name, x in by_name
    ]


def store_at(
    where: str | os.PathLike[str], machines: int = 1, *, local: bool = True, idle: bool = False
) -> Store:
    if os.fspath(where).startswith(SCHEME):
        return Standalone(os.fspath(where))
    return open_store(where, machines, local=local, idle=idle)


def choose_store(
    where: str | os.PathLike[str] | None, cluster: str | None, machines: int, idle: bool
) -> Store | None:
    if where is not None:
        return store_at(where, machines, local=cluster is None, idle=idle)
    if cluster is None or cluster == "slurm":
        return None
    return ClusterStore(cluster)
