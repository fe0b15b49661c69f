"""A sparse matrix times an array, whose last dimension stays where it lies.

Each worker has the matrix's rows for its own part of the result. It is sent just those elements of
the array that these rows name, and that it lacks.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import Dim, Layout, Spec
from skerry.layout.tiles import TILE, inside, tiles
from skerry.ops.filling import Filling
from skerry.ops.group import Group
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.plan.kernel import Footprint, Shape
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.lazy import Local, read, stored
from skerry.worker.spill import spill

_BLOCK = 16 * TILE  # elements of the array that are multiplied at once, unless a line has more


class Split(NamedTuple):
    """What a plan must know of a matrix that has been cut up. Counts are of one line's elements."""

    rows: Dim
    moved: int  # in all
    busiest: int  # the most that one worker sends and receives


@rule
def sparse_product(operands: Operands, policy: Policy, split: Split) -> Plan:
    """`A @ x`, for a sparse matrix that is already in place. The other operands are its tables."""
    plan, x = PlanBuilder("sparse product", operands, policy, asked=True), operands[0]
    *batch, columns = x.layout.dims
    result = Spec(x.layout.with_dims([*batch, split.rows]), x.dtype)
    each = 2 * columns.longest + split.rows.longest + split.busiest
    lines = max(1, min(_BLOCK // max(1, each), math.prod(dim.longest for dim in batch)))
    scratch = lines * each * x.dtype.itemsize
    if not columns.axes:
        kernel = WholeLines(lines, not split.rows.axes, scratch)
        return plan.returning(plan.compute(kernel, range(4), result))
    moved = split.moved * x.all_bytes // max(1, columns.size)
    task = SplitLines(columns.axes, split.rows, lines)
    return plan.returning(
        plan.task(task, range(len(operands)), result, moved=moved, scratch=scratch)
    )


def rows_for(x: Spec, count: int, policy: Policy) -> Dim:
    """A square matrix's result lies as its operand does, so that a loop moves only halos."""
    mesh, columns = x.layout.mesh, x.layout.dims[-1]
    if columns.axes:
        return columns if count == columns.size else Dim.balanced(count, columns.axes, mesh)
    is_grown = count > columns.size and count * x.dtype.itemsize > policy.shard_above
    return Dim.balanced(count, x.layout.replicas if is_grown else (), mesh)


def cut_up(
    matrix: Any, mesh: Shape, rows: Dim, columns: Dim
) -> tuple[Split, list[tuple[np.ndarray, Layout]]]:
    """A matrix in compressed rows, as tables that have a stretch for each part of `rows`.

    They are its values; their columns, which count a worker's own elements and then those that it
    is sent; where each row starts; the elements that a worker sends; and pairs of a peer and a
    count, for what it sends and for what it is sent.
    """
    if not rows.plain:
        matrix = matrix[_in_order_of_parts(rows)]
    places = matrix.indices
    if not columns.plain:
        places = np.argsort(_in_order_of_parts(columns)).astype(places.dtype)[places]
    row_cuts, cuts = (np.cumsum([0, *dim.lengths]) for dim in (rows, columns))
    value_cuts, renumbered, starts, lacking = matrix.indptr[row_cuts], places.copy(), [], []
    for part, (a, b) in enumerate(itertools.pairwise(row_cuts)):
        own, k = renumbered[value_cuts[part] : value_cuts[part + 1]], part if columns.axes else 0
        low, high = int(cuts[k]), int(cuts[k + 1])
        outside = np.flatnonzero((own < low) | (own >= high))
        wanted, which = np.unique(own[outside], return_inverse=True)
        own -= low
        own[outside] = high - low + which
        starts.append(matrix.indptr[a : b + 1] - value_cuts[part])
        lacking.append(wanted)
    routes = _routes(lacking, cuts)
    tables = [(matrix.data, value_cuts), (renumbered, value_cuts), *map(_joined, [starts, *routes])]
    busiest = max(len(a) + len(b) for a, b in zip(lacking, routes[0]))
    layouts = [(x, Layout(mesh, [Dim.cut(rows.axes, ends.tolist())])) for x, ends in tables]
    return Split(rows, sum(map(len, lacking)), busiest), layouts


def _in_order_of_parts(dim: Dim) -> np.ndarray:
    return np.concatenate([dim.positions(part, slice(None)) for part in range(dim.parts)])


def _joined(parts: Sequence[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
    return np.concatenate(parts), np.cumsum([0, *map(len, parts)])


def _routes(lacking: list[np.ndarray], cuts: np.ndarray) -> list[list[np.ndarray]]:
    """For each part: the elements that it sends, its runs of those, and its runs of arrivals."""
    wanted, ends = _joined(lacking)
    askers = np.repeat(np.arange(len(lacking)), np.diff(ends))
    owners = np.searchsorted(cuts, wanted, "right") - 1
    order = np.argsort(owners, stable=True)
    bounds = np.searchsorted(owners[order], np.arange(1, len(lacking)))
    picks = np.split((wanted - cuts[owners])[order], bounds)
    sides = np.split(askers[order], bounds), np.split(owners, ends[1:-1])
    runs = ([np.stack(np.unique(x, return_counts=True), 1).ravel() for x in side] for side in sides)
    return [picks, *runs]


def _matrix(tables: Sequence[Local], columns: int) -> Any:
    import scipy.sparse

    values, places, starts = map(stored, tables[:3])
    return scipy.sparse.csr_array((values, places, starts), (len(starts) - 1, columns))


@dataclass(frozen=True)
class WholeLines(Filling):
    lines: int  # at a time
    has_all_rows: bool
    scratch: int = 0
    may_raise = False

    def footprint(self, operands: Sequence[Shape], result: Shape) -> Footprint | None:
        labels = (*range(len(result) - 1), None)
        return Footprint((labels, *[(None,)] * 3), labels) if self.has_all_rows else None

    def fill(self, operands: list[Local], out: np.ndarray) -> None:
        x, *tables = operands
        matrix = _matrix(tables, length := x.shape[-1])
        for box in tiles(out.shape[:-1], self.lines):
            block, into = read(x, (*box, slice(0, length))), inside(out, box)
            lines = block.reshape(math.prod(block.shape[:-1]), length)
            into[...] = (matrix @ lines.T).T.reshape(into.shape)


@dataclass(frozen=True)
class SplitLines:
    axes: tuple[int, ...]
    rows: Dim
    lines: int  # at a time
    may_forget = trims = True

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        group, (x, *tables, picks, sending, arriving) = Group(worker, self.axes), shards
        own, lacking = x.shape[-1], int(arriving[1::2].sum())
        matrix = _matrix(tables, own + lacking)
        out = memory.empty((*x.shape[:-1], self.rows.lengths[group.member]), x.dtype)
        for box in tiles(x.shape[:-1], self.lines):
            spill.trim()
            block, into = inside(x, box), inside(out, box)
            wide = np.empty((own + lacking, count := math.prod(block.shape[:-1])), x.dtype)
            wide[:own] = block.reshape(count, own).T
            group.transfer(_messages(wide[picks], sending), _messages(wide[own:], arriving))
            into[...] = (matrix @ wide).T.reshape(into.shape)
        return [out]


def _messages(elements: np.ndarray, runs: np.ndarray) -> list[tuple[int, np.ndarray]]:
    return list(zip(runs[::2].tolist(), np.split(elements, np.cumsum(runs[1::2]))))
