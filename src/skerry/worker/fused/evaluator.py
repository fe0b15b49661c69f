"""One listing, bound to its leaves for the length of an instruction."""

import itertools
from collections.abc import Iterator

import numpy as np

from skerry.layout.tiles import TILE, Box, extent, narrow, tiles
from skerry.worker.fused import writing
from skerry.worker.fused.binding import Binding
from skerry.worker.fused.listing import Line, interpret
from skerry.worker.lazy import Local, read

_SIDE = 128


class Evaluator:
    def __init__(
        self, lines: tuple[Line, ...], leaves: list[Local], shape: tuple[int, ...]
    ) -> None:
        self._lines, self._leaves, self._shape = lines, leaves, shape
        self._binding = Binding(lines, leaves, shape, join_rows=True)

    def __call__(self, box: Box) -> np.ndarray:
        out = np.empty(extent(box), self._lines[-1].dtype)
        if not self._binding.suits(out.shape):
            self._binding = Binding(self._lines, self._leaves, self._shape, join_rows=False)
        self._into(box, out)
        return out

    def fill(self, out: np.ndarray) -> None:
        if self._binding.across is None and writing.bypasses_cache(out):
            for box in tiles(self._shape):
                writing.write(out[box], self(box))
        else:
            for box in self._order():
                self._into(box, out[box])

    def _order(self) -> Iterator[Box]:
        """Any tiles will do here, since no element's bits depend on its neighbours."""
        binding, shape = self._binding, self._shape
        across = binding.across
        if across is not None and min(shape[across], shape[-1]) >= _SIDE:
            # A transposed leaf is read in squares, which use all of each cache line they touch.
            steps = [2 * _SIDE if d in (across, len(shape) - 1) else 1 for d in range(len(shape))]
            sides = [
                [slice(a, min(a + k, n)) for a in range(0, n, k)] for n, k in zip(shape, steps)
            ]
            return itertools.product(*sides)
        return tiles(shape, 4 * TILE if binding.loop() and not binding.by_tile else TILE)

    def _into(self, box: Box, out: np.ndarray) -> None:
        if loop := self._binding.loop():
            self._binding.run(loop, box, out)
        else:
            out[...] = interpret(self._lines, [read(x, narrow(box, x.shape)) for x in self._leaves])
