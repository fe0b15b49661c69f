"""A worker's array memory: allocating it, counting it and handing it back early."""

import contextlib
import ctypes
import math
import mmap
import os
import weakref
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from skerry.worker.addresses import address
from skerry.worker.copying import assign
from skerry.worker.spill import pages_of, spill

PAGE = mmap.PAGESIZE
HUGE_PAGE = 2**21
_LARGE = 2**20
_LINE = 64
_STAGGER, _CACHE_WAY = 17 * _LINE, 2**16
_MOST_IN_FLIGHT = 128 * _LARGE
_KEPT_SCRATCH = 8 * _LARGE
# Within the limit, spares may add one part in so many to the peak. With none, each small array in a
# loop would cost a large one some of its pages.
_SLACK_SHARE = 128
# Beside a small shard that is too little for a loop's halos and maps, which differ in size. So
# spares of under this size may add a larger part.
_SMALL_SPARE, _SMALL_SHARE = 8 * _LARGE, 16
# With this, reading memory that nothing has written gives a plainly wrong answer. It is off since
# it fills every new buffer. The tests set it; set it too when an answer varies from run to run.
# Neither its gain nor its cost was measured, and it has no journal entry of its own;
# journal/random-programs.md has a bug of the kind that it is for.
_POISON = bool(os.environ.get("SKERRY_POISON"))
_MADV_POPULATE_WRITE = 23  # before Linux 5.14 it fails, harmlessly
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_libc = ctypes.CDLL(None, use_errno=True)
_libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


class _Pages(mmap.mmap):
    """Memory of our own for one large array at a time."""

    nbytes: int  # the most that an array in it may have
    start: int  # of the array
    kept: int  # while it is a spare: how much of it, from the start, is still in memory


class _Block(weakref.ref[np.ndarray]):
    __slots__ = ("key", "nbytes", "pages")
    key: int
    nbytes: int
    pages: object


class BufferPool:
    """Freed shards, kept while the worker is busy: the system would zero fresh ones first.

    Just enough of them is let go that they hardly raise the peak, and all of them whenever the
    worker is idle or asked.
    """

    def __init__(self) -> None:
        self.pages: list[_Pages] = []
        self.scratch: list[np.ndarray] = []
        self._high = self._start = 0

    def take(self, nbytes: int) -> _Pages:
        self._high = max(self._high, usage.held + nbytes)
        for pages in reversed(self.pages):
            if _suits(pages, nbytes):
                self.pages.remove(pages)
                break
        else:
            pages = self._fresh(nbytes)
        self.make_room(nbytes)
        return pages

    def make_room(self, nbytes: int) -> None:
        """For an array that `usage` has yet to count."""
        small = sum(spare.kept for spare in self.pages if spare.nbytes < _SMALL_SPARE)
        slack = self._high // _SLACK_SHARE // HUGE_PAGE * HUGE_PAGE
        slack = max(slack, min(small, self._high // _SMALL_SHARE))
        slack = min(slack, max(0, spill.limit - self._high))
        kept = sum(spare.kept for spare in self.pages)
        self._shed(usage.held + nbytes + kept - self._high - slack)

    def _fresh(self, nbytes: int) -> _Pages:
        """Arrays that all began at a page would compete for the same sets of every cache, and a
        loop over a dozen fields would take up to twice as long. So their starts are staggered."""
        start = self._start = (self._start + _STAGGER) % _CACHE_WAY
        pages = _Pages(-1, start + nbytes, flags=mmap.MAP_PRIVATE)
        pages.nbytes, pages.start = nbytes, start
        with contextlib.suppress(OSError):
            pages.madvise(mmap.MADV_HUGEPAGE)
        return pages

    def _shed(self, excess: int) -> None:
        """Give back the ends of the oldest. A small array must not cost a whole spare shard."""
        while excess > 0 and self.pages:
            oldest = self.pages[0]
            kept = max(0, oldest.kept - excess) // HUGE_PAGE * HUGE_PAGE
            excess -= oldest.kept - kept
            if kept:
                oldest.kept = kept
                oldest.madvise(mmap.MADV_DONTNEED, kept)
            else:
                del self.pages[0]

    def clear(self) -> None:
        self.pages.clear()
        self.scratch.clear()
        self._high = 0


def _suits(pages: _Pages, nbytes: int) -> bool:
    return nbytes <= pages.nbytes <= nbytes + nbytes // 64  # a stream's panels vary a little


class MemoryUsage:
    """Counts the bytes of the live buffers that it has been shown."""

    def __init__(self) -> None:
        self.held = self.peak = 0
        self._blocks: dict[int, _Block] = {}

    def count(self, array: np.ndarray) -> np.ndarray:
        buffer = owner(array)
        if id(buffer) not in self._blocks and not (spill.mapped and pages_of(buffer)):
            block = self._blocks[id(buffer)] = _Block(buffer, self._freed)
            block.key, block.nbytes, block.pages = id(buffer), 0, buffer.base
            self.adjust(buffer, buffer.nbytes)
        return array

    def adjust(self, array: np.ndarray, change: int) -> None:
        """Note that pages of a counted buffer were touched or given back."""
        if block := self._blocks.get(id(owner(array))):
            block.nbytes += change
            self.held += change
            if self.held > self.peak:
                self.peak = self.held

    def _freed(self, block: _Block) -> None:
        self.held -= self._blocks.pop(block.key).nbytes
        # Pages that were given back while the array lived are no longer in memory to be reused.
        if type(block.pages) is _Pages and _suits(block.pages, block.nbytes):
            block.pages.kept = block.pages.nbytes
            pool.pages.append(block.pages)


usage, pool = MemoryUsage(), BufferPool()


def owner(array: np.ndarray) -> np.ndarray:
    return array.base if isinstance(array.base, np.ndarray) else array


def empty(shape: Sequence[int], dtype: np.dtype) -> np.ndarray:
    nbytes = math.prod(shape) * dtype.itemsize
    if spill.takes(nbytes):
        return np.ndarray(shape, dtype, spill.allocate(nbytes))
    if nbytes < _LARGE:
        return usage.count(poisoned(np.empty(shape, dtype)))
    try:
        pages = pool.take(nbytes)
        return usage.count(poisoned(np.ndarray(shape, dtype, pages, pages.start)))
    except OSError as error:
        raise MemoryError(f"could not allocate {nbytes} bytes: {error}") from None


def zeros(shape: Sequence[int], dtype: np.dtype) -> np.ndarray:
    is_spilled = spill.takes(math.prod(shape) * dtype.itemsize)  # A new file reads as zeros.
    return empty(shape, dtype) if is_spilled else usage.count(np.zeros(shape, dtype))


def poisoned(array: np.ndarray) -> np.ndarray:
    """Under test, fill a contiguous array with huge numbers, which `nanmean` would not skip."""
    if _POISON and not (array.dtype.hasobject or pages_of(array)):
        ctypes.memset(address(array), 0x7F, array.nbytes)
    return array


def untouched(shape: Sequence[int], dtype: np.dtype) -> np.ndarray:
    """An array that costs memory only as it is written. The caller tells `usage` as it goes."""
    if spill.takes(math.prod(shape) * dtype.itemsize):
        return empty(shape, dtype)
    pool.make_room(math.prod(shape) * dtype.itemsize)
    array, peak = np.empty(shape, dtype), usage.peak
    usage.adjust(usage.count(array), -array.nbytes)
    usage.peak = peak
    return array


def copy(array: np.ndarray) -> np.ndarray:
    assign(out := empty(array.shape, array.dtype), array)
    return out


def unused(limit: int) -> int:
    return limit - usage.held - sum(spare.kept for spare in pool.pages)


def spare_for(nbytes: int, most: int) -> int:
    """How many buffers of this size, up to `most`, I/O may have in flight. No plan counts them, so
    they get only a small share of what is unused now."""
    return max(0, min(most, min(spill.room() // 4, _MOST_IN_FLIGHT) // max(1, nbytes)))


@contextlib.contextmanager
def recycling() -> Iterator[None]:
    """For a library that makes and frees buffers of a few MiB: let the allocator keep them."""
    _libc.mallopt(_M_MMAP_THRESHOLD, 16 * _LARGE)
    _libc.mallopt(_M_TRIM_THRESHOLD, 32 * _LARGE)
    try:
        yield
    finally:  # as every worker starts
        _libc.mallopt(_M_MMAP_THRESHOLD, _LARGE)
        _libc.mallopt(_M_TRIM_THRESHOLD, 4 * _LARGE)
        _libc.malloc_trim(0)


def use_small_pages(array: np.ndarray) -> None:
    _advise(address(array), array.nbytes, mmap.MADV_NOHUGEPAGE)


def populate(array: np.ndarray) -> None:
    """Take a contiguous array's pages in one call, which is cheaper than a fault for each."""
    _advise(address(array), array.nbytes, _MADV_POPULATE_WRITE)


def give_back(array: np.ndarray, start: int, stop: int) -> None:
    """Return to the system the whole pages between two addresses in the buffer of `array`."""
    usage.adjust(array, -_advise(start, stop - start, mmap.MADV_DONTNEED))


def reused(array: Any, shape: Sequence[int], dtype: np.dtype) -> np.ndarray | None:
    """An operand, if it has been donated and all of it can become a result like this."""
    fits = is_donated(array) and array.shape == tuple(shape) and array.dtype == dtype
    return (
        array if fits and array.flags.c_contiguous and owner(array).nbytes == array.nbytes else None
    )


def is_donated(array: object) -> bool:
    return isinstance(array, np.ndarray) and array.flags.writeable


class Releaser:
    """Frees a contiguous operand from its start, while `untouched` results are filled in step."""

    def __init__(self, operand: np.ndarray, results: Sequence[np.ndarray]) -> None:
        self._operand, self._results = operand, results
        self._read, self._freed = 0, address(operand)

    def advance(self, elements: int) -> None:
        size, before = self._operand.size, self._read
        self._read += elements
        for result in self._results if size else ():
            usage.adjust(
                result, result.nbytes * self._read // size - result.nbytes * before // size
            )
        stop = (address(self._operand) + self._read * self._operand.itemsize) // PAGE * PAGE
        if stop > self._freed:
            give_back(self._operand, self._freed, stop)
            self._freed = stop


class Scratch:
    """Room for a stage's tiles, which the next stage gets while it is still in the cache."""

    bytes = np.empty(0, np.uint8)  # for `__del__`, if `__init__` is cut short

    def __init__(self, nbytes: int) -> None:
        self.bytes = pool.scratch.pop() if pool.scratch else np.empty(0, np.uint8)
        if len(self.bytes) < nbytes:
            block = np.empty(nbytes + _LINE, np.uint8)
            self.bytes = block[-address(block) % _LINE :]
        poisoned(self.bytes[:nbytes])

    def __del__(self) -> None:
        if len(self.bytes) <= _KEPT_SCRATCH and len(pool.scratch) < 2:
            pool.scratch.append(self.bytes)


def _advise(start: int, length: int, advice: int) -> int:
    first, stop = -(-start // PAGE) * PAGE, (start + length) // PAGE * PAGE
    return stop - first if first < stop and not _libc.madvise(first, stop - first, advice) else 0
