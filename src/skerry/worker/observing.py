"""The one place that every block of a user's function passes on a worker."""

import contextlib
import math
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from skerry.shipping.capture import Looped
from skerry.shipping.checks import checksums
from skerry.shipping.checks.checksums import Grid, Labels
from skerry.shipping.checks.files.touches import Lazy
from skerry.worker.evidence import Evidence, docket

Blocks = Sequence[np.ndarray]

# A block's lines are kept as several samples, so that the driver can stop between them.
_SAMPLE_SECONDS, _MOST_SAMPLES = 0.02, 16
_LACKS_FOLDER = (
    "a worker lacks the script's current folder, {}, so a function could miss a file that the "
    "script has. With pure=False, first change to a folder that the workers share, by os.chdir"
)
_grid: tuple[int, ...] | None = None  # of the running step, if that is checksummed


@contextlib.contextmanager
def checksumming(grid: tuple[int, ...]) -> Iterator[None]:
    global _grid
    _grid = grid
    try:
        yield
    finally:
        _grid = None


def grid_for(labels: Labels) -> Grid:
    """The cells that the running step must keep whole, by its result's labels."""
    return {label: n for label, n in zip(labels, _grid or ()) if label is not None}


class Signature(NamedTuple):
    """The labels of a function's operands, and by their numbers, of the results that are used."""

    operands: Sequence[Labels]
    results: Mapping[int, Labels]


@dataclass(frozen=True)
class Observer:
    """One application of a function, as a worker has it."""

    application: int
    share: float  # of the blocks, that are kept for the audit
    function: Callable[..., Blocks] | None  # None if the kernel has it
    lazy: Lazy | None  # unless it runs at its call, or is known to touch nothing
    folder: str | None  # the script's, if the mesh has `pure=False`

    def __call__(self, *blocks: np.ndarray, signature: Signature | None = None) -> Blocks:
        """The function must leave `blocks` as they are."""
        assert self.function
        evidence = docket.running(self.application)
        if self.folder and not os.access(self.folder, os.X_OK):
            raise RuntimeError(_LACKS_FOLDER.format(self.folder))
        with self.lazy.kept_inside() if self.lazy else contextlib.nullcontext():
            began = time.monotonic()
            results = self.function(*blocks)
        evidence.seconds += (seconds := time.monotonic() - began)
        # A function that has caught a cancellation may have returned a stand-in.
        if docket.worker.has_abandoned or not any(x.size for x in results):
            return results
        if self.share and isinstance(self.function, Looped):
            self._sample_lines(evidence, self.function, blocks, results, seconds)
        elif self.share and ((is_due := self._due(evidence, 1).size) or not evidence.samples):
            evidence.add_sample(blocks, results, not is_due, seconds)
        if _grid is not None:
            self._checksum(evidence, blocks, results, signature)
        return results

    def _due(self, evidence: Evidence, count: int) -> np.ndarray:
        """Which of the next `count` calls of the function are for the audit."""
        credits = evidence.credit + self.share * np.arange(count + 1)
        evidence.credit = float(credits[-1] % 1)
        return np.flatnonzero(np.diff(np.floor(credits)))

    def _sample_lines(
        self, evidence: Evidence, function: Looped, blocks: Blocks, results: Blocks, seconds: float
    ) -> None:
        places = results[0].shape[: results[0].ndim - len(function.wanted[0].shape)]
        due = self._due(evidence, math.prod(places))
        if not due.size and evidence.samples:
            return
        count = max(1, min(len(due), _MOST_SAMPLES, int(seconds / _SAMPLE_SECONDS)))
        for chosen in np.array_split(due if due.size else np.zeros(1, int), count):
            operands = [_lines(x, n, places, chosen) for x, n in zip(blocks, function.cores)]
            made = [_lines(x, x.ndim - len(places), places, chosen) for x in results]
            taken = seconds * len(chosen) / math.prod(places)
            evidence.add_sample(operands, made, not due.size, taken)

    def _checksum(
        self, evidence: Evidence, blocks: Blocks, results: Blocks, signature: Signature | None
    ) -> None:
        """With no signature, the block is one cell."""
        signature = signature or Signature([range(x.ndim) for x in blocks], {0: ()})
        operands = list(zip(blocks, signature.operands, strict=True))
        grid = grid_for(next(iter(signature.results.values()), ()))
        sizes = {label: n for x, labels in operands for label, n in zip(labels, x.shape)}
        for number, labels in signature.results.items():
            own = dict(zip(labels, (result := results[number]).shape))
            if any(own.get(label) != sizes[label] for label in grid):
                continue  # The kernel is about to refuse this shape.
            if grid and not isinstance(self.function, Looped):
                result = _with_one_nan(result)
            evidence.add_checksums(*checksums.of_cells(operands, (result, labels), number, grid))


def _lines(x: np.ndarray, core: int, places: tuple[int, ...], chosen: np.ndarray) -> np.ndarray:
    """Some lines of a block, along one dimension. A single one may be large, and is not copied."""
    line = x.shape[x.ndim - core :]
    if math.prod(x.shape[: x.ndim - core]) == 1:
        return x.reshape(1, *line)
    index = np.unravel_index(chosen if len(chosen) > 1 else chosen[0], places)
    return np.reshape(np.broadcast_to(x, places + line)[index], (len(chosen), *line))


def _with_one_nan(x: np.ndarray) -> np.ndarray:
    """Which NaN a vectorised loop gives can depend on where in the block an element lies."""
    if x.dtype.kind in "fc" and (gaps := np.isnan(x)).any():
        return np.where(gaps, x.dtype.type(np.nan), x)
    return x
