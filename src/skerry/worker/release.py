"""Handing a source's pages back to the system as an exchange finishes with them."""

from collections.abc import Iterable

import numpy as np

from skerry.kernels import memory

_MOST_GRAINS = 2**16


class Release:
    """Knows the last round that reads each grain of a buffer that nothing else can see."""

    def __init__(self, shard: np.ndarray, rounds: Iterable[Iterable[np.ndarray]]) -> None:
        self._buffer = memory.owner(shard)
        self._start, nbytes = memory.address(self._buffer), self._buffer.nbytes
        self._grain = memory.PAGE * (1 + nbytes // (memory.PAGE * _MOST_GRAINS))
        self._origin = self._start - self._start % memory.PAGE
        self._stop = self._start + nbytes
        self._last_read = np.zeros((self._stop - self._origin) // self._grain + 1, np.int32)
        for index, views in enumerate(rounds):
            for view in views:
                self._mark(view, index)

    def after_round(self, index: int) -> None:
        done = np.concatenate([[False], self._last_read == index, [False]])
        edges = np.flatnonzero(done[1:] != done[:-1]) * self._grain + self._origin
        for start, stop in edges.reshape(-1, 2).tolist():
            memory.give_back(self._buffer, max(start, self._start), min(stop, self._stop))

    def _mark(self, view: np.ndarray, index: int) -> None:
        start, reach = memory.address(view) - self._origin, view.itemsize
        far: list[np.ndarray] = []
        for step, length in sorted(zip(view.strides, view.shape), key=lambda s: abs(s[0])):
            start += min(0, step * (length - 1))
            # Gaps too short to hold a few grains are counted as read, which keeps this cheap.
            if not far and abs(step) <= reach + 2 * self._grain:
                reach += abs(step) * (length - 1)
            elif length > 1:
                far.append(np.arange(length) * abs(step))
        if not far:
            self._last_read[start // self._grain : (start + reach - 1) // self._grain + 1] = index
            return
        starts = start + np.ravel(sum(np.ix_(*far)))
        first, last = starts // self._grain, (starts + reach - 1) // self._grain
        grains = first[:, None] + np.arange(reach // self._grain + 2)
        self._last_read[np.minimum(grains, last[:, None])] = index
