"""NumPy's shorthands for picking, replacing, adding and removing elements."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api.array import Array, as_array
from skerry.api.calls import exports, operation
from skerry.api.creation import arange, eye
from skerry.api.elementwise import unless, where
from skerry.api.extras.comparing import select
from skerry.api.extras.shaping import stretch
from skerry.api.lookups import isin
from skerry.api.manipulation import broadcast_to, concat, moveaxis
from skerry.api.sets import unique
from skerry.api.sorting import sort
from skerry.api.taking import take

_LONGEST_ON_DRIVER = 2**20


@operation
def unravel_index(indices: Any, /, shape: Sequence[int]) -> tuple[Array, ...]:
    flat = _within(as_array(indices), math.prod(shape))
    return tuple(flat // math.prod(shape[d + 1 :]) % n for d, n in enumerate(shape))


@operation
def ravel_multi_index(multi_index: Sequence[Any], /, dims: Sequence[int]) -> Array:
    flat = as_array(0)
    for index, n in zip(multi_index, dims, strict=True):
        flat = flat * n + _within(as_array(index), n)
    return flat


@operation
def choose(a: Array, /, choices: Sequence[Any], *, mode: str = "raise") -> Array:
    options = list(choices)
    index = _within(as_array(a), len(options), mode)
    return select([index == k for k in range(len(options))], options, options[0])


@operation
def extract(condition: Any, arr: Array, /) -> Array:
    return take(arr, as_array(condition).ravel().nonzero()[0])


@operation
def putmask(a: Array, /, mask: Any, values: Any) -> None:
    values = as_array(values).astype(a.dtype, copy=False)
    if values.size not in (1, a.size):
        values = take(values, arange(a.size) % values.size)
    shape = () if values.size == 1 else a.shape
    a[...] = where(as_array(mask).reshape(a.shape), values.reshape(shape), a)


@operation
def fill_diagonal(a: Array, /, val: Any) -> None:
    if a.ndim != 2 or np.shape(val) not in ((), (a.shape[1],)):
        raise ValueError("on a mesh, fill_diagonal needs a matrix, and one value or one a column")
    a[...] = where(
        eye(len(a), a.shape[1], dtype=bool), as_array(val).astype(a.dtype, copy=False), a
    )


@operation
def delete(arr: Array, /, obj: Any, axis: int | None = None) -> Array:
    x, axis = _along(arr, axis)
    if isinstance(obj, (int, np.integer)):
        gone = range(x.shape[axis])[obj]
        return concat([stretch(x, axis, 0, gone), stretch(x, axis, gone + 1, None)], axis=axis)
    if isinstance(obj, Array) or x.shape[axis] > _LONGEST_ON_DRIVER:
        keep = arange(x.shape[axis]) >= 0
        keep[obj] = False
        return take(x, keep.nonzero()[0], axis=axis)
    return take(x, np.delete(np.arange(x.shape[axis]), obj), axis=axis)


@operation
def insert(arr: Array, /, obj: Any, values: Any, axis: int | None = None) -> Array:
    """The places are read on the driver, and should be few."""
    x, axis = _along(arr, axis)
    length, new = x.shape[axis], as_array(values).astype(x.dtype, copy=False)
    places = np.arange(*obj.indices(length)) if isinstance(obj, slice) else np.asarray(obj)
    if places.dtype.kind not in "iu" or places.ndim > 1 or (abs(places) > length).any():
        raise IndexError(f"the places must be integers from {-length} to {length}")
    new = new[(*(None,) * (x.ndim - new.ndim), ...)]
    new = new if places.ndim else moveaxis(new, 0, axis)
    places = (
        np.broadcast_to(places + length * (places < 0), new.shape[axis])
        if places.size == 1
        else places + length * (places < 0)
    )
    new = broadcast_to(new, (*x.shape[:axis], len(places), *x.shape[axis + 1 :]))
    parts, start = [], 0
    for k in np.argsort(places, stable=True).tolist():
        parts += [stretch(x, axis, start, int(places[k])), stretch(new, axis, k, k + 1)]
        start = int(places[k])
    return concat([*parts, stretch(x, axis, start, None)], axis=axis)


@operation
def union1d(ar1: Any, ar2: Any, /) -> Any:
    return unique(concat([ar1, ar2], axis=None))


@operation
def intersect1d(ar1: Any, ar2: Any, /) -> Any:
    own = unique(ar1)
    return own[isin(own, ar2)].astype(np.result_type(own, as_array(ar2)), copy=False)


@operation
def setdiff1d(ar1: Any, ar2: Any, /) -> Any:
    own = unique(ar1)
    return own[~isin(own, ar2)]


@operation
def setxor1d(ar1: Any, ar2: Any, /) -> Any:
    return sort(concat([setdiff1d(ar1, ar2), setdiff1d(ar2, ar1)]))


def _along(arr: Any, axis: int | None) -> tuple[Array, int]:
    x = as_array(arr)
    return (x.reshape(-1), 0) if axis is None else (x, normalize_axis_index(axis, x.ndim))


def _within(index: Array, length: int, mode: str = "raise") -> Array:
    if index.dtype.kind not in "biu":
        raise TypeError(f"indices must be integers; got {index.dtype}")
    index = index.astype(np.intp, copy=False)
    if mode in ("wrap", "clip"):
        return index % length if mode == "wrap" else index.clip(0, length - 1)
    wrong = (index < 0) | (index >= length)
    return unless(index, wrong, ValueError, f"an index is out of bounds for length {length}")


__all__ = exports(globals())
