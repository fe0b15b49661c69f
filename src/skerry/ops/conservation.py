"""Noticing damage to spill during a sort, which goes over its files too often for their checksums.

A sort only moves elements. So the sum of their bits, over all the workers, must not change.
"""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.layout.tiles import tiles
from skerry.ops.group import Group
from skerry.worker.context import Worker
from skerry.worker.spill import pages_of, spill

Call = Callable[[Any, Worker, list[Any]], list[np.ndarray]]


def conserving(sort: Call) -> Call:
    """For `SortLines.__call__`. The result of an argsort must have each position once a line."""

    @functools.wraps(sort)
    def checked(task: Any, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        (x,), dim = shards, task.result.dims[task.axis]
        shape, group = task.result.local_shape(worker.rank), Group(worker, dim.axes)
        itemsize = np.dtype(np.intp).itemsize if task.positions else x.itemsize
        is_spilled = pages_of(x) is not None or spill.takes(math.prod(shape) * itemsize)
        if not group.all_reduce(np.array([int(is_spilled)]), np.add)[0]:
            del x
            return sort(task, worker, shards)
        if task.positions:
            start, stop = dim.spans[task.result.part(task.axis, worker.rank)][0]
            parts = (np.arange(start + s.start, start + s.stop) for (s,) in tiles((stop - start,)))
            before = sum(map(_bits_in, parts)) * (math.prod(shape) // max(1, stop - start))
        else:
            before = _bits_in(x)
        del x
        (out,) = results = sort(task, worker, shards)
        spill.finish(out)  # first, so that no damage falls between this check and the checksums
        change = np.array([(_bits_in(out) - before) % 2**64], np.uint64)
        if group.all_reduce(change, np.add)[0]:
            spill.error = spill.error or spill.damaged("a sort has not kept its elements")
        return results

    return checked


def _bits_in(x: np.ndarray) -> int:
    """NumPy's sort may change a NaN's bits. The words are short, so a page never adds up to 0."""
    total = 0
    for box in tiles(x.shape):
        spill.trim()
        tile = np.ascontiguousarray(x[box]).reshape(-1)
        if tile.dtype.kind in "fc":
            tile = np.where(np.isnan(tile), np.nan, tile + 0).astype(tile.dtype, copy=False)
        total += int(tile.view(f"u{min(4, tile.itemsize)}").sum(dtype=np.uint64))
    return total
