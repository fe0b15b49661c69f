"""The QR of a tall matrix by a tree (TSQR): only triangles of its width ever meet on a worker."""

import itertools
from collections.abc import Iterator

import numpy as np

from skerry.driver import operations
from skerry.driver.value import Value
from skerry.layout import Dim, Layout, Spec
from skerry.ops.tall import Project, Reflect, Triangulate, triangle_rows
from skerry.plan.movement import redistribution

_FAN_IN = 2  # with more, one worker might hold all of a matrix that is only fairly tall


class TallQR:
    """`r` is known at once, on every worker. Q is kept as reflections, to be applied just once."""

    def __init__(self, x: Value, *, with_q: bool) -> None:
        self._levels: list[tuple[Layout, Value]] = []  # where the triangles lay, and the vectors
        for layout, above in _levels(x.layout):
            x = operations.align(x, layout)
            specs = (Spec(above, x.dtype), x.spec)[: 1 + with_q]
            x, *vectors = operations.compute(Triangulate(), [x], *specs)
            self._levels += [(above, own) for own in vectors]
        self.r = _everywhere(x)

    def q_times(self, x: Value) -> Value:
        """Q @ x for a square `x`. The result takes the place of the reflections."""
        while self._levels:
            above, vectors = self._levels.pop()
            (x,) = operations.compute(
                Reflect(), [operations.align(x, above), vectors], vectors.spec, spends=True
            )
        x.permuted = False
        return x


def projected(x: Value, b: Value) -> tuple[Value, Value]:
    """R and Q* @ b, in one pass that stores no Q. Either operand may be a formula."""
    whole = Dim.whole(b.shape[1])
    for layout, above in _levels(x.layout):
        operands = [operations.align(x, layout), operations.align(b, layout.with_dim(1, whole))]
        specs = (
            Spec(above, x.dtype),
            Spec(above.with_dim(1, whole), np.result_type(x.dtype, b.dtype)),
        )
        x, b = operations.compute(Project(), operands, *specs)
    return _everywhere(x), _everywhere(b)


def _levels(layout: Layout) -> Iterator[tuple[Layout, Layout]]:
    """Where the rows lie at each level of the tree, and where their triangles do."""
    columns, layout = layout.shape[1], _by_rows(layout)
    while True:
        rows = layout.dims[0]
        lengths = (triangle_rows(length, columns) for length in rows.lengths)
        above = layout.with_dim(0, Dim.cut(rows.axes, itertools.accumulate(lengths, initial=0)))
        yield layout, above
        if above.size == above.largest == columns**2:
            return
        layout = above if above.dims[0].longest > columns else _merged(above)


def _everywhere(x: Value) -> Value:
    return operations.follow(redistribution, x, Layout.replicated(x.layout.mesh, x.shape))


def _by_rows(layout: Layout) -> Layout:
    """Whole rows on every worker, keeping the present cuts as far as they are even."""
    rows, columns = layout.dims
    axes = (*rows.axes, *(a for a in range(len(layout.mesh)) if a not in rows.axes))
    even = Dim.balanced(rows.size, axes, layout.mesh)
    fits = rows.plain and rows.axes == axes and rows.longest <= 1.5 * even.longest
    return Layout(layout.mesh, [rows if fits else even, Dim.whole(columns.size)])


def _merged(layout: Layout) -> Layout:
    """Each pair of the workers that still have rows passes them to the first."""
    rows = layout.dims[0]
    holders = [part for part, length in enumerate(rows.lengths) if length]
    lengths = [0] * rows.parts
    for index, part in enumerate(holders):
        lengths[holders[index - index % _FAN_IN]] += rows.lengths[part]
    return layout.with_dim(0, Dim.cut(rows.axes, itertools.accumulate(lengths, initial=0)))
