"""Computing a worker's block again in the script's own process, and comparing the two.

The script may have another processor than a worker has, so floats need only agree but for rounding.
"""

import functools
import os
import pickle
import sys
import threading
import time
import warnings
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from contextvars import ContextVar
from operator import is_
from typing import Any

import numpy as np

from skerry.layout.tiles import tiles
from skerry.shipping import snapshots
from skerry.shipping.capture import is_as_captured
from skerry.shipping.checks import unwritten
from skerry.shipping.pickling.namespaces import is_beside_threads

Blocks = Sequence[np.ndarray]
Function = Callable[..., Blocks]

_TOLERANCES = {2: 1e-2, 4: 1e-4}  # relative, by the bytes of a float
_TOLERANCE = 1e-6  # for wider ones, which may have been computed from narrower ones
_MAGNIFIED = 16  # how many times further than `_nudged` operands move a result, it may be off
# A difference stands after this many trials in a row that explain none of it, since a sign or a
# random yes or no may come out the same several times. A quick function gets the larger number.
_FEWEST_TRIALS, _MOST_TRIALS, _TRYING_SECONDS = 8, 32, 1.0
_WIDESPREAD = 0.1  # of a slow function's elements. If so many differ, one such trial is enough.
# Random numbers do not excuse so many elements that are off by so many times their widest range.
_FEWEST_NOISY, _BEYOND_NOISE = 8, 30
_RANDOM = "it does not repeat itself. Give its random numbers a seed"
# Meanwhile Skerry's functions give NumPy's arrays, as they do on a worker.
is_running = ContextVar("is_running", default=False)


class Inconclusive(BaseException):
    """The script cannot tell whether a worker's block is right. The text says why. It is no
    `Exception`, so that the function does not catch it."""


def as_captured(function: Function) -> Function:
    """The script's own function if nothing that was captured with it has changed since, and
    otherwise the copy that the workers have. Either meets the packages as the script has them."""
    if is_as_captured(function):
        return function
    copy: Function = pickle.loads(pickle.dumps(function))

    def call(*blocks: np.ndarray) -> Blocks:
        """A copy puts back all that it has changed, but for the folder and the import path."""
        if is_beside_threads.get():
            return copy(*blocks)
        folder, path = os.open(".", os.O_PATH), list(sys.path)
        try:
            return copy(*blocks)
        finally:
            sys.path[:] = path
            os.fchdir(folder)
            os.close(folder)

    return call


def difference(
    function: Function, operands: Blocks, theirs: Blocks, is_slow: bool = False
) -> str | None:
    """How the function's results differ from a worker's, if they do. Raises `Inconclusive`."""
    function = _repeating(function, operands, theirs) if is_slow else function
    with ExitStack() as stack:
        stack.enter_context(warnings.catch_warnings(record=True))  # The workers have shown them.
        for variable, value in (is_running, True), (is_beside_threads, _has_threads()):
            stack.callback(variable.set, False)
            variable.set(value)
        try:
            stack.enter_context(_thread_pools(len(sys.modules)).limit(limits=1))
            if not any(x.count for x in _compared(function(*operands), theirs)):
                return None
            # That call may have loaded another library with threads.
            stack.enter_context(_thread_pools(len(sys.modules)).limit(limits=1))
            function = _completed(function, operands, theirs)
            return _unexplained(function, operands, _compared(function(*operands), theirs), is_slow)
        except snapshots.WouldDisturb:
            raise Inconclusive(
                "what it uses has changed since it was applied, and putting that back would "
                "disturb the script's other threads. Call persist() on its result before the change"
            ) from None


def _repeating(function: Function, operands: Blocks, theirs: Blocks) -> Function:
    """For a slow one. It ends the audit as soon as its noise might explain a worker's results."""
    first = list[np.ndarray]()

    def call(*blocks: np.ndarray) -> Blocks:
        results = function(*blocks)
        if not first:
            first.extend(x.copy() for x in results)
        elif all(map(is_, blocks, operands)) and any(x.count for x in _compared(results, first)):
            each = zip(first, results, theirs, strict=True)
            if not any(a.shape == b.shape and _Noise(a).leaves_any(b, c) for a, b, c in each):
                raise Inconclusive(_RANDOM)
        return results

    return call


@functools.lru_cache(maxsize=1)
def _thread_pools(modules: int) -> Any:
    """Those of BLAS and OpenMP, once so many modules are imported. A worker has one thread in each,
    and with more, the sign of an eigenvector or the label of a cluster may differ."""
    was_set = "KMP_DUPLICATE_LIB_OK" in os.environ
    import threadpoolctl

    if not was_set:  # The import sets it.
        os.environ.pop("KMP_DUPLICATE_LIB_OK", None)
    return threadpoolctl.ThreadpoolController()


def _has_threads() -> bool:
    """Whether the script has any but the one that waits for the verdict."""
    return sum(not x.name.startswith("skerry") for x in threading.enumerate()) > 1


class _Comparison:
    """One result, and those of its elements that differ from a worker's for no known reason."""

    def __init__(self, ours: np.ndarray, theirs: np.ndarray) -> None:
        self._has_shape = ours.shape == theirs.shape
        self._differs = _differing(ours, theirs, ours) if self._has_shape else np.ones((), bool)
        self.count, self.is_random = int(self._differs.sum()), False
        # The function may return a buffer of its own, which its next call fills again.
        self.ours, self.theirs = ours.copy() if self.count else ours, theirs

    def explain(self, again: np.ndarray, nudged: np.ndarray) -> None:
        """Given one more result for the same operands, and one for nearly the same."""
        if not (self.count and self._has_shape):
            return
        if again.shape != self.ours.shape or _differing(self.ours, again, self.ours).any():
            self.count, self.is_random = 0, True
        elif nudged.shape == again.shape:
            self._differs &= _differing(self.ours, self.theirs, nudged)
            self.count = int(self._differs.sum())

    def __str__(self) -> str:
        return self.at(self._differs)

    def at(self, differs: np.ndarray) -> str:
        ours, theirs, k = self.ours, self.theirs, int(differs.argmax())
        if not self._has_shape:
            return f"gave shape {theirs.shape} on a worker and {ours.shape} in your script"
        return f"gave {theirs.flat[k]} on a worker and {ours.flat[k]} in your script"


def _compared(ours: Blocks, theirs: Blocks) -> list[_Comparison]:
    return [_Comparison(*pair) for pair in zip(ours, theirs, strict=True)]


def _completed(function: Function, operands: Blocks, theirs: Blocks) -> Function:
    """The function, but with the worker's values for any elements that it never writes."""
    masks = unwritten.elements(lambda: function(*operands))
    if masks is None or [x.shape for x in masks] != [x.shape for x in theirs]:
        return function
    return lambda *blocks: list(map(np.where, masks, theirs, function(*blocks)))


def _unexplained(
    function: Function, operands: Blocks, results: list[_Comparison], is_slow: bool
) -> str | None:
    """The first difference that neither rounding nor the function's own random numbers explain."""
    generator, trials, end = np.random.default_rng(0), 0, time.monotonic() + _TRYING_SECONDS
    while left := sum(x.count for x in results):
        is_clear = is_slow and any(x.count > _WIDESPREAD * x.theirs.size for x in results)
        enough = 1 if is_clear else _MOST_TRIALS if time.monotonic() < end else _FEWEST_TRIALS
        if trials >= enough:
            return next(str(x) for x in results if x.count)
        try:
            nudged = [x.copy() for x in function(*(_nudged(x, generator) for x in operands))]
        except Exception:
            nudged = []
        again = function(*operands)  # It comes last, in case the function writes a file.
        for result, *more in zip(results, again, nudged or again, strict=True):
            result.explain(*more)
        trials = trials + 1 if left == sum(x.count for x in results) else 0
    if any(x.is_random for x in results):
        if found := _beyond_noise(function, operands, results):
            return found
        raise Inconclusive(_RANDOM)
    return None


def _beyond_noise(function: Function, operands: Blocks, results: list[_Comparison]) -> str | None:
    """The first difference that is far greater than any between the function's own results."""
    noises = {k: _Noise(x.ours) for k, x in enumerate(results) if x.is_random}
    for _ in range(_FEWEST_TRIALS):
        again = function(*operands)
        noises = {k: x for k, x in noises.items() if x.leaves_any(again[k], results[k].theirs)}
        if not noises:
            return None
    return next(results[k].at(x.far) for k, x in noises.items())


class _Noise:
    """How far each element of a result moves from call to call.

    A few draws say little of one random number's range, and nothing of a clock's. So only many
    elements count, that each go up and down by themselves."""

    def __init__(self, first: np.ndarray) -> None:
        self._least = self._most = self._last = first.real.astype(float)
        self._has_risen = self._has_fallen = self.far = np.zeros(first.shape, bool)
        self._calls = 0

    @np.errstate(all="ignore")
    def leaves_any(self, again: np.ndarray, theirs: np.ndarray) -> bool:
        """Given one more result: whether a worker's still seems beyond all that it explains."""
        if again.shape != theirs.shape:
            return False
        last, self._last, self._calls = self._last, again.real.astype(float), self._calls + 1
        self._has_risen = self._has_risen | (self._last > last)
        self._has_fallen = self._has_fallen | (self._last < last)
        self._least, self._most = np.fmin(self._least, self._last), np.fmax(self._most, self._last)
        ranges = np.nan_to_num(self._most - self._least)
        self.far = np.abs(theirs.real - self._last) > _BEYOND_NOISE * ranges.max()
        if self._calls == _FEWEST_TRIALS:
            self.far &= self._has_risen & self._has_fallen & np.isfinite(theirs)
        return len(np.unique(np.extract(self.far, ranges).astype(np.float32))) >= _FEWEST_NOISY


def _nudged(x: np.ndarray, generator: np.random.Generator) -> np.ndarray:
    """With its floats moved by a few last places, which shows how far the function magnifies
    rounding. Round numbers are left, since they may be labels or indices."""
    if x.dtype.kind not in "fc" or x.real.itemsize > 8:
        return x
    floats = x.flatten().view(x.real.dtype)
    bits = floats.view(f"i{floats.itemsize}")
    may_move = np.abs(np.modf(256 * np.modf(floats)[0])[0]) > np.finfo(floats.dtype).tiny
    bits += may_move * generator.integers(-8, 9, len(bits), np.int8)
    return floats.view(x.dtype).reshape(x.shape)


def _differing(ours: np.ndarray, theirs: np.ndarray, nudged: np.ndarray) -> np.ndarray:
    differs = np.zeros(ours.shape, bool)
    for box in tiles(ours.shape):
        a, b, c = (np.ravel(x[box]) for x in (ours, theirs, nudged))
        if not (np.array_equal(a, b) or np.array_equal(a, b, equal_nan=True)):
            differs[box] = ~_are_close(a, b, c).reshape(np.shape(differs[box]))
    return differs


@np.errstate(all="ignore")
def _are_close(ours: np.ndarray, theirs: np.ndarray, nudged: np.ndarray) -> np.ndarray:
    """An element is allowed what rounding does to it, or to most of those that differ."""
    if ours.dtype.kind not in "fc":  # Where rounding decides a count or an index, any is right.
        return np.asarray((ours == theirs) | (ours != nudged))

    def with_median(x: np.ndarray) -> np.ndarray:
        usual = x[np.isfinite(x) & (ours != theirs)]  # Fill values are equal, and so left out.
        return np.asarray(x + (np.median(usual) if usual.size else 0))

    margin = with_median(_TOLERANCES.get(ours.real.itemsize, _TOLERANCE) * np.abs(ours))
    margin += _MAGNIFIED * with_median(np.abs(ours - nudged))
    are_near = np.isfinite(ours) & (np.abs(ours - theirs) <= margin)
    are_same = (ours == theirs) | (np.isnan(ours) & np.isnan(theirs))
    return np.asarray(are_near | are_same | (np.isfinite(ours) != np.isfinite(nudged)))
