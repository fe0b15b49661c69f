"""Keeping the replicas of a user's result equal, though each worker runs the function itself."""

import hashlib
from functools import lru_cache, partial
from typing import Any

import numpy as np

from skerry.layout.layout import peers
from skerry.plan.plans import Call, Plan
from skerry.plan.steps import Task, checksummed
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.spill import spill
from skerry.worker.tree import Tree


@lru_cache(maxsize=1024)
def with_equal_replicas(plan: Plan, most_stored: int) -> Plan:
    """Each replicated result is compared, and if need be replaced by its first copy.

    That stores it, so one whose shards are above `most_stored` bytes has checksums instead, which
    the driver compares.
    """
    guarded, results = plan.fork(), []
    vars(guarded).pop("least_memory", None)
    for slot in plan.results:
        spec = plan.specs[slot]
        axes = tuple(axis for axis in spec.layout.replicas if spec.layout.mesh[axis] > 1)
        if axes and spec.shard_bytes > most_stored:
            guarded.calls = [Call(checksummed(step), slots) for step, slots in guarded.calls]
        elif axes and spec.nbytes:
            slot = guarded.add(Task(partial(_first_copy, axes), (spec,), overwrites=True), slot)
        results.append(slot)
    return guarded.returning(*results)


def _first_copy(axes: tuple[int, ...], worker: Worker, shards: list[Any]) -> list[np.ndarray]:
    shard = shards[0] if memory.is_donated(shards[0]) else memory.copy(shards[0])
    shard = np.asarray(shard, order="C")
    data = shard.reshape(-1).view(np.uint8)
    hasher = hashlib.sha256()
    for piece in spill.parts(data):
        hasher.update(data[piece].data)
    digest = np.frombuffer(hasher.digest(), np.uint8)
    tree = Tree(worker, axes, np.bitwise_or, True)
    with worker.uncounted():
        # Only if all digests are equal is no bit set both in one of them and in a complement.
        (seen,) = tree.run([np.stack([digest, ~digest])], ())
        if (seen[0] & seen[1]).any():
            is_first = peers(worker.mesh, axes, worker.rank)[0] == worker.rank
            for part in np.array_split(data, -(-data.size // MiB)):
                spill.trim()
                part[...] = tree.run([part if is_first else np.zeros_like(part)], ())[0]
    return [shard]
