"""Products and diagonals. Unlike their namesakes outside `linalg`, these use the last axes."""

import itertools
import operator
from collections.abc import Sequence

import numpy as np
from numpy.typing import DTypeLike

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.extras import contracting, diagonals
from skerry.api.extras.contracting import cross
from skerry.api.linalg.matrices import side
from skerry.api.linalg.solving import inv
from skerry.api.standard.creation import eye
from skerry.api.standard.manipulation import broadcast_to, matrix_transpose
from skerry.api.standard.products import matmul, tensordot, vecdot


def diagonal(x: Array, /, *, offset: int = 0) -> Array:
    return diagonals.diagonal(x, offset, -2, -1)


def trace(x: Array, /, *, offset: int = 0, dtype: DTypeLike | None = None) -> Array:
    return diagonals.trace(x, offset, -2, -1, dtype)


def outer(x1: Array, x2: Array, /) -> Array:
    if np.ndim(x1) != 1 or np.ndim(x2) != 1:
        raise ValueError("Input arrays must be one-dimensional")
    return contracting.outer(x1, x2)


def multi_dot(arrays: Sequence[Array], /) -> Array:
    if len(arrays) < 2:
        raise ValueError("Expecting at least two arrays.")
    labels = [[k, k + 1] for k in range(len(arrays))]
    labels[0], labels[-1] = labels[0][-np.ndim(arrays[0]) :], labels[-1][: np.ndim(arrays[-1])]
    return contracting.einsum(*itertools.chain(*zip(arrays, labels, strict=True)))


@operation
def matrix_power(x: Array, n: int, /) -> Array:
    x, length, n = as_array(x), side(x), operator.index(n)
    if not n:
        return (
            broadcast_to(eye(length, dtype=x.dtype), x.shape).copy()._as_permuted(x._get().permuted)
        )
    if n < 0:
        return matrix_power(inv(x), -n)
    if n == 1:
        return x
    half = matrix_power(x, n // 2)
    return half @ half @ x if n % 2 else half @ half


publish(globals(), also=["cross", "matmul", "matrix_transpose", "tensordot", "vecdot"])
