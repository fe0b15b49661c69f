"""Sorting. Each line is brought whole to one worker."""

from collections.abc import Callable

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api.array import Array
from skerry.api.calls import exports, operation, value_of
from skerry.api.manipulation import moveaxis
from skerry.driver import operations
from skerry.kernels import sorting
from skerry.kernels.base import Wanted
from skerry.rules import signatures


@operation
def sort(
    x: Array, /, axis: int | None = -1, *, descending: bool = False, stable: bool = True
) -> Array:
    x = Array(value_of(x))
    return _along(sorting.Sort(descending), x, axis, x.dtype)


@operation
def argsort(
    x: Array, /, axis: int | None = -1, *, descending: bool = False, stable: bool = True
) -> Array:
    return _along(sorting.Argsort(descending), Array(value_of(x)), axis, np.dtype(np.intp))


def _along(
    function: Callable[..., np.ndarray], x: Array, axis: int | None, dtype: np.dtype
) -> Array:
    x, axis = (x.reshape(-1), 0) if axis is None else (x, normalize_axis_index(axis, x.ndim))
    lines, result = moveaxis(x, axis, -1)._get(), Wanted((x.shape[axis],), dtype)
    (found,) = operations.apply(signatures.batched, [lines], "sort", function, (1,), (result,))
    value = moveaxis(Array(found), -1, axis)._get()
    value.permuted = x._get().permuted
    return Array(value)


__all__ = exports(globals())
