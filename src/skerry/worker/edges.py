"""The edges that a halo needs of a spilled shard, or of a formula of one, from a single pass.

An edge along the last dimension has a few elements in every run of the file. If each were read as
its turn came, every side of the shard and every round would go through the whole file again.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from skerry.layout.tiles import Box, extent, inside, intersect, relative, tiles
from skerry.plan.stages import Halo
from skerry.plan.steps import Reading
from skerry.units import MiB
from skerry.worker import pieces
from skerry.worker.lazy import Lazy, Patchwork
from skerry.worker.spill import spill
from skerry.worker.spill_buffers import SpillBuffer, can_be_buffered, reserved

_SLAB = 1 * MiB  # of a stored shard, at a time
_MOST_EDGES = 32  # Each block is compared with each edge.

Blocks = Iterator[tuple[Box, np.ndarray]]


def take_in_one_pass(halo: Halo, rank: int, shards: list[Any]) -> list[int]:
    """Put `Edges` in place of the shards that suit it, and return the places of the others."""
    exchange, others = halo.exchange, list(range(len(shards)))
    if halo.hidden or halo.reading is not Reading.EDGES or not spill.mapped:
        return others
    sent = pieces.outgoing(exchange.sources, exchange.results[0].layout, rank)
    room = spill.room_for_buffers(halo.scratch + halo.results[0].shard_bytes) // 3
    for place, shard in enumerate(shards):
        boxes = [_box(x.window) for x in sent if x.operand == place]
        nbytes = sum(math.prod(extent(box)) for box in boxes) * shard.dtype.itemsize
        if 0 < nbytes <= room and len(boxes) <= _MOST_EDGES and (blocks := _blocks(shard, boxes)):
            shards[place], room = Edges(shard.shape, shard.dtype, boxes, blocks), room - nbytes
            others.remove(place)
    return others


class Edges(Lazy):
    """Some boxes of a shard, which are all copied out of its `blocks` when the first is read."""

    def __init__(
        self, shape: tuple[int, ...], dtype: np.dtype, boxes: Sequence[Box], blocks: Blocks
    ) -> None:
        self.shape, self.dtype, self._boxes, self._blocks = shape, dtype, boxes, blocks
        self._copies: Patchwork | None = None

    def read(self, box: Box) -> np.ndarray:
        if self._copies is None:
            copies = [(edge, np.empty(extent(edge), self.dtype)) for edge in self._boxes]
            for place, block in self._blocks:
                for edge, copy in copies:
                    if (common := intersect(place, edge)) is not None:
                        copy[relative(common, edge)] = block[relative(common, place)]
            self._copies = Patchwork(self.shape, self.dtype, copies)
        return self._copies.read(box)


def _box(window: pieces.Window) -> Box:
    """For a window that has no gaps, though it may go backwards."""
    ends = (sorted((start, start + step * (n - 1))) for start, (step,), (n,) in window.sides)
    return tuple(slice(low, high + 1) for low, high in ends)


def _blocks(shard: Any, boxes: Sequence[Box]) -> Blocks | None:
    if isinstance(shard, Lazy):
        return shard.parts(boxes)
    buffers = can_be_buffered(shard) and reserved({0: shard.nbytes})
    return _slabs(shard, boxes, buffers[0]) if buffers else None


def _slabs(shard: np.ndarray, boxes: Sequence[Box], buffer: SpillBuffer) -> Blocks:
    """Of each slab, only the runs that hold some of the boxes are read."""
    buffer.open(shard)
    needed = buffer.runs_of([inside(shard, box) for box in boxes])
    for place in tiles(shard.shape, _SLAB // shard.itemsize):
        first, stop = needed.searchsorted(buffer.ends(slab := inside(shard, place)))
        if first < stop:
            buffer.hold(needed[first:stop])
            if buffer.error:
                raise buffer.error
            yield place, buffer.shown(slab)
