"""Sorting, quantiles, distinct values and look-ups.

Where whole lines or tables fit on a worker, a signature rule does the work. Else a task does.
"""

import itertools
import math
from collections.abc import Sequence

import numpy as np

from skerry.driver import operations
from skerry.driver.routed import tasks
from skerry.driver.value import Value
from skerry.layout import Dim, Layout, Spec
from skerry.ops import blockwise
from skerry.ops.lookups import Lookup, Search
from skerry.ops.quantiles import LongQuantiles, Quantiles
from skerry.ops.sorting import Distinct, Front, Sort, SortLines
from skerry.plan.kernel import Wanted

_INTP = np.dtype(np.intp)
# More rounds take less memory. An argsort's buffers are several times the size of a sort's.
_SORT_ROUNDS, _ARGSORT_ROUNDS = 8, 24


def sort(x: Value, axis: int, descending: bool, positions: bool) -> Value:
    dtype = _INTP if positions else x.dtype
    if tasks.lines_fit(x, (axis,)):
        params = "sort", Sort(axis, descending, positions), (axis,), axis, x.shape[axis], dtype
        return operations.apply(blockwise.lines, [x], *params)[0]
    x = operations.resolve(x)
    dim = x.layout.dims[axis]
    even = x.layout.with_dim(axis, Dim.balanced(dim.size, dim.axes, x.layout.mesh))
    x = x if dim.plain else operations.align(x, even)
    result, sent = Spec(even, dtype), x.dtype.itemsize + 8 * positions
    rounds = _rounds(
        x, even.dims[axis].longest * sent, _ARGSORT_ROUNDS if positions else _SORT_ROUNDS
    )
    line = dim.longest * (sent + 8 * positions)
    scratch = line // 3 + max(0, dim.longest * x.dtype.itemsize - result.shard_bytes)
    moved = (dim.parts > 1) * math.prod(even.mesh) * even.largest * sent
    task = SortLines(x.layout, even, axis, descending, positions, rounds)
    return tasks.issue(task, [x], [result], most_moved=moved, scratch=scratch)[0]


def quantiles(x: Value, wanted: Quantiles) -> Value:
    axes, count = wanted.axes, len(wanted.q)
    if tasks.lines_fit(x, axes):
        params = "quantile", wanted, axes, 0, count, wanted.dtype
        return operations.apply(blockwise.lines, [x], *params)[0]
    x = operations.resolve(x)
    batch = (dim for d, dim in enumerate(x.layout.dims) if d not in axes)
    result = Spec(x.layout.with_dims([Dim.whole(count), *batch]), wanted.dtype)
    line = math.prod(x.layout.dims[d].longest for d in axes) * x.dtype.itemsize
    scratch = min(2 * line, line // 16 + count * line // 1024)
    return tasks.issue(LongQuantiles(wanted, x.layout), [x], [result], scratch=scratch)[0]


def distinct(x: Value) -> Value:
    """The distinct values that are not NaN, in order. This waits to learn how many there are."""
    x = operations.resolve(x)
    mesh, capacity = x.layout.mesh, x.layout.largest
    axes = tuple(sorted(axis for dim in x.layout.dims for axis in dim.axes))
    ways = tasks.ways(x.layout, axes)
    results = [
        Spec(Layout(mesh, [Dim.balanced(ways * capacity, axes, mesh)]), x.dtype),
        Spec(Layout.replicated(mesh, [ways]), _INTP),
    ]
    task = Distinct(axes, capacity, _rounds(x, x.spec.shard_bytes, _SORT_ROUNDS))
    moved = (ways > 1) * math.prod(mesh) * x.spec.shard_bytes
    padded, counts = tasks.issue(
        task, [x], results, most_moved=moved, scratch=x.spec.shard_bytes // 3
    )
    most = min(x.layout.size, 2 if x.dtype == bool else 256**x.dtype.itemsize)
    lengths = tasks.read_size(counts, Dim.balanced(most, axes, mesh).lengths).tolist()
    spec = Spec(Layout(mesh, [Dim.cut(axes, itertools.accumulate(lengths, initial=0))]), x.dtype)
    (found,) = tasks.issue(Front(spec.layout), [padded], [spec], spends=True)
    if spec.nbytes <= x.program.policy.shard_above:
        return operations.align(found, Layout.replicated(mesh, spec.shape))
    return found


def look_up(lookup: Lookup, tables: Sequence[Value], x: Value, dtype: np.dtype) -> Value:
    """The answer for each element of `x`, which stays where it is."""
    policy, nbytes = x.program.policy, sum(table.spec.nbytes for table in tables)
    if nbytes <= tasks.room(policy, x.spec):
        params = (
            type(lookup).__name__.lower(),
            lookup,
            (*[1] * len(tables), 0),
            (Wanted((), dtype),),
        )
        return operations.apply(blockwise.batched, [*tables, x], *params)[0]
    x, layout = operations.resolve(x), operations.resolve(tables[0]).layout
    layout = layout if layout.plain else layout.rebalanced()
    tables, (dim,) = [operations.align(table, layout) for table in tables], layout.dims
    nbytes, each = tasks.budget(policy, x.spec), x.dtype.itemsize + dtype.itemsize
    task = Search(lookup, dim, dtype, tasks.batch_size(nbytes, each, dim.parts))
    moved = (dim.parts > 1) * math.prod(layout.mesh) * x.layout.largest * each
    results, scratch = [Spec(x.layout, dtype)], nbytes
    return tasks.issue(task, [*tables, x], results, most_moved=moved, scratch=scratch)[0]


def _rounds(x: Value, nbytes: int, most: int) -> int:
    return max(1, min(most, nbytes // max(64, x.program.policy.floor // 2)))
