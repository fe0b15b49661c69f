"""All-reduce for tiny shards. One rank computes the total, so replicas are byte-equal."""

from typing import Any

import numpy as np

from skerry.layout import MONOIDS
from skerry.layout.layout import peers
from skerry.plan.exchange import AllReduce
from skerry.worker.context import Worker


class Tree:
    """Neighbouring ranks share a parent, so the lowest level stays within a machine."""

    def __init__(self, step: AllReduce, worker: Worker) -> None:
        self._worker, self._combine = worker, MONOIDS[step.monoid].combine
        group = peers(worker.mesh, step.axes, worker.rank)
        own, stride = group.index(worker.rank), 1
        self._levels: list[list[int]] = []
        while stride < len(group) and own % (stride * step.fan_in) == 0:
            self._levels.append(group[own + stride : own + stride * step.fan_in : stride])
            stride *= step.fan_in
        self._parent = group[own - own % (stride * step.fan_in)] if own else None
        self._to_all = step.to_all

    def run(self, shards: list[Any], _: tuple[Any, ...]) -> list[np.ndarray]:
        total, transfer = np.array(shards[0], order="C"), self._worker.transfer
        if not total.size:
            return [total]
        for children in self._levels:
            terms = [(child, np.empty_like(total)) for child in children]
            transfer((), terms)
            for _child, term in terms:
                self._combine(total, term, out=total)
        if not self._to_all:
            transfer([] if self._parent is None else [(self._parent, total)], ())
            return [total]
        if self._parent is not None:
            own, total = total, np.empty_like(total)
            transfer([(self._parent, own)], [(self._parent, total)])
        transfer([(child, total) for level in reversed(self._levels) for child in level], ())
        return [total]
