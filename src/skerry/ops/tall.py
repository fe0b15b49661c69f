"""One level of a tall matrix's QR: each block of rows is factorised on its own."""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.layout.tiles import TILE, tiles
from skerry.plan.kernel import Kernel, Wanted
from skerry.worker import memory
from skerry.worker.lazy import Local, read, read_contiguous, stored

_NARROW = 32  # columns that LAPACK is given at once


def blocks(rows: int, columns: int) -> Iterator[tuple[slice, slice]]:
    """Each block's rows, and where its triangle goes among the others'."""
    count = _count(rows, columns)
    for k, (start, stop) in enumerate(
        itertools.pairwise(k * rows // count for k in range(count + 1))
    ):
        if stop > start:
            yield slice(start, stop), slice(k * columns, k * columns + min(columns, stop - start))


def triangle_rows(rows: int, columns: int) -> int:
    """How many rows the blocks' triangles have between them."""
    return min(rows, _count(rows, columns) * columns)


def _count(rows: int, columns: int) -> int:
    return max(1, -(-rows // max(8 * columns, 4 * TILE // columns)))


@dataclass(frozen=True)
class Triangulate(Kernel):
    """Gives the blocks' triangles, stacked. A second result is their Householder vectors, with
    each one's scale in place of its leading 1."""

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        (x,), outs = shards, [memory.empty(*result) for result in wanted]
        for rows, place in blocks(*x.shape):
            block = outs[1][rows] if len(outs) > 1 else _room_for(x, rows)
            scales = _factorise(x, rows, block, outs[0][place])
            np.fill_diagonal(block[: len(scales)], scales)
        return outs


@dataclass(frozen=True)
class Project(Kernel):
    """Gives the blocks' triangles, and each one's Q* times its rows of the second operand."""

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        (x, b), (triangles, out) = shards, [memory.empty(*result) for result in wanted]
        columns = slice(0, b.shape[1])
        for rows, place in blocks(*x.shape):
            block = _room_for(x, rows)
            scales = _factorise(x, rows, block, triangles[place])
            vectors, count = block[:, : len(scales)], len(scales)
            inner = sum(
                vectors[part].conj().T @ read_contiguous(b, (_among(part, rows), columns))
                for (part,) in tiles(block.shape[:1], max(512, 2 * TILE // b.shape[1]))
            )
            steps = _joined(vectors, scales).conj().T @ inner
            out[place] = read(b, (_among(slice(0, count), rows), columns)) - vectors[:count] @ steps
        return [triangles, out]


@dataclass(frozen=True)
class Reflect(Kernel):
    """Multiplies each block's Q by its rows of the first operand, over its Householder vectors."""

    accumulates = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        above, out = map(stored, shards)
        for rows, place in blocks(*out.shape):
            block, given = out[rows], np.ascontiguousarray(above[place])
            count = len(given)
            vectors, scales = block[:, :count], block.diagonal().copy()
            np.fill_diagonal(vectors, 1)
            steps = -(_joined(vectors, scales) @ (vectors[:count].conj().T @ given))
            for part in _strips(block):
                block[part] = vectors[part] @ steps
            block[:count] += given
        return [out]


def _room_for(x: Local, rows: slice) -> np.ndarray:
    return memory.empty((rows.stop - rows.start, x.shape[1]), x.dtype)


def _among(part: slice, rows: slice) -> slice:
    return slice(rows.start + part.start, rows.start + part.stop)


def _factorise(x: Local, rows: slice, block: np.ndarray, triangle: np.ndarray) -> np.ndarray:
    """Fill `block` with the Householder vectors of these rows of `x`, and give their scales."""
    for part in _strips(block):
        block[part] = read(x, (_among(part, rows), slice(0, x.shape[1])))
    triangle[...] = 0
    scales = np.empty(len(triangle), x.dtype)
    _householder(block, triangle, scales)
    return scales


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
    steps = _joined(left, scales[:half]).conj().T @ _inner(left, right)
    for part in _strips(block):
        right[part] -= left[part] @ steps
    triangle[:half, half:] = right[:half]
    right[:half] = 0
    _householder(right[half:], triangle[half:, half:], scales[half:])


def _strips(block: np.ndarray) -> Iterator[slice]:
    """A few rows at a time, so that temporaries stay small."""
    return (box[0] for box in tiles(block.shape[:1], max(512, 4 * TILE // block.shape[1])))


def _inner(a: np.ndarray, b: np.ndarray) -> Any:
    if a.dtype.kind == "c":
        return sum(a[part].conj().T @ b[part] for part in _strips(a))
    return a.T @ b


def _joined(vectors: np.ndarray, scales: np.ndarray) -> np.ndarray:
    """The T for which the product of the reflections is I - V T V*."""
    inverse = scales[:, None] * np.triu(_inner(vectors, vectors), 1)
    np.fill_diagonal(inverse, 1)
    if not np.isfinite(inverse).all():
        return np.full_like(inverse, np.nan)
    return np.linalg.solve(inverse, np.diag(scales))
