"""Cumulative sums and products. Along a split dimension, only each shard's totals move."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from skerry.layout import MONOIDS, Dim, DimMap, Spec
from skerry.layout.tiles import tiles
from skerry.ops.reductions import Reduce, collapsed
from skerry.plan.engine import plan_for
from skerry.plan.exchange import Exchange, Source
from skerry.plan.kernel import Kernel, Wanted
from skerry.plan.movement import resolved, route
from skerry.plan.operation import Operands, Operation, rule
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute
from skerry.worker import memory
from skerry.worker.lazy import Local, read, stored

_THINNEST = 8  # with thinner shards than this, the totals are nearly as large as the array
_WIDE = 512


@rule
def scan(operands: Operands, monoid: str, axis: int, dtype: np.dtype) -> Operation:
    """Cumulative sums and products of whole lines. Split lines scan their shards' totals."""
    ((x, _),) = operands
    labels = (tuple(None if d == axis else d for d in range(len(x.shape))),)
    return Operation(
        f"scan {monoid}", labels, labels, (Wanted(x.shape, dtype),), Scan(monoid, axis)
    )


@lru_cache(maxsize=1024)
def scan_plan(source: Spec, monoid: str, axis: int, dtype: np.dtype, policy: Policy) -> Plan:
    layout = resolved(source, policy)
    dim = layout.dims[axis]
    if dim.parts == 1 or (dim.longest < _THINNEST and source.shard_bytes > policy.floor):
        return plan_for(scan, (source,), policy, monoid, axis, dtype)
    if not dim.plain:
        layout = layout.with_dim(axis, dim := Dim.balanced(dim.size, dim.axes, layout.mesh))
    plan = Plan(f"scan {monoid}", [source])
    x = plan.chain(route(source, layout, policy), 0)

    # One total for each part; scan those; then each part gets the total of the parts before it.
    totals = Spec(layout.with_dim(axis, Dim.cut(dim.axes, range(dim.parts + 1))), dtype)
    slot = plan.add(Compute(Reduce(monoid, (axis,), neutral=True), (totals,)), x)
    (slot,) = plan.include(plan_for(scan, (totals,), policy, monoid, axis, dtype), slot)
    before = Dim.cut(dim.axes, (0, *range(dim.parts)))
    drop_last = DimMap([(range(before.size), range(before.size))])
    maps = tuple(drop_last if d == axis else None for d in range(len(layout.dims)))
    carries = (Spec(layout.with_dim(axis, before), dtype),)
    carry = plan.add(
        Exchange((Source(plan.specs[slot].layout, maps),), carries, policy.floor), slot
    )
    return plan.returning(plan.add(Compute(Scan(monoid, axis), (Spec(layout, dtype),)), x, carry))


@dataclass(frozen=True)
class Scan(Kernel):
    """A running reduction along `axis`. A second operand is the total of all earlier shards."""

    monoid: str
    axis: int
    in_order = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        combine, axis = MONOIDS[self.monoid].combine, self.axis
        out = memory.reused(shards, 0, *wanted[0])
        out = memory.empty(*wanted[0]) if out is None else out
        carry = stored(shards[1]) if len(shards) > 1 else np.empty(0)
        for box in tiles(out.shape):
            tile = out[box]
            tile[...] = read(shards[0], box)
            first = tile[(slice(None),) * axis + (slice(0, 1),)]
            if start := box[axis].start:
                before = out[(*box[:axis], slice(start - 1, start), *box[axis + 1 :])]
                combine(before, first, out=first)
            elif carry.size:
                combine(carry[collapsed(box, (axis,))], first, out=first)
            if math.prod(tile.shape[axis + 1 :]) >= _WIDE:  # NumPy would go down each column
                for above, row in itertools.pairwise(np.moveaxis(tile, axis, 0)):
                    combine(above, row, out=row)
            elif tile.shape[axis] > 1:
                combine.accumulate(tile, axis, out.dtype, tile)
        return [out]
