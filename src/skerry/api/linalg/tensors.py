"""Products and diagonals. Unlike their namesakes outside `linalg`, these use the last axes."""

import functools
import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, operation_with, publish
from skerry.api.functions import products
from skerry.api.functions.creation import eye
from skerry.api.functions.manipulation import broadcast_to, matrix_transpose
from skerry.api.functions.products import cross, matmul, tensordot, vecdot
from skerry.api.linalg.matrices import side
from skerry.api.linalg.solving import inv


def diagonal(x: Array, /, *, offset: int = 0) -> Array:
    return products.diagonal(x, offset, -2, -1)


def trace(x: Array, /, *, offset: int = 0, dtype: DTypeLike | None = None) -> Array:
    return products.trace(x, offset, -2, -1, dtype)


def outer(x1: Array, x2: Array, /) -> Array:
    if np.ndim(x1) != 1 or np.ndim(x2) != 1:
        raise ValueError("Input arrays must be one-dimensional")
    return products.outer(x1, x2)


@operation
def multi_dot(arrays: Sequence[Array], /) -> Array:
    """In NumPy's order, which shows where integers wrap or dtypes are mixed."""
    if len(arrays) < 2:
        raise ValueError("Expecting at least two arrays.")
    first, *middle, last = factors = [as_array(x) for x in arrays]
    if middle and ({first.ndim, last.ndim} - {1, 2} or any(x.ndim != 2 for x in middle)):
        raise np.linalg.LinAlgError("only the first and last arrays may be other than matrices")
    if not middle:
        return products.dot(first, last)
    sizes = [math.prod(first.shape[:-1]), *map(len, factors[1:]), math.prod(last.shape[1:])]

    @functools.cache
    def cheapest(start: int, stop: int) -> tuple[int, int]:
        """The multiplications that these factors take, and where the last product splits them."""
        ends, splits = sizes[start] * sizes[stop], range(start + 1, stop)
        costs = (cheapest(start, k)[0] + cheapest(k, stop)[0] + ends * sizes[k] for k in splits)
        return min(zip(costs, splits), default=(0, 0))

    return _chained(factors, 0, len(factors), cheapest)


def _chained(factors: Sequence[Array], start: int, stop: int, cheapest: Any) -> Array:
    if stop - start == 1:
        return factors[start]
    split = cheapest(start, stop)[1]
    return _chained(factors, start, split, cheapest) @ _chained(factors, split, stop, cheapest)


@operation_with(order=lambda result, x, n: result._permuted if n else None)
def matrix_power(x: Array, n: int, /) -> Array:
    x, length, n = as_array(x), side(x), operator.index(n)
    if not n:
        return broadcast_to(eye(length, dtype=x.dtype), x.shape).copy()
    if n < 0:
        return matrix_power(inv(x), -n)
    if n == 1:
        return x
    half = matrix_power(x, n // 2)
    return half @ half @ x if n % 2 else half @ half


publish(globals(), also=["cross", "matmul", "matrix_transpose", "tensordot", "vecdot"])
