"""Tasks that pass shards on as they are, under another name or shape."""

from typing import Any

import numpy as np

from skerry.layout import Layout
from skerry.plan.steps import Task
from skerry.worker.context import Worker
from skerry.worker.lazy import stored


def same(worker: Worker, shards: list[Any]) -> list[Any]:
    return shards


def flattened(worker: Worker, shards: list[Any]) -> list[np.ndarray]:
    return [stored(shards[0]).reshape(-1)]


def unflattened(worker: Worker, shards: list[Any], layout: Layout) -> list[np.ndarray]:
    return [shards[0].reshape(layout.local_shape(worker.rank))]


def _nothing(worker: Worker, shards: list[Any]) -> None:
    return None


# Like any step that replies, this reports an error that its operands carry.
CHECK = Task(_nothing, replies=True)
