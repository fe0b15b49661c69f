"""Weighted means, ranges and correlations."""

from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from skerry.api import chunks, memory_order
from skerry.api.arguments import Axis, DType
from skerry.api.array import Array, as_array
from skerry.api.calls import operation, operation_with, publish
from skerry.api.functions.elementwise import clip, sqrt, unless
from skerry.api.functions.manipulation import atleast_2d, broadcast_to, concat
from skerry.api.functions.products import diagonal
from skerry.driver import operations
from skerry.ops.products import centred_product


@operation
def average(
    x: Array,
    /,
    axis: Axis = None,
    weights: Any = None,
    returned: bool = False,
    *,
    keepdims: bool = False,
) -> Array | Any:
    x = as_array(x)
    if weights is None:
        mean = x.mean(axis, keepdims=keepdims)
        scale = as_array(mean.dtype.type(x.size / max(mean.size, 1))) if returned else mean
    else:
        weights = aligned_weights(as_array(weights), x, axis)
        dtype = np.result_type(x.dtype, weights.dtype, *["f8"] * (x.dtype.kind in "biu"))
        scale = weights.sum(axis, dtype, keepdims=keepdims)
        scale = unless(scale, scale == 0, ZeroDivisionError, "Weights sum to zero")
        terms = x.astype(dtype, copy=False) * weights.astype(dtype, copy=False)
        mean = terms.sum(axis, keepdims=keepdims) / scale
    return (mean, broadcast_to(scale, mean.shape).copy()) if returned else mean


@operation
def ptp(x: Array, /, axis: Axis = None, *, keepdims: bool = False) -> Array:
    x = as_array(x)
    return x.max(axis, keepdims=keepdims) - x.min(axis, keepdims=keepdims)


@operation_with(order=memory_order.c_order)
def cov(
    m: Array,
    /,
    y: Array | None = None,
    rowvar: bool = True,
    bias: bool = False,
    ddof: int | None = None,
    fweights: Any = None,
    aweights: Any = None,
    *,
    dtype: DType = None,
) -> Array:
    given = [as_array(x) for x in (m, y) if x is not None]
    if max(x.ndim for x in given) > 2:
        raise ValueError("cov needs arrays of at most 2 dimensions")
    dtype = np.result_type(*(x.dtype for x in given), np.float64) if dtype is None else dtype
    rows = [x.T if not rowvar and x.ndim == 2 else atleast_2d(x) for x in given]
    count = rows[0].shape[1]
    ddof = int(not bias) if ddof is None else ddof
    if fweights is not None:
        counts = as_array(fweights).astype(float)
        fweights = unless(counts, counts % 1 != 0, TypeError, "fweights must be integer")
    weights: Any = None
    for factor in (as_array(w).astype(float) for w in (fweights, aweights) if w is not None):
        if factor.shape != (count,):
            raise RuntimeError("incompatible numbers of samples and weights")
        factor = unless(factor, factor < 0, ValueError, "weights cannot be negative")
        weights = factor if weights is None else weights * factor
    products = _centred_products(rows, weights, np.dtype(dtype))
    if any(any(chunks.labels_of(x)) for x in rows):
        variables = tuple(n for x in rows for n in x.chunks[0])
        products = chunks.set_labels(Array(products._get()), (variables, variables))
    if weights is None:
        return (products / float(max(count - ddof, 0))).squeeze()
    total = weights.sum()
    freedom = total - ddof * (1 if aweights is None else (weights * aweights).sum() / total)
    return (products / clip(freedom, 0)).squeeze()


@operation_with(order=memory_order.c_order)
def corrcoef(
    x: Array, /, y: Array | None = None, rowvar: bool = True, *, dtype: DType = None
) -> Array:
    matrix = cov(x, y, rowvar, dtype=dtype)
    if not matrix.ndim:
        return matrix / matrix
    spread = sqrt(diagonal(matrix).real)
    matrix = matrix / spread[:, None] / spread
    if matrix.dtype.kind == "c":
        return clip(matrix.real, -1, 1) + 1j * clip(matrix.imag, -1, 1)
    return clip(matrix, -1, 1)


def _centred_products(rows: list[Array], weights: Any, dtype: np.dtype) -> Array:
    """Two sets of variables are multiplied pair by pair, unless the result costs more to join."""
    if len({x.shape[1] for x in rows}) > 1:
        raise ValueError(f"the numbers of samples differ: {[x.shape[1] for x in rows]}")
    if len(rows) > 1 and 4 * sum(map(len, rows)) > rows[0].shape[1]:
        rows = [concat([x.astype(dtype, copy=False) for x in rows])]
    means = [average(x.astype(dtype, copy=False), 1, weights) for x in rows]

    def products(i: int, j: int) -> Array:
        given = rows[i], rows[j], means[i], means[j], weights
        operands = [x._get() for x in given if x is not None]
        (product,) = operations.apply(centred_product, operands)
        return Array(operations.cast(operations.resolve(product), means[i].dtype))

    if len(rows) == 1:
        return products(0, 0)
    across = products(0, 1)
    halves = [products(0, 0), across], [across.conj().T, products(1, 1)]
    return concat([concat(half, axis=1) for half in halves])


def aligned_weights(weights: Array, x: Array, axis: Axis) -> Array:
    """Weights that are given only for the reduced axes, made ready to broadcast."""
    if weights.shape == x.shape:
        return weights
    if axis is None:
        raise TypeError("Axis must be specified when shapes of a and weights differ.")
    axes = normalize_axis_tuple(axis, x.ndim)
    if weights.shape != tuple(x.shape[d] for d in axes):
        raise ValueError(
            "Shape of weights must be consistent with shape of a along specified axis."
        )
    ordered = weights.transpose(tuple(np.argsort(axes).tolist()))
    return ordered[tuple(slice(None) if d in axes else None for d in range(x.ndim))]


publish(globals(), but=["aligned_weights"])
