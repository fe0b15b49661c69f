"""A worker's array memory: allocating it, counting it and handing it back early."""

import ctypes
import mmap
import sys
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np

PAGE = mmap.PAGESIZE
_libc = ctypes.CDLL(None, use_errno=True)
_libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


class _Block(weakref.ref[np.ndarray]):
    __slots__ = ("key", "nbytes")
    key: int
    nbytes: int


class Meter:
    """Counts the bytes of the live buffers that it has been shown."""

    def __init__(self) -> None:
        self.held = self.peak = 0
        self._blocks: dict[int, _Block] = {}

    def count(self, array: np.ndarray) -> np.ndarray:
        buffer = owner(array)
        if id(buffer) not in self._blocks:
            block = self._blocks[id(buffer)] = _Block(buffer, self._freed)
            block.key, block.nbytes = id(buffer), 0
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


meter = Meter()


def owner(array: np.ndarray) -> np.ndarray:
    return array.base if isinstance(array.base, np.ndarray) else array


def address(array: np.ndarray) -> int:
    return int(array.__array_interface__["data"][0])


def empty(shape: Sequence[int], dtype: np.dtype) -> np.ndarray:
    return meter.count(np.empty(shape, dtype))


def untouched(shape: Sequence[int], dtype: np.dtype, *, huge_pages: bool) -> np.ndarray:
    """An array that costs memory only as it is written. The caller tells `meter` as it goes."""
    array, peak = np.empty(shape, dtype), meter.peak
    if not huge_pages:
        _advise(address(array), array.nbytes, mmap.MADV_NOHUGEPAGE)
    meter.adjust(meter.count(array), -array.nbytes)
    meter.peak = peak
    return array


def give_back(array: np.ndarray, start: int, stop: int) -> None:
    """Return to the system the whole pages between two addresses in the buffer of `array`."""
    meter.adjust(array, -_advise(start, stop - start, mmap.MADV_DONTNEED))


def is_last_reference(holder: list[object], index: int) -> bool:
    """Whether `holder[index]` is an array whose memory nothing else can see."""
    array = holder[index]
    # Three references: the holder's, the name above, and getrefcount's own argument.
    if not isinstance(array, np.ndarray) or sys.getrefcount(array) > 3:
        return False
    if array.base is None:
        return True
    return isinstance(array.base, np.ndarray) and (
        sys.getrefcount(array.base) == 2 and array.base.flags.owndata
    )


def reused(
    holder: list[Any], index: int, shape: Sequence[int], dtype: np.dtype
) -> np.ndarray | None:
    """`holder[index]`, if it can be overwritten to make a result of this shape and dtype."""
    if not is_last_reference(holder, index):
        return None
    array: np.ndarray = holder[index]
    fits = array.shape == tuple(shape) and array.dtype == dtype
    return array if fits and array.flags.c_contiguous and array.flags.writeable else None


def _advise(start: int, length: int, advice: int) -> int:
    first, stop = -(-start // PAGE) * PAGE, (start + length) // PAGE * PAGE
    return stop - first if first < stop and not _libc.madvise(first, stop - first, advice) else 0
