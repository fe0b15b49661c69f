"""Shards that are worked out a tile at a time, when a kernel reads them."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.layout.tiles import Box, extent, inside, intersect, relative, tiles, whole
from skerry.worker import memory


class Lazy(ABC):
    shape: tuple[int, ...]
    dtype: np.dtype
    flows = False  # it is cheap to read only in C order

    @abstractmethod
    def read(self, box: Box) -> np.ndarray:
        """The elements in `box`, in any order in memory. The caller must not write to them."""

    def store(self) -> np.ndarray:
        out = memory.empty(self.shape, self.dtype)
        for box in tiles(self.shape):
            out[box] = self.read(box)
        return out


Local = np.ndarray | Lazy

# What lazy shards prepare in order to be read tile after tile. It keeps their operands alive, so
# the worker clears it after each instruction.
readers: dict[Lazy, Callable[[Box], np.ndarray]] = {}


def read(shard: Local, box: Box) -> np.ndarray:
    return shard.read(box) if isinstance(shard, Lazy) else inside(shard, box)


def read_contiguous(shard: Local, box: Box) -> np.ndarray:
    return np.asarray(read(shard, box), order="C")


def stored(shard: Local) -> np.ndarray:
    return shard.store() if isinstance(shard, Lazy) else shard


def stored_strides(shard: Local) -> tuple[int, ...]:
    """Its strides, now or once it is stored. Bits may depend on these, but not on a lazy tile's."""
    if not isinstance(shard, Lazy):
        return shard.strides
    shape = shard.shape
    return tuple(shard.dtype.itemsize * math.prod(shape[d + 1 :]) for d in range(len(shape)))


class Patchwork(Lazy):
    """Boxes of other arrays, left where they are: most of a source, say, and a halo beside it."""

    def __init__(
        self, shape: tuple[int, ...], dtype: np.dtype, patches: Sequence[tuple[Box, np.ndarray]]
    ) -> None:
        self.shape, self.dtype, self.patches = shape, dtype, patches

    def read(self, box: Box) -> np.ndarray:
        out = np.empty(extent(box), self.dtype)
        for place, patch in self.patches:
            if (common := intersect(place, box)) == box:
                return read(patch, relative(box, place))
            if common:
                out[relative(common, box)] = patch[relative(common, place)]
        return out

    def within(self, box: Box, at: Box) -> list[tuple[Box, np.ndarray]]:
        """The patches that make up `box`, placed as they are if it is moved to `at`."""
        origin = tuple(slice(a.start - b.start, None) for a, b in zip(box, at, strict=True))
        return [
            (relative(common, origin), patch[relative(common, place)])
            for place, patch in self.patches
            if (common := intersect(place, box))
        ]

    def store(self) -> np.ndarray:
        out = memory.empty(self.shape, self.dtype)
        for place, patch in self.patches:
            out[place] = patch
        self.patches = [(whole(self.shape), out)]  # for formulas that were built on this
        return out


class Generated(Lazy):
    """A function of position."""

    def __init__(self, shape: tuple[int, ...], dtype: np.dtype, make: Callable[[Box], Any]) -> None:
        self.shape, self.dtype, self._make = shape, dtype, make

    def read(self, box: Box) -> np.ndarray:
        return np.broadcast_to(np.asarray(self._make(box), self.dtype), extent(box))
