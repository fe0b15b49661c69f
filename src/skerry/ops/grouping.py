"""Reductions by group, in one pass: climatologies, resampling, and totals by class."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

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
from skerry.worker.lazy import Local, read, stored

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
) -> Iterator[Offer]:
    """group-by and resample: on shards recut between groups, or else into a partial.

    The second operand spans dimensions from `axis` on, and numbers each element's group, or is
    negative for none. `count` groups take those dimensions' place. If the driver knows that the
    groups are consecutive stretches of one dimension, it gives each one's start.
    """
    x, codes = operands
    ndim, spanned = len(x.shape), len(codes.shape)
    kernel = GroupReduce(monoid, axis, spanned, count)
    if starts and (plan := _recut(operands, policy, kernel, dtype, starts)):
        yield plan
    labels = tuple(range(ndim))
    output = (*labels[:axis], None, *labels[axis + spanned :])
    result = Wanted(tuple(count if d is None else x.shape[d] for d in output), dtype)
    inputs = labels, labels[axis : axis + spanned]
    yield Operation("group", inputs, (output,), (result,), kernel, monoid, reduced_at_once=True)


def _recut(
    operands: Operands,
    policy: Policy,
    kernel: "GroupReduce",
    dtype: np.dtype,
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
    kernel = GroupReduce(kernel.monoid, axis, 1, kernel.count, numbered=True)
    return plan.returning(plan.compute(kernel, slots, Spec(layout.with_dim(axis, groups), dtype)))


@dataclass(frozen=True)
class GroupReduce(Kernel):
    """Each group takes its terms in C order, a block at a time, whatever its rows' width."""

    monoid: str
    axis: int
    spanned: int  # dimensions that the codes have
    count: int
    numbered: bool = False  # a third operand has the numbers of this worker's groups
    in_order = accumulates = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        x, codes, *rest = shards
        first = int(stored(rest.pop(0))[:1].sum()) if self.numbered else 0
        combine, identity, _ = MONOIDS[self.monoid]
        shape, dtype = wanted[0]
        blocks = list(tiles(codes.shape, max(_BLOCK, _TERMS_PER_GROUP * self.count)))

        def total(some: Sequence[Box]) -> np.ndarray:
            if len(some) > 1:
                left = total(some[: len(some) // 2])
                return combine(left, total(some[len(some) // 2 :]), out=left)
            out = memory.empty(shape, dtype)
            out[...] = identity(dtype) if combine.identity is None else combine.identity
            for block in some:
                self._add(out, x, block, self._checked(read(codes, block)) - first)
            return out

        found = total(blocks)
        return [combine(stored(rest[0]), found, out=found) if rest else found]

    def _checked(self, codes: np.ndarray) -> np.ndarray:
        if codes.max() >= self.count:
            raise IndexError(f"group {codes.max()} is out of bounds for {self.count} groups")
        return codes.astype(np.intp)

    def _add(self, out: np.ndarray, x: Local, block: Box, codes: np.ndarray) -> None:
        combine, start, stop = MONOIDS[self.monoid].combine, self.axis, self.axis + self.spanned
        for box in tiles((*x.shape[:start], *codes.shape, *x.shape[stop:]), 4 * TILE):
            before, inner, after = box[:start], box[start:stop], box[stop:]
            among = (slice(b.start + s.start, b.start + s.stop) for b, s in zip(block, inner))
            own = codes[inner].reshape(-1)
            tile = read(x, (*before, *among, *after)).reshape(*extent(before), -1, *extent(after))
            if tile.size >= _WIDE * len(own):
                for row, group in zip(np.moveaxis(tile, start, 0), own.tolist(), strict=True):
                    if group >= 0:
                        into = out[(*before, group, *after)]
                        combine(into, row, out=into, dtype=out.dtype, casting="unsafe")
                continue
            if own.min() < 0:
                tile, own = tile.compress(own >= 0, start), own[own >= 0]
            lines = [np.arange(side.start, side.stop) for side in (*before, *after)]
            grid = np.ix_(*lines[:start], own, *lines[start:])
            places = sum(index * math.prod(out.shape[d + 1 :]) for d, index in enumerate(grid))
            terms = np.ascontiguousarray(tile, out.dtype)
            combine_at(combine, out.reshape(-1), np.reshape(places, -1), terms.reshape(-1))
