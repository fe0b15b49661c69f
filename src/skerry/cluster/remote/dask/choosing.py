"""Which of Dask's workers a mesh asks for. Pure: it is given what the scheduler lists."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from skerry.cluster.remote.placement import RayNode, Shape
from skerry.cluster.remote.slurm.script import USABLE
from skerry.units import MiB

_PYTHONS = 200 * MiB  # for the Dask worker's own process, and the pilot
_UNLIMITED = 2**62
# `adapt` asks for a core for each 5 s of waiting work, and takes a new kind of task to need 0.5 s.
_TASKS_PER_CORE = 10


def task_key(kind: str, cores: int, mark: str) -> str:
    """Name a task that books cores. Every client of the scheduler can list these names."""
    return f"skerry_{kind}-{cores}-{mark}"


def booked(keys: Iterable[object], but: str) -> int:
    """Count the cores that these tasks have booked, leaving out those with the mark `but`."""
    names = (key.split("-") for key in keys if isinstance(key, str) and key.startswith("skerry_"))
    return sum(int(x[1]) for x in names if len(x) > 2 and x[1].isdigit() and x[2] != but)


def free_part(address: str, worker: Mapping[str, Any], taken: int, needed: int = 0) -> RayNode:
    """Return the cores of a Dask worker that no mesh has, with their share of its memory.

    If other meshes have left less than the bytes that one slot has `needed`, it has none.
    """
    threads, limit = worker["nthreads"], worker["memory_limit"] or _UNLIMITED
    held = worker["metrics"].get("managed_bytes", 0)
    memory = USABLE * max(limit - held - _PYTHONS, limit // 8)
    cores = max(0, threads - taken)
    if taken and memory * cores / threads < needed:
        cores = 0
    return RayNode(address, cores, int(memory * cores / threads), worker["status"] == "running")


def shares(shape: Shape, nodes: Sequence[RayNode]) -> dict[RayNode, int]:
    """Return the cores to take of each worker, with the spares last. The shape must fit."""
    usable = (node for node in nodes if node.id not in shape.excluded)
    roomiest = sorted(usable, key=lambda node: (-node.cores, node.id))
    if shape.strategy == "STRICT_SPREAD":
        largest = sorted(range(len(shape.bundles)), key=lambda k: -shape.bundles[k])
        return {node: shape.bundles[k] for k, node in sorted(zip(largest, roomiest))}
    taken, width = dict[RayNode, int](), shape.bundles[0]
    for node in roomiest:
        if cores := min(sum(shape.bundles) - sum(taken.values()), node.cores // width * width):
            taken[node] = cores
    return taken


def waiting_tasks(missing: int, threads: Sequence[int], per_job: int) -> int:
    """Count the tasks for which `adapt` would add `missing` cores to workers of these `threads`.

    It cancels a queued job unless it wants all of that job's workers, so this asks for whole jobs.
    While there is no worker, their size is unknown, and one job is asked for.
    """
    if not (missing or len(threads) % per_job):
        return 0
    each = sum(threads) / len(threads) if threads else 1
    workers = len(threads) + math.ceil(missing / each) if threads else 1
    cores = int(math.ceil(workers / per_job) * per_job * each)
    return _TASKS_PER_CORE * cores - _TASKS_PER_CORE // 2  # `adapt` rounds up.
