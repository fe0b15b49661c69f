"""Shards that are not stored, but worked out a box at a time as a step reads them."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from skerry.errors import MeshError
from skerry.layout.tiles import Box, extent, inside, intersect, relative, tiles
from skerry.worker import memory
from skerry.worker.copying import assign, contiguous
from skerry.worker.spill import spill


class Lazy(ABC):
    shape: tuple[int, ...]
    dtype: np.dtype

    @abstractmethod
    def read(self, box: Box) -> np.ndarray:
        """The elements in `box`, in any order in memory. The caller must not write to them."""

    def read_into(self, box: Box, out: np.ndarray) -> None:
        out[...] = self.read(box)

    def expect(self, box: Box) -> None:  # noqa: B027
        """The next reads will go through all of this box, along one dimension."""

    def parts(self, boxes: Sequence[Box]) -> Iterator[tuple[Box, np.ndarray]] | None:
        """Blocks that cover these boxes, from one checked pass over spill, if it has such a way."""
        return None

    def store(self) -> np.ndarray:
        out = memory.empty(self.shape, self.dtype)
        for box in tiles(self.shape):
            spill.trim()
            out[box] = self.read(box)
        return out


Local = np.ndarray | Lazy


def read(shard: Local, box: Box) -> np.ndarray:
    spill.trim()
    block = shard.read(box) if isinstance(shard, Lazy) else inside(shard, box)
    return spill.gathered(block) if spill.mapped else block


def read_contiguous(shard: Local, box: Box) -> np.ndarray:
    return contiguous(np.asarray(read(shard, box)))


def stored(shard: Local) -> np.ndarray:
    """An operand that is to be read whole."""
    if isinstance(shard, Lazy):
        spill.settle(shard := shard.store())
    return shard


def writable(shard: Local) -> np.ndarray:
    """An operand to be written over: itself if it has been donated, and otherwise a copy."""
    if isinstance(shard, Lazy):
        return shard.store()
    out = memory.reused(shard, shard.shape, shard.dtype)
    return memory.copy(shard) if out is None else out


class Patchwork(Lazy):
    """Boxes of other arrays, left where they are. Later ones lie over earlier ones."""

    def __init__(
        self, shape: tuple[int, ...], dtype: np.dtype, patches: Sequence[tuple[Box, np.ndarray]]
    ) -> None:
        self.shape, self.dtype, self._patches = shape, dtype, patches

    def read(self, box: Box) -> np.ndarray:
        parts = [
            (common, inside(patch, relative(common, place)))
            for place, patch in self._patches
            if (common := intersect(place, box)) is not None
        ]
        if parts and parts[-1][0] == box:
            return parts[-1][1]
        out = np.empty(extent(box), self.dtype)
        for common, part in parts:
            assign(out[relative(common, box)], part)
        return out


class Unfailing(Lazy):
    """An operand of a collective, which must go on to its end for the sake of the other ranks.
    If the operand cannot be computed, the error is noted, and zeros are sent in its place."""

    def __init__(self, shard: Lazy, note: Callable[[Exception], None]) -> None:
        self.shape, self.dtype, self._shard, self._note = shard.shape, shard.dtype, shard, note
        self._has_failed = False

    def read(self, box: Box) -> np.ndarray:
        try:
            if not self._has_failed:
                return self._shard.read(box)
        except (MeshError, MemoryError):
            raise
        except Exception as error:
            self._has_failed = True
            self._note(error)
        return np.zeros(extent(box), self.dtype)


class Generated(Lazy):
    """A function of position."""

    def __init__(self, shape: tuple[int, ...], dtype: np.dtype, make: Callable[[Box], Any]) -> None:
        self.shape, self.dtype, self._make = shape, dtype, make

    def read(self, box: Box) -> np.ndarray:
        return np.broadcast_to(np.asarray(self._make(box), self.dtype), extent(box))
