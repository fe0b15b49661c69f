"""All-reduce for tiny shards. One rank computes the total, so replicas are byte-equal."""

from typing import Any

import numpy as np

from skerry.layout.folding import FAN_IN, folds, relatives
from skerry.layout.layout import peers
from skerry.plan.exchange import TreeGather
from skerry.worker.context import Worker
from skerry.worker.lockstep import Rounds, together
from skerry.worker.loops import trees
from skerry.worker.padding import without_padding


class Tree:
    """A `fan_in` that is a power of the usual one takes fewer rounds, and gives the same bits."""

    def __init__(
        self,
        worker: Worker,
        axes: tuple[int, ...],
        combine: np.ufunc,
        to_all: bool,
        fan_in: int = FAN_IN,
    ) -> None:
        self._worker, self._combine, self._to_all = worker, combine, to_all
        group, ways = peers(worker.mesh, axes, worker.rank), [worker.mesh[axis] for axis in axes]
        parent, levels = relatives(ways, group.index(worker.rank), fan_in)
        self._parent = None if parent is None else group[parent]
        self._levels = [[group[child] for child in level] for level in levels]
        self._folds = [list(folds([1 + len(level)])) for level in levels]
        self._above = len(relatives(ways, 0, fan_in)[1]) - len(levels)  # levels, over this rank's

    def run(self, shards: list[Any], _: tuple[Any, ...]) -> list[np.ndarray]:
        return together(self._worker, [self.rounds(shards)])

    def rounds(self, shards: list[Any]) -> Rounds:
        total = np.array(shards[0], order="C")
        if not total.size:
            return total
        for children, pairs in zip(self._levels, self._folds, strict=True):
            terms = [total, *(np.empty_like(total) for _ in children)]
            yield (), list(zip(children, terms[1:], strict=True))
            for parent, child in pairs:
                trees.fold(self._combine, terms[parent], terms[child])
            del terms
        if self._parent is not None:
            yield [(self._parent, total)], ()
        if not self._to_all:
            return total
        if self._parent is not None:
            yield from [((), ())] * (2 * self._above - 2)
            yield (), [(self._parent, total)]
        for children in reversed(self._levels):
            yield [(child, total) for child in children], ()
        return total


def all_agree(worker: Worker, vote: bool) -> bool:
    """Whether every rank of the mesh votes True. All of them must call it."""
    tree = Tree(worker, tuple(range(len(worker.mesh))), np.minimum, True)
    with worker.uncounted():
        return bool(tree.run([np.array([vote], np.uint8)], ())[0][0])


class Gatherer:
    """Each rank puts its box among zeros, and the tree ORs the bytes, which keeps every bit."""

    def __init__(self, step: TreeGather, worker: Worker, fan_in: int = FAN_IN) -> None:
        ((target, self._dtype),), rank = step.results, worker.rank
        self._worker, self._shape = worker, target.local_shape(rank)
        self._tree = Tree(worker, step.axes, np.bitwise_or, True, fan_in)
        self._box = tuple(
            slice(None) if old is new else slice(*old.cuts[step.source.part(d, rank) :][:2])
            for d, (old, new) in enumerate(zip(step.source.dims, target.dims, strict=True))
        )

    def run(self, shards: list[Any], _: tuple[Any, ...]) -> list[np.ndarray]:
        return together(self._worker, [self.rounds(shards)])

    def rounds(self, shards: list[Any]) -> Rounds:
        padded = np.zeros(self._shape, self._dtype)
        padded[self._box] = shards[0]
        total = yield from self._tree.rounds([without_padding(padded).reshape(-1).view(np.uint8)])
        return total.view(self._dtype).reshape(self._shape)
