"""A small table's rows, repeated to make a large array: a climatology for every day, say.

The result is deferred, so it is never stored just to be subtracted, and it can take the layout of
whatever it meets. Only the table moves, and only the rows of it that a worker needs, unless those
are too many for it to hold.
"""

import itertools
from typing import Self, cast

import numpy as np

from skerry.driver import operations
from skerry.driver.program.deferred import Deferred
from skerry.driver.program.graph import Value
from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import spread_dims
from skerry.ops.creation import pick
from skerry.ops.grouping import Touched, dim_of, touched_by
from skerry.ops.indexing import Take
from skerry.ops.views import fetching
from skerry.plan.steps import Compute

_LONGEST_INDEX = 2**18  # it travels inside the instruction


class Repeated(Deferred):
    def __init__(
        self, source: Value, table: Spec, dim: int, index: np.ndarray, layout: Layout
    ) -> None:
        self.source = source  # the table, or the repeated elements once they have been persisted
        self.table, self.dim, self.index, self.spec = table, dim, index, Spec(layout, table.dtype)
        rows, count = layout.dims[dim], table.shape[dim]
        self.needs = Spec(layout.with_dim(dim, Dim.whole(count)), table.dtype)
        self.touched: Touched = ()  # the rows that each part fetches, if it does not take them all
        if self.needs.shard_bytes > max(table.shard_bytes, source.program.policy.floor):
            is_plain = table.layout.plain and not table.layout.partial
            self.touched = touched_by(rows, index, count) if is_plain else ()
        if self.touched:
            self.needs = Spec(layout.with_dim(dim, dim_of(self.touched, rows.axes)), table.dtype)

    def persisted(self, value: Value) -> Self:
        own = super().persisted(value)
        own.source = value
        return own

    def if_bounded(self) -> Value | None:
        """Its value, unless each worker would need too much of the table."""
        program, needs = self.source.program, self.needs
        large = program.policy.large_beside(self.spec.shard_bytes)
        gathers = needs.layout.largest == needs.layout.size and needs.nbytes > large
        fits = 2 * needs.shard_bytes <= max(self.spec.shard_bytes, 8 * program.policy.floor)
        if gathers or not fits:
            return None
        if self.is_persisted:  # the table may be in a file that has gone
            return self.attached(operations.align(self.source, self.spec.layout))
        rows, index = self.spec.layout.dims[self.dim], self.index
        if self.touched:
            params = needs.layout, self.dim, tuple(itertools.chain(*self.touched))
            (table,) = operations.apply(fetching, [self.source], *params)
            parts = zip(self.touched, np.split(index, rows.cuts[1:-1]), strict=True)
            index = np.concatenate([np.searchsorted(own, part) for own, part in parts])
        else:
            table = operations.align(self.source, needs.layout)
        spec = Spec(Layout(program.mesh, [rows]), index.dtype)
        operands = [table, operations.generate(program, spec, pick, index)]
        step = Compute(Take((self.dim,), self.dim), (self.spec,))
        return self.attached(program.emit(step, operands)[0])

    def placed(self, layout: Layout) -> Value | None:
        if not layout.plain or layout.partial:
            return None
        moved = Repeated(self.source, self.table, self.dim, self.index, layout)
        moved.is_persisted = self.is_persisted
        if beside := moved.if_bounded():
            return beside
        # The repeats then move. If the other operand did, a write would have to move it back.
        return operations.align(cast(Value, self.if_bounded()), layout)


def repeated(table: Value, dim: int, index: np.ndarray) -> Value | None:
    """`table.take(index, dim)`, if that is large and mostly repeats. `index` has been checked."""
    mesh, shape = table.layout.mesh, (*table.shape[:dim], len(index), *table.shape[dim + 1 :])
    nbytes = Spec(Layout.replicated(mesh, shape), table.dtype).nbytes
    if nbytes <= max(table.program.policy.large, 4 * table.spec.nbytes):
        return None
    if len(index) > _LONGEST_INDEX:
        return None
    others = spread_dims(mesh, range(len(mesh)), (*shape[:dim], 0, *shape[dim + 1 :]))
    if others[dim].axes:
        return None
    layout = Layout(mesh, others).with_dim(dim, Dim.whole(len(index)))
    even = Layout(mesh, spread_dims(mesh, range(len(mesh)), shape))
    layout = layout if layout.largest <= 1.2 * even.largest else even
    return Repeated(table, table.spec, dim, index, layout).if_bounded()
