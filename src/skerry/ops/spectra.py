"""`eigh`, `svd` and `qr` of one matrix that all workers share, by LAPACK's own methods.

`reflections` reduces it to a band, `bands` finds that band's vectors, and the reflections take them
back. As in NumPy, the work is in double precision.
"""

import contextlib
import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import Layout, Spec
from skerry.ops import reflections
from skerry.ops.bands import Bidiagonal, Tridiagonal, Vectors
from skerry.ops.cyclic import Dealt, Side, Stopped, most_dealt
from skerry.ops.dense import balanced, checked, grid_for, on_grid, scalar
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.lazy import Local

_THINNEST, _THICKEST = 32, 128  # a block's side
_TURNS = 8  # blocks that each worker should get along a side
_PANELS = 6  # that a worker holds at once, with those in flight


@rule
def shared_eigh(operands: Operands, policy: Policy, with_vectors: bool) -> Plan:
    """eigh and eigvalsh of a large matrix, from its lower triangle: the values, any vectors, and a
    scalar that raises if there are none."""
    plan, grid = PlanBuilder("eigh", operands, policy), _grid(operands[0].layout)
    shapes = [grid.shape[:1], grid.shape][: 1 + with_vectors]
    *results, flag = _run(plan, Eigh, grid, shapes, squares=2 * with_vectors)
    return plan.returning(*results, checked(plan, flag, "Eigenvalues did not converge"))


@rule
def shared_svd(operands: Operands, policy: Policy, width: int | None) -> Plan:
    """svd, svdvals, pinv and lstsq of a large matrix that is not wide: S, then U of this `width`
    and Vh if there is one, and a scalar that raises if there are none."""
    plan, grid = PlanBuilder("svd", operands, policy), _grid(operands[0].layout)
    m, n = grid.shape
    shapes = [(n,)] if width is None else [(n,), (m, width), (n, n)]
    *results, flag = _run(plan, Svd, grid, shapes, squares=(m > n) + 3 * (width is not None))
    return plan.returning(*results, checked(plan, flag, "SVD did not converge"))


@rule
def shared_qr(operands: Operands, policy: Policy, inner: int, with_q: bool) -> Plan:
    """qr of a large matrix that is too wide for a tree: R of `inner` rows, and then any Q."""
    plan, grid = PlanBuilder("qr", operands, policy), _grid(operands[0].layout)
    shapes = [(inner, grid.shape[1]), (grid.shape[0], inner)][: 1 + with_q]
    return plan.returning(*_run(plan, Qr, grid, shapes, squares=0)[:-1])


def _grid(layout: Layout) -> Layout:
    """Each column takes several sums down the grid. So unless the matrix is long, the grid is the
    squarest that is no taller than it is wide."""
    grid = grid_for(layout)
    if max(grid.shape) > 2 * min(grid.shape):
        return grid
    axes, workers = range(len(grid.mesh)), math.prod(grid.mesh)
    splits = (rows for k in axes for rows in itertools.combinations(axes, k))
    allowed = (rows for rows in (grid.dims[0].axes, *splits) if grid.ways(rows) ** 2 <= workers)
    if (rows := max(allowed, key=grid.ways)) == grid.dims[0].axes:
        return grid
    return balanced(grid.mesh, grid.shape, [rows, [a for a in axes if a not in rows]])


def _run(
    plan: PlanBuilder, kind: type["Reduction"], grid: Layout, shapes: Sequence[Any], squares: int
) -> range:
    """The slots of the results, and of the flag of failure. Besides working copies of the operand
    and the results, the task holds so many `squares` of the shorter side."""
    dtype, n = plan.specs[0].dtype, min(grid.shape)
    working, (down, across) = np.result_type(dtype, np.float64), (dim.parts for dim in grid.dims)
    results = [
        Spec(on_grid(grid, shape), dtype)
        if len(shape) == 2
        else Spec(Layout.replicated(grid.mesh, shape), np.finfo(dtype).dtype)
        for shape in shapes
    ]
    block = min(_THICKEST, *(dim.longest // _TURNS for dim in grid.dims))
    block = block - block % _THINNEST or min(_THINNEST, -(-max(grid.shape) // 4))
    layouts = [grid, *(x.layout for x in results if len(x.shape) == 2)]
    dealt = [
        [most_dealt(dim, block) for dim in layout.dims]
        for layout in (*layouts, *[on_grid(grid, (n, n))] * squares)
    ]
    widest = max(n, *map(max, dealt), *(x.dims[1].longest for x in layouts))
    scratch = sum(map(math.prod, dealt)) + _PANELS * block * widest
    # Each is dealt or collected, and has every reflection sent along the grid and summed down it.
    sums = 2 * n * (max(x.shape[1] for x in layouts) + block) * (down + across - 2)
    moved = sum(2 * x.size + grid.size * (across - 1) + sums for x in layouts)
    costs = {"moved": moved * working.itemsize, "scratch": scratch * working.itemsize}
    task = kind(grid, tuple(results), block, working)
    first = plan.task(task, [plan.align(0, grid)], *results, scalar(grid, np.int64), **costs)
    return range(first, first + len(results) + 1)


@dataclass(frozen=True)
class Reduction(ABC):
    """What the tasks share. After its `results`, each gives a flag of failure."""

    grid: Layout
    results: tuple[Spec, ...]
    block: int
    working: np.dtype
    trims = True

    def __call__(self, worker: Worker, shards: list[Local]) -> list[np.ndarray]:
        wanted = [(x.layout.local_shape(worker.rank), x.dtype) for x in self.results]
        found, has_failed = list[Any](), False
        with np.errstate(all="ignore"), memory.recycling():
            with contextlib.suppress(Stopped):
                found, has_failed = self.run(
                    Dealt.of(worker, shards[0], self.grid, self.block, self.working)
                )
            outs = [_shard(found.pop(0) if found else np.nan, *result) for result in wanted]
        return [*outs, np.array(has_failed, np.int64)]

    @abstractmethod
    def run(self, a: Dealt) -> tuple[list[Any], Any]:
        """The results, or none if they are all NaN, and whether that is an error."""

    def side(self, a: Dealt, axis: int, length: int) -> Side:
        """Rows or columns that are dealt like those of `a`, but of another length."""
        return Side(a.worker, on_grid(self.grid, (length, length)).dims[axis], self.block)


class Eigh(Reduction):
    def run(self, a: Dealt) -> tuple[list[Any], Any]:
        reflections.keep_lower(a)
        if not np.isfinite(scale := _normalise(a)):
            return [], not self.results[1:]  # NumPy's `eigvalsh` raises, and its `eigh` does not
        q, diagonal, beside = reflections.tridiagonalise(a)
        vectors = [Vectors(a) for _ in self.results[1:]]
        values = Tridiagonal(a, diagonal, beside, vectors).values
        order = values.argsort(kind="stable")
        found = [values[order] * scale]
        if vectors:
            found.append(_taken_back(vectors.pop(), order, q))
        return found, np.isnan(values).any()


class Svd(Reduction):
    def run(self, a: Dealt) -> tuple[list[Any], Any]:
        if not np.isfinite(scale := _normalise(a)):
            return [], np.isnan(scale)
        n, first = a.columns.length, None
        if a.height > n:
            first, a = reflections.triangulate(a, self.side(a, 0, n))
        q, diagonal, beside, p = reflections.bidiagonalise(a)
        vectors = [Vectors(p.a), Vectors(a, left=True)] if self.results[1:] else []
        values = Bidiagonal(a, diagonal, beside, vectors).values
        order = (-values).argsort(kind="stable")
        found = [values[order] * scale]
        if vectors:
            u, v = (_taken_back(vectors.pop(), order, each) for each in (q, p))
            if first:
                corner, columns = u.local, self.side(a, 1, self.results[1].shape[1])
                u = a.diagonal_matrix(first.a.rows, columns, np.ones(columns.length))
                u.local[: corner.shape[0], : corner.shape[1]] = corner
                first.multiply(u)
            found += u, v.transposed()
        return found, np.isnan(values).any()


class Qr(Reduction):
    def run(self, a: Dealt) -> tuple[list[Any], Any]:
        scales = _powers_of_two(a.rows.all_reduce(_largest_of_columns(a), np.maximum))
        a.local /= scales
        q, r = reflections.triangulate(a, self.side(a, 0, inner := self.results[0].shape[0]))
        r.local *= scales
        found = [r]
        if self.results[1:]:
            found.append(a.diagonal_matrix(a.rows, self.side(a, 1, inner), np.ones(inner)))
            q.multiply(found[1], is_diagonal=True)
        return found, False


def _taken_back(vectors: Vectors, order: np.ndarray, q: reflections.Reflections) -> Dealt:
    q.multiply(x := vectors.dealt(order))
    return x


def _shard(x: Any, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
    return x.collected(shape, dtype) if isinstance(x, Dealt) else np.full(shape, x, dtype)


def _normalise(a: Dealt) -> Any:
    """Bring the largest entry near to 1. Returns the divisor, or an entry that is not finite."""
    own = _largest_of_columns(a).max(initial=0, keepdims=True)
    (largest,) = a.everyone.all_reduce(own, np.maximum)
    a.local /= (scale := _powers_of_two(largest))
    return scale if np.isfinite(largest) else largest


def _largest_of_columns(a: Dealt) -> np.ndarray:
    parts = (a.local.real, a.local.imag) if a.local.dtype.kind == "c" else (a.local,)
    return np.max([(x.max(0, initial=0), -x.min(0, initial=0)) for x in parts], (0, 1))


def _powers_of_two(sizes: Any) -> Any:
    return np.ldexp(1.0, np.clip(np.frexp(sizes)[1], -1000, 1000))
