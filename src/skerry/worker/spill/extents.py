"""Where a view's elements lie in its spill file: in which stretches, pages and runs."""

import math
import mmap
from collections.abc import Sequence

import numpy as np
from numpy.lib.array_utils import byte_bounds

from skerry.system.linux import (
    can_map_singly,
)
from skerry.units import MiB
from skerry.worker.spill.shields import RUN, File

FEW = 8 * MiB  # of them, which one step of the work may map without harm
_SPARSE = 8  # times its pages that a view must span, for reading ahead to be mostly waste


def is_strided(tile: Sequence[int], shape: Sequence[int], itemsize: int) -> bool:
    """Whether a tile of an array lies in so many short pieces that their runs take much memory."""
    last_cut = max((d for d, side in enumerate(tile) if side < shape[d]), default=0)
    strides = [math.prod(shape[d + 1 :]) * itemsize for d in range(len(tile))]
    reach, repeats = _stretches(tile, strides, itemsize, RUN)
    mapped = (reach + RUN) * math.prod(n for _, n in repeats)
    return math.prod(tile[last_cut:]) * itemsize < RUN and mapped > FEW


def stretches_of(view: np.ndarray, gap: int) -> tuple[int, list[tuple[int, int]]]:
    """The length of the stretches of memory that a view lies in, if gaps of up to `gap` are counted
    in, and the strides and counts by which they repeat."""
    return _stretches(view.shape, view.strides, view.itemsize, gap)


def _stretches(
    shape: Sequence[int], strides: Sequence[int], itemsize: int, gap: int
) -> tuple[int, list[tuple[int, int]]]:
    reach, repeats = itemsize, []
    for stride, length in sorted(zip(map(abs, strides), shape, strict=True)):
        if stride <= reach + gap:
            reach += stride * (length - 1)
        else:
            repeats.append((stride, length))
    return reach, repeats


def span_of(view: np.ndarray) -> int:
    low, high = byte_bounds(view)
    return high - low


def paged_bytes(view: np.ndarray, page: int = 0) -> int:
    """The bytes of the pages that a view lies on. By default, of the least that it takes to map."""
    page = page or (mmap.PAGESIZE if can_map_singly() else RUN)
    reach, repeats = stretches_of(view, page)
    return (reach + page) * math.prod(n for _, n in repeats)


def starts_of(file: File, view: np.ndarray, repeats: list[tuple[int, int]]) -> np.ndarray:
    """Where in the file each of a view's stretches begins."""
    starts = np.array(byte_bounds(view)[0] - file.address)
    for stride, length in repeats:
        starts = np.add.outer(stride * np.arange(length), starts)
    return starts


def runs_of(file: File, views: Sequence[np.ndarray]) -> np.ndarray:
    """The numbers of the runs that hold any element of these views, and perhaps a few more."""
    changes = np.zeros(len(file.checksums) + 1, np.int64)
    for view in (view for view in views if view.size):
        reach, repeats = stretches_of(view, RUN)
        starts = starts_of(file, view, repeats)
        np.add.at(changes, starts // RUN, 1)
        np.add.at(changes, (starts + reach - 1) // RUN + 1, -1)
    return np.flatnonzero(changes.cumsum())


def prefetch(file: File, view: np.ndarray) -> None:
    """Ask the disk for just the pages of a sparse view. At a fault the system reads megabytes
    around the page, so each time series would read all of a file of maps."""
    (low, high), (reach, repeats) = byte_bounds(view), stretches_of(view, mmap.PAGESIZE)
    if view.size and high - low > _SPARSE * paged_bytes(view, mmap.PAGESIZE):
        for start in starts_of(file, view, repeats).ravel().tolist():
            lead = start % mmap.PAGESIZE
            file.madvise(mmap.MADV_WILLNEED, start - lead, reach + lead)
