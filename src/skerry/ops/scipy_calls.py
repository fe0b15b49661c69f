"""A call of one of SciPy's functions, as a worker makes it on a block. SciPy does the sums."""

import copy
import math
import pkgutil
import warnings
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, Literal, Self

import numpy as np

from skerry.layout.tiles import Box, tiles

Slot = int | str  # where an argument was given: its position, or its keyword
Path = tuple[int | str, ...]  # the way to an array in a result, by items and attributes
Axes = tuple[int, ...]


@dataclass(frozen=True)
class Call:
    function: Any  # or "module:name", by which a worker finds its own
    args: tuple[Any, ...]
    kwargs: dict[str, Any]
    then: tuple["Call", ...] = ()  # methods to call in turn, each on what the last one gave

    @property
    def __name__(self) -> str:
        name: str = getattr(self.function, "__name__", self.function)
        return name.rpartition(":")[2]

    @property
    def given(self) -> dict[Slot, Any]:
        return dict([*enumerate(self.args), *self.kwargs.items()])

    def having(self, changes: Mapping[Slot, Any]) -> Self:
        args = tuple(changes.get(k, x) for k, x in enumerate(self.args))
        named = {name: x for name, x in changes.items() if isinstance(name, str)}
        return replace(self, args=args, kwargs=self.kwargs | named)

    def __call__(self) -> Any:
        is_named = isinstance(self.function, str)
        function = pkgutil.resolve_name(self.function) if is_named else self.function
        result = function(*self.args, **self.kwargs)
        for step in self.then:
            given = getattr(result, step.function)(*step.args, **step.kwargs)
            result = result if step.function == "__setattr__" else given
        return result


def parts_of(result: Any) -> dict[int | str, Any]:
    """The items of a tuple, and the attributes that SciPy's results have besides."""
    items = enumerate(result) if isinstance(result, (tuple, list)) else ()
    is_object = type(result).__module__.startswith("scipy.") and hasattr(result, "__dict__")
    return dict([*items, *(vars(result).items() if is_object else ())])


def leaves(result: Any, path: Path = ()) -> Iterator[tuple[Path, Any]]:
    if isinstance(result, (np.ndarray, np.generic, int, float, complex)):
        yield path, result
    for key, part in parts_of(result).items():
        yield from leaves(part, (*path, key))


def rebuilt(result: Any, new: Mapping[Path, Any], path: Path = ()) -> Any:
    """A result of the same type, with other things at some of its paths."""
    if path in new or not (parts := parts_of(result)):
        return new.get(path, result)
    parts = {key: rebuilt(part, new, (*path, key)) for key, part in parts.items()}
    items = [parts.pop(k) for k in list(parts) if isinstance(k, int)]
    if isinstance(result, list):
        return items
    clone = tuple.__new__(type(result), items) if isinstance(result, tuple) else copy.copy(result)
    getattr(clone, "__dict__", {}).update(parts)
    return clone


def last(count: int) -> Axes:
    return tuple(range(-count, 0))


@dataclass(frozen=True)
class OnBlocks:
    """Blocks come and go with their whole dimensions last. SciPy sees those where it was told that
    they are, so every other argument keeps its meaning."""

    call: Call
    operands: tuple[tuple[Slot, Axes], ...]  # and where their whole dimensions belong
    results: tuple[tuple[Path, Axes], ...]

    @property
    def __name__(self) -> str:
        return self.call.__name__

    def __call__(self, *blocks: np.ndarray) -> Any:
        results = self.results_for(blocks)
        return tuple(results) if len(results) > 1 else results[0]

    def results_for(self, blocks: Sequence[np.ndarray]) -> list[np.ndarray]:
        pairs = zip(self.operands, blocks, strict=True)
        given = {slot: np.moveaxis(x, last(len(axes)), axes) for (slot, axes), x in pairs}
        with warnings.catch_warnings(action="ignore"):  # The driver has given those of arguments.
            found = dict(leaves(self.call.having(given)()))
        results = [(_unmasked(found[path]), own) for path, own in self.results]
        return [np.moveaxis(x, own, last(len(own))) if x.ndim else x for x, own in results]


@dataclass(frozen=True)
class OnFewLines(OnBlocks):
    """For a function that takes far more memory than its lines do."""

    most: int = 1  # lines at a time

    def results_for(self, blocks: Sequence[np.ndarray]) -> list[np.ndarray]:
        batch, outs = np.broadcast_shapes(*(x.shape[:-1] for x in blocks)), list[np.ndarray]()
        if math.prod(batch) <= self.most:
            return super().results_for(blocks)
        for box in tiles(batch, self.most):
            found = super().results_for([_lines_in(x, box) for x in blocks])
            outs = outs or [np.empty(batch + x.shape[len(batch) :], x.dtype) for x in found]
            for out, x in zip(outs, found, strict=True):
                out[box] = x
        return outs


def _lines_in(x: np.ndarray, box: Box) -> np.ndarray:
    """Those of an operand that broadcasts to the batch."""
    sides = zip(box[len(box) + 1 - x.ndim :], x.shape)
    return x[tuple(side if size > 1 else slice(None) for side, size in sides)]


def _unmasked(x: Any) -> np.ndarray:
    return np.asarray(x.astype(float).filled(np.nan) if np.ma.is_masked(x) else x)


@dataclass(frozen=True)
class OnSamples(OnBlocks):
    """For a statistic. SciPy takes lines one by one, a hundred times as slowly, if any of them has
    a gap. So those that have none go together, and so do those that have as many."""

    wanted: tuple[tuple[tuple[int, ...], np.dtype], ...] = ()  # for one line
    # With `nan_policy="omit"`, whether a gap in one sample is left out of the others too.
    omits: Literal["alone", "in pairs"] | None = None
    # Some tests choose one method for all lines, by whether any has these.
    elsewhere: Literal["gaps", "ties"] | None = None
    # A trimmed statistic refuses lines that have nothing within its limits, unless another has.
    within: float | None = None

    def results_for(self, blocks: Sequence[np.ndarray]) -> list[np.ndarray]:
        split = blocks[0].ndim - len(self.operands[0][1])
        batch = np.broadcast_shapes(*(x.shape[:split] for x in blocks))
        count = math.prod(batch)
        spread = (np.broadcast_to(x, batch + x.shape[split:]) for x in blocks)
        samples = [x.reshape(count, *x.shape[split:]) for x in spread]
        outs = [np.empty((count, *shape), dtype) for shape, dtype in self.wanted]
        for rows, lines in self._groups(samples):
            own = min(len(rows), len(lines[0]))  # One line may stand for many, or be added.
            if self.within is not None and split:
                lines = _with_line_of(self.within, lines)
            ones = (len(lines[0]), *[1] * (split - 1)) if split else ()
            found = super().results_for([x.reshape(ones + x.shape[1:]) for x in lines])
            for out, x in zip(outs, found, strict=True):
                out[rows] = x.reshape(-1, *out.shape[1:])[:own]
        return [out.reshape(batch + out.shape[1:]) for out in outs]

    def _groups(self, samples: list[np.ndarray]) -> Iterator[tuple[np.ndarray, list[np.ndarray]]]:
        """Rows, and the samples that give their results."""
        every = np.arange(len(samples[0]))
        if self.elsewhere:
            yield every, _with_line_of(np.nan if self.elsewhere == "gaps" else 1, samples)
            return
        kept = [~np.isnan(x).reshape(len(x), -1) for x in samples]
        if all(x.all() for x in kept):
            yield every, samples
            return
        whole = np.all([x.all(1) for x in kept], 0)
        blank = ~np.any([x.any(1) for x in kept], 0)  # such as land
        rest = ~(whole | blank)
        if self.omits and samples[0].ndim == 2:
            yield from _without_gaps(samples, kept, self.omits == "in pairs", rest)
        for chosen, most in (whole, None), (blank, 1), (rest, None):
            if len(rows := every[chosen]):
                yield rows, [x[rows[:most]] for x in samples]


def _with_line_of(mark: float, samples: list[np.ndarray]) -> list[np.ndarray]:
    marks = (mark if x.dtype.kind in "fc" or mark == mark else 1 for x in samples)
    return [np.concatenate([x, np.full_like(x[:1], own)]) for x, own in zip(samples, marks)]


_FEWEST = 10  # in a sample. SciPy has its own answers, line by line, for those that are too short


def _without_gaps(
    samples: list[np.ndarray], kept: list[np.ndarray], paired: bool, rest: np.ndarray
) -> Iterator[tuple[np.ndarray, list[np.ndarray]]]:
    """Some of the lines marked in `rest`, with their gaps closed. It clears their marks."""
    if paired:
        if len({x.shape for x in kept}) > 1:
            return
        kept = [np.all(kept, 0)] * len(kept)
    counts = np.stack([x.sum(1) for x in kept], 1)
    chosen = np.flatnonzero(rest & (counts.min(1) >= _FEWEST))
    rest[chosen] = False
    kinds, kind = np.unique(counts[chosen], axis=0, return_inverse=True)
    for k in range(len(kinds)):
        rows = chosen[kind == k]
        yield rows, [x[rows][keep[rows]].reshape(len(rows), -1) for x, keep in zip(samples, kept)]


def interval(kind: type, level: float, /, **attributes: Any) -> Any:
    """The confidence interval of a test's result, for a block of its attributes."""
    result: Any = tuple.__new__(kind, (attributes["statistic"], attributes["pvalue"]))
    vars(result).update(attributes)
    return result.confidence_interval(level)
