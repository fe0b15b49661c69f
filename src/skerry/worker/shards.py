"""Tasks that only reshape shards, or report on them."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import Layout, Spec
from skerry.plan.steps import Task
from skerry.worker import memory
from skerry.worker.context import Worker


@dataclass(eq=False)
class Flatten(Task):
    """It is defined here, so that a worker need not import the driver to unpickle it."""

    borrows = True


def flattened(worker: Worker, shards: list[Any]) -> list[np.ndarray]:
    return [shards[0].reshape(-1)]


def joined(worker: Worker, shards: list[Any]) -> list[np.ndarray]:
    out = memory.empty((sum(x.size for x in shards),), shards[0].dtype)
    return [np.concatenate(shards, out=out)]


def unflattened(worker: Worker, shards: list[Any], layout: Layout) -> list[np.ndarray]:
    return [shards[0].reshape(layout.local_shape(worker.rank))]


def recast(worker: Worker, shards: list[Any], spec: Spec) -> list[np.ndarray]:
    """The same bytes. They are read-only, and so are copied as they are stored."""
    return [shards[0].reshape(-1).view(spec.dtype).reshape(spec.layout.local_shape(worker.rank))]


def _nothing(worker: Worker, shards: list[Any]) -> None:
    return None


def _first_copies(worker: Worker, shards: list[Any], *replicas: tuple[int, ...]) -> None:
    """Each shard comes with the mesh axes along which it is replicated."""
    place = np.unravel_index(worker.rank, worker.mesh)
    pairs = enumerate(zip(shards, replicas, strict=True))
    own = {k: x.tobytes() for k, (x, axes) in pairs if not any(place[axis] for axis in axes)}
    worker.reply = own or None


def _digests(worker: Worker, shards: list[Any], *names: int) -> None:
    """They are kept until the next question, as a Ctrl-C may make the driver ask again."""
    worker.reply = worker.digests = {name: worker.digests[name] for name in names}


FIRST_COPIES = Task(_first_copies, replies=True, alone=True)
DIGESTS = Task(_digests, replies=True, alone=True)
# Like any step that replies, this reports an error that its operands carry.
CHECK = Task(_nothing, replies=True, alone=True)
# The same, where the script has not asked to wait. See `passes.outputs`.
EARLY_CHECK = Task(_nothing, replies=True, alone=True)
