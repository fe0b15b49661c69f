"""Cholesky, LU with partial pivoting, and substitution, for one matrix that all workers share.

Each goes down the diagonal a block at a time: it finishes a panel, sends that along the grid, and
has every worker subtract a product from what is left. As in NumPy, the work is in double precision.
One worker decides each pivot and each failure, and tells the rest, so they never disagree.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.linalg import LinAlgError

from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import default_layout
from skerry.ops.cyclic import Dealt, most_dealt
from skerry.ops.dense_blocks import eliminate, substitute, subtract_product
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.plan.kernel import Kernel, ShapeDtype
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.copying import assign
from skerry.worker.lazy import Local, stored

_THINNEST = 32  # a block's side
_TURNS = 8  # blocks that each worker should get along a side
_PANELS = 4  # that a worker holds at once, with those in flight


@rule
def square_cholesky(operands: Operands, policy: Policy) -> Plan:
    """cholesky of a large matrix: the lower factor, and a scalar that raises if there is none."""
    plan, grid = PlanBuilder("cholesky", operands, policy), grid_for(operands[0].layout)
    x = _run(plan, Cholesky, [grid], Spec(grid, operands[0].dtype), scalar(grid, np.int64))
    return plan.returning(x, checked(plan, x + 1, "Matrix is not positive definite"))


@rule
def square_solve(operands: Operands, policy: Policy, lower: bool | None, unit: bool) -> Plan:
    """solve, inv and solve_triangular of a large matrix: the solution, and a scalar that raises if
    there is none.

    `lower` is None unless the matrix is triangular.
    """
    (a, b), plan = operands, PlanBuilder("solve", operands, policy)
    grid, dtype = grid_for(a.layout), np.result_type(a.dtype, b.dtype)
    right = on_grid(grid, b.shape)
    results = Spec(right, dtype), scalar(grid, np.int64)
    x = _run(plan, Solve, [grid, right], *results, lower=lower, unit=unit)
    usual = default_layout(grid.mesh, b.shape, dtype.itemsize, policy.shard_above)
    return plan.returning(plan.redistribute(x, usual), checked(plan, x + 1, "Singular matrix"))


@rule
def square_slogdet(operands: Operands, policy: Policy) -> Plan:
    """slogdet and det of a large matrix, in double precision."""
    plan, grid = PlanBuilder("slogdet", operands, policy), grid_for(operands[0].layout)
    sign = scalar(grid, np.promote_types(operands[0].dtype, np.float64))
    x = _run(plan, Slogdet, [grid], sign, scalar(grid, np.float64))
    return plan.returning(x, x + 1)


def is_shared(x: Spec, policy: Policy, is_full: bool = False) -> bool:
    """Whether it is one matrix that is better factorised by all workers together than by each.
    If it `is_full`, one of its factors is to be a square of its longer side."""
    nbytes = max(x.shape) ** 2 * x.dtype.itemsize if is_full and x.nbytes else x.nbytes
    return len(x.shape) == 2 and nbytes > policy.large and math.prod(x.layout.mesh) > 1


def grid_for(layout: Layout) -> Layout:
    """Split along every axis of the mesh, with the present cuts as far as they are even."""
    rows, columns = (dim.axes for dim in layout.dims)
    spare = [a for a in range(len(layout.mesh)) if a not in rows + columns]
    even = balanced(layout.mesh, layout.shape, [rows, (*columns, *spare)])
    is_plain = not spare and all(dim.plain for dim in layout.dims)
    return layout if is_plain and layout.largest <= 1.5 * even.largest else even


def on_grid(grid: Layout, shape: Sequence[int]) -> Layout:
    """Another matrix on the same axes. A side of the same length has the same cuts."""
    even = balanced(grid.mesh, shape, [dim.axes for dim in grid.dims])
    return grid.with_dims(a if a.size == b.size else b for a, b in zip(grid.dims, even.dims))


def balanced(mesh: tuple[int, ...], shape: Sequence[int], axes: Sequence[Any]) -> Layout:
    return Layout(mesh, [Dim.balanced(*side, mesh) for side in zip(shape, axes, strict=True)])


def scalar(grid: Layout, dtype: Any) -> Spec:
    return Spec(Layout.replicated(grid.mesh, ()), np.dtype(dtype))


def checked(plan: PlanBuilder, slot: int, message: str) -> int:
    return plan.compute(Check(message), [slot], plan.specs[slot])


def _run(
    plan: PlanBuilder,
    kind: type["Elimination"],
    layouts: list[Layout],
    *results: Spec,
    **options: Any,
) -> int:
    n, (down, across) = layouts[0].shape[0], (dim.parts for dim in layouts[0].dims)
    dtype = np.result_type(results[0].dtype, np.float64)
    room = max(plan.policy.large, layouts[0].largest * dtype.itemsize) // 2  # for a whole panel
    block = min(kind.thickest, n // (_TURNS * max(down, across)), room // (n * dtype.itemsize))
    block = block - block % _THINNEST or min(_THINNEST, -(-n // 4))
    dealt = partial(most_dealt, block=block)
    held = sum(math.prod(map(dealt, layout.dims)) for layout in layouts)
    widest = max(n, *(max(dealt(x.dims[1]), x.dims[1].longest) for x in layouts))
    scratch = (held + _PANELS * block * widest) * dtype.itemsize
    triangle, sides = n * (n + block) // 2, sum(x.size for x in layouts[1:])
    moved = 4 * n * n + triangle * (down + 3 * across - 2) + sides * (2 * down + 2)
    task = kind(tuple(layouts), block, dtype, results[0].dtype, **options)
    slots = [plan.align(slot, layout) for slot, layout in enumerate(layouts)]
    return plan.task(task, slots, *results, moved=moved * dtype.itemsize, scratch=scratch)


@dataclass(frozen=True)
class Check(Kernel):
    """Raises if a task has failed. The task itself may not, since it transfers."""

    message: str

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        if stored(shards[0]):
            raise LinAlgError(self.message)
        return [np.zeros(*wanted[0])]


@dataclass(frozen=True)
class Elimination(ABC):
    """What the tasks share. The last of the `layouts` is also that of a matrix that they give."""

    layouts: tuple[Layout, ...]
    block: int
    working: np.dtype
    dtype: np.dtype
    trims = True
    thickest = 256  # a block's side. Thicker ones leave more work to one worker

    def __call__(self, worker: Worker, shards: list[Local]) -> list[np.ndarray]:
        with np.errstate(all="ignore"), memory.recycling():
            return self.run(worker, shards)

    @abstractmethod
    def run(self, worker: Worker, shards: list[Local]) -> list[np.ndarray]: ...

    def deal(self, worker: Worker, shards: list[Local], slot: int, order: Any = None) -> Dealt:
        return Dealt.of(worker, shards[slot], self.layouts[slot], self.block, self.working, order)

    def results(self, x: Dealt, has_failed: Any) -> list[np.ndarray]:
        shape = self.layouts[-1].local_shape(x.worker.rank)
        return [x.collected(shape, self.dtype), np.array(has_failed, np.int64)]


class Cholesky(Elimination):
    thickest = 128  # since a triangle is dealt less evenly than a square

    def run(self, worker: Worker, shards: list[Local]) -> list[np.ndarray]:
        a = self.deal(worker, shards, 0)
        return self.results(a, not all(_cholesky_step(a, *step) for step in a.steps()))


@dataclass(frozen=True)
class Solve(Elimination):
    lower: bool | None
    unit: bool

    def run(self, worker: Worker, shards: list[Local]) -> list[np.ndarray]:
        a = self.deal(worker, shards, 0)
        order = _lu(a)[0] if self.lower is None else None
        is_singular = not (self.unit or _diagonal(a).all())
        b = self.deal(worker, shards, 1, order)
        sweeps = [(True, True), (False, False)] if self.lower is None else [(self.lower, self.unit)]
        for lower, unit in () if is_singular else sweeps:
            _sweep(a, b, lower, unit)
        del a
        return self.results(b, is_singular)


class Slogdet(Elimination):
    def run(self, worker: Worker, shards: list[Local]) -> list[np.ndarray]:
        a = self.deal(worker, shards, 0)
        swaps, diagonal = _lu(a)[1], _diagonal(a)
        signs = np.sign(diagonal) if diagonal.dtype.kind == "c" else np.where(diagonal < 0, -1, 1)
        both = (-1) ** swaps * signs.prod(), np.log(abs(diagonal)).sum()
        sign, log = a.announce(np.array(both if diagonal.all() else (0, -np.inf), self.working), 0)
        return [np.array(sign), np.array(log.real)]


def _cholesky_step(a: Dealt, start: int, stop: int) -> bool:
    """Returns whether the matrix is positive definite so far."""
    rows, columns, local = a.rows, a.columns, a.local
    top, own, below = rows.between(start, stop), columns.between(start, stop), rows.before(stop)
    corner, is_definite = np.empty((stop - start, stop - start), local.dtype), True
    if a.holds(start):
        try:
            local[top, own] = corner = np.linalg.cholesky(local[top, own])
        except LinAlgError:
            is_definite = False
    if not a.announce(np.array([is_definite]), start)[0]:
        return False
    local[top, own.stop :] = 0
    if columns.owner(start) == columns.member:
        corner, turned = rows.broadcast(corner, rows.owner(start)), _copy(local[below:, own].T)
        substitute(corner.conj(), turned, lower=True, unit=False)
        assign(local[below:, own], turned.T)
    left, later = a.panel(slice(below, None), start, stop), columns.mine[own.stop :]
    right = np.empty((len(later), stop - start), local.dtype)
    rows.move(left.conj(), rows.onwards(stop), right, [later] * rows.size, 0)
    rest = local[below:, own.stop :]
    for k in range(0, len(rest) if a.is_wanted() else 0, a.block):  # only up to the diagonal
        strip, width = slice(k, k + a.block), later.searchsorted(rows.mine[below + k] + a.block)
        subtract_product(rest[strip, :width], left[strip], right[:width].T)
    return True


def _lu(a: Dealt) -> tuple[np.ndarray, int]:
    """Leaves L and U in place of `a[order]`. Returns the order, and how many swaps made it."""
    order, swaps = np.arange(a.height), 0
    for start, stop in a.steps():
        moved, sources = _pivot(a, start, stop)
        order[moved] = order[sources]
        swaps += _swaps(moved, sources)
        _substitution_step(a, a, start, stop, True, True, slice(a.columns.before(stop), None))
    return order, swaps


def _pivot(a: Dealt, start: int, stop: int) -> tuple[np.ndarray, np.ndarray]:
    """Factorise a panel on one worker, and swap whole rows to match. Returns the rows that
    changed, and where they came from."""
    rows, width, order = a.rows, stop - start, np.arange(start, a.height)
    part = a.local[rows.before(start) :, a.columns.between(start, stop)]
    has_part = a.columns.owner(start) == a.columns.member
    whole = [order[: len(order) * (k == rows.owner(start))].copy() for k in range(rows.size)]
    panel = np.empty((width, len(order) * a.holds(start)), part.dtype)  # transposed
    if has_part:
        rows.move(part.T, rows.onwards(start), panel, whole, 1)
    pairs = np.full((2, 2 * width), -1)
    if a.holds(start) and a.is_wanted():
        eliminate(panel.T, order, 0, width)
        (changed,) = np.nonzero(order != whole[rows.member])
        pairs[:, : len(changed)] = start + changed, order[changed]
    pairs = a.announce(pairs, start)
    moved, sources = pairs[:, pairs[0] >= 0]
    owners = moved // a.block % rows.size
    old, new = ([x[owners == k] for k in range(rows.size)] for x in (moved, sources))
    places = rows.mine.searchsorted(old[rows.member])
    step = max(a.block, 2**19 // width)  # columns, so that the copies stay small
    for k in range(0, a.local.shape[1] if len(moved) else 0, step):
        given = a.local[places, k : k + step]
        rows.move(given, old, taken := np.empty_like(given), new, 0)
        a.local[places, k : k + step] = taken
    if has_part:
        rows.move(panel, whole, part.T, rows.onwards(start), 1)
    return moved, sources


def _swaps(moved: np.ndarray, sources: np.ndarray) -> int:
    """A cycle of k rows takes k - 1 swaps."""
    source_of, count = dict(zip(moved.tolist(), sources.tolist(), strict=True)), len(moved)
    while source_of:
        row, count = next(iter(source_of)), count - 1
        while row in source_of:
            row = source_of.pop(row)
    return count


def _sweep(t: Dealt, b: Dealt, lower: bool, unit: bool) -> None:
    for start, stop in t.steps()[:: 1 if lower else -1]:
        _substitution_step(t, b, start, stop, lower, unit, slice(None))


def _substitution_step(
    t: Dealt, b: Dealt, start: int, stop: int, lower: bool, unit: bool, columns: slice
) -> None:
    """Solve for one block of rows of some `columns` of `b`, and take it out of those to come."""
    top, root = t.rows.between(start, stop), t.rows.owner(start)
    rows, count = slice(top.start, None) if lower else slice(top.stop), top.stop - top.start
    panel, rest = t.panel(rows, start, stop), b.local[rows, columns]
    split = count if lower else len(panel) - count
    own, others = (slice(split), slice(split, None))[:: 1 if lower else -1]
    solved = rest[own] if count else np.empty((stop - start, rest.shape[1]), rest.dtype)
    if count and solved.size and t.is_wanted():
        substitute(panel[own], solved, lower, unit)
    solved = t.rows.broadcast(solved, root)
    if t.is_wanted():
        subtract_product(rest[others], panel[others], solved)


def _diagonal(a: Dealt) -> np.ndarray:
    """On every worker."""
    parts = []
    for start, stop in a.steps():
        part = np.empty(stop - start, a.local.dtype)
        if a.holds(start):
            part[:] = a.local[
                a.rows.between(start, stop), a.columns.between(start, stop)
            ].diagonal()
        parts.append(a.announce(part, start))
    return np.concatenate(parts)


def _copy(x: np.ndarray) -> np.ndarray:
    assign(out := np.empty(x.shape, x.dtype), x)
    return out
