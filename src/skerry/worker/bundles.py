"""Running a bundle of small collectives."""

from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.layout import MONOIDS
from skerry.plan.bundles import Bundle, Part
from skerry.plan.exchange import AllReduce, TreeGather
from skerry.worker.context import Worker
from skerry.worker.lockstep import Rounds, together
from skerry.worker.parcels import SmallExchange, forwarded
from skerry.worker.tree import Gatherer, Tree


class BundleRunner:
    def __init__(self, step: Bundle, worker: Worker) -> None:
        self._worker, self._operands = worker, step.operands
        self._parts = [_prepared(part, worker) for part in step.parts]

    def run(self, shards: list[Any], _: tuple[Any, ...]) -> list[np.ndarray]:
        parts = zip(self._parts, self._operands, strict=True)
        return together(self._worker, [rounds(shards[own]) for rounds, own in parts])


def _prepared(part: Part, worker: Worker) -> Callable[[list[Any]], Rounds]:
    step, _, fan_in, forwarding = part
    if isinstance(step, AllReduce):
        return Tree(worker, step.axes, MONOIDS[step.monoid].combine, step.to_all, fan_in).rounds
    if isinstance(step, TreeGather):
        return Gatherer(step, worker, fan_in).rounds
    if forwarding:
        return lambda shards: forwarded(step, forwarding, worker.rank).rounds(shards)
    return SmallExchange(step, None, worker.rank).rounds
