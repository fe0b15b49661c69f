"""One level from each column of an array that is still in its files.

To index it would need every level of a column at once, and each may be in another chunk. So the
level is found by a reduction, which takes chunks as they come: the sum of its bits and of zeros.
That takes twice as long as indexing if the array is in memory already.
"""

from collections.abc import Sequence
from typing import Any, cast

import numpy as np

from skerry.api.array import Array, as_array
from skerry.driver.program.graph import Value


def is_streamed(x: Value) -> bool:
    is_large = x.spec.shard_bytes > x.program.policy.floor
    return bool(x.deferred) and is_large and x.dtype.itemsize <= 8


def level_of(x: Array, levels: Any, axis: int) -> Array:
    """`take_along_axis`, for `levels` that are in bounds and of length 1 along the axis."""
    count, bits = x.shape[axis], np.dtype(f"i{x.itemsize}")
    own = np.arange(count).reshape(-1, *[1] * (x.ndim - axis - 1))
    levels = as_array(levels).astype(np.intp, copy=False)
    kept: Any = np.where(own == np.where(levels < 0, levels + count, levels), x.view(bits), 0)
    return kept.sum(axis, bits, keepdims=True).view(x.dtype)


def by_levels(x: Value, dims: tuple[int, ...], indices: Sequence[Any], place: int) -> Array | None:
    """What these checked indices take, if all but one just count along their own dimensions."""
    if len(dims) < 2 or not is_streamed(x):
        return None
    shape = np.broadcast_shapes(*(index.shape for index in indices))
    for k, axis in enumerate(dims):
        others, counters = dims[:k] + dims[k + 1 :], [*indices[:k], *indices[k + 1 :]]
        if shape != tuple(x.shape[d] for d in others):
            continue
        if all(_counts(index, d, shape) for d, index in enumerate(counters)):
            levels = Array(indices[k]) if isinstance(indices[k], Value) else indices[k]
            lengths = dict(zip(others[::-1], levels.shape[::-1]))
            levels = levels.reshape([lengths.get(d, 1) for d in range(len(x.shape))])
            found: Any = level_of(Array(x), levels, axis).squeeze(axis)
            places = [d - (d > axis) for d in others], range(place, place + len(shape))
            return cast(Array, np.moveaxis(found, *places))
    return None


def _counts(index: Any, dim: int, shape: tuple[int, ...]) -> bool:
    own = np.arange(shape[dim]).reshape(-1, *[1] * (len(shape) - dim - 1))
    is_alike = isinstance(index, np.ndarray) and index.shape[index.ndim - own.ndim :] == own.shape
    return is_alike and index.size == own.size and bool((index == own).all())
