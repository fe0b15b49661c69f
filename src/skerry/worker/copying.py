"""Copying a strided view, in the two cases in which NumPy's own way takes several times as long."""

import itertools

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
    if data.size >= _SMALL:
        row, across = data.shape[-1] * data.itemsize, _order(into)[-1]
        # NumPy pays for each row, so a short one goes as a single element.
        if data.strides[-1] == into.strides[-1] == data.itemsize and row <= _SHORT_ROW:
            into, data = into.view(f"V{row}"), data.view(f"V{row}")
        elif (into.shape, into.dtype) == (data.shape, data.dtype) and copies.transpose(into, data):
            return None
        elif (step := data.strides[across]) and not step % _CLASH and _order(data)[-1] != across:
            return _transpose(into, data)
    into[...] = data
    return None


def contiguous(data: np.ndarray) -> np.ndarray:
    return data if data.flags.c_contiguous else copied(data)


def copied(data: np.ndarray) -> np.ndarray:
    assign(out := np.empty(data.shape, data.dtype), data)
    return out


def _transpose(into: np.ndarray, data: np.ndarray) -> None:
    """Each block is gathered in the order in which it lies, and is turned while in the cache."""
    order = _order(data)
    into, data = into.transpose(order), data.transpose(order)
    densest = data.ndim - 1, _order(into)[-1]
    sides = [min(n, _SIDE) if d in densest else 1 for d, n in enumerate(data.shape)]
    for d in reversed(range(data.ndim)):
        sides[d] = min(data.shape[d], sides[d] * (_BLOCK // int(np.prod(sides))))
    cuts = ([slice(a, a + side) for a in range(0, n, side)] for n, side in zip(data.shape, sides))
    for box in itertools.product(*cuts):
        into[box] = contiguous(data[box])


def _order(array: np.ndarray) -> list[int]:
    """Its dimensions, the densest last. Those along which it does not move come first."""
    steps = [abs(stride) * (n > 1) or np.inf for stride, n in zip(array.strides, array.shape)]
    return sorted(range(array.ndim), key=steps.__getitem__, reverse=True)
