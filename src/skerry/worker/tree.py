"""All-reduce for tiny shards. One rank computes the total, so replicas are byte-equal."""

from typing import Any

import numpy as np

from skerry.layout.folding import relatives
from skerry.layout.layout import peers
from skerry.plan.exchange import TreeGather
from skerry.worker.context import Worker
from skerry.worker.loops import trees


class Tree:
    def __init__(
        self, worker: Worker, axes: tuple[int, ...], combine: np.ufunc, to_all: bool
    ) -> None:
        self._worker, self._combine, self._to_all = worker, combine, to_all
        group = peers(worker.mesh, axes, worker.rank)
        parent, levels = relatives([worker.mesh[axis] for axis in axes], group.index(worker.rank))
        self._parent = None if parent is None else group[parent]
        self._levels = [[group[child] for child in level] for level in levels]

    def run(self, shards: list[Any], _: tuple[Any, ...]) -> list[np.ndarray]:
        total, transfer = np.array(shards[0], order="C"), self._worker.transfer
        if not total.size:
            return [total]
        for children in self._levels:
            terms = [(child, np.empty_like(total)) for child in children]
            transfer((), terms)
            for _child, term in terms:
                trees.fold(self._combine, total, term)
        if not self._to_all:
            transfer([] if self._parent is None else [(self._parent, total)], ())
            return [total]
        if self._parent is not None:
            subtotal, total = total, np.empty_like(total)
            transfer([(self._parent, subtotal)], [(self._parent, total)])
        transfer([(child, total) for level in reversed(self._levels) for child in level], ())
        return [total]


def all_agree(worker: Worker, vote: bool) -> bool:
    """Whether every rank of the mesh votes True. All of them must call it."""
    tree = Tree(worker, tuple(range(len(worker.mesh))), np.minimum, True)
    with worker.uncounted():
        return bool(tree.run([np.array([vote], np.uint8)], ())[0][0])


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
        padded = np.zeros(self._shape, self._dtype)
        padded[self._box] = shards[0]
        (total,) = self._tree.run([padded.reshape(-1).view(np.uint8)], ())
        return [total.view(self._dtype).reshape(self._shape)]
