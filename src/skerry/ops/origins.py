"""Where an array's elements lay before a reshape, a flip, a roll or a concatenation moved them.

A reduction over the moved dimensions can then be done there. That changes the order of adding, so
it is a rule, which goes by an `Origin` alone. An origin is layouts and maps: it follows from the
program's calls, and keeps no array alive.

The moved dimensions are cut into *segments*, each of which is on one worker both before and after
the move. A segment's total has the same bits on either side, so it does not matter to the answer
whether the move has been made. If it has not, `passes.hoisting` leaves it out.
"""

import itertools
import math
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from skerry.layout import Dim, DimMap, Layout
from skerry.layout.reshaping import merge
from skerry.plan import Plan, Policy
from skerry.plan.exchange import Exchange, Source

_THIN = 64  # a move of under this fraction of an array is cheaper than taking it in segments
_FEWEST_FACES = 2  # of each shard, that a move must send. The totals take about one
_FEWEST_TERMS = 3  # in the average segment
_MOST_SEGMENTS = 2**16  # along one dimension. They are kept in a plan


class Origin(NamedTuple):
    sources: tuple[Source, ...]
    target: Layout  # of the move. A reshape goes on to split its dimensions
    # If the array has been transposed since. It is of no use until that is undone, as adapters do.
    order: tuple[int, ...] = ()

    def transposed(self, order: tuple[int, ...]) -> "Origin":
        both = tuple(self.order[d] for d in order) if self.order else order
        return self._replace(order=both * (both != tuple(sorted(both))))

    @property
    def moved(self) -> list[int]:
        """The dimensions along which any element changes its index or its part."""
        return [
            d
            for d, new in enumerate(self.target.dims)
            if any(maps[d] or layout.dims[d] is not new for layout, maps in self.sources)
        ]


class Segments(NamedTuple):
    """Those of one dimension of one array."""

    dim: Dim  # of their totals
    stops: tuple[int, ...]  # where each ends, within its part


class Cut(NamedTuple):
    """One moved dimension, in segments."""

    after: Segments
    is_flipped: bool  # then those are of the target with each of its parts turned back
    before: tuple[Segments, ...]  # for each source
    homeward: tuple[DimMap, ...]  # and how its totals are picked out of the target's
    starts: tuple[int, ...]  # in the target, in the order of `after`
    width: int  # so many consecutive indices there are reduced together


@lru_cache(maxsize=4096)
def origin_of(plan: Plan, policy: Policy) -> Origin | None:
    """That of a plan's result, if one exchange rearranges all of its operands, and moves much."""
    moves = [step for step, _ in plan.calls if step.moved]
    if len(moves) != 1 or type(move := moves[0]) is not Exchange or move.onto:
        return None
    (result,), origin = move.results, Origin(move.sources, move.results[0].layout)
    if result.shard_bytes <= policy.floor or _THIN * move.moved < result.nbytes:
        return None
    faces = sum(dim.parts / dim.size for dim in (result.layout.dims[d] for d in origin.moved))
    if move.moved < _FEWEST_FACES * faces * result.nbytes:
        return None
    is_apart = len(move.sources) == plan.arity  # and not boxes of one operand
    is_split = spans(plan.specs[plan.results[0]].layout, origin.target)
    return origin if is_apart and is_split and _is_in_runs(origin) else None


def _is_in_runs(origin: Origin) -> bool:
    """Whether whole sources go to the target in runs without gaps, and no array is partial."""
    layouts = [layout for layout, _ in origin.sources]
    runs = [run for _, maps in origin.sources for m in maps if m for run in m.segments]
    return (
        sum(x.size for x in layouts) == origin.target.size
        and all(x.dims[d].plain for x in layouts for d in origin.moved)
        and all(abs(run.source.step) == run.target.step == 1 for run in runs)
        and not any(x.partial for x in (*layouts, origin.target))
    )


@lru_cache(maxsize=1024)
def spans(split: Layout, merged: Layout) -> list[range]:
    """For each dimension of `merged`, those of `split` that it is made of. Empty if it is not."""
    found, start = list[range](), 0
    for d, dim in enumerate(merged.dims):
        stops = range(start + 1, len(split.dims) + 1)
        stops = stops if d + 1 < len(merged.dims) else stops[-1:]
        stop = next((stop for stop in stops if merge(split.dims[start:stop]) is dim), None)
        if stop is None:
            return []
        found.append(range(start, start := stop))
    return found


@lru_cache(maxsize=256)
def cuts_of(
    origin: Origin, layout: Layout, axes: tuple[int, ...], breaks: tuple[int, ...] = ()
) -> dict[int, Cut]:
    """Each moved dimension's segments, for a reduction of `layout` over `axes`. Empty unless that
    shortens every one of them, and the segments are neither too short nor too many. A reduction
    by group, along one dimension, gives the `breaks` at which its codes change."""
    cuts, terms, parts = {}, 1.0, spans(layout, origin.target)
    for d in origin.moved if parts and not origin.order else ():
        new, last = origin.target.dims[d], origin.target.dims[d].factors[-1]
        inner = itertools.takewhile(lambda k: k in axes or layout.shape[k] == 1, parts[d][::-1])
        width = math.prod(layout.shape[k] for k in inner)
        if width == 1 or new.size // width + new.size // last.size * last.parts > _MOST_SEGMENTS:
            return {}
        cuts[d] = _cut([(x.dims[d], maps[d]) for x, maps in origin.sources], new, width, breaks)
        terms *= new.longest / cuts[d].after.dim.longest
    return cuts if terms >= _FEWEST_TERMS else {}


def _cut(
    sources: Sequence[tuple[Dim, DimMap | None]], new: Dim, width: int, breaks: tuple[int, ...]
) -> Cut:
    last = new.factors[-1]
    edges = [np.arange(0, new.size, width), np.arange(0, new.size, last.size)[:, None] + last.cuts]
    edges.append(np.array(breaks, int))
    runs = [m.segments if m else [(range(old.size), range(old.size))] for old, m in sources]
    for (old, _), own in zip(sources, runs):
        for source, target in own:
            places = np.array(old.cuts) - source[0]
            edges.append(
                target.start + (places if source.step > 0 else 1 - places).clip(0, len(source))
            )
    bounds = np.unique(np.concatenate([x.ravel() for x in edges]))
    starts, lengths = bounds[:-1], np.diff(bounds)
    is_flipped = any(source.step < 0 for own in runs for source, _ in own)
    order, after = _in_parts(new, starts, lengths, is_flipped)
    rows, held, before, homeward = np.argsort(order), starts[order], [], []
    for (old, _), own in zip(sources, runs):
        firsts = np.full(len(starts), -1)  # an index of each segment in this source, if it has it
        for source, target in own:
            inside = (target.start <= starts) & (starts < target.stop)
            firsts[inside] = source[0] + (starts[inside] - target.start) * source.step
        (chosen,) = np.nonzero(firsts >= 0)
        order, segments = _in_parts(old, firsts[chosen], lengths[chosen], False)
        before.append(segments)
        homeward.append(_picking(rows[chosen[order]]))
    return Cut(after, is_flipped, tuple(before), tuple(homeward), tuple(held.tolist()), width)


def _in_parts(
    dim: Dim, indices: np.ndarray, lengths: np.ndarray, is_flipped: bool
) -> tuple[np.ndarray, Segments]:
    """The order in which `dim` holds some segments that cover it, given an index of each."""
    digits = np.unravel_index(indices, [factor.size for factor in dim.factors])
    owners = [np.searchsorted(f.cuts, digit, "right") - 1 for f, digit in zip(dim.factors, digits)]
    parts = np.ravel_multi_index(owners, [factor.parts for factor in dim.factors])
    order = np.lexsort((-indices if is_flipped else indices, parts))
    stops = lengths[order].cumsum() - np.cumsum([0, *dim.lengths])[parts[order]]
    cuts = np.searchsorted(parts[order], np.arange(dim.parts + 1)).tolist()
    return order, Segments(Dim.cut(dim.axes, cuts), tuple(stops.tolist()))


def _picking(rows: np.ndarray) -> DimMap:
    """The map that takes these rows, in this order."""
    ends = [0, *(np.flatnonzero(np.diff(rows) != 1) + 1).tolist(), len(rows)]
    pairs = itertools.pairwise(ends if len(rows) else ())
    return DimMap((range(int(rows[a]), int(rows[a]) + b - a), range(a, b)) for a, b in pairs)
