"""Elimination within one worker's blocks, in place. Halving makes most of the work products."""

import numpy as np

from skerry.layout.tiles import TILE, tiles
from skerry.ops import blas
from skerry.worker.spill import spill

_NARROW = 8  # columns that are eliminated one at a time


def subtract_product(c: np.ndarray, a: np.ndarray, b: np.ndarray) -> None:
    """`c -= a @ b`, with no temporary as large as `c`."""
    if not (c.size and a.size):
        return
    if c.strides[0] < c.strides[1]:
        c, a, b = c.T, b.T, a.T
    has_gemm = blas.has_gemm(c.dtype)
    for (rows,) in tiles(c.shape[:1], 1024 if has_gemm else max(64, 8 * TILE // c.shape[1])):
        spill.trim()
        if has_gemm:
            blas.gemm(a[rows], b, c[rows], add=True, scale=-1)
        else:
            c[rows] -= a[rows] @ b


def substitute(t: np.ndarray, b: np.ndarray, lower: bool, unit: bool) -> None:
    """Turn `b` into the solution of `t @ x = b`. Only one triangle of `t` is read."""
    n = len(t)
    if n > _NARROW:
        first, second = (slice(n // 2), slice(n // 2, n))[:: 1 if lower else -1]
        substitute(t[first, first], b[first], lower, unit)
        subtract_product(b[second], t[second, first], b[first])
        substitute(t[second, second], b[second], lower, unit)
        return
    for k in range(n) if lower else reversed(range(n)):
        known = slice(k) if lower else slice(k + 1, n)
        b[k] -= t[k, known] @ b[known]
        if not unit:
            b[k] /= t[k, k]


def eliminate(panel: np.ndarray, order: np.ndarray, start: int, stop: int) -> None:
    """LU with partial pivoting of some columns of a tall panel, whose rows are swapped along with
    `order`. As in LAPACK, a column with no pivot is passed over, and leaves a zero in U."""
    if stop - start > _NARROW:
        half = (start + stop) // 2
        left, right = slice(start, half), slice(half, stop)
        eliminate(panel, order, start, half)
        substitute(panel[left, left], panel[left, right], lower=True, unit=True)
        subtract_product(panel[half:, right], panel[half:, left], panel[left, right])
        eliminate(panel, order, half, stop)
        return
    for k in range(start, stop):
        column, done, rest = panel[k:, k], slice(start, k), slice(k + 1, stop)
        if k > start:
            column -= panel[k:, done] @ panel[done, k]
        if pivot := int(abs(column).argmax()):
            panel[k], panel[k + pivot] = panel[k + pivot], panel[k].copy()
            order[k], order[k + pivot] = order[k + pivot], order[k]
        if column[0]:
            column[1:] /= column[0]
        panel[k, rest] -= panel[k, done] @ panel[done, rest]
