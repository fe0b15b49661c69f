"""Indices are checked where they lie, so that a bad one is a fault and never reaches a peer."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.plan.kernel import Kernel, Wanted
from skerry.worker.lazy import Local, stored


def check_bounds(index: np.ndarray, axis: int, size: int) -> None:
    for extreme in (int(index.max()), int(index.min())) if index.size else ():
        if not -size <= extreme < size:
            raise IndexError(f"index {extreme} is out of bounds for axis {axis} with size {size}")


@dataclass(frozen=True)
class InBounds(Kernel):
    """Gives its operand back. If it raises, the zeros left in its place are valid indices."""

    axis: int
    size: int
    view = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        check_bounds(index := stored(shards[0]), self.axis, self.size)
        return [index]


@dataclass(frozen=True)
class Digit:
    """One of the results of `unravel_index`."""

    shape: tuple[int, ...]
    dim: int
    __name__ = "unravel_index"

    def __call__(self, flat: np.ndarray) -> Any:
        return np.unravel_index(flat, self.shape)[self.dim]


@dataclass(frozen=True)
class Ravel:
    shape: tuple[int, ...]
    mode: Any
    __name__ = "ravel_multi_index"

    def __call__(self, *indices: np.ndarray) -> Any:
        return np.ravel_multi_index(indices, self.shape, self.mode)
