"""All-reduce for tiny shards. One rank computes the total, so replicas are byte-equal."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.layout.layout import peers
from skerry.plan.exchange import AllReduce, TreeGather
from skerry.worker.context import Worker


def relatives(group: Sequence[int], member: int, fan_in: int) -> tuple[int | None, list[list[int]]]:
    """A member's parent in a group's fixed tree, and its children on each level from the lowest.

    Neighbours share a parent, so the lowest level stays within a machine, and folding level by
    level keeps the group's order.
    """
    own, stride, levels = group.index(member), 1, []
    while stride < len(group) and own % (stride * fan_in) == 0:
        levels.append(list(group[own + stride : own + stride * fan_in : stride]))
        stride *= fan_in
    return group[own - own % (stride * fan_in)] if own else None, levels


class Tree:
    def __init__(
        self, worker: Worker, axes: tuple[int, ...], combine: Callable[..., Any], to_all: bool
    ) -> None:
        self._worker, self._combine, self._to_all = worker, combine, to_all
        group = peers(worker.mesh, axes, worker.rank)
        self._parent, self._levels = relatives(group, worker.rank, AllReduce.fan_in)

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


class Gatherer:
    """Each rank puts its box among zeros, and the tree ORs the bytes, which keeps every bit."""

    def __init__(self, step: TreeGather, worker: Worker) -> None:
        ((target, self._dtype),), rank = step.results, worker.rank
        self._tree, self._shape = (
            Tree(worker, step.axes, np.bitwise_or, True),
            target.local_shape(rank),
        )
        self._box = tuple(
            slice(None) if old is new else slice(*old.cuts[step.source.part(d, rank) :][:2])
            for d, (old, new) in enumerate(zip(step.source.dims, target.dims, strict=True))
        )

    def run(self, shards: list[Any], _: tuple[Any, ...]) -> list[np.ndarray]:
        own = np.zeros(self._shape, self._dtype)
        own[self._box] = shards[0]
        (total,) = self._tree.run([own.reshape(-1).view(np.uint8)], ())
        return [total.view(self._dtype).reshape(self._shape)]
