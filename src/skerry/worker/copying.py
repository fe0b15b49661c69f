"""Copying a strided view, in the two cases in which NumPy's own way takes several times as long."""

import itertools
from functools import lru_cache

import numpy as np

from skerry.worker.loops import copies
from skerry.worker.spill import spill

_SMALL = 2**10  # elements
_SHORT_ROW = 256  # bytes
_CLASH = 512  # elements that are a multiple of so many bytes apart share a few of a cache's sets
_SIDE, _BLOCK = 64, 2**14  # elements


def assign(into: np.ndarray, data: np.ndarray) -> None:
    """`into[...] = data`, for arrays of one shape and one dtype that do not overlap."""
    if not spill.mapped:
        return _assign(into, data)
    for outer in spill.parts(data):
        for inner in spill.parts(into[outer]):
            _assign(into[outer][inner], data[outer][inner])
    return None


def _assign(into: np.ndarray, data: np.ndarray) -> None:
    if data.size >= _SMALL and not (data.flags.c_contiguous and into.flags.c_contiguous):
        row = data.shape[-1] * data.itemsize
        if (into.shape, into.dtype) == (data.shape, data.dtype) and copies.transpose(into, data):
            return None
        # NumPy pays for each row, so a short one goes as a single element.
        if data.strides[-1] == into.strides[-1] == data.itemsize and row <= _SHORT_ROW:
            into, data = into.view(f"V{row}"), data.view(f"V{row}")
        elif into.shape == data.shape and _clashes(into.shape, data.strides, into.strides):
            return _transpose(into, data)
    into[...] = data
    return None


def contiguous(data: np.ndarray) -> np.ndarray:
    return data if data.flags.c_contiguous else copied(data)


def copied(data: np.ndarray) -> np.ndarray:
    assign(out := np.empty(data.shape, data.dtype), data)
    return out


@lru_cache(maxsize=256)
def _clashes(shape: tuple[int, ...], given: tuple[int, ...], wanted: tuple[int, ...]) -> bool:
    step = given[across := _order(shape, wanted)[-1]]
    return step != 0 and not step % _CLASH and _order(shape, given)[-1] != across


def _transpose(into: np.ndarray, data: np.ndarray) -> None:
    """Each block is gathered in the order in which it lies, and is turned while in the cache."""
    order = _order(data.shape, data.strides)
    into, data = into.transpose(order), data.transpose(order)
    densest = data.ndim - 1, _order(into.shape, into.strides)[-1]
    sides = [min(n, _SIDE) if d in densest else 1 for d, n in enumerate(data.shape)]
    for d in reversed(range(data.ndim)):
        sides[d] = min(data.shape[d], sides[d] * (_BLOCK // int(np.prod(sides))))
    cuts = ([slice(a, a + side) for a in range(0, n, side)] for n, side in zip(data.shape, sides))
    for box in itertools.product(*cuts):
        into[box] = contiguous(data[box])


def _order(shape: tuple[int, ...], strides: tuple[int, ...]) -> list[int]:
    """Its dimensions, the densest last. Those along which it does not move come first."""
    steps = [abs(stride) * (n > 1) or np.inf for stride, n in zip(strides, shape)]
    return sorted(range(len(shape)), key=steps.__getitem__, reverse=True)
