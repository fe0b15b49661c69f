"""Finding the elements of its results that a function never writes. Any value is right for those.

It is called twice, while glibc fills new memory with one byte and then with another. An element
that is exactly the filling both times was not written. See journal/unwritten-elements.md.
"""

import ctypes
import os
from collections.abc import Callable, Sequence

import numpy as np

# As floats these are moderate, so that a number which is added to one leaves a trace.
_FILLINGS = 0x3F, 0x40
_M_PERTURB = -6  # of mallopt(3)
# NumPy keeps a few small freed blocks, and hands them out as they are. We fill those.
_CACHED_SIZES, _CACHED_OF_EACH = range(1, 1024), 7


def elements(call: Callable[[], Sequence[np.ndarray]]) -> list[np.ndarray] | None:
    """A mask for each result, if any has such elements. They are missed in a result of 1 KiB or
    less that reuses memory which the call itself has freed."""
    try:
        first, second = (_holding(byte, call) for byte in _FILLINGS)
        masks = [a & b for a, b in zip(first, second, strict=True)]
    except Exception:  # The function's own error, or a C library without `mallopt`.
        return None
    return masks if any(x.any() for x in masks) else None


def _holding(byte: int, call: Callable[[], Sequence[np.ndarray]]) -> list[np.ndarray]:
    mallopt, usual = ctypes.CDLL(None).mallopt, int(os.environ.get("MALLOC_PERTURB_") or 0)
    for size in _CACHED_SIZES:
        [np.full(size, byte, np.uint8) for _ in range(_CACHED_OF_EACH)]
    try:
        mallopt(_M_PERTURB, byte ^ 0xFF)
        results = call()
    finally:
        mallopt(_M_PERTURB, usual)
    return [_is_filling(x, byte) for x in results]


def _is_filling(x: np.ndarray, byte: int) -> np.ndarray:
    """Floats may since have been cast to the dtype that was declared for them."""
    x = x.view(np.uint8) if x.dtype == bool else x
    others = {"f": ("f4", "f8"), "c": ("c8", "c16")}.get(x.dtype.kind, ())
    found = np.zeros(x.shape, bool)
    for dtype in {x.dtype, *map(np.dtype, others)}:
        found |= x == np.full(dtype.itemsize, byte, np.uint8).view(dtype).astype(x.dtype)[0]
    return found
