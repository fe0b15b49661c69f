"""A scan along a split dimension, which moves only each shard's totals."""

from functools import lru_cache

import numpy as np

from skerry.layout import Dim, DimMap, Spec
from skerry.ops import signatures
from skerry.ops.reductions import Reduce, Scan
from skerry.plan.engine import plan_for
from skerry.plan.exchange import Exchange, Source
from skerry.plan.movement import resolved, route
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute

_SHORTEST = 8  # with thinner shards than this, the totals are nearly as large as the array


@lru_cache(maxsize=1024)
def scan_plan(source: Spec, monoid: str, axis: int, dtype: np.dtype, policy: Policy) -> Plan:
    layout = resolved(source, policy)
    dim = layout.dims[axis]
    if dim.parts == 1 or (dim.longest < _SHORTEST and source.shard_bytes > policy.floor):
        return plan_for(signatures.scan, (source,), policy, monoid, axis, dtype)
    if not dim.plain:
        layout = layout.with_dim(axis, dim := Dim.balanced(dim.size, dim.axes, layout.mesh))
    plan = Plan(f"scan {monoid}", [source])
    x = plan.chain(route(source, layout, policy), 0)

    # One total for each part; scan those; then each part gets the total of the parts before it.
    totals = Spec(layout.with_dim(axis, Dim.cut(dim.axes, range(dim.parts + 1))), dtype)
    slot = plan.add(Compute(Reduce(monoid, (axis,), neutral=True), (totals,)), x)
    (slot,) = plan.include(plan_for(signatures.scan, (totals,), policy, monoid, axis, dtype), slot)
    before = Dim.cut(dim.axes, (0, *range(dim.parts)))
    drop_last = DimMap([(range(before.size), range(before.size))])
    maps = tuple(drop_last if d == axis else None for d in range(len(layout.dims)))
    carries = (Spec(layout.with_dim(axis, before), dtype),)
    carry = plan.add(
        Exchange((Source(plan.specs[slot].layout, maps),), carries, policy.floor), slot
    )
    return plan.returning(plan.add(Compute(Scan(monoid, axis), (Spec(layout, dtype),)), x, carry))
