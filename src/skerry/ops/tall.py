"""The QR of a tall matrix by a tree (TSQR): only triangles of its width ever meet on a worker.

At each level of the tree, every block of rows is factorised on its own. As in NumPy, the work is in
double precision, since single precision would hide a lack of rank. Only the first level's
reflections, which are as large as the matrix, are rounded to its dtype.
"""

import functools
import itertools
import math
import operator
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout import Dim, Layout, Spec
from skerry.layout.tiles import TILE, tiles
from skerry.ops.dense_blocks import subtract_product
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.plan.kernel import Kernel, ShapeDtype
from skerry.worker import memory
from skerry.worker.lazy import Local, read, read_contiguous, stored, writable
from skerry.worker.spill import spill

_NARROW = 32  # columns that LAPACK is given at once
_PANEL, _WIDE = 128, 256  # columns that are taken at a time, of a block that has more than `_WIDE`
_FAN_IN = 2  # with more, one worker might hold all of a matrix that is only fairly tall


@rule
def tall_qr(operands: Operands, policy: Policy, with_q: bool) -> Plan:
    """qr, svd and pinv of a tall matrix: R on every worker, then each level's reflections."""
    plan, x, dtype, vectors = PlanBuilder("tall qr", operands, policy), 0, operands[0].dtype, []
    for layout, above in _levels(operands[0].layout):
        results = (Spec(above, _double(dtype)), Spec(layout, dtype))[: 1 + with_q]
        in_place, dtype = with_q and dtype == _double(dtype), _double(dtype)
        kernel = Triangulate(_workspace(layout, dtype, with_block=not in_place))
        x = plan.compute(kernel, [plan.align(x, layout)], *results)
        vectors += [x + 1] * with_q
    return plan.returning(_everywhere(plan, x), *vectors)


@rule
def q_times(operands: Operands, policy: Policy) -> Plan:
    """Q @ x, for a square `x` and the reflections from `tall_qr`, whose memory the result takes."""
    plan, x = PlanBuilder("q times", operands, policy), 0
    for slot in range(len(operands) - 1, 0, -1):
        x = plan.align(x, _triangles(operands[slot].layout))
        square = operands[slot].shape[1] ** 2 * operands[slot].dtype.itemsize
        x = plan.compute(Reflect(square), [x, slot], operands[slot])
    return plan.returning(x)


@rule
def projection(operands: Operands, policy: Policy) -> Plan:
    """lstsq and polyfit: a tall matrix's R, and Q* @ b, in one pass that stores no Q."""
    plan, x, b = PlanBuilder("projection", operands, policy), 0, 1
    whole, dtype = Dim.whole(operands[1].shape[1]), np.result_type(*(a.dtype for a in operands))
    for layout, above in _levels(operands[0].layout):
        slots = [plan.align(x, layout), plan.align(b, layout.with_dim(1, whole))]
        results = Spec(above, operands[0].dtype), Spec(above.with_dim(1, whole), dtype)
        steps = layout.shape[1] * whole.size * _double(dtype).itemsize
        x = plan.compute(Project(_workspace(layout, operands[0].dtype) + steps), slots, *results)
        b = x + 1
    return plan.returning(_everywhere(plan, x), _everywhere(plan, b))


def is_long(x: Spec, policy: Policy) -> bool:
    """Whether its matrices are better factorised by all workers together than by one each.
    A lone worker gains too, since it then needs room for only a block of rows."""
    short, long = sorted(x.shape[-2:])
    count, workers = math.prod(x.shape[:-2]), math.prod(x.layout.mesh)
    nbytes, square = short * long * x.dtype.itemsize, short * short * x.dtype.itemsize
    return (
        0 < count < max(2, workers)
        and long > 2 * short
        and nbytes > (policy.tiny if count == 1 else policy.large // 4)
        and square <= max(policy.large, x.nbytes // workers // 8)
    )


def can_project(a: Spec, b: Spec, policy: Policy) -> bool:
    """A `b` that is much wider than `a`, or whose rows are cut up, is better left where it lies."""
    narrow = 0 < b.shape[1] == b.layout.dims[1].longest <= 4 * a.shape[1]
    return narrow and a.shape[0] > a.shape[1] and is_long(a, policy)


def _double(dtype: np.dtype) -> np.dtype:
    return np.promote_types(dtype, np.float64)


def _levels(layout: Layout) -> Iterator[tuple[Layout, Layout]]:
    """Where the rows lie at each level of the tree, and where their triangles do."""
    columns, layout = layout.shape[1], _by_rows(layout)
    while True:
        yield layout, (above := _triangles(layout))
        if above.size == above.largest == columns**2:
            return
        layout = above if above.dims[0].longest > columns else _merged(above)


def _triangles(layout: Layout) -> Layout:
    rows, columns = layout.dims
    lengths = (triangle_rows(length, columns.size) for length in rows.lengths)
    return layout.with_dim(0, Dim.cut(rows.axes, itertools.accumulate(lengths, initial=0)))


def _everywhere(plan: PlanBuilder, slot: int) -> int:
    layout = plan.layout(slot)
    return plan.redistribute(slot, Layout.replicated(layout.mesh, layout.shape))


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


def blocks(rows: int, columns: int) -> Iterator[tuple[slice, slice]]:
    """Each block's rows, and where its triangle goes among the others'."""
    count = _count(rows, columns)
    for k in range(count):
        start, stop = k * rows // count, (k + 1) * rows // count
        if stop > start:
            yield slice(start, stop), slice(k * columns, k * columns + min(columns, stop - start))


def triangle_rows(rows: int, columns: int) -> int:
    """How many rows the blocks' triangles have between them."""
    return min(rows, _count(rows, columns) * columns)


def _workspace(layout: Layout, dtype: np.dtype, with_block: bool = True) -> int:
    """The most bytes that a block of rows and a panel of it take on any worker."""
    rows, columns = layout.dims[0].lengths, layout.shape[1]
    longest = max(-(-n // _count(n, columns)) for n in set(rows))
    return longest * (columns * with_block + _PANEL * (columns > _WIDE)) * _double(dtype).itemsize


def _count(rows: int, columns: int) -> int:
    return max(1, -(-rows // max(8 * columns, 4 * TILE // columns)))


@dataclass(frozen=True)
class Triangulate(Kernel):
    """Gives the blocks' triangles, stacked. A second result is their Householder vectors, with
    each one's scale in place of its leading 1."""

    scratch: int = 0
    spills_buffers = True

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        (x,), outs = shards, [memory.empty(*result) for result in wanted]
        for rows, place in blocks(*x.shape):
            in_place = len(outs) > 1 and outs[1].dtype == outs[0].dtype
            block = outs[1][rows] if in_place else _room_for(x, rows)
            scales = _factorise(x, rows, block, outs[0][place])
            for part in _panels(len(scales)):
                np.fill_diagonal(block[part, part], scales[part])
            if len(outs) > 1 and not in_place:
                _copy(outs[1][rows], block)
            del block  # which the next one would otherwise join
        return outs


@dataclass(frozen=True)
class Project(Kernel):
    """Gives the blocks' triangles, and each one's Q* times its rows of the second operand."""

    scratch: int = 0
    spills_buffers = True

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        (x, b), (triangles, out) = shards, [memory.empty(*result) for result in wanted]
        columns = slice(0, b.shape[1])
        for rows, place in blocks(*x.shape):
            block = _room_for(x, rows)
            scales = _factorise(x, rows, block, triangles[place])
            vectors, count = block[:, : len(scales)], len(scales)
            steps = memory.empty((count, b.shape[1]), _double(out.dtype))
            _copy(steps, 0)
            for strip in _strips(len(block), b.shape[1], 2 * TILE, x.shape[1]):
                given = read_contiguous(b, (_among(strip, rows), columns))
                for part in _panels(count):
                    steps[part] += vectors[strip, part].conj().T @ given
            _times_joined(vectors, scales, steps, adjoint=True)
            for part in _panels(count):
                given = read(b, (_among(part, rows), columns))
                out[place][part] = given - _product(vectors[part], steps)
            del block, vectors, steps  # which the next ones would otherwise join
        return [triangles, out]


@dataclass(frozen=True)
class Reflect(Kernel):
    """Multiplies each block's Q by its rows of the first operand, over its Householder vectors."""

    scratch: int = 0
    accumulates = spills_buffers = True

    def __call__(self, shards: list[Local], wanted: Sequence[ShapeDtype]) -> Sequence[Local]:
        above, out = stored(shards[0]), writable(shards[1])
        for rows, place in blocks(*out.shape):
            block, given = out[rows], above[place]
            count, steps = len(given), memory.empty(given.shape, out.dtype)
            vectors, scales = block[:, :count], np.empty(count, out.dtype)
            _copy(steps, given)
            for part in _panels(count):
                scales[part] = block[part, part].diagonal()
                np.fill_diagonal(block[part, part], 1)
                steps[part] = -_inner(vectors[part.start : count, part], steps[part.start :])
            _times_joined(vectors, scales, steps, adjoint=False)
            for strip in _strips(*block.shape):
                block[strip] = _product(vectors[strip], steps)
            for part in _panels(count):
                block[part] += spill.gathered(given[part]).astype(out.dtype, copy=False)
            del steps
        return [out]


def svd(x: np.ndarray, **options: Any) -> Any:
    """NumPy's, but a matrix that has an infinity gives NaNs. LAPACK may never return from one."""
    infinite = np.isinf(x).any((-2, -1))
    if not infinite.any():
        return np.linalg.svd(x, **options)
    factors = np.linalg.svd(np.where(infinite[..., None, None], 0, x), **options)
    for factor in factors:
        factor[infinite] = np.nan
    return factors


def _room_for(x: Local, rows: slice) -> np.ndarray:
    return memory.empty((rows.stop - rows.start, x.shape[1]), _double(x.dtype))


def _among(part: slice, rows: slice) -> slice:
    return slice(rows.start + part.start, rows.start + part.stop)


def _factorise(x: Local, rows: slice, block: np.ndarray, triangle: np.ndarray) -> np.ndarray:
    """Fill `block` with the Householder vectors of these rows of `x`, and give their scales."""
    for part in _strips(*block.shape):
        block[part] = read(x, (_among(part, rows), slice(0, x.shape[1])))
    _copy(triangle, 0)
    scales = np.empty(len(triangle), block.dtype)
    (_in_panels if len(scales) > _WIDE else _householder)(block, triangle, scales)
    return scales


def _in_panels(block: np.ndarray, triangle: np.ndarray, scales: np.ndarray) -> None:
    """As `_householder`, but with nothing as large as the triangle in memory, and with one pass
    over the block for each panel, since both may be on disk."""
    room = memory.empty((len(block), _PANEL), block.dtype)
    for part in _panels(len(scales)):
        own, rest = block[part.start :, part], block[part.start :, part.stop :]
        width = own.shape[1]
        _copy(panel := room[part.start :, :width], own)
        _householder(panel, triangle[part, part], scales[part])
        steps = joined(_inner(panel, panel), scales[part]).conj().T @ _inner(panel, rest)
        for strip in _strips(len(panel), block.shape[1]):
            own[strip] = panel[strip]
            subtract_product(rest[strip], panel[strip], steps)
        triangle[part, part.stop :], rest[:width] = rest[:width], 0


def _householder(block: np.ndarray, triangle: np.ndarray, scales: np.ndarray) -> None:
    """Turn `block` into its Householder vectors. Halving the columns makes most of the work matrix
    products, where LAPACK's own routine would go a column at a time."""
    rows, columns = block.shape
    if columns <= _NARROW or rows < columns:
        packed, scales[:] = np.linalg.qr(block, mode="raw")
        count = len(scales)
        block[...] = packed.T
        triangle[...] = np.triu(block[:count])
        block[:count] = np.tril(block[:count], -1) + np.eye(count, columns)
        return
    half = columns // 2
    left, right = block[:, :half], block[:, half:]
    _householder(left, triangle[:half, :half], scales[:half])
    steps = joined(_inner(left, left), scales[:half]).conj().T @ _inner(left, right)
    for part in _strips(rows, columns):
        right[part] -= left[part] @ steps
    triangle[:half, half:] = right[:half]
    right[:half] = 0
    _householder(right[half:], triangle[half:, half:], scales[half:])


def _times_joined(vectors: np.ndarray, scales: np.ndarray, x: np.ndarray, adjoint: bool) -> None:
    """Turn `x` into T @ x or T* @ x, by substitution. Only a panel's own T is ever formed."""
    count = len(scales)
    for part in _panels(count, backwards=not adjoint):
        done = slice(0, part.start) if adjoint else slice(part.stop, count)
        own, others = vectors[part.start :, part], vectors[part.start :, done]
        if others.size:
            x[part] -= _product(_inner(own, others), x[done])
        t = joined(_inner(own, own), scales[part])
        x[part] = (t.conj().T if adjoint else t) @ x[part]


def _panels(count: int, backwards: bool = False) -> Iterator[slice]:
    width = _PANEL if count > _WIDE else _WIDE
    for start in range(0, count, width)[:: -1 if backwards else 1]:
        spill.trim()
        yield slice(start, min(start + width, count))


def _strips(rows: int, columns: int, usual: int = 4 * TILE, beside: int = 0) -> Iterator[slice]:
    """A few rows at a time, so that temporaries stay small, as do the spilled pages that are
    touched, there or in as many rows of `beside` columns."""
    least = min(512, max(32, 8 * TILE // max(columns, beside)))
    for (part,) in tiles((rows,), least if beside > _WIDE else max(least, usual // columns)):
        spill.trim()
        yield part


def _copy(into: np.ndarray, source: Any) -> None:
    for part in _strips(len(into), into.strides[0] // into.itemsize):
        into[part] = spill.gathered(source[part]) if np.ndim(source) else source


def _inner(a: np.ndarray, b: np.ndarray) -> Any:
    """a* @ b, where `a` is no wider than a panel."""
    row = b.strides[0] // b.itemsize
    if a.dtype.kind != "c" and row <= _WIDE:
        return a.T @ b
    products = (a[part].conj().T @ b[part] for part in _strips(len(a), row))
    return functools.reduce(operator.iadd, products)


def _product(a: np.ndarray, b: np.ndarray) -> Any:
    """a @ b, where `a` has few rows."""
    first = next(parts := _panels(len(b)))
    total = a[:, first] @ b[first]
    for part in parts:
        subtract_product(total, -a[:, part], b[part])
    return total


def joined(products: np.ndarray, scales: np.ndarray) -> np.ndarray:
    """The T for which the product of the reflections is I - V T V*, given V* V."""
    inverse = scales[:, None] * np.triu(products, 1)
    np.fill_diagonal(inverse, 1)
    if not np.isfinite(inverse).all():
        return np.full_like(inverse, np.nan)
    return np.linalg.solve(inverse, np.diag(scales))
