"""One listing, bound to its leaves for the length of an instruction."""

import numpy as np

from skerry.kernels.fused.listing import Line, interpret
from skerry.kernels.lazy import Local, read
from skerry.kernels.tiles import Box, extent, narrow, tiles


class Evaluator:
    def __init__(
        self, lines: tuple[Line, ...], leaves: list[Local], shape: tuple[int, ...]
    ) -> None:
        self._lines, self._leaves, self._shape = lines, leaves, shape

    def __call__(self, box: Box) -> np.ndarray:
        found = interpret(self._lines, [read(x, narrow(box, x.shape)) for x in self._leaves])
        return np.broadcast_to(found, extent(box))

    def fill(self, out: np.ndarray) -> None:
        for box in tiles(self._shape):
            out[box] = self(box)
