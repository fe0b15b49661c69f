"""Reductions by group, in one pass: climatologies, resampling, and totals by class."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np

from skerry.layout import MONOIDS, Dim, Layout, Spec
from skerry.layout.tiles import TILE, Box, extent, tiles
from skerry.ops.creation import own_positions
from skerry.ops.lookups import combine_at
from skerry.plan.drafts import Draft
from skerry.plan.kernel import Kernel, Wanted
from skerry.plan.operation import Operands, Operation, rule
from skerry.plan.plans import Offer, Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Generate
from skerry.worker import memory
from skerry.worker.lazy import Local, read, stored, writable

_UNEVEN = 1.25  # how much longer a shard may become, so that no group is split
_BLOCK = 4096  # terms that are taken one after another. Blocks are then combined pairwise
_TERMS_PER_GROUP = 8  # a block has at least so many, so that its own result costs little
_WIDE = 512  # from this many elements, a row is worth a call of its own


@rule
def group_reduction(
    operands: Operands,
    policy: Policy,
    monoid: str,
    axis: int,
    count: int,
    dtype: np.dtype,
    starts: tuple[int, ...] | None,
    counted: bool = False,
) -> Iterator[Offer]:
    """group-by and resample: on shards recut between groups, or else into a partial.

    The second operand spans dimensions from `axis` on, and numbers each element's group, or is
    negative for none. `count` groups take those dimensions' place. If the driver knows that the
    groups are consecutive stretches of one dimension, it gives each one's start.
    A `counted` sum skips NaN, and has a second result: how many terms each total has.
    """
    x, codes = operands
    ndim, spanned = len(x.shape), len(codes.shape)
    kernel = GroupReduce(monoid, axis, spanned, count, counted)
    dtypes = (dtype, np.dtype(np.intp))[: 1 + counted]
    if starts and (plan := _recut(operands, policy, kernel, dtypes, starts)):
        yield plan
    labels = tuple(range(ndim))
    output = (*labels[:axis], None, *labels[axis + spanned :])
    shape = tuple(count if d is None else x.shape[d] for d in output)
    inputs, outputs = (labels, labels[axis : axis + spanned]), (output,) * len(dtypes)
    results = tuple(Wanted(shape, own) for own in dtypes)
    yield Operation("group", inputs, outputs, results, kernel, monoid, reduced_at_once=True)


def _recut(
    operands: Operands,
    policy: Policy,
    kernel: "GroupReduce",
    dtypes: Sequence[np.dtype],
    starts: tuple[int, ...],
) -> Plan | None:
    """Each cut moves to the nearest start of a group, so only slivers move, and no partial."""
    plan, axis = Draft("groups between cuts", operands, policy), kernel.axis
    layout = plan.layout(x := plan.resolve(0))
    dim, edges = layout.dims[axis], np.array([0, *starts[1:], layout.shape[axis]])
    if not dim.plain or dim.parts == 1:
        return None
    inner = [int(np.abs(edges - cut).argmin()) for cut in dim.cuts[1:-1]]
    groups = Dim.cut(dim.axes, (0, *inner, len(starts)))
    rows = Dim.cut(dim.axes, edges[list(groups.cuts)].tolist())
    if rows.longest > _UNEVEN * dim.longest or groups.longest > rows.longest:
        return None
    own = Spec(Layout(layout.mesh, [groups]), np.dtype(np.intp))
    slots = [
        plan.align(x, layout.with_dim(axis, rows)),
        plan.align(1, Layout(layout.mesh, [rows])),
        plan.add(Generate(own_positions, (own,))),
    ]
    results = [Spec(layout.with_dim(axis, groups), dtype) for dtype in dtypes]
    first = plan.compute(replace(kernel, numbered=True), slots, *results)
    return plan.returning(*range(first, first + len(results)))


@dataclass(frozen=True)
class GroupReduce(Kernel):
    """Each group takes its terms in C order, a block at a time, whatever its rows' width."""

    monoid: str
    axis: int
    spanned: int  # dimensions that the codes have
    count: int
    counted: bool = False
    numbered: bool = False  # a third operand has the numbers of this worker's groups
    in_order = accumulates = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        x, codes, *rest = shards
        first = int(stored(rest.pop(0))[:1].sum()) if self.numbered else 0
        combine, identity, _ = MONOIDS[self.monoid]
        blocks = list(tiles(codes.shape, max(_BLOCK, _TERMS_PER_GROUP * self.count)))

        def totals(some: Sequence[Box], earlier: Sequence[Local] = ()) -> list[np.ndarray]:
            if len(some) > 1:
                left, right = (
                    totals(some[: len(some) // 2], earlier),
                    totals(some[len(some) // 2 :]),
                )
                return [combine(a, b, out=a) for a, b in zip(left, right, strict=True)]
            outs = list(map(writable, earlier)) or [memory.empty(*own) for own in wanted]
            for out in () if earlier else outs:
                out[...] = identity(out.dtype) if combine.identity is None else combine.identity
            for block in some:
                self._add(outs, x, block, self._checked(read(codes, block)) - first)
            return outs

        return totals(blocks, rest)

    def _checked(self, codes: np.ndarray) -> np.ndarray:
        if codes.max() >= self.count:
            raise IndexError(f"group {codes.max()} is out of bounds for {self.count} groups")
        return codes.astype(np.intp)

    def _add(self, outs: list[np.ndarray], x: Local, block: Box, codes: np.ndarray) -> None:
        start, stop = self.axis, self.axis + self.spanned
        for box in tiles((*x.shape[:start], *codes.shape, *x.shape[stop:]), 2 * TILE):
            before, inner, after = box[:start], box[start:stop], box[stop:]
            among = (slice(b.start + s.start, b.start + s.stop) for b, s in zip(block, inner))
            tile = read(x, (*before, *among, *after)).reshape(*extent(before), -1, *extent(after))
            terms = [tile]
            if self.counted:
                valid = tile == tile
                terms = [tile if valid.all() else np.where(valid, tile, 0), valid]
            for out, own in zip(outs, terms, strict=True):
                self._combine(out, own, before, codes[inner].reshape(-1), after)

    def _combine(
        self, out: np.ndarray, tile: np.ndarray, before: Box, codes: np.ndarray, after: Box
    ) -> None:
        """`tile` has a row for each of `codes`. Both ways take each group's rows in order."""
        combine, axis = MONOIDS[self.monoid].combine, self.axis
        if tile.size >= _WIDE * len(codes):
            for row, group in zip(np.moveaxis(tile, axis, 0), codes.tolist(), strict=True):
                if group >= 0:
                    into = out[(*before, group, *after)]
                    combine(into, row, out=into, dtype=out.dtype, casting="unsafe")
            return
        if codes.min() < 0:
            tile, codes = tile.compress(codes >= 0, axis), codes[codes >= 0]
        lines = [np.arange(side.start, side.stop) for side in (*before, *after)]
        grid = np.ix_(*lines[:axis], codes, *lines[axis:])
        places = sum(index * math.prod(out.shape[d + 1 :]) for d, index in enumerate(grid))
        terms = np.ascontiguousarray(tile, out.dtype)
        combine_at(combine, out.reshape(-1), np.reshape(places, -1), terms.reshape(-1))
