"""Which launcher a mesh's options call for."""

import math
from collections.abc import Mapping
from functools import partial

from skerry.cluster import numerics
from skerry.cluster.local import LocalLauncher
from skerry.cluster.session import Launcher

SLURM = "slurm"
_RAY_LEASE = 900.0


def default_lease(cluster: str | None) -> float:
    """A Slurm job may queue for hours to get its nodes again, so it keeps them unless told to."""
    return math.inf if cluster == SLURM else _RAY_LEASE


def choose_launcher(
    ranks: int,
    cluster: str | None,
    machines: int,
    workers_per_core: int,
    queue_timeout: float | None,
    instruction_set: str | None,
    memory_limit: int | None = None,
    job: Mapping[str, object] | None = None,
    spares: int = 0,
) -> Launcher:
    if workers_per_core < 1:
        raise ValueError("workers_per_core must be 1 or more")
    if spares < 0 or (spares and cluster is None and machines == 1):
        raise ValueError(
            "spares must be 0 or more, and only a mesh on a cluster or on several stand-in "
            "machines can have any"
        )
    if job is not None and cluster != SLURM:
        raise ValueError('job= gives options to Slurm, so it needs cluster="slurm"')
    if instruction_set is not None:
        known = numerics.LEVELS if cluster else numerics.instruction_sets()
        if instruction_set not in known and not (cluster and instruction_set.startswith("native ")):
            raise ValueError(f"instruction_set must be one of {known}; got {instruction_set!r}")
    if cluster is None:
        return LocalLauncher(ranks, machines, instruction_set, spares)
    from skerry.cluster.remote import finding, holder, launcher, protocol, slurm

    slots = max(machines, -(-ranks // workers_per_core))
    request = protocol.Request(
        *(launcher.owner(), ranks, slots, b"", numerics.versions(), machines, spares),
        memory=(memory_limit or 0) * -(-ranks // slots),
        instruction_set=instruction_set,
        job=slurm.job_options(job or {}),
    )
    if cluster == SLURM:
        start = partial(holder.start_process, slurm.__name__)
        name = "the process that holds its Slurm job"
        engine = launcher.Engine("on Slurm", name, start, keep_failed=600.0, is_quick=False)
    else:
        name, connect = f"the head of the Ray cluster at {cluster}", finding.Finder(cluster).connect
        engine = launcher.Engine(f"at {cluster}", name, connect, keep_failed=3.0, is_quick=True)
    return launcher.RemoteLauncher(engine, request, queue_timeout)
