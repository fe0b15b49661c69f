"""Factorisations."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Literal, NamedTuple, overload

import numpy as np

from skerry.api.array import Array, as_array, by_rule
from skerry.api.calls import operation, publish
from skerry.api.functions.creation import eye, triu
from skerry.api.functions.manipulation import stack
from skerry.api.linalg import large
from skerry.api.linalg.matrices import adjoint, each, inexact, side, sides, waited_for
from skerry.driver import operations
from skerry.errors import PlanError
from skerry.ops import tall
from skerry.ops.blockwise import WithOptions, lines


class EigResult(NamedTuple):
    eigenvalues: Array
    eigenvectors: Array


class EighResult(NamedTuple):
    eigenvalues: Array
    eigenvectors: Array


class QRResult(NamedTuple):
    Q: Array
    R: Array


class SlogdetResult(NamedTuple):
    sign: Array
    logabsdet: Array


class SVDResult(NamedTuple):
    U: Array
    S: Array
    Vh: Array


@operation
def cholesky(x: Array, /, *, upper: bool = False) -> Array:
    """It waits, so that the call itself raises if a matrix is not positive definite."""
    n, x = side(x), as_array(x)
    if large.is_shared(x):
        return large.cholesky(x, upper)
    is_large = x.ndim > 2 and x.nbytes > x._program.policy.large  # and so should not be stored
    (factor,) = each(np.linalg.cholesky, [x], [(n, n)], is_tried=is_large, upper=upper)
    return factor if is_large else waited_for(factor)


@operation
def det(x: Array, /) -> Array:
    side(x)
    if large.is_shared(x):
        return large.det(as_array(x))
    return each(np.linalg.det, [x], [()])[0]


@operation
def slogdet(x: Array, /) -> SlogdetResult:
    side(x)
    if large.is_shared(x):
        return SlogdetResult(*large.slogdet(as_array(x)))
    return SlogdetResult(*each(np.linalg.slogdet, [x], [(), ()]))


@operation
def eigh(x: Array, /, UPLO: str = "L") -> EighResult:
    n = side(x)
    if large.is_shared(x):
        return EighResult(*large.eigh(as_array(x), UPLO, with_vectors=True))
    return EighResult(*each(np.linalg.eigh, [x], [(n,), (n, n)], UPLO=UPLO))


@operation
def eigvalsh(x: Array, /, UPLO: str = "L") -> Array:
    n = side(x)
    if large.is_shared(x):
        return large.eigh(as_array(x), UPLO, with_vectors=False)[0]
    return each(np.linalg.eigvalsh, [x], [(n,)], UPLO=UPLO)[0]


@operation
def eig(x: Array, /) -> EigResult:
    """The results are always complex, because a dtype cannot wait for the data."""
    n, x = side(x), inexact(as_array(x))
    return EigResult(*each(np.linalg.eig, [x], [(n,), (n, n)], np.result_type(x.dtype, 1j)))


@operation
def eigvals(x: Array, /) -> Array:
    """The result is always complex, because a dtype cannot wait for the data."""
    n, x = side(x), inexact(as_array(x))
    return each(np.linalg.eigvals, [x], [(n,)], np.result_type(x.dtype, 1j))[0]


@overload
def qr(x: Array, /, mode: Literal["r"]) -> Array: ...
@overload
def qr(x: Array, /, mode: Literal["reduced", "complete"] = "reduced") -> QRResult: ...
@operation
def qr(x: Array, /, mode: str = "reduced") -> Any:
    if mode not in ("reduced", "complete", "r"):
        raise ValueError(f"Unrecognized mode {mode!r}; use 'reduced', 'complete' or 'r'")
    x, (m, n) = as_array(x), sides(x)
    k = m if mode == "complete" else min(m, n)
    if is_long(x) and k <= n:
        factors = _one_by_one(lambda matrix: _long_qr(matrix, mode != "r" or m < n), inexact(x))
    elif large.is_shared(x, is_full=k > n):
        with _or_thinner("mode='reduced'", k > n):
            factors = large.qr(x, k, with_q=mode != "r")
    else:
        factors = each(np.linalg.qr, [x], [(k, n)] if mode == "r" else [(m, k), (k, n)], mode=mode)
    return factors[-1] if mode == "r" else QRResult(*factors)


@overload
def svd(x: Array, /, full_matrices: bool = True, compute_uv: Literal[True] = True) -> SVDResult: ...
@overload
def svd(x: Array, /, full_matrices: bool = True, *, compute_uv: Literal[False]) -> Array: ...
@operation
def svd(x: Array, /, full_matrices: bool = True, compute_uv: bool = True) -> Any:
    if not compute_uv:
        return svdvals(x)
    x, (m, n) = as_array(x), sides(x)
    if is_long(x) and not full_matrices:
        return SVDResult(*_one_by_one(_long_svd, inexact(x)))
    if large.is_shared(x, full_matrices):
        with _or_thinner("full_matrices=False", full_matrices and m != n):
            return SVDResult(*large.svd(x, full_matrices))
    k = min(m, n)
    shapes = [(m, m), (k,), (n, n)] if full_matrices else [(m, k), (k,), (k, n)]
    return SVDResult(*each(np.linalg.svd, [x], shapes, full_matrices=full_matrices))


@operation
def svdvals(x: Array, /) -> Array:
    x, (m, n) = as_array(x), sides(x)
    if not is_long(x):
        if large.is_shared(x):
            return large.svdvals(x)
        return each(np.linalg.svdvals, [x], [(min(m, n),)])[0]
    x = inexact(x if m > n else x.mT)
    (short,) = _one_by_one(lambda matrix: [TallQR(matrix, with_q=False).r], x)
    return svdvals(short).astype(np.finfo(x.dtype).dtype, copy=False)


def is_long(x: Array) -> bool:
    return tall.is_long(x._spec, x._program.policy)


class TallQR:
    """`r` is known at once, on every worker, in double precision. Q is kept as reflections, to be
    applied just once."""

    def __init__(self, x: Array, *, with_q: bool) -> None:
        r, *self._reflections = operations.apply(tall.tall_qr, [x._get()], with_q)
        self.r = Array(r)

    def q_times(self, x: Array) -> Array:
        """Q @ x for a square `x`. The result takes the place of the reflections."""
        operands, self._reflections = [x._get(), *self._reflections], []
        return Array(operations.apply(tall.q_times, operands)[0])


@contextlib.contextmanager
def _or_thinner(option: str, would_help: bool) -> Iterator[None]:
    try:
        yield
    except PlanError as error:
        if not would_help:
            raise
        raise PlanError(
            f"one factor would be a square of the longer side. For a thin one, pass "
            f"{option}. {error}"
        ) from None


def _one_by_one(function: Callable[[Array], Sequence[Array]], x: Array) -> Sequence[Array]:
    if x.ndim == 2:
        return function(x)
    return [stack(factors) for factors in zip(*(_one_by_one(function, matrix) for matrix in x))]


def _long_qr(x: Array, with_q: bool) -> list[Array]:
    m, n = x.shape
    if m < n:
        square = qr(x[:, :m].astype(np.promote_types(x.dtype, np.float64), copy=False)).Q
        if square.dtype == x.dtype:
            return [square, triu(adjoint(square) @ x)]
        # Each block is rounded as it is made, so that no shard is ever held in double precision.
        params = "qr", WithOptions(_rotated, (), separable=False), (0,), 0, m, x.dtype
        rows = by_rule(lines, [adjoint(square).reshape(-1, 1), x], *params)
        rows[:, :m] = triu(rows[:, :m])
        return [square.astype(x.dtype), rows]
    tree = TallQR(x, with_q=with_q)
    q = [tree.q_times(eye(n, dtype=x.dtype))] if with_q else []
    return [*q, tree.r.astype(x.dtype, copy=False)]


def _rotated(matrix: np.ndarray, columns: np.ndarray) -> np.ndarray:
    return matrix.reshape(len(columns), -1) @ columns


def _long_svd(x: Array) -> list[Array]:
    if x.shape[0] < x.shape[1]:
        u, s, vh = _long_svd(x.T)
        return [vh.T, s, u.T]
    tree = TallQR(x, with_q=True)
    u, s, vh = svd(tree.r)
    s, vh = s.astype(np.finfo(x.dtype).dtype, copy=False), vh.astype(x.dtype, copy=False)
    return [tree.q_times(u), s, vh]


publish(globals(), but=["TallQR", "is_long"])
