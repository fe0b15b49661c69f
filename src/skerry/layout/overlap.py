"""Which elements of one part of a dimension land in one part of another.

Every movement is the product, over dimensions, of the answers given here.
"""

import itertools
import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from typing import NamedTuple, Self

import numpy as np

from skerry.layout.dims import Dim
from skerry.layout.interned import Interned

_Box = tuple[tuple[int, int], ...]


class Segment(NamedTuple):
    """Index `source[k]` goes to index `target[k]`."""

    source: range
    target: range


class DimMap(Interned):
    """Where one dimension's indices go: segments whose targets ascend and do not interleave."""

    segments: tuple[Segment, ...]

    def __new__(cls, segments: Iterable[tuple[range, range]]) -> Self:
        return cls._intern(segments=tuple(_normal(s, t) for s, t in segments if s))

    def shifted(self, by: int, targets: bool) -> "DimMap":
        """A map of one segment, with its sources further along, or else its `targets`."""
        (segment,) = self.segments
        old = segment[targets]
        new = range(old.start + by, old.stop + by, old.step)
        return DimMap([(segment.source, new) if targets else (new, segment.target)])

    @cached_property
    def unit_steps(self) -> bool:
        return all(s.source.step == s.target.step == 1 for s in self.segments)

    @cached_property
    def fills_boxes(self) -> bool:
        return all(s.target.step == 1 for s in self.segments)

    @cached_property
    def reads_boxes(self) -> bool:
        return all(abs(s.source.step) == 1 for s in self.segments)

    @cached_property
    def table(self) -> np.ndarray:
        """Five rows: the segments' lengths, their sources' starts and steps, and their targets'."""
        rows = [(len(a), a.start, a.step, b.start, b.step) for a, b in self.segments]
        return np.array(rows, np.int64).reshape(-1, 5).T

    @cached_property
    def _ascending(self) -> bool:
        pairs = itertools.pairwise(self.segments)
        return self.unit_steps and all(a.source[-1] < b.source[0] for a, b in pairs)

    def near(self, source: tuple[int, int], target: tuple[int, int]) -> Sequence[Segment]:
        """The segments that may join the two intervals, found without visiting the rest."""
        if len(self.segments) <= 2:
            return self.segments
        segments = _between(self.segments, 1, *target)
        return _between(segments, 0, *source) if self._ascending else segments


class Run(NamedTuple):
    """A strided block of `shape` local indices, on the sending and on the receiving side."""

    shape: tuple[int, ...]
    source_start: int
    source_steps: tuple[int, ...]
    target_start: int
    target_steps: tuple[int, ...]


def within(indices: range, start: int, stop: int) -> range:
    """The positions k for which `start <= indices[k] < stop`."""
    first, step = indices.start, indices.step
    if step < 0:
        first, step, start, stop = -first, -step, 1 - stop, 1 - start
    return range(max(0, -((first - start) // step)), min(len(indices), -((first - stop) // step)))


def can_overlap(source: Dim, target: Dim, mapping: DimMap | None) -> bool:
    """Whether `overlap` can relate the two. If not, go by way of a plain dimension."""
    if source.plain and target.plain:
        return True
    if mapping is not None:
        return mapping.unit_steps and (source.plain or target.plain)
    return all(a % b == 0 for a, b in itertools.pairwise(_common_strides(source, target)))


def overlap(source: Dim, i: int, target: Dim, j: int, mapping: DimMap | None) -> list[Run]:
    """The elements of part `i` of `source` that go to part `j` of `target`."""
    if not source.lengths[i] or not target.lengths[j]:
        return []
    if source is target and mapping is None:
        return [Run((source.lengths[i],), 0, (1,), 0, (1,))] if i == j else []
    if source.plain and target.plain:
        (held,), (wanted,) = source.spans[i], target.spans[j]
        if mapping is None:
            start, stop = max(held[0], wanted[0]), min(held[1], wanted[1])
            run = Run((stop - start,), start - held[0], (1,), start - wanted[0], (1,))
            return [run] if start < stop else []
        return [r for s in mapping.near(held, wanted) for r in _plain_runs(s, held, wanted)]
    strides = _common_strides(source, target, mapping)
    if mapping is None:
        return list(_meet(_side(source, i, strides), _side(target, j, strides)))
    runs, segments = list[Run](), mapping.segments
    if not source.plain:
        segments = tuple(_between(segments, 1, *target.spans[j][0]))
    for old, new in segments:
        if source.plain:
            runs += _meet(_shifted(source, i, old, new, strides), _side(target, j, strides))
        else:
            runs += _meet(_side(source, i, strides), _shifted(target, j, new, old, strides))
    return runs


def tally(source: Dim, target: Dim, mapping: DimMap | None) -> np.ndarray:
    """The sizes of all the overlaps of two plain dimensions at once, as three rows: a part of
    `source`, a part of `target`, and a count. A pair of parts may come several times."""
    table = (mapping or DimMap([(range(source.size),) * 2])).table
    lengths, sides = table[0], [(source.cut_array, *table[1:3]), (target.cut_array, *table[3:])]
    # The segments are laid end to end, and broken wherever either side passes one of its cuts.
    ends = np.cumsum(lengths)
    breaks = [begins := ends - lengths, ends[-1:]]
    for cuts, start, step in sides:
        last = start + step * (lengths - 1)
        low, high = (cuts.searchsorted(f(start, last), "right") for f in (np.minimum, np.maximum))
        k = np.repeat(np.arange(len(lengths)), high - low)
        away = cuts[np.arange(len(k)) + (high - np.cumsum(high - low))[k]] - start[k]
        breaks.append(begins[k] + np.where(step[k] > 0, -(-away // step[k]), away // step[k] + 1))
    edges = np.sort(np.concatenate(breaks), kind="stable")  # which only merges a few sorted runs
    edges = edges[np.diff(edges, prepend=-1) > 0]
    k = ends.searchsorted(edges[:-1], "right")
    parts = (
        cuts.searchsorted(start[k] + step[k] * (edges[:-1] - begins[k]), "right") - 1
        for cuts, start, step in sides
    )
    return np.array([*parts, np.diff(edges)])


def positions_of_cuts(source: Dim, target: Dim, mapping: DimMap | None) -> list[np.ndarray]:
    """If the map is one ascending run, how much of it comes before each cut of each side."""
    segments = mapping.segments if mapping else [Segment(range(source.size), range(source.size))]
    if len(segments) != 1 or segments[0].source.step < 0:
        return []
    sides = zip((source.cut_array, target.cut_array), segments[0], strict=True)
    return [(-((run.start - cuts) // run.step)).clip(0, len(run)) for cuts, run in sides]


def _normal(source: range, target: range) -> Segment:
    if len(source) == 1:
        return Segment(range(source[0], source[0] + 1), range(target[0], target[0] + 1))
    return Segment(source, target) if target.step > 0 else Segment(source[::-1], target[::-1])


def _between(segments: Sequence[Segment], side: int, start: int, stop: int) -> Sequence[Segment]:
    first = bisect_left(segments, start, key=lambda s: s[side][-1])
    return segments[first : bisect_right(segments, stop - 1, key=lambda s: s[side][0])]


def _plain_runs(segment: Segment, held: tuple[int, int], wanted: tuple[int, int]) -> Iterator[Run]:
    old, new = segment
    a, b = within(old, *held), within(new, *wanted)
    first, stop = max(a.start, b.start), min(a.stop, b.stop)
    if first < stop:
        yield Run(
            (stop - first,), old[first] - held[0], (old.step,), new[first] - wanted[0], (new.step,)
        )


# Factored dimensions are compared in a mixed radix fine enough for both. There each part is a
# few boxes, and an element's local index is an affine function of its digits.


class _Side(NamedTuple):
    boxes: list[_Box]
    weights: tuple[int, ...]
    offset: int


def _common_strides(source: Dim, target: Dim, mapping: DimMap | None = None) -> list[int]:
    """The radix as descending strides, from the whole size to 1."""
    dims = [dim for dim in (source, target) if mapping is None or not dim.plain]
    strides = {1}
    for dim in dims:
        strides.update(itertools.accumulate((f.size for f in dim.factors[::-1]), int.__mul__))
    return sorted(strides, reverse=True)


def _side(dim: Dim, part: int, strides: list[int]) -> _Side:
    pieces: list[list[_Box]] = []
    weights: list[int] = []
    offset, high, local = 0, dim.size, dim.lengths[part]
    for factor, (start, stop) in zip(dim.factors, dim.spans[part], strict=True):
        low, local = high // factor.size, local // (stop - start)
        inner = [stride // low for stride in strides if low <= stride < high]
        pieces.append(flat_boxes(start, stop, inner))
        weights += [stride * local for stride in inner]
        offset, high = offset - start * local, low
    boxes = [tuple(itertools.chain(*choice)) for choice in itertools.product(*pieces)]
    return _Side(boxes, tuple(weights), offset)


def _shifted(dim: Dim, part: int, run: range, other: range, strides: list[int]) -> _Side:
    """A plain part, seen through a segment in the other side's indices."""
    ((start, stop),) = dim.spans[part]
    inside = within(run, start, stop)
    boxes = flat_boxes(other.start + inside.start, other.start + inside.stop, strides[1:])
    return _Side(boxes, tuple(strides[1:]), run.start - other.start - start)


def flat_boxes(start: int, stop: int, strides: Sequence[int]) -> list[_Box]:
    """A flat interval as boxes of digits: a ragged head, a full middle and a ragged tail."""
    if start >= stop:
        return []
    if len(strides) == 1:
        return [((start, stop),)]
    unit, rest = strides[0], strides[1:]

    def ragged(digit: int, a: int, b: int) -> list[_Box]:
        inner = flat_boxes(a - digit * unit, b - digit * unit, rest)
        return [((digit, digit + 1), *box) for box in inner]

    first, last = -(-start // unit), stop // unit
    if first > last:
        return ragged(last, start, stop)
    middle = [((first, last), *box) for box in flat_boxes(0, unit, rest) if first < last]
    return ragged(first - 1, start, first * unit) + middle + ragged(last, last * unit, stop)


def _meet(source: _Side, target: _Side) -> Iterator[Run]:
    for a, b in itertools.product(source.boxes, target.boxes):
        corner = [max(x[0], y[0]) for x, y in zip(a, b, strict=True)]
        shape = tuple(max(0, min(x[1], y[1]) - c) for x, y, c in zip(a, b, corner, strict=True))
        if math.prod(shape):
            old, new = (
                side.offset + sum(map(int.__mul__, corner, side.weights))
                for side in (source, target)
            )
            yield Run(shape, old, source.weights, new, target.weights)
