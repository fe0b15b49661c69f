"""The members of a stage that make their own elements, as a file's reader does."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.layout.tiles import Box
from skerry.worker.lazy import Local

Handler = Callable[[list[Any], Any], Sequence[Local]]


class Producing:
    """The tile function of such a member. It opens its shard for the first tile."""

    def __init__(self, producer: Handler, operands: int) -> None:
        self._producer, self._operands = producer, operands
        self._shard: Any = None
        self._expected: Box = ()

    def expect(self, bounds: np.ndarray) -> None:
        """Each row has the box of a tile that is about to run. If they follow one another with no
        gap, their small chunks can be decoded together."""
        starts, stops = bounds[:, ::2], bounds[:, 1::2]
        moving = np.flatnonzero((starts != starts[0]).any(0) | (stops != stops[0]).any(0))
        is_row = len(moving) == 1 and (starts[:-1] <= starts[1:]).all()
        if is_row and (starts[1:] <= stops[:-1]).all() and (starts < stops).all():
            self._expected = tuple(map(slice, starts[0].tolist(), stops[-1].tolist()))

    def __call__(self, bounds: Sequence[int], blocks: list[Any], out: np.ndarray) -> None:
        if self._shard is None:
            given = blocks[: self._operands], tuple(blocks[self._operands :])
            self._shard = self._producer(*given)[0]
        if self._expected:
            self._shard.expect(self._expected)
            self._expected = ()
        self._shard.read_into(tuple(map(slice, bounds[::2], bounds[1::2])), out)
