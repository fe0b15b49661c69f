"""Computing a worker's block again in the script's own process, and comparing the two.

The script may have more threads in BLAS than a worker has, or another processor, so floats need
only agree but for rounding.
"""

import os
import pickle
import sys
import time
import warnings
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from contextvars import ContextVar

import numpy as np

from skerry.layout.tiles import tiles
from skerry.ops.captured import is_as_captured

Blocks = Sequence[np.ndarray]
Function = Callable[..., Blocks]

_TOLERANCES = {2: 1e-2, 4: 1e-4}  # relative, by the bytes of a float
_TOLERANCE = 1e-6  # for wider ones, which may have been computed from narrower ones
_MAGNIFIED = 64  # how many times further than one rounding of the operands a result may be off
_MOST_REPEATS, _REPEATING_SECONDS = 32, 1.0
# Meanwhile Skerry's functions give NumPy's arrays, as they do on a worker.
is_running = ContextVar("is_running", default=False)


class NeedsAMesh(BaseException):
    """The function would use the mesh here, as when xarray opens a file with our chunk manager.
    The mesh is in the middle of a read, so the function cannot be audited."""


def as_captured(function: Function) -> Function:
    """The script's own function if nothing that was captured with it has changed since, and
    otherwise the copy that the workers have. Either meets the packages as the script has them."""
    if is_as_captured(function):
        return function
    copy: Function = pickle.loads(pickle.dumps(function))

    def call(*blocks: np.ndarray) -> Blocks:
        """A copy puts back all that it has changed, but for the folder and the import path."""
        folder, path = os.open(".", os.O_PATH), list(sys.path)
        try:
            return copy(*blocks)
        finally:
            sys.path[:] = path
            os.fchdir(folder)
            os.close(folder)

    return call


def difference(function: Function, operands: Blocks, theirs: Blocks) -> str | None:
    """How the function's results differ from a worker's, if they do. One that does not repeat
    itself here, as with random numbers of its own, has no single answer to be held to."""
    with ExitStack() as stack:
        stack.enter_context(warnings.catch_warnings(record=True))  # The workers have shown them.
        stack.callback(is_running.set, False)
        is_running.set(True)
        ours = function(*operands)
        if not _first_difference(ours, theirs, ours):
            return None
        if not _repeats_itself(function, operands, ours):
            return None
        try:
            nudged = function(*map(_nudged, operands))
        except Exception:
            nudged = ours
        return _first_difference(ours, theirs, nudged)


def _repeats_itself(function: Function, operands: Blocks, first: Blocks) -> bool:
    """A random yes or no may come out the same a few times."""
    end = time.monotonic() + _REPEATING_SECONDS
    for _ in range(_MOST_REPEATS):
        if not all(map(_are_equal, first, function(*operands))):
            return False
        if time.monotonic() > end:
            break
    return True


def _nudged(x: np.ndarray) -> np.ndarray:
    """With the last bits flipped, which shows how far the function magnifies rounding. Round
    numbers are left, since they may be labels or indices."""
    if x.dtype.kind not in "fc":
        return x
    floats = x.flatten().view(x.real.dtype)
    bits = floats.view(f"u{floats.itemsize}")
    bits ^= (bits & 0xF != 0) & np.isfinite(floats) & (floats != np.trunc(floats))
    return floats.view(x.dtype).reshape(x.shape)


def _first_difference(ours: Blocks, theirs: Blocks, nudged: Blocks) -> str | None:
    for own, other, near in zip(ours, theirs, nudged, strict=True):
        if own.shape != other.shape:
            return f"gave shape {other.shape} on a worker and {own.shape} in your script"
        near = near if near.shape == own.shape else own
        for box in tiles(own.shape):
            a, b, c = (np.ravel(x[box]) for x in (own, other, near))
            for k in () if _are_equal(a, b) else np.flatnonzero(~_are_close(a, b, c))[:1]:
                return f"gave {b[k]} on a worker and {a[k]} in your script"
    return None


def _are_equal(a: np.ndarray, b: np.ndarray) -> bool:
    return np.array_equal(a, b) or np.array_equal(a, b, equal_nan=True)


@np.errstate(all="ignore")
def _are_close(ours: np.ndarray, theirs: np.ndarray, nudged: np.ndarray) -> np.ndarray:
    if ours.dtype.kind not in "fc":  # Where rounding decides a count or an index, any is right.
        return np.asarray((ours == theirs) | (ours != nudged).any())
    tolerance = _TOLERANCES.get(ours.real.itemsize, _TOLERANCE)
    sizes, moves = np.abs(ours), np.abs(ours - nudged)
    usual = sizes[np.isfinite(sizes) & (sizes > 0)]  # A fill value would swamp their maximum.
    margin = tolerance * (sizes + (np.median(usual) if usual.size else 0))
    margin += _MAGNIFIED * moves[np.isfinite(moves)].max(initial=0)
    are_near = np.isfinite(ours) & (np.abs(ours - theirs) <= margin)
    are_same = (ours == theirs) | (np.isnan(ours) & np.isnan(theirs))
    return np.asarray(are_near | are_same | (np.isfinite(ours) != np.isfinite(nudged)))
