"""Inverses, linear systems and least squares."""

from typing import Any

import numpy as np
from numpy.linalg import LinAlgError

from skerry.api import memory_order
from skerry.api.array import Array, as_array
from skerry.api.calls import operation, operation_with, publish
from skerry.api.functions.applying import apply_gufunc
from skerry.api.functions.creation import empty, eye, zeros
from skerry.api.functions.elementwise import isfinite, where
from skerry.api.linalg import large
from skerry.api.linalg.factorisations import TallQR, is_long, svd, svdvals
from skerry.api.linalg.matrices import adjoint, each, inexact, side, sides, waited_for
from skerry.driver import operations
from skerry.ops.tall import can_project, projection

_NUMPYS_RTOL = 1e-15
_ROUNDING = 1e-14  # of a tree of QRs, relative to the largest singular value


@operation
def inv(x: Array, /) -> Array:
    """A singular matrix raises at once if it is alone or a `try` expects it, and else at a read."""
    n = side(x)
    if large.is_shared(x):
        return large.solve(x, eye(n, dtype=inexact(as_array(x)).dtype))
    (inverse,) = each(np.linalg.inv, [x], [(n, n)])
    return waited_for(inverse) if inverse.ndim == 2 else inverse


@operation
def solve(x1: Array, x2: Array, /) -> Array:
    """A singular matrix raises at once if it is alone or a `try` expects it, and else at a read."""
    n, b = side(x1), as_array(x2)
    columns = b[:, None] if b.ndim == 1 else b
    if sides(columns)[0] != n:
        raise ValueError(f"solve: a matrix of side {n} does not match shape {b.shape}")
    if large.is_shared(x1):
        return large.solve(x1, b)
    is_single, is_large = np.ndim(x1) == 2, b.nbytes > b._program.policy.large // 64
    if is_single and is_large:  # the matrix is tried alone, so that the solution need not be stored
        trial = zeros((n, 1), np.result_type(inexact(as_array(x1)), inexact(b)))
        waited_for(each(np.linalg.solve, [x1, trial], [(n, 1)])[0])
        if columns.shape[-1] > n:
            return _each_column(x1, columns)
    (solution,) = each(np.linalg.solve, [x1, columns], [columns.shape[-2:]])
    if is_single and not is_large:
        waited_for(solution)
    return solution[..., 0] if b.ndim == 1 else solution


@operation_with(order=memory_order.c_unless_batched)
def pinv(x: Array, /, rcond: Any = None, *, rtol: Any = _NUMPYS_RTOL) -> Array:
    """Singular values up to `rtol` times the largest count as zero. None means eps times the
    longer side."""
    x, (m, n) = inexact(as_array(x)), sides(x)
    if rcond is not None and rtol is not _NUMPYS_RTOL:
        raise ValueError("`rtol` and `rcond` can't be both set.")
    if not x.size:
        return zeros((*x.shape[:-2], n, m), x.dtype)
    rtol = rtol if rcond is None else rcond
    rtol = max(m, n) * np.finfo(x.dtype).eps if rtol is None else rtol
    if x.ndim == 2 and is_long(x) and not np.ndim(rtol):
        return _long_pinv(x, rtol)
    u, s, vh = svd(x, full_matrices=False)
    return (adjoint(vh) * _inverted(s, rtol)[..., None, :]) @ adjoint(u)


@operation
def matrix_rank(x: Array, /, tol: Any = None, *, rtol: Any = None) -> Array:
    x = as_array(x)
    if tol is not None and rtol is not None:
        raise ValueError("`tol` and `rtol` can't be both set.")
    if x.ndim < 2:
        return x.any().astype(np.intp)
    s = svdvals(x)
    if tol is not None:
        return (s > as_array(tol)[..., None]).sum(-1)
    return _significant(s, max(sides(x)) * np.finfo(s.dtype).eps if rtol is None else rtol).sum(-1)


@operation
def lstsq(a: Array, b: Array, /, rcond: float | None = None) -> tuple[Array, Array, Array, Array]:
    """The solution, residuals, rank and singular values. The residuals' shape depends on the rank,
    as in NumPy, so this waits for it; a dry run takes the rank to be full."""
    a, b = inexact(as_array(a)), inexact(as_array(b))
    if a.ndim != 2 or b.ndim not in (1, 2) or len(a) != len(b):
        raise LinAlgError(f"Incompatible dimensions {a.shape} and {b.shape}")
    (m, n), columns = a.shape, b[:, None] if b.ndim == 1 else b
    # As in NumPy, the work is in double precision. In single, a long problem would lose its rank.
    dtype = np.result_type(a.dtype, b.dtype)
    short, right = shortened(a.astype(np.result_type(dtype, np.float64), copy=False), columns)
    rcond = max(m, n) * np.finfo(np.float64).eps if rcond is None else cut_off(rcond)
    x, s = least_squares(short, right, rcond)
    rank = _significant(s, rcond).sum(dtype=np.int32)
    s = s.astype(np.finfo(dtype).dtype, copy=False)
    residuals = empty(0, s.dtype)
    if m > n and a.mesh.dry_run:
        rank.persist()  # the batch ends here in a real run, which reads it
    if m > n and (a.mesh.dry_run or int(rank) == n):
        residuals = (abs(columns - a @ x) ** 2).sum(0).astype(s.dtype, copy=False)
    x = x.astype(dtype, copy=False)  # only now, as the residuals would magnify its rounding
    return x[:, 0] if b.ndim == 1 else x, residuals, rank, s


def cut_off(rcond: float) -> float:
    """LAPACK takes any `rcond` that is not between 0 and 1 to mean the machine's precision."""
    return rcond if 0 < rcond < 1 else float(np.finfo(np.float64).eps)


def least_squares(
    a: Array, b: Array, rcond: float, weights: Array | None = None
) -> tuple[Array, Array]:
    """The solution of `a @ x = weights * b`, and the singular values of `a`.

    The factors are applied in turn. Multiplying `b` by a pseudo-inverse would not be backward
    stable: the fitted curve would be off by `eps` times the condition number times the size of `b`.
    """
    u, s, vh = svd(a, full_matrices=False)
    projected = adjoint(u if weights is None else u * weights.conj()) @ b
    return nan_unless_finite((adjoint(vh) * _inverted(s, rcond)) @ projected), s


def nan_unless_finite(x: Array) -> Array:
    """As from LAPACK, a solution along the first axis is all NaN if its data had an infinity."""
    return where(isfinite(x).all(0), x, np.nan)


def shortened(a: Array, b: Array) -> tuple[Array, Array]:
    """A least-squares problem with the same solutions and singular values: a square one, if `a` is
    tall."""
    if can_project(a._spec, b._spec, a._program.policy):
        r, right = operations.apply(projection, [a._get(), b._get()])
        return Array(r), Array(right)
    return a, b


def _long_pinv(x: Array, rtol: Any) -> Array:
    """It takes the place of the reflections that make up Q."""
    tall = len(x) > x.shape[1]
    tree = TallQR(x if tall else x.T, with_q=True)
    u, s, vh = svd(tree.r)
    if rtol is _NUMPYS_RTOL:
        # That is about the size of the tree's own rounding, so a zero could land on either side.
        # Each column is rounded relatively, so scaling them tells a zero from a small value.
        sizes = abs(tree.r).max(0)
        s = s * _significant(svdvals(tree.r / where(sizes > 0, sizes, 1)), _ROUNDING)
    inverse = tree.q_times((u * _inverted(s, rtol)) @ vh).conj()
    return Array(inverse.T._get()) if tall else inverse


def _significant(s: Array, rtol: Any) -> Array:
    return s > as_array(rtol)[..., None] * s[..., :1]


def _inverted(s: Array, rtol: Any) -> Array:
    return where(_significant(s, rtol), 1 / s, 0)


def _each_column(a: Array, b: Array) -> Array:
    """Many right-hand sides for one matrix: they are the batch."""
    dtype = np.result_type(inexact(as_array(a)), inexact(b))

    def solved(matrix: np.ndarray, rows: np.ndarray) -> np.ndarray:
        return np.linalg.solve(matrix, rows.mT).mT

    return apply_gufunc(
        solved, "(n,n),(n)->(n)", a, b, axes=[(0, 1), -2, -2], output_dtypes=dtype, is_ours=True
    )


publish(globals(), but=["cut_off", "least_squares", "nan_unless_finite", "shortened"])
