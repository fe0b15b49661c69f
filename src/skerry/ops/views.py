"""Kernels that only relabel memory."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from skerry.plan.kernel import Kernel, Wanted
from skerry.worker.lazy import Local, runs_in_c_order, stored


@dataclass(frozen=True)
class Transpose(Kernel):
    order: tuple[int, ...]
    view = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        return [stored(shards[0]).transpose(self.order)]


@dataclass(frozen=True)
class Reshape(Kernel):
    """A view if the operand is dense, or if only dimensions of length 1 come or go."""

    may_copy: bool = True
    view = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        out = stored(shards[0]).reshape(wanted[0].shape)
        return [out.copy() if self.may_copy and not runs_in_c_order(out) else out]


@dataclass(frozen=True)
class Broadcast(Kernel):
    view = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        return [np.broadcast_to(stored(shards[0]), wanted[0].shape)]
