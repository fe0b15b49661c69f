"""Reducing an array that was moved, in the order of where it lay before; see `origins`."""

import itertools
import math
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from typing import Any

import numpy as np

from skerry.layout import MONOIDS, Dim, DimMap, Layout, Spec
from skerry.layout.folding import relatives
from skerry.layout.reshaping import merge
from skerry.layout.tiles import tiles
from skerry.ops import views
from skerry.ops.creation import pick
from skerry.ops.elementwise import elementwise
from skerry.ops.filling import Filling
from skerry.ops.grouping import GroupReduce, group_reduction, touched_by
from skerry.ops.origins import Cut, Origin, cuts_of, spans
from skerry.ops.reductions import Reduce
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.plan.exchange import Exchange, Maps, Source
from skerry.plan.kernel import Footprint, Shape, ShapeDtype, TileFunction
from skerry.plan.maps import IndexingMap
from skerry.plan.steps import Compute, Generate
from skerry.plan.views import Reshape
from skerry.worker.lazy import Local, read, stored
from skerry.worker.loops import trees


@dataclass(frozen=True)
class Totalling:
    """The first part of a reduction, which gives the same bits before a move as after it."""

    origin: Origin
    layout: Layout  # of the operand, which may have split the dimensions of the move's target
    axes: tuple[int, ...]
    monoid: str
    dtype: np.dtype
    breaks: tuple[int, ...] = ()

    @property
    def cuts(self) -> dict[int, Cut]:
        return cuts_of(self.origin, self.layout, self.axes, self.breaks)

    @property
    def steps(self) -> int:
        """How many the elements go through after the move, from the first that is no reshape."""
        plan = self.plan(self.dtype, None, 0)
        kernels = [getattr(x, "kernel", None) for x, _ in plan.calls if type(x) is not Generate]
        return len(kernels) - (type(kernels[0]) is Reshape)

    @property
    def homeward(self) -> list[Maps]:
        """For each source, the maps that take its totals out of the target's."""
        cuts, dims = self.cuts, range(len(self.origin.target.dims))
        return [
            tuple(cuts[d].homeward[k] if d in cuts else None for d in dims)
            for k in range(len(self.origin.sources))
        ]

    @lru_cache(maxsize=256)  # noqa: B019  It is a small value, and holds nothing alive.
    def plan(self, dtype: np.dtype, source: int | None, floor: int) -> Plan:
        """From the elements of one source, or else of the target, to their segments' totals."""
        layout = self.origin.target if source is None else self.origin.sources[source].layout
        plan, cuts = Plan("segment totals", [Spec(layout, dtype)]), self.cuts
        layout, dtype = plan.specs[slot := self._reduce_unmoved(plan)]
        if source is None and (flipped := [d for d in cuts if cuts[d].is_flipped]):
            maps = tuple(turned(x) if d in flipped else None for d, x in enumerate(layout.dims))
            turn = Exchange((Source(layout, maps),), (Spec(layout, dtype),), floor, in_place=True)
            slot = plan.add(turn, slot)
        for d in reversed(cuts):
            dim, stops = cuts[d].after if source is None else cuts[d].before[source]
            layout = layout.with_dim(d, dim)
            ended = self if source is None and d == min(cuts) else None
            kernel = SegmentReduce(self.monoid, d, dim.longest, ended)
            step = Compute(kernel, (Spec(layout, self.dtype),))
            slot = plan.add(step, slot, listed(plan, stops, dim))
        return plan.returning(slot)

    def _reduce_unmoved(self, plan: Plan) -> int:
        """The dimensions that did not move go first, since a plain reduction is the quickest."""
        (layout, _), dims, axes, ends = plan.specs[0], list[Dim](), list[int](), [0]
        for d, span in enumerate(spans(self.layout, self.origin.target)):
            for k in span if d not in self.cuts else ():
                axes += [len(dims)] * (k in self.axes)
                dims.append(self.layout.dims[k])
            dims += [layout.dims[d]] * (d in self.cuts)
            ends.append(len(dims))
        if not axes:
            return 0
        slot = self.reduce_locally(plan, relabel(plan, 0, dims), tuple(axes), True)
        totals = plan.specs[slot].layout.dims
        return relabel(plan, slot, [merge(totals[a:b]) for a, b in itertools.pairwise(ends)])

    def reduce_locally(self, plan: Plan, slot: int, axes: tuple[int, ...], keepdims: bool) -> int:
        """Into a partial, since those of several sources are added before they are sent."""
        layout = plan.specs[slot].layout
        kept = [d for d in range(len(layout.dims)) if keepdims or d not in axes]
        dims = (Dim.whole(1) if d in axes else layout.dims[d] for d in kept)
        terms = (*layout.partial, *(axis for d in axes for axis in layout.dims[d].axes))
        result = Spec(Layout(layout.mesh, dims, terms, self.monoid), self.dtype)
        return plan.add(Compute(Reduce(self.monoid, axes), (result,)), slot)


@rule
def reduction_at_origin(
    operands: Operands, policy: Policy, totalling: Totalling, keepdims: bool
) -> Plan:
    """A reduction of a reshape, a flip, a roll or a concatenation: only totals need move."""
    plan = PlanBuilder("reduction at origin", operands, policy)
    results = [
        totalling.reduce_locally(plan, _regrouped(plan, slot, totalling), totalling.axes, keepdims)
        for slot in _at_home(plan, totalling).values()
    ]
    while len(results) > 1:  # in pairs, as a long sum must be
        pairs = [results[k : k + 2] for k in range(0, len(results), 2)]
        params = MONOIDS[totalling.monoid].combine, (0, 1), totalling.dtype
        results = [plan.apply(elementwise, x, *params) if x[1:] else x[0] for x in pairs]
    return plan.returning(*results)


@rule
def segment_totals(operands: Operands, policy: Policy, totalling: Totalling) -> Plan:
    """group-by of a flip, a roll or a concatenation: a total for each run of one code."""
    plan = PlanBuilder("segment totals", operands, policy)
    homes, homeward = _at_home(plan, totalling), totalling.homeward
    sources = tuple(
        Source(plan.layout(slot), tuple(m and inverse(m) for m in homeward[k]))
        for k, slot in homes.items()
    )
    totals = totalling.plan(operands[0].dtype, None, policy.floor).specs[-1]
    return plan.returning(plan.add(Exchange(sources, (totals,), policy.floor), *homes.values()))


def _at_home(plan: PlanBuilder, totalling: Totalling) -> dict[int, int]:
    """The totals of each source that is not empty, lying as it does. As written they are taken
    after the move and sent back, which is the form that `passes.hoisting` looks for."""
    given, floor, homes = plan.specs[0].dtype, plan.policy.floor, {}
    slot = relabel(plan, 0, totalling.origin.target.dims)
    (totals,) = plan.include(totalling.plan(given, None, floor), slot)
    for k, maps in enumerate(totalling.homeward):
        if totalling.origin.sources[k].layout.size:
            home = totalling.plan(given, k, floor).specs[-1]
            back = Exchange((Source(plan.layout(totals), maps),), (home,), floor)
            homes[k] = plan.add(back, totals)
    return homes


def inverse(mapping: DimMap) -> DimMap:
    """Of a map that takes no index twice."""
    pairs = ((target, source) for source, target in mapping.segments)
    return DimMap(sorted(pairs, key=lambda pair: pair[1][0]))


def _regrouped(plan: PlanBuilder, slot: int, totalling: Totalling) -> int:
    """Segments' totals, in the operand's shape, but shorter along the reduced dimensions."""
    shape = [1 if k in totalling.axes else n for k, n in enumerate(totalling.layout.shape)]
    parts = spans(totalling.layout, totalling.origin.target)
    for d, cut in totalling.cuts.items():
        if (count := totalling.origin.target.shape[d] // cut.width) == 1:
            shape[max(parts[d], key=totalling.layout.shape.__getitem__)] = plan.layout(slot).shape[
                d
            ]
            continue
        codes, slot = np.sort(cut.starts) // cut.width, plan.resolve(slot)
        starts = tuple(codes.searchsorted(np.arange(count)).tolist())
        touched = touched_by(plan.layout(slot).dims[d], codes, count, repeats=1)
        slots = [slot, listed(plan, codes, Dim.whole(len(codes)))]
        kernel = GroupReduce(totalling.monoid, d, 1, count)
        slot = plan.apply(group_reduction, slots, kernel, totalling.dtype, starts, touched)
        for k in parts[d]:  # An outer dimension may be reduced too, though one within it is not.
            is_outer = math.prod(totalling.layout.shape[k : parts[d].stop]) > cut.width
            shape[k] = totalling.layout.shape[k] if is_outer else 1
    is_done = tuple(shape) == plan.layout(slot).shape
    return slot if is_done else plan.apply(views.reshape, [slot], tuple(shape))


def relabel(plan: Plan, slot: int, dims: Sequence[Dim]) -> int:
    old = plan.specs[slot]
    new = Spec(old.layout.with_dims(dims), old.dtype)
    return slot if new == old else plan.add(Compute(Reshape(), (new,)), slot)


def listed(plan: Plan, numbers: Any, dim: Dim) -> int:
    return plan.add(listing(plan.specs[0].layout.mesh, numbers, dim))


def listing(mesh: tuple[int, ...], numbers: Any, dim: Dim) -> Generate:
    spec = Spec(Layout(mesh, [dim]), np.dtype(np.intp))
    return Generate(partial(pick, data=np.array(numbers, np.intp)), (spec,))


def turned(dim: Dim) -> DimMap:
    """Each part backwards, where it is."""
    parts = itertools.starmap(range, itertools.pairwise(dim.cuts))
    return DimMap((part[::-1], part) for part in parts)


@dataclass(frozen=True)
class FoldTotals(Filling):
    """Combines the totals along one axis, as if they were the terms of a partial."""

    monoid: str
    axis: int
    ways: tuple[int, ...]  # of the partial's mesh axes
    rows: tuple[int, ...]  # for each of its terms: that total, or -1 if the part was empty
    may_raise = False

    @classmethod
    def of(cls, monoid: str, layout: Layout, axis: int) -> "FoldTotals":
        """Make it for the totals of those parts of a dimension that are not empty."""
        axes, is_filled = layout.dims[axis].axes, np.array(layout.dims[axis].lengths) > 0
        rows = np.where(is_filled, is_filled.cumsum() - 1, -1)
        rows = rows.reshape([layout.mesh[a] for a in axes]).transpose(np.argsort(axes).tolist())
        return cls(monoid, axis, rows.shape, tuple(rows.ravel().tolist()))

    def fill(self, operands: list[Local], out: np.ndarray) -> None:
        for box in tiles(out.shape):
            whole = (*box[: self.axis], slice(0, max(self.rows) + 1), *box[self.axis + 1 :])
            totals = read(operands[0], whole)
            out[box] = self._folded(np.split(totals, totals.shape[self.axis], self.axis), 0)

    def _folded(self, totals: list[np.ndarray], term: int) -> np.ndarray:
        monoid, row = MONOIDS[self.monoid], self.rows[term]
        total = totals[row].copy()
        if row < 0:
            total[...] = monoid.of_nothing(total.dtype)
        for child in itertools.chain(*relatives(self.ways, term)[1]):
            trees.fold(monoid.combine, total, self._folded(totals, child))
        return total


@dataclass(frozen=True)
class SegmentReduce(Filling):
    """Reduces consecutive segments of one axis, each as `Reduce` would if it were alone.
    The second operand says where each stops."""

    monoid: str
    axis: int
    count: int  # the most segments on a worker
    totalling: Totalling | None = None  # which this step ends, if it comes after the move
    in_order = reduces = True
    costly = may_raise = False

    def footprint(self, operands: Sequence[Shape], result: Shape) -> Footprint:
        labels = tuple(range(len(result)))
        output = tuple("segment" if d == self.axis else d for d in labels)
        return Footprint((labels, ("segment",)), output)

    def indexing(self, operands: Sequence[Spec], result: Spec) -> IndexingMap | None:
        indexing = super().indexing(operands, result)
        return indexing and replace(indexing, whole=(self.axis,))

    def totals_held(self, stretches: int, terms: int, dtype: np.dtype) -> int:
        """Only one segment is under way at a time."""
        return -(
            -Reduce(self.monoid, ()).totals_held(stretches, terms, dtype) // max(1, self.count)
        )

    def fill(self, operands: list[Local], out: np.ndarray) -> None:
        (x, stops), axis = operands, self.axis
        add = self.tiled([x.shape], ShapeDtype(out.shape, out.dtype))
        for box in tiles(x.shape) if out.size else ():
            place = (*box[:axis], slice(0, None), *box[axis + 1 :])
            bounds = [*(side.start for side in place), box[axis].start, box[axis].stop]
            add(bounds, [read(x, box), stored(stops)], out[place])

    def tiled(self, shapes: Sequence[Shape], wanted: ShapeDtype) -> TileFunction:
        return _Segmented(self, shapes[0], wanted.dtype)


class _Segmented:
    """A reduction under way. Along its axis, it must be given its tiles in order."""

    def __init__(self, kernel: SegmentReduce, shape: Shape, dtype: np.dtype) -> None:
        self._kernel, self._shape, self._dtype = kernel, shape, dtype
        self._edges: list[int] = []
        self._by_length: dict[int, TileFunction] = {}

    def __call__(self, bounds: Sequence[int], operands: list[Any], out: np.ndarray) -> None:
        (x, stops), (*place, start, stop), axis = operands, bounds, self._kernel.axis
        if not out.size:
            return
        if not self._edges:
            length = self._shape[axis]
            self._edges = np.unique([0, *stops[:-1].clip(0, length), length]).tolist()
        edges, before = self._edges, (slice(None),) * axis
        out[(*before, slice(len(edges) - 1, None))] = 0  # if the rule checker has made `stops` up
        k = bisect_right(edges, start) - 1
        while edges[k] < stop:
            first, length, count = edges[k], edges[k + 1] - edges[k], 1
            low, high = max(first, start), min(first + length, stop)
            if high - low == length:  # Segments of one length that are all here are taken at once.
                while high + length <= stop and edges[k + count + 1] == high + length:
                    high, count = high + length, count + 1
            terms = x[(*before, slice(low - start, high - start))]
            terms = terms.reshape(*x.shape[:axis], count, -1, *x.shape[axis + 1 :])
            ends = [*place, low - first, low - first + terms.shape[axis + 1]]
            self._reduction(length)(ends, [terms], out[(*before, slice(k, k := k + count))])

    def _reduction(self, length: int) -> TileFunction:
        if length not in self._by_length:
            axis, shape = self._kernel.axis, self._shape
            shape = (*shape[:axis], 1, length, *shape[axis + 1 :])
            kernel = Reduce(self._kernel.monoid, (axis + 1,))
            self._by_length[length] = kernel.tiled([shape], ShapeDtype((), self._dtype))
        return self._by_length[length]
