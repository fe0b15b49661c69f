"""Diagonals of matrices."""

import operator
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import DTypeLike

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.extras.padding import pad
from skerry.api.handle import View
from skerry.api.standard.creation import eye, index_along
from skerry.api.standard.elementwise import where
from skerry.api.standard.manipulation import moveaxis
from skerry.driver import operations
from skerry.driver.value import Value
from skerry.ops import products


@operation
def diagonal(x: Array, /, offset: int = 0, axis1: int = 0, axis2: int = 1) -> Array:
    """A read-only view, as in NumPy."""
    x, offset = as_array(x), operator.index(offset)
    if x.ndim < 2:
        raise ValueError("diag requires an array of at least two dimensions")
    axes = normalize_axis_tuple((axis1, axis2), x.ndim)

    def take(whole: Value) -> Value:
        corner = moveaxis(Array(whole), axes, (-2, -1))[..., max(-offset, 0) :, max(offset, 0) :]
        side = min(corner.shape[-2:])
        square = corner[..., :side, :side]
        indices = [index_along(square, d)._get() for d in (-2, -1)]
        return operations.apply(products.diagonal, [square._get(), *indices])[0]

    return x._view(
        View(("diagonal", offset, axes), take, None, lambda a: a.diagonal(offset, *axes))
    )


@operation
def trace(
    x: Array, /, offset: int = 0, axis1: int = 0, axis2: int = 1, dtype: DTypeLike | None = None
) -> Array:
    return diagonal(x, offset, axis1, axis2).sum(-1, dtype)


@operation
def diag(v: Array, /, k: int = 0) -> Array:
    v, k = as_array(v), operator.index(k)
    if v.ndim not in (1, 2):
        raise ValueError("Input must be 1- or 2-d.")
    if v.ndim == 2:
        return diagonal(v, k)
    columns = pad(v, (max(k, 0), max(-k, 0)))
    return where(eye(len(columns), k=k, dtype=bool), columns, np.zeros((), v.dtype))


@operation
def diagflat(v: Array, /, k: int = 0) -> Array:
    return diag(as_array(v).reshape(-1), k)


def identity(n: int, dtype: DTypeLike | None = None, **place: Any) -> Array:
    return eye(n, dtype=dtype, **place)


publish(globals())
