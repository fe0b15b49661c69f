"""Going through a spilled array in an order that maps few of its pages at a time."""

import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from skerry.worker.spill.extents import FEW, paged_bytes, prefetch, span_of, stretches_of
from skerry.worker.spill.files import SpillFile, major_faults, pages_of
from skerry.worker.spill.paging import Pager
from skerry.worker.spill.shields import RUN

_COLD = 64  # faults that went to the disk, after which a file is taken not to be in the cache


class Access(Pager):
    def gathered(self, view: np.ndarray) -> np.ndarray:
        """`view`, or a copy if it is small but lies on more pages than may be held at once."""
        if isinstance(file := pages_of(view), SpillFile) and major_faults() - file.faults > _COLD:
            prefetch(file, view)
        if (
            view.nbytes > FEW
            or not pages_of(view)
            or paged_bytes(view) <= max(FEW, self._allowance())
        ):
            return view
        out = np.empty_like(view)
        for part in self.parts(view):
            out[part] = view[part]
        return out

    def parts(self, view: np.ndarray) -> Iterator[Any]:
        """Indices that cover a view, each on few spilled pages. One call of NumPy's over all of it
        could map them all before the pager had looked, as it does on a busy machine."""
        if not isinstance(file := pages_of(view), SpillFile) or (paged := paged_bytes(view)) <= FEW:
            yield ...
            return
        dim = max(range(view.ndim), key=lambda d: abs(view.strides[d]) * (view.shape[d] > 1))
        step = max(1, FEW // max(1, abs(view.strides[dim])))
        # If they will be gone before their next use in any case, they are best mapped in runs.
        self._map_singly(file, self._is_strided and paged <= self._allowance())
        for start in range(0, view.shape[dim], step):
            self.trim()
            yield (*[slice(None)] * dim, slice(start, start + step))
        self._map_singly(file, self._is_strided)

    def is_crowding(self, array: np.ndarray) -> bool:
        """Whether it is on disk, and mapping all of it would take more than may be held."""
        is_large = bool(self.mapped and pages_of(array)) and span_of(array) > FEW
        return is_large and span_of(array) > self._allowance() // 2

    def scattered(
        self, array: np.ndarray, key: Sequence[np.ndarray], box: Sequence[slice] = ()
    ) -> Iterator[Any]:
        """Parts of the points `key`, such that each part of `array[*key, *box]` is on few spilled
        pages. Each page is visited about once, and equal points stay together and in order."""
        if not (len(key[0]) and self.is_crowding(array)):
            yield slice(None)
            return
        first: Any = (*[0] * len(key), *box, ...)
        row = array[first]
        stretches = math.prod(n for _, n in stretches_of(row, RUN)[1])
        steps = zip(key, array.shape, array.strides)
        offsets: Any = sum(x.astype(np.intp) % length * abs(stride) for x, length, stride in steps)
        yield from self.in_turn(offsets // max(RUN, FEW // stretches))

    def in_turn(self, regions: np.ndarray) -> Iterator[np.ndarray]:
        """The places that have each of these numbers, in order, with a trim between them."""
        order = np.argsort(regions.astype(np.min_scalar_type(regions.max())), stable=True)
        for part in np.split(order, np.flatnonzero(np.diff(regions[order])) + 1):
            self.trim()
            yield part

    def searching(self, table: np.ndarray, values: np.ndarray) -> Iterator[Any]:
        """Parts of `values`, each of which falls among few spilled pages of a sorted table."""
        if not (len(values) and self.is_crowding(table)):
            yield slice(None)
            return
        marks = self.gathered(table[:: FEW // table.itemsize])
        yield from self.in_turn(marks.searchsorted(values))

    def largest_buffer(self, scratch: int) -> int:
        """The bytes that may wait in memory on their way to the disk, beside a step's `scratch`.
        No plan counts them. They come out of what is unused, or of the margin over the limit."""
        return 2 * FEW + max(0, self.room() - scratch) // 2
