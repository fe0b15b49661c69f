"""What every data-dependent operation needs: buffers, bounds, and sizes that must be read."""

import math
import warnings
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from skerry.driver import operations, sites
from skerry.driver.data import transfers
from skerry.driver.program import Program
from skerry.driver.value import Value
from skerry.errors import UpperBoundWarning
from skerry.layout import Dim, Layout, Spec
from skerry.ops.rows import Pairing, Route, Side
from skerry.plan.policy import Policy
from skerry.plan.steps import Task
from skerry.units import KiB, MiB

ITEM = 64  # bytes of indices, orders and owners that routing one item takes
BUFFERS = 4  # copies of a batch's data that a worker holds at once, when owners are skewed

_task = lru_cache(maxsize=1024)(Task)


def issue(
    function: Callable[..., Any],
    operands: Sequence[Value],
    results: Sequence[Spec],
    *,
    most_moved: int = 0,
    scratch: int = 0,
    may_fault: bool = False,
    spends: bool = False,
) -> list[Value]:
    """Run a task. How much it moves depends on the data, so the ledger gets an upper bound."""
    program = operations.program_of(operands)
    step = _task(function, tuple(results), most_moved, scratch, may_fault)
    found = program.emit(step, operands, spends=spends)
    program.ledger.bounds += bool(most_moved)
    for value in found:
        value.permuted = False
    return found


def read_size(value: Value, bound: Any) -> Any:
    """Wait for numbers that a shape depends on. A dry run takes their `bound`, and says so."""
    program = value.program
    if program.session is not None:
        return transfers.download(value)
    note_bound(program)
    return np.broadcast_to(bound, value.shape)


def note_bound(program: Program) -> None:
    program.ledger.bounds += 1
    warnings.warn(
        f"a shape depends on the data, so this dry run goes on with an upper bound, at "
        f"{sites.describe(program.site)}",
        UpperBoundWarning,
        stacklevel=1,
    )


def budget(policy: Policy, *specs: Spec) -> int:
    """The bytes that routing may take. Each batch costs messages, so they should be few."""
    most = max(32 * MiB, 128 * KiB * math.prod(specs[0].layout.mesh))
    return max(2 * policy.floor, min(max(x.shard_bytes for x in specs) // 3, most))


def batch_size(nbytes: int, each: int, members: int) -> int:
    """How many items of `each` bytes to route at once, within a budget and the caches."""
    return max(3, min(nbytes // (ITEM + BUFFERS * each), max(120_000, 1024 * members)))


def room(policy: Policy, *specs: Spec) -> int:
    """The bytes that each worker may spend on a copy of a small operand."""
    share = max(x.nbytes for x in specs) // math.prod(specs[0].layout.mesh)
    return min(policy.large, max(4 * policy.floor, share // 2))


def lines_fit(x: Value, axes: Sequence[int]) -> bool:
    """Whether `axes` can be brought whole, with room to work on them."""
    line = math.prod(x.shape[d] for d in axes) * x.dtype.itemsize
    return line <= max(x.program.policy.floor, x.spec.nbytes // math.prod(x.layout.mesh) // 8)


@lru_cache(maxsize=1024)
def route_for(
    here: Side, there: Side, pairing: Pairing, dtype: np.dtype, policy: Policy, local: bool = False
) -> tuple[Route, int]:
    """A route whose batches fit the memory bound, and the scratch that it needs."""
    nbytes = budget(policy, Spec(here.layout, dtype), Spec(there.layout, dtype))
    rest = {d: dim.longest for d, dim in enumerate(there.layout.dims) if d not in there.dims}
    # A row that is scattered through memory goes a little at a time, beside many others.
    together = math.prod(length for d, length in rest.items() if d > max(there.dims))
    width = min(
        math.prod(rest.values()), max(together, 64), nbytes // (3 * BUFFERS * dtype.itemsize)
    )
    width = max(1, width)
    limit = batch_size(nbytes, width * dtype.itemsize, members := ways(here.layout, there.axes))
    count = math.prod(here.layout.dims[d].longest for d in here.dims)
    most = max(count, math.prod(there.layout.dims[d].longest for d in there.dims))
    scratch = min(limit, most * members) * (ITEM + BUFFERS * width * dtype.itemsize)
    route = Route(here, there, pairing, limit, width, local or not there.axes)
    return route, scratch


def most_moved(route: Route, paired: Side, dtype: np.dtype, label: int = 8) -> int:
    """If every row of `paired` crosses, and each piece of it has a `label` of so many bytes."""
    if route.local:
        return 0
    layout = paired.layout
    rows = math.prod(layout.dims[d].longest for d in paired.dims)
    row = layout.largest // max(1, rows)
    pieces = 1 if row <= route.width else 3 * row // route.width
    return math.prod(layout.mesh) * rows * (row * dtype.itemsize + pieces * label)


def ways(layout: Layout, axes: Iterable[int]) -> int:
    return math.prod(layout.mesh[axis] for axis in axes)


def one_split(layout: Layout, dims: Sequence[int]) -> Layout:
    """`layout` with all the axes of `dims` on the first of them that is long enough."""
    split = [layout.dims[d] for d in dims if layout.dims[d].axes]
    axes = sorted(axis for dim in split for axis in dim.axes)
    if not axes:
        return layout
    chosen = max(dims, key=lambda d: min(layout.shape[d], 8 * ways(layout, axes)))
    if split == [layout.dims[chosen]] and split[0].plain:
        return layout
    return layout.with_dims(
        Dim.balanced(dim.size, axes if d == chosen else (), layout.mesh) if d in dims else dim
        for d, dim in enumerate(layout.dims)
    )


def rows_replaced(side: Side, place: int, dims: Sequence[Dim]) -> Side:
    """An array with the same rows, numbered instead by `dims`, which come at `place`."""
    rest = [dim for d, dim in enumerate(side.layout.dims) if d not in side.dims]
    layout = Layout(side.layout.mesh, [*rest[:place], *dims, *rest[place:]])
    return Side(layout, tuple(range(place, place + len(dims))))


def fitted(x: Value, layout: Layout) -> Value:
    """`x` placed so that each of its shards broadcasts to the shard of `layout`."""
    own = zip(layout.dims[len(layout.dims) - len(x.shape) :], x.shape, strict=True)
    dims = (dim if dim.size == size else Dim.whole(1) for dim, size in own)
    return operations.align(x, Layout(layout.mesh, dims))
