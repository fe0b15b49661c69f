"""Masks and repeats: each row appears as often as its count says, in order.

Counts stay beside their rows. A scan of each stretch's total tells every worker where its rows
belong in the result, which is cut evenly however lopsided the counts are.
"""

import math
from typing import NamedTuple

import numpy as np

from skerry.driver import operations
from skerry.driver.routed import tasks
from skerry.driver.routed.indices import spread_over
from skerry.driver.value import Value
from skerry.layout import Dim, Factor, Layout, Spec
from skerry.layout.layout import parts_by_rank
from skerry.ops import views
from skerry.ops.masks import ByCount, PushPositions, Totals
from skerry.ops.rows import Pull, Push, Side
from skerry.ops.scans import scan_plan

_INT64 = np.dtype(np.int64)


class Counted(NamedTuple):
    rows: Side  # how the counted array must lie
    operands: tuple[Value, Value, Value]  # of `ByCount`
    total: int


def count(x: Value, dims: tuple[int, ...], counts: Value, total: int | None = None) -> Counted:
    """Prepare to select the rows of `x`. Unless the `total` is given, this waits for it."""
    policy, layout = x.program.policy, x.layout
    row = math.prod(size for d, size in enumerate(x.shape) if d not in dims) * x.dtype.itemsize
    if total is not None and total * row > max(x.spec.nbytes, policy.shard_above):
        layout = spread_over(layout, dims, layout.replicas)
    if 8 * _stretches(layout, dims).longest > max(policy.floor, x.spec.shard_bytes // 16):
        layout = tasks.one_split(layout, dims)
    counts = operations.align(counts, Layout(layout.mesh, (layout.dims[d] for d in dims)))
    dim = _stretches(layout, dims)
    lengths = np.take(dim.lengths, parts_by_rank(layout.mesh, dim.axes))
    spec = Spec(Layout(layout.mesh, [dim]), _INT64)
    (totals,) = tasks.issue(Totals(tuple(lengths.tolist())), [counts], [spec], may_fault=True)
    ends = operations.follow(scan_plan, totals, "sum", 0, _INT64)
    if total is None:
        last = operations.remap(views.slicing, [ends], (range(dim.size)[-1:],))
        total = int(tasks.read_size(last, counts.layout.size).sum())
    return Counted(Side(layout, dims), (counts, totals, operations.align(ends, spec.layout)), total)


def select(x: Value, counted: Counted, place: int) -> Value:
    """The counted rows, along one dimension at `place`."""
    x, there = operations.align(x, counted.rows.layout), _listed(counted, place)
    route, scratch = tasks.route_for(counted.rows, there, ByCount(), x.dtype, x.program.policy)
    operands, results = [x, *counted.operands], [Spec(there.layout, x.dtype)]
    moved = tasks.most_moved(route, there, x.dtype)
    return tasks.issue(Push(route, True), operands, results, most_moved=moved, scratch=scratch)[0]


def assign(x: Value, counted: Counted, place: int, values: Value) -> Value:
    """`x` with the rows that a mask chose replaced by `values`, in order."""
    there, own = _listed(counted, place), values.layout.dims[place]
    if sorted(own.axes) == sorted(there.axes):
        there = Side(there.layout.with_dim(place, own), there.dims)
    route, scratch = tasks.route_for(counted.rows, there, ByCount(), x.dtype, x.program.policy)
    target = operations.align(x, counted.rows.layout)
    operands = [target, operations.broadcast_into(values, there.layout), *counted.operands]
    moved, task = tasks.most_moved(route, there, x.dtype), Pull(route, False)
    (found,) = tasks.issue(task, operands, [target.spec], most_moved=moved, scratch=scratch)
    return operations.align(found, x.layout)


def positions(mask: Value, flat: bool) -> Value:
    """A row of coordinates, or of one `flat` index, for each true element."""
    mask, dtype = operations.resolve(mask), np.dtype(np.intp)
    counted = count(mask, tuple(range(len(mask.shape))), mask)
    listed = _listed(counted, 0).layout
    there = Side(listed.with_dims([*listed.dims, Dim.whole(1 if flat else len(mask.shape))]), (0,))
    route, scratch = tasks.route_for(counted.rows, there, ByCount(), dtype, mask.program.policy)
    task, moved = PushPositions(route, True, flat=flat), tasks.most_moved(route, there, dtype)
    operands, results = [counted.operands[0], *counted.operands], [Spec(there.layout, dtype)]
    return tasks.issue(task, operands, results, most_moved=moved, scratch=scratch)[0]


def _listed(counted: Counted, place: int) -> Side:
    rows = counted.rows
    dim = Dim.balanced(counted.total, sorted(rows.axes), rows.layout.mesh)
    return tasks.rows_replaced(rows, place, [dim])


def _stretches(layout: Layout, dims: tuple[int, ...]) -> Dim:
    """One index for each stretch of rows that lies unbroken on one worker, in the rows' order."""
    factors = [factor for d in dims for factor in layout.dims[d].factors]
    if not math.prod(factor.size for factor in factors):
        return Dim.balanced(0, (axis for factor in factors for axis in factor.axes), layout.mesh)
    last = max((f for f, factor in enumerate(factors) if factor.parts > 1), default=0)
    axes, parts = tuple(a for f in factors[last:] for a in f.axes), factors[last].parts
    return Dim([*factors[:last], Factor(parts, axes, tuple(range(parts + 1)))])
