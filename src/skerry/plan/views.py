"""Kernels that only relabel memory. Plans use them too, so they live here and not in `ops`."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout.tiles import runs_in_c_order
from skerry.plan.kernel import Kernel, Wanted


@dataclass(frozen=True)
class Transpose(Kernel):
    order: tuple[int, ...]
    view = True

    def __call__(self, shards: list[Any], wanted: Sequence[Wanted]) -> Sequence[np.ndarray]:
        return [shards[0].transpose(self.order)]


@dataclass(frozen=True)
class Reshape(Kernel):
    """A view if the operand is dense, or if only dimensions of length 1 come or go."""

    may_copy: bool = True
    view = True

    def __call__(self, shards: list[Any], wanted: Sequence[Wanted]) -> Sequence[np.ndarray]:
        out = shards[0].reshape(wanted[0].shape)
        return [out.copy() if self.may_copy and not runs_in_c_order(out) else out]


@dataclass(frozen=True)
class Broadcast(Kernel):
    view = True

    def __call__(self, shards: list[Any], wanted: Sequence[Wanted]) -> Sequence[np.ndarray]:
        return [np.broadcast_to(shards[0], wanted[0].shape)]
