"""Handing a source's pages back to the system as an exchange finishes with them."""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.lib.array_utils import byte_bounds

from skerry.worker import memory
from skerry.worker.copying import assign

_MOST_GRAINS = 2**16
_SLABS, _PARTS = 16, 4


class Release:
    """Knows the last round that reads each grain of a buffer that nothing else can see."""

    def __init__(self, shard: np.ndarray, rounds: Sequence[Iterable[np.ndarray]]) -> None:
        self._buffer = memory.owner(shard)
        self._start, nbytes = memory.address(self._buffer), self._buffer.nbytes
        self._grain = memory.PAGE * (1 + nbytes // (memory.PAGE * _MOST_GRAINS))
        self._origin = self._start - self._start % memory.PAGE
        self._stop = self._start + nbytes
        self._last_read = np.zeros((self._stop - self._origin) // self._grain + 1, np.int32)
        for index, views in enumerate(rounds):
            for view in views:
                self._mark(view, index)
        self._rounds = len(rounds)

    @property
    def lags(self) -> bool:
        """Whether pages would go back much later than the rounds go by."""
        freed = np.bincount(self._last_read, minlength=self._rounds).cumsum() / len(self._last_read)
        return bool((np.arange(1, self._rounds + 1) / self._rounds - freed).max() > 1 / 8)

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


def huge_page_overshoot(views: Sequence[np.ndarray]) -> int:
    """At most how far huge pages would run ahead of writes that advance like these."""
    pages: set[int] = set()
    for start, stop in map(byte_bounds, views):
        pages.update(range(start // memory.HUGE_PAGE, stop // memory.HUGE_PAGE + 1))
    return 2 * (len(pages) * memory.HUGE_PAGE - sum(view.nbytes for view in views))


def is_permuted(shard: np.ndarray) -> bool:
    steps = [abs(step) for step, length in zip(shard.strides, shard.shape) if length > 1]
    return all(steps) and steps != sorted(steps, reverse=True)


def in_c_order(shard: np.ndarray) -> np.ndarray:
    """A copy that takes the place of `shard` slab by slab, so that both are never whole.

    Rounds go in C order, so in transposed data every round may read a little of every page.
    """

    def overlap(d: int) -> float:  # the share held twice: a slab, and the pages that it splits
        stride = math.prod(shard.shape[d + 1 :]) * shard.itemsize
        run = min(abs(shard.strides[d]), stride) * shard.shape[d]
        return 1 / min(shard.shape[d], _SLABS) + 2 * memory.PAGE / max(run, 1)

    axis = min(range(shard.ndim), key=overlap)
    long = [d for d, length in enumerate(shard.shape) if length >= _PARTS]
    if overlap(axis) < 1 / 2 or not long:
        return _joined([shard], axis, axis)
    # Any slab would split most pages of one side. So first the source's own slabs are copied, and
    # then each of those gives its beginning to a slab of the result.
    outer = max(long, key=lambda d: abs(shard.strides[d]))
    slabs, copies = np.array_split(shard, _PARTS, outer), []
    release = Release(shard, [[slab] for slab in slabs])
    for index, slab in enumerate(slabs):
        copies.append(_fresh(slab.shape, slab.dtype))
        _fill(copies[-1], slab)
        release.after_round(index)
    return _joined(copies, outer, long[0])


def _joined(parts: Sequence[np.ndarray], axis: int, along: int) -> np.ndarray:
    """Their concatenation on `axis`. It is made, and they are released, in slabs `along` one."""
    shape, ends = list(parts[0].shape), np.cumsum([part.shape[axis] for part in parts])
    shape[axis] = int(ends[-1])
    out, sources = _fresh(shape, parts[0].dtype), [_slabs(part, along) for part in parts]
    targets = [_slabs(place, along) for place in np.split(out, ends[:-1], axis)]
    releases = [Release(part, [[x] for x in slabs]) for part, slabs in zip(parts, sources)]
    for index in range(_SLABS):
        for slabs, intos, release in zip(sources, targets, releases, strict=True):
            if index < len(slabs):
                _fill(intos[index], slabs[index])
                release.after_round(index)
    return out


def _slabs(array: np.ndarray, axis: int) -> list[np.ndarray]:
    return np.array_split(array, min(array.shape[axis], _SLABS), axis)


def _fresh(shape: Sequence[int], dtype: np.dtype) -> np.ndarray:
    memory.use_small_pages(out := memory.untouched(shape, dtype))
    return out


def _fill(into: np.ndarray, slab: np.ndarray) -> None:
    assign(into, slab)
    memory.usage.adjust(into, into.nbytes)
