"""What a mesh asks for, and the launcher that can get it."""

import math
import operator
import os
import socket
import sys
from collections.abc import Mapping
from functools import partial
from typing import TYPE_CHECKING, NamedTuple, Protocol

from skerry.cluster import numerics
from skerry.cluster.launcher import Launcher
from skerry.cluster.local import LocalLauncher
from skerry.system.linux import account_name

if TYPE_CHECKING:
    from skerry.cluster.remote.finding import Finder
    from skerry.cluster.remote.protocol import Request

SLURM = "slurm"
_RAY_LEASE = 900.0


class DaskClient(Protocol):
    """A `distributed.Client`. Dask need not be installed, so its own class cannot be named."""

    def scheduler_info(self) -> object: ...


Cluster = str | DaskClient | None


class Resources(NamedTuple):
    """What a mesh asks for. The fields are the options of `Mesh`."""

    ranks: int
    cluster: Cluster
    machines: int
    workers_per_core: int
    instruction_set: str | None
    memory_limit: int | None
    job: Mapping[str, object] | None
    spares: int
    min_cores: int | None


def store_cluster(cluster: Cluster) -> str | None:
    """Return the cluster as a store knows it. Dask's machines, like Slurm's, have no store."""
    if cluster is None or isinstance(cluster, str):
        return cluster
    if not isinstance(cluster, getattr(sys.modules.get("distributed"), "Client", ())):
        raise TypeError(
            f'cluster must be "slurm", a Ray cluster\'s address or a Dask Client; got a '
            f"{type(cluster).__name__}. For one of Dask's clusters, pass cluster.get_client()"
        )
    if getattr(cluster, "asynchronous", False):
        raise TypeError("a mesh cannot use an asynchronous Dask Client. Open an ordinary one")
    return SLURM


def default_lease(cluster: Cluster) -> float:
    """A batch job may queue for hours to get its nodes again, so it keeps them unless told to."""
    return math.inf if store_cluster(cluster) == SLURM else _RAY_LEASE


def choose_launcher(
    asked: Resources, queue_timeout: float | None, finder: "Finder | None" = None
) -> Launcher:
    """`finder` is the store's, if that is on the cluster, so that both follow it to a new head."""
    cluster, instruction_set, spares = asked.cluster, asked.instruction_set, asked.spares
    if asked.workers_per_core < 1:
        raise ValueError("workers_per_core must be 1 or more")
    if spares < 0 or (spares and cluster is None and asked.machines == 1):
        raise ValueError(
            "spares must be 0 or more, and only a mesh on a cluster or on several stand-in "
            "machines can have any"
        )
    if asked.min_cores is not None and not 1 <= operator.index(asked.min_cores) <= _slots(asked):
        raise ValueError(
            f"min_cores must be from 1 to {_slots(asked)}, which is all that the mesh asks for; "
            f"got {asked.min_cores}"
        )
    if asked.job is not None and cluster != SLURM:
        raise ValueError('job= gives options to Slurm, so it needs cluster="slurm"')
    if instruction_set is not None:
        known = numerics.LEVELS if cluster else numerics.instruction_sets()
        if instruction_set not in known and not (cluster and instruction_set.startswith("native ")):
            raise ValueError(f"instruction_set must be one of {known}; got {instruction_set!r}")
    if cluster is None:
        return LocalLauncher(asked.ranks, asked.machines, instruction_set)
    if not isinstance(cluster, str):
        from skerry.cluster.remote.dask.launcher import DaskLauncher

        return DaskLauncher(cluster, _request(asked), queue_timeout)
    from skerry.cluster.remote import finding, holder, launcher

    if cluster == SLURM:
        start = partial(holder.start_process, "skerry.cluster.remote.slurm.job")
        name = "the process that holds its Slurm job"
        engine = launcher.Engine("on Slurm", name, start, keep_failed=600.0, is_quick=False)
    else:
        name = f"the head of the Ray cluster at {cluster}"
        connect = (finder or finding.Finder(cluster)).connect
        engine = launcher.Engine(f"at {cluster}", name, connect, keep_failed=3.0, is_quick=True)
    return launcher.RemoteLauncher(engine, _request(asked), queue_timeout)


def job_script(asked: Resources) -> str:
    from skerry.cluster.remote.slurm import commands, script

    if asked.cluster != SLURM:
        raise ValueError('only a mesh with cluster="slurm" has a job script')
    request = _request(asked)
    return script.script_for(request, commands.nodes_of(dict(request.job).get("partition"))).text


def _slots(asked: Resources) -> int:
    return max(asked.machines, -(-asked.ranks // asked.workers_per_core))


def _request(asked: Resources) -> "Request":
    from skerry.cluster.remote import protocol
    from skerry.cluster.remote.slurm import script

    owner = f"{account_name()}@{socket.gethostname()} pid {os.getpid()}"
    ranks, slots = asked.ranks, _slots(asked)
    software = numerics.versions() | numerics.packages()
    return protocol.Request(
        *(owner, ranks, slots, b"", software, asked.machines, asked.spares),
        memory=(asked.memory_limit or 0) * -(-ranks // slots),
        instruction_set=asked.instruction_set,
        job=script.job_options(asked.job or {}) if asked.cluster == SLURM else (),
        may_submit=bool(asked.job),
        least=operator.index(asked.min_cores or 0),
    )
