"""Kernels that only relabel memory. Plans use them too, so they live here and not in `ops`."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import Spec
from skerry.plan.kernel import Kernel, Shape, ShapeDtype, Strided, broadcast_labels
from skerry.plan.maps import WHOLE, Along, IndexingMap, Operand, Regrouped, Relation


@dataclass(frozen=True)
class Transpose(Strided):
    order: tuple[int, ...]

    def __call__(self, shards: list[Any], wanted: Sequence[ShapeDtype]) -> Sequence[np.ndarray]:
        return [shards[0].transpose(self.order)]

    def sources(self, operand: Shape, result: Shape) -> tuple[int | None, ...]:
        return self.order


@dataclass(frozen=True)
class Broadcast(Strided):
    def __call__(self, shards: list[Any], wanted: Sequence[ShapeDtype]) -> Sequence[np.ndarray]:
        return [np.broadcast_to(shards[0], wanted[0].shape)]

    def sources(self, operand: Shape, result: Shape) -> tuple[int | None, ...]:
        labels = broadcast_labels(operand, result)
        return tuple(labels.index(d) if d in labels else None for d in range(len(result)))


@dataclass(frozen=True)
class Reshape(Kernel):
    view = True

    def __call__(self, shards: list[Any], wanted: Sequence[ShapeDtype]) -> Sequence[np.ndarray]:
        return [shards[0].reshape(wanted[0].shape)]

    def indexing(self, operands: Sequence[Spec], result: Spec) -> IndexingMap:
        old, new = operands[0].layout.dims, result.layout.dims
        relations: list[Relation] = [WHOLE] * len(old)
        for before, after in self.groups(operands[0].shape, result.shape) if result.nbytes else ():
            is_same = len(before) == len(after) == 1 and old[before[0]] is new[after[0]]
            for d in before:
                relations[d] = Along((*after,)) if is_same else Regrouped((*after,), (*before,))
        named = {d for relation in relations for d in relation.dims}
        whole = tuple(d for d in range(len(new)) if d not in named)
        return IndexingMap(new, (Operand(old, tuple(relations)),), whole)

    @staticmethod
    def groups(operand: Shape, result: Shape) -> list[tuple[list[int], list[int]]]:
        """The shortest runs of old and new dimensions that hold the same elements, less any 1s."""
        old, new = ([d for d, n in enumerate(shape) if n != 1] for shape in (operand, result))
        groups = []
        while old:
            a, b = [old.pop(0)], [new.pop(0)]
            while gap := math.prod(operand[d] for d in a) - math.prod(result[d] for d in b):
                (a if gap < 0 else b).append((old if gap < 0 else new).pop(0))
            groups.append((a, b))
        return groups
