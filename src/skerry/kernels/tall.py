"""One level of a tall matrix's QR: each block of rows is factorised on its own."""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from skerry.kernels import memory
from skerry.kernels.base import Kernel, Wanted
from skerry.kernels.lazy import Local, read, stored
from skerry.kernels.tiles import TILE

_NARROW = 16  # columns that LAPACK is given at once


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
        work = np.result_type(outs[0].dtype, np.float64)
        for rows, place in blocks(*x.shape):
            block = np.array(read(x, (rows, slice(0, x.shape[1]))), work, order="F")
            count = place.stop - place.start
            outs[0][place] = 0
            scales = np.empty(count, work)
            _householder(block, outs[0][place], scales)
            if len(outs) > 1:
                np.fill_diagonal(block[:count], scales)
                outs[1][rows] = block
        return outs


@dataclass(frozen=True)
class Reflect(Kernel):
    """Multiplies each block's Q by its rows of the first operand, over its Householder vectors."""

    accumulates = True

    def __call__(self, shards: list[Local], wanted: Sequence[Wanted]) -> Sequence[Local]:
        above, out = map(stored, shards)
        work = np.result_type(out.dtype, np.float64)
        for rows, place in blocks(*out.shape):
            given = np.ascontiguousarray(above[place], work)
            count = len(given)
            vectors = np.array(out[rows, :count], work)
            scales = vectors.diagonal().copy()
            np.fill_diagonal(vectors, 1)
            found = vectors @ -(_joined(vectors, scales) @ (vectors[:count].conj().T @ given))
            found[:count] += given
            out[rows] = found
        return [out]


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
    steps = _joined(left, scales[:half]).conj().T @ (left.conj().T @ right)
    right -= (steps.T @ left.T).T
    triangle[:half, half:] = right[:half]
    right[:half] = 0
    _householder(right[half:], triangle[half:, half:], scales[half:])


def _joined(vectors: np.ndarray, scales: np.ndarray) -> np.ndarray:
    """The T for which the product of the reflections is I - V T V*."""
    inverse = scales[:, None] * np.triu(vectors.conj().T @ vectors, 1) + np.eye(len(scales))
    if not np.isfinite(inverse).all():
        return np.full_like(inverse, np.nan)
    return np.linalg.solve(inverse, np.diag(scales))
