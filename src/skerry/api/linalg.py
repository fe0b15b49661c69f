"""Linear algebra. Each matrix is factorised whole on one worker, and a batch of them is split."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.linalg import LinAlgError

from skerry.api.array import Array
from skerry.api.calls import exports, operation, value_of
from skerry.api.manipulation import matrix_transpose
from skerry.api.products import matmul, tensordot, vecdot
from skerry.driver import operations
from skerry.kernels.base import Wanted
from skerry.kernels.blockwise import WithOptions
from skerry.rules import signatures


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
    n = _side(x)
    return _each(np.linalg.cholesky, [x], [(n, n)], upper=upper)[0]


@operation
def det(x: Array, /) -> Array:
    _side(x)
    return _each(np.linalg.det, [x], [()])[0]


@operation
def slogdet(x: Array, /) -> SlogdetResult:
    _side(x)
    return SlogdetResult(*_each(np.linalg.slogdet, [x], [(), ()]))


@operation
def eigh(x: Array, /) -> EighResult:
    n = _side(x)
    return EighResult(*_each(np.linalg.eigh, [x], [(n,), (n, n)]))


@operation
def eigvalsh(x: Array, /) -> Array:
    return _each(np.linalg.eigvalsh, [x], [(_side(x),)])[0]


@operation
def inv(x: Array, /) -> Array:
    n = _side(x)
    return _each(np.linalg.inv, [x], [(n, n)])[0]


@operation
def solve(x1: Array, x2: Array, /) -> Array:
    n, b = _side(x1), Array(value_of(x2))
    columns = b[:, None] if b.ndim == 1 else b
    if _sides(columns)[0] != n:
        raise ValueError(f"solve: a matrix of side {n} does not match shape {b.shape}")
    (found,) = _each(np.linalg.solve, [x1, columns], [columns.shape[-2:]])
    return found[..., 0] if b.ndim == 1 else found


@operation
def qr(x: Array, /, *, mode: str = "reduced") -> QRResult:
    if mode not in ("reduced", "complete"):
        raise ValueError(f"Unrecognized mode {mode!r}; use 'reduced' or 'complete'")
    m, n = _sides(x)
    k = m if mode == "complete" else min(m, n)
    return QRResult(*_each(np.linalg.qr, [x], [(m, k), (k, n)], mode=mode))


@operation
def svd(x: Array, /, full_matrices: bool = True) -> SVDResult:
    m, n = _sides(x)
    k = min(m, n)
    shapes = [(m, m), (k,), (n, n)] if full_matrices else [(m, k), (k,), (k, n)]
    return SVDResult(*_each(np.linalg.svd, [x], shapes, full_matrices=full_matrices))


@operation
def svdvals(x: Array, /) -> Array:
    return _each(np.linalg.svdvals, [x], [(min(_sides(x)),)])[0]


def _sides(x: Array) -> tuple[int, int]:
    shape = x.shape if isinstance(x, Array) else np.shape(x)
    if len(shape) < 2:
        raise LinAlgError(
            f"{len(shape)}-dimensional array given. Array must be at least two-dimensional"
        )
    return shape[-2], shape[-1]


def _side(x: Array) -> int:
    m, n = _sides(x)
    if m != n:
        raise LinAlgError(f"Last 2 dimensions of the array must be square; got {m} by {n}")
    return n


def _each(
    function: Callable[..., Any],
    matrices: Sequence[Array],
    shapes: Sequence[tuple[int, ...]],
    **options: Any,
) -> list[Array]:
    """Apply a NumPy function to each matrix of a batch. `shapes` are its results' for one."""
    values, kernel = [value_of(x) for x in matrices], WithOptions(function, tuple(options.items()))
    sample = kernel(*(np.ones((1, 1), x.dtype) for x in values))
    samples = sample if isinstance(sample, tuple) else (sample,)
    results = tuple(Wanted(shape, x.dtype) for shape, x in zip(shapes, samples, strict=True))
    params = function.__name__, kernel, (2,) * len(values), results
    return [Array(x) for x in operations.apply(signatures.batched, values, *params)]


__all__ = [*exports(globals()), "LinAlgError", "matmul", "matrix_transpose", "tensordot", "vecdot"]
