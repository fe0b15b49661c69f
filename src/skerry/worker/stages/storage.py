"""The blocks of memory that a stage's calls read and write, by number.

First come the constants, the inputs and the results. Then there are *buffers*, which hold a value
for one tile, and *shared* blocks, which last for the whole stage.
"""

import math
from collections.abc import Sequence

import numpy as np

from skerry.plan.kernel import Shape
from skerry.worker.stages import patches
from skerry.worker.stages.boxes import Spans
from skerry.worker.stages.calls import Frames
from skerry.worker.stages.patches import Block, Patch

CONSTANTS, FIRST_INPUT = 0, 1
CONSTANT_BYTES = 32  # the widest dtype's

_LINE = 64  # bytes
_CLASH, _PADDING = 1024, 256  # rows that are a multiple of the first apart share a cache's sets

Groups = Sequence[tuple[list[int], list[int]]]


class Storage:
    def __init__(self, frames: Frames) -> None:
        self._frames, self.count = frames, FIRST_INPUT
        self.constants: list[tuple[int, int | None, np.dtype]] = []  # member, argument and dtype
        # The bytes of each block.
        self.arrays: dict[int, int] = {}
        self.buffers: dict[int, int] = {}
        self.shared: dict[int, int] = {}
        self.phases: dict[int, int] = {}  # how far into a line of the cache a buffer should start

    def array(self, shape: Shape, dtype: np.dtype) -> list[Patch]:
        """The next input or result."""
        return self._dense(self.arrays, shape, dtype)

    def shared_array(self, shape: Shape, dtype: np.dtype) -> list[Patch]:
        return self._dense(self.shared, shape, dtype)

    def constant(
        self, member: int, argument: int | None, dtype: np.dtype, shape: Shape
    ) -> list[Patch]:
        offset = CONSTANT_BYTES * len(self.constants)
        self.constants.append((member, argument, dtype))
        return patches.covering(shape, Block(CONSTANTS), offset, [0] * len(shape))

    def buffer(
        self, shape: Shape, dtype: np.dtype, spans: Spans, groups: Groups = ()
    ) -> list[Patch]:
        """Room for the largest tile, in which `groups` of dimensions can each be read as one."""
        lengths = [span.longest for span in spans]
        for group, _ in groups:
            for d in [d for d in group if any(lengths[e] > 1 for e in group if e < d)]:
                lengths[d] = shape[d]
        return self._buffer(shape, dtype, spans, lengths)

    def aligned_buffer(
        self, shape: Shape, dtype: np.dtype, spans: Spans, like: Patch
    ) -> list[Patch]:
        """Room for a stencil's result. All of its rows start as far into a line of the cache as
        those of the operand that it is `like`, if that is such a buffer too."""
        lengths = [span.longest for span in spans]
        lengths[-1] += -lengths[-1] % (_LINE // dtype.itemsize)
        (room,) = self._buffer(shape, dtype, spans, lengths)
        if (phase := self.phases.get(like.block.number)) is not None:
            apart = self._frames.columns[like.block.shift] - self._frames.columns[room.block.shift]
            phase += like.offset + int(np.ravel(apart)[0])
        self.phases[room.block.number] = (phase or 0) % _LINE // dtype.itemsize * dtype.itemsize
        return [room]

    def _buffer(
        self, shape: Shape, dtype: np.dtype, spans: Spans, lengths: list[int]
    ) -> list[Patch]:
        strides, nbytes = _tile_strides(shape, lengths, dtype.itemsize)
        shift = -sum(span.first * step for span, step in zip(spans, strides))
        block = Block(self._number(self.buffers, nbytes), self._frames.add(shift))
        return patches.covering(shape, block, 0, strides)

    def ring(self, shape: Shape, dtype: np.dtype, spans: Spans) -> list[Patch]:
        """One slot of a shared block. `writeback` says how many there are, and sets its shift."""
        strides, nbytes = _tile_strides(shape, [span.longest for span in spans], dtype.itemsize)
        block = Block(self._number(self.shared, nbytes), self._frames.add(0))
        return patches.covering(shape, block, 0, strides)

    def _dense(self, kind: dict[int, int], shape: Shape, dtype: np.dtype) -> list[Patch]:
        block = Block(self._number(kind, math.prod(shape) * dtype.itemsize))
        strides = patches.dense_strides(shape, dtype.itemsize)
        return [] if 0 in shape else patches.covering(shape, block, 0, strides)

    def _number(self, kind: dict[int, int], nbytes: int) -> int:
        kind[self.count] = nbytes
        self.count += 1
        return self.count - 1


def _tile_strides(shape: Shape, lengths: Sequence[int], itemsize: int) -> tuple[list[int], int]:
    """The strides of a tile, and its size."""
    strides, nbytes, whole, is_padded = [], itemsize, itemsize, False
    for length, full in zip(reversed(lengths), reversed(shape), strict=True):
        # Padding costs nothing where the tile has been cut, since rows cannot be merged there.
        if length > 1 and nbytes != whole and not (is_padded or nbytes % _CLASH):
            nbytes, is_padded = nbytes + _PADDING, True
        # A side of length 1 may have any stride. That of the whole shard lets it be merged.
        strides.append(whole if length == 1 else nbytes)
        nbytes, whole = nbytes * length, strides[-1] * full
    return strides[::-1], nbytes
