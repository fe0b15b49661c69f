"""Kernels that do the same to a whole shard as to a tile of one."""

from abc import abstractmethod
from collections.abc import Sequence

import numpy as np

from skerry.plan.kernel import Kernel, Shape, ShapeDtype, TileFunction
from skerry.worker import memory
from skerry.worker.lazy import Local


class Filling(Kernel):
    @abstractmethod
    def fill(self, operands: list[Local], out: np.ndarray) -> None:
        """Write the only result into `out`."""

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        out = memory.reused(shards[0], *wanted[0]) if self.overwrites else None
        self.fill(shards, out := memory.empty(*wanted[0]) if out is None else out)
        return [out]

    def tiled(self, shapes: Sequence[Shape], wanted: ShapeDtype) -> TileFunction:
        return lambda _, blocks, out: self.fill(blocks, out)
