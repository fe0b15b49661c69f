"""Which launcher a mesh's options call for."""

from skerry.cluster import numerics
from skerry.cluster.local import LocalLauncher
from skerry.cluster.session import Launcher


def choose_launcher(
    ranks: int,
    cluster: str | None,
    machines: int,
    workers_per_core: int,
    queue_timeout: float | None,
    instruction_set: str | None,
) -> Launcher:
    if workers_per_core < 1:
        raise ValueError("workers_per_core must be 1 or more")
    if instruction_set is not None:
        known = numerics.LEVELS if cluster else numerics.instruction_sets()
        if instruction_set not in known and not (cluster and instruction_set.startswith("native ")):
            raise ValueError(f"instruction_set must be one of {known}; got {instruction_set!r}")
    if cluster is None:
        return LocalLauncher(ranks, machines, instruction_set)
    from skerry.cluster.remote.launcher import RemoteLauncher

    return RemoteLauncher(
        cluster, ranks, machines, workers_per_core, queue_timeout, instruction_set
    )
