"""The part of a diagonal that crosses one shard."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from skerry.layout import MONOIDS
from skerry.plan.kernel import Kernel, Wanted
from skerry.worker import memory
from skerry.worker.lazy import Local, stored


@dataclass(frozen=True)
class Diagonal(Kernel):
    """Takes matrices and their rows' and columns' indices. What lies elsewhere is the identity."""

    monoid: str

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        x, rows, columns = map(stored, shards)
        out = memory.empty(*wanted[0])
        out[...] = MONOIDS[self.monoid].identity(out.dtype)
        _, i, j = np.intersect1d(rows, columns, assume_unique=True, return_indices=True)
        out[..., i] = x[..., i, j]
        return [out]
