"""Masks and repeats: each row appears as often as its count says, in order.

Counts stay beside their rows. A scan of each stretch's total tells every worker where its rows
belong in the result, which is cut evenly however lopsided the counts are. The result's size depends
on the data, so `counting` comes first, and the driver reads its total before a second rule.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from skerry.layout import Dim, Factor, Layout, Spec
from skerry.layout.defaults import spread_over
from skerry.layout.layout import parts_by_rank
from skerry.layout.tiles import Box, extent, inside, tiles, whole
from skerry.ops.group import Group
from skerry.ops.routing import BUFFERS, ITEM, Batch, numbers
from skerry.ops.rows import (
    Pull,
    Push,
    Route,
    Rows,
    Side,
    can_free,
    clipped,
    locate,
    one_split,
    route_for,
    unravel,
)
from skerry.ops.runs import Piece, Runs, Tile
from skerry.ops.scans import scan
from skerry.ops.views import slicing
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.lazy import read, read_contiguous, writable
from skerry.worker.loops import copies
from skerry.worker.spill import pages_of, spill

_INT64 = np.dtype(np.int64)
_SHORT_STRETCH = 8  # elements, which are not worth the start and the length of a run
_MORE_BY_RUNS = 3  # a batch may have so many times the items, if none has an index
_PIECES = 16  # of a shard, for each worker that shares its rows
_GOLDEN = (math.sqrt(5) - 1) / 2  # its multiples order pieces so that any first few are well spread


@rule
def counting(operands: Operands, policy: Policy, dims: tuple[int, ...], total: int | None) -> Plan:
    """Sums up the second operand, which has a count for each row of the first. That is not read.

    It gives `ByCount`'s operands, and then the `total` if that is not known yet.
    """
    # The counts go where the rows are, however large they may be there.
    plan, x = PlanBuilder("count", operands, policy, asked=True), operands[0]
    layout = x.layout
    row = math.prod(size for d, size in enumerate(x.shape) if d not in dims) * x.dtype.itemsize
    if total is not None and total * row > max(x.nbytes, policy.shard_above):
        layout = spread_over(layout, dims, layout.replicas)
    if _INT64.itemsize * _stretches(layout, dims).longest > max(policy.floor, x.shard_bytes // 16):
        layout = one_split(layout, dims)
    counts = plan.align(1, Layout(layout.mesh, (layout.dims[d] for d in dims)))
    dim = _stretches(layout, dims)
    lengths = np.take(dim.lengths, parts_by_rank(layout.mesh, dim.axes))
    spec = Spec(Layout(layout.mesh, [dim]), _INT64)
    totals = plan.task(partial(_totals, lengths.tolist()), [counts], spec, may_defer_error=True)
    ends = plan.apply(scan, [totals], "sum", 0, _INT64)
    last = [plan.apply(slicing, [ends], (range(dim.size)[-1:],))] if total is None else []
    return plan.returning(counts, totals, plan.align(ends, spec.layout), *last)


@rule
def selection(
    operands: Operands, policy: Policy, dims: tuple[int, ...], total: int, place: int
) -> Plan:
    """`x[mask]` and repeat: the counted rows, along one dimension at `place`."""
    plan, dtype = PlanBuilder("select", operands, policy), operands[0].dtype
    here, there = _sides(operands, dims, total, place)
    source, result = Spec(here.layout, dtype), Spec(there.layout, dtype)
    pairing = ByCount(_pieces(here, source, result, policy) if operands[1].dtype == bool else 1)
    route = route_for(here, there, pairing, dtype, policy, source=here)
    costs = route.costs(there) | ({"lag": source.shard_bytes // 4} if pairing.pieces > 1 else {})
    slots = [plan.align(0, here.layout), 1, 2, 3]
    return plan.returning(plan.task(Select(route), slots, result, **costs))


def _pieces(here: Side, source: Spec, result: Spec, policy: Policy) -> int:
    """How many pieces of a shard a mask should take out of order, so as to free each in turn.

    In order, the workers that share each row would all fill the first one's result before it had
    freed much. A small result is not worth the rounds, and only leading rows lie unbroken.
    """
    is_leading = here.dims == tuple(range(len(here.dims)))
    is_small = 4 * result.nbytes < source.nbytes
    if is_small or not is_leading or not policy.is_worth_releasing(source.shard_bytes):
        return 1
    return _PIECES * math.prod(here.layout.dims[d].parts for d in here.dims[1:])


@rule
def masked_assignment(
    operands: Operands, policy: Policy, dims: tuple[int, ...], total: int, place: int
) -> Plan:
    """`x[mask] = values`: the counted rows are replaced by the last operand's, in order."""
    plan, x = PlanBuilder("assign by mask", operands, policy), operands[0]
    (here, there), given = _sides(operands, dims, total, place), operands[4].layout.dims[place]
    if sorted(given.axes) == sorted(there.axes):
        there = Side(there.layout.with_dim(place, given), there.dims)
    route = route_for(here, there, ByCount(), x.dtype, policy)
    slots = [plan.align(0, here.layout), plan.broadcast(4, there.layout), 1, 2, 3]
    slot = plan.task(Replace(route, False), slots, Spec(here.layout, x.dtype), **route.costs(there))
    return plan.returning(plan.align(slot, x.layout))


@rule
def positions(operands: Operands, policy: Policy, total: int, flat: bool) -> Plan:
    """nonzero and argwhere: a row of coordinates, or of one `flat` index, for each true element."""
    plan, ndim, dtype = PlanBuilder("positions", operands, policy), len(operands[0].shape), _INT64
    here = Side(operands[0].layout, tuple(range(ndim)))
    listed = _listed(here, total, 0).layout
    there = Side(listed.with_dims([*listed.dims, Dim.whole(1 if flat else ndim)]), (0,))
    route = route_for(here, there, ByCount(), dtype, policy)
    task, result = PushPositions(route, flat=flat), Spec(there.layout, dtype)
    return plan.returning(plan.task(task, [0, 0, 1, 2], result, **route.costs(there)))


def _sides(operands: Operands, dims: tuple[int, ...], total: int, place: int) -> tuple[Side, Side]:
    """The first operand's rows, which go where `counting` put their counts, and the listed ones."""
    layout = operands[0].layout
    for d, dim in zip(dims, operands[1].layout.dims, strict=True):
        layout = layout.with_dim(d, dim)
    return (here := Side(layout, dims)), _listed(here, total, place)


def _listed(rows: Side, total: int, place: int) -> Side:
    return rows.renumbered(place, [Dim.balanced(total, sorted(rows.axes), rows.layout.mesh)])


def _stretches(layout: Layout, dims: tuple[int, ...]) -> Dim:
    """One index for each stretch of rows that lies unbroken on one worker, in the rows' order."""
    factors = [factor for d in dims for factor in layout.dims[d].factors]
    if not math.prod(factor.size for factor in factors):
        return Dim.balanced(0, (axis for factor in factors for axis in factor.axes), layout.mesh)
    last = max((f for f, factor in enumerate(factors) if factor.parts > 1), default=0)
    axes, parts = tuple(a for f in factors[last:] for a in f.axes), factors[last].parts
    return Dim([*factors[:last], Factor(parts, axes, tuple(range(parts + 1)))])


@dataclass(frozen=True)
class ByCount:
    """Each row here has as many rows there as its count says, in order: a mask has 0 or 1.

    A shard is made of equal *stretches*, each unbroken in the whole array's order. The operands
    are the counts, each stretch's total, and the running total over the whole array at its end.
    """

    pieces: int = 1  # a mask is taken in about so many, out of order

    def __call__(self, shards: Sequence[Any], there: Sequence[Dim], limit: int) -> Iterator[Batch]:
        counts, totals, ends = shards
        shifts, spent = ends - np.cumsum(totals), list[range]()
        rows_of = _hits if counts.dtype == bool else partial(_repeats, most=there[0].size)
        for box, rows, done in self.pieces_of(counts):
            for here in rows_of(inside(counts, box), limit):
                here += rows.start
                places = np.arange(done, done := done + len(here))
                places += (
                    shifts.take(here // (counts.size // len(ends))) if len(ends) > 1 else shifts
                )
                places = clipped(places, there[0].size) if pages_of(counts) else places
                yield Batch(here, *locate(there, [places]), spent=spent)
                spent = []
            spent.append(rows)

    def pieces_of(self, counts: np.ndarray, ahead: float = 0) -> list[Piece]:
        """In the order in which to take them, which begins this share of the way `ahead`."""
        if self.pieces == 1:
            return [Piece(whole(counts.shape), range(counts.size), 0)]
        boxes = list(tiles(counts.shape, max(1, counts.size // self.pieces)))
        parts = [counts[box] for box in boxes]
        cuts = list(itertools.accumulate((part.size for part in parts), initial=0))
        done = list(itertools.accumulate((int(np.count_nonzero(x)) for x in parts), initial=0))
        order = sorted(range(len(parts)), key=lambda k: k * _GOLDEN % 1)
        order = [(k + int(ahead * len(parts))) % len(parts) for k in order]
        return [Piece(boxes[k], range(cuts[k], cuts[k + 1]), done[k]) for k in order]


def _by_runs(
    worker: Worker,
    route: Route,
    operands: Sequence[Any],
    gain: int = _MORE_BY_RUNS,
    frees: bool = False,
) -> Runs | None:
    """For a mask of single elements, unless its stretches are short. All ranks decide alike."""
    layout, dims = route.here.layout, route.here.dims
    if operands[0].dtype != bool or dims != tuple(range(len(layout.dims))):
        return None
    stretch = layout.size // max(1, _stretches(layout, dims).size) if dims else 0
    if stretch <= _SHORT_STRETCH:
        return None
    assert isinstance(route.pairing, ByCount)
    # A sparse mask has a run for each item, so its batches grow only if the runs are few anyway.
    gain = gain if stretch * route.itemsize >= 8 * ITEM else 1
    limit = route.limit * min(gain, 1 + ITEM // (16 + BUFFERS * route.itemsize))
    # Workers that share rows would all send to one owner at a time. But only then is each page of
    # the result filled at once, which matters if the source is being freed to make room.
    sharing = Group(worker, Side(layout, dims[1:]).axes)
    pieces = route.pairing.pieces_of(operands[0], 0 if frees else sharing.member / sharing.size)
    return Runs(worker, operands, pieces, route.there.layout.dims[0], limit)


@dataclass(frozen=True)
class Select(Push):
    """Makes a new array of the counted rows, and frees a donated source as they go."""

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        route, (source, *operands) = self.route, shards
        frees = route.pairing != ByCount() and can_free(source)
        allocate = memory.untouched if frees or route.frees_slabs(source) else memory.empty
        out = allocate(route.there.layout.local_shape(worker.rank), source.dtype)
        if frees:
            memory.use_small_pages(out)  # it is filled in many places at once
        count, counted = operands[0].size, 0
        for slab, into in route.slabs(source, out):
            batches: Iterator[Any]
            if runs := _by_runs(worker, route, operands, frees=frees):
                batches = runs.push(partial(_packed, slab), into)
            else:
                batches = self.send(worker, Rows(slab, route.here.dims).get, operands, into)
            for batch in batches:
                for rows in batch.spent if frees else ():
                    start, row = memory.address(source), source.nbytes // count
                    memory.give_back(source, start + rows.start * row, start + rows.stop * row)
                    memory.usage.adjust(out, filled := out.nbytes * len(rows) // count)
                    counted += filled
        if frees:
            memory.usage.adjust(out, out.nbytes - counted)
        return [out]


def _packed(source: np.ndarray, tile: Tile, mask: np.ndarray, items: np.ndarray) -> None:
    copies.pack(read_contiguous(source, tile.box), mask, items)


@dataclass(frozen=True)
class Replace(Pull):
    """Replaces the counted rows by the second operand's."""

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        if not (runs := _by_runs(worker, self.route, shards[2:])):
            return super().__call__(worker, shards)
        runs.pull(shards[1], out := writable(shards[0]))
        return [out]


def _totals(lengths: Sequence[int], worker: Worker, shards: list[Any]) -> list[np.ndarray]:
    """Sums each stretch for `ByCount`, of which each rank has so many. It may raise."""
    (counts,), totals, start = shards, np.zeros(lengths[worker.rank], np.int64), 0
    length = math.prod(counts.shape) // max(1, len(totals))
    for box in tiles(counts.shape):
        tile, size = read(counts, box).reshape(-1), math.prod(extent(box))
        if tile.dtype != bool and tile.min() < 0:
            raise ValueError("repeats may not contain negative values.")
        first, last = start // length, (start + size - 1) // length
        edges = np.maximum(np.arange(first, last + 1) * length - start, 0)
        if tile.dtype == bool and len(edges) <= 16:
            sums: Any = [np.count_nonzero(piece) for piece in np.split(tile, edges[1:])]
        else:
            # A tile's count fits 16 bits, and narrow sums are several times as quick.
            sums = np.add.reduceat(tile, edges, dtype="H" if tile.dtype == bool else np.int64)
        totals[first : last + 1] += sums
        start += size
    return [totals]


def _hits(mask: np.ndarray, limit: int) -> Iterator[np.ndarray]:
    """Tiles are pooled, so that a sparse mask takes few rounds."""
    pool: list[np.ndarray] = []
    start = pooled = 0
    for box in tiles(mask.shape, max(1, limit // 2)):
        hits = np.flatnonzero(mask[box])
        if pooled + len(hits) > limit:
            yield np.concatenate(pool)
            pool, pooled = [], 0
        pool.append(hits + start)
        start, pooled = start + math.prod(extent(box)), pooled + len(hits)
    if pooled:
        yield np.concatenate(pool)


def _repeats(counts: np.ndarray, limit: int, most: int) -> Iterator[np.ndarray]:
    """Counts that are negative, or add up to more than `most`, have been damaged on the disk."""
    for (side,) in tiles(counts.shape, limit):
        ends = np.cumsum(counts[side], dtype=np.int64)
        most -= int(ends[-1])
        if pages_of(counts) and (most < 0 or ends[0] < 0 or (ends[1:] < ends[:-1]).any()):
            spill.error = spill.error or spill.damaged("its counts do not match their total")
            return
        for start in range(0, int(ends[-1]), limit):
            first, last = np.searchsorted(ends, [start, start + limit])
            times: Any = np.diff(ends[first : last + 1].clip(start, start + limit), prepend=start)
            yield np.repeat(np.arange(len(times)) + (side.start + first), times)


@dataclass(frozen=True)
class PushPositions(Push):
    """Sends the coordinates of each row here, or its flat index, in place of its elements."""

    flat: bool = False

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        out = memory.empty(self.route.there.layout.local_shape(worker.rank), _INT64)
        get = partial(self._positions, worker.rank)

        def fill(tile: Tile, mask: np.ndarray, items: np.ndarray) -> None:
            items[...] = get(np.flatnonzero(mask) + tile.start, whole(out.shape[1:]))

        runs = _by_runs(worker, self.route, shards[1:], gain=1)
        for _ in runs.push(fill, out) if runs else self.send(worker, get, shards[1:], out):
            pass
        return [out]

    def _positions(self, rank: int, rows: np.ndarray | slice, box: Box) -> np.ndarray:
        layout = self.route.here.layout
        spans = [dim.spans[layout.part(d, rank)] for d, dim in enumerate(layout.dims)]
        lengths = [stop - start for span in spans for start, stop in span]
        digits, columns = iter(unravel(numbers(rows), lengths)), list[Any]()
        for dim, span in zip(layout.dims, spans, strict=True):
            index = columns.pop() if self.flat and columns else 0
            for factor, (start, _) in zip(dim.factors, span, strict=True):
                index = next(digits) + (index * factor.size + start)
            columns.append(index)
        return np.stack(columns[box[0]], 1)
