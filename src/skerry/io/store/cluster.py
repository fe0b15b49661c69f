"""The store that is made of the disks of a cluster's machines."""

import os
from collections import Counter

from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import Finder
from skerry.errors import MeshError, StoreError
from skerry.io.store.disks.link import DiskAddress, disk_secret
from skerry.io.store.places import Served, Store, open_store
from skerry.io.store.standalone import SCHEME, Standalone

_GIVEN_UP = 8.0  # seconds of silence, after which a machine's disk is not even asked


class ClusterStore(Served):
    """Every machine's disk, not only the mesh's."""

    def __init__(self, address: str) -> None:
        self._finder = Finder(address)
        super().__init__(self._disks)

    def disk_of(self, machine: int | str) -> str:
        return str(machine)

    def _disks(self) -> list[DiskAddress]:
        try:
            listed = self._finder.settled_status().machines
        except (MeshError, OSError) as error:
            raise StoreError(f"the machines' disks cannot be found: {error}") from None
        if not (machines := [x for x in listed if x.data and x.silent < _GIVEN_UP]):
            raise StoreError(
                "this cluster was not started by `skerry node`, so it has no disks of its own; "
                "give the mesh a shared folder or a bucket, as store=..."
            )
        answering = Counter(machine.name for machine in machines if not machine.silent)
        if twice := [name for name, count in answering.items() if count > 1]:
            raise StoreError(f"two machines are called {twice[0]}; give each its own --name")
        key = disk_secret(secret.read(secret.location()))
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
