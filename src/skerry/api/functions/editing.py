"""NumPy's shorthands for picking, replacing and adding elements, and `x.flat`."""

import functools
import math
import operator
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.api.array import Array, as_array, refuse_overflow
from skerry.api.calls import operation, publish
from skerry.api.functions.comparing import select
from skerry.api.functions.creation import arange, asarray, eye, full, zeros_like
from skerry.api.functions.elementwise import unless, where
from skerry.api.functions.manipulation import broadcast_to, concat, moveaxis, stretch, with_ndim
from skerry.api.functions.taking import along, check_mode, take, unravel_index
from skerry.driver.data import transfers


@operation
def choose(a: Array, /, choices: Sequence[Any], *, mode: str = "raise") -> Array:
    check_mode(mode)
    options = list(choices)
    index = _within(as_array(a), len(options), mode)
    chosen = select([index == k for k in range(len(options))], options, options[0])
    return chosen if chosen.ndim else chosen[()]


@operation
def piecewise(x: Array, /, condlist: Any, funclist: Sequence[Any], *args: Any, **kw: Any) -> Array:
    """As in NumPy, each function is given the elements that its condition picks."""
    x = as_array(x)
    several = isinstance(condlist, (list, tuple)) and (not x.ndim or np.ndim(condlist[0]))
    masks = [as_array(mask).astype(bool) for mask in (condlist if several else [condlist])]
    if len(funclist) == len(masks) + 1:
        masks.append(~functools.reduce(operator.or_, masks))
    if len(funclist) != len(masks):
        raise ValueError("there must be a function for each condition, and at most one more")
    result = zeros_like(x)
    for mask, piece in zip(masks, funclist, strict=True):
        if not callable(piece):
            result[mask] = piece
        elif (chosen := x[mask]).size:
            result[mask] = piece(chosen, *args, **kw)
    return result


@operation
def resize(a: Array, /, new_shape: Any) -> Array:
    a, shape = as_array(a), tuple(np.atleast_1d(new_shape).tolist())
    if min(shape, default=0) < 0:
        raise ValueError("all elements of `new_shape` must be non-negative")
    if a.size < 2:
        return full(shape, a.reshape(()) if a.size else 0, a.dtype)
    return _cycled(a.reshape(-1), math.prod(shape)).reshape(shape, copy=True)


@operation
def putmask(a: Array, /, mask: Any, values: Any) -> None:
    values = asarray(values, a.dtype)
    if values.size not in (1, a.size):
        values = take(values, arange(a.size) % values.size)
    shape = () if values.size == 1 else a.shape
    a[...] = where(as_array(mask).reshape(a.shape), values.reshape(shape), a)


@operation
def place(arr: Array, /, mask: Any, vals: Any) -> None:
    chosen = as_array(mask).astype(bool, copy=False).reshape(arr.shape)
    values = asarray(vals, arr.dtype).reshape(-1)
    if values.size == 1:
        arr[chosen] = values[0]
    elif count := int(transfers.read_size(chosen.sum()._get(), arr.size)):
        if not values.size:
            raise ValueError("Cannot insert from an empty array!")
        arr[chosen] = _cycled(values, count)


@operation
def put(a: Array, /, ind: Any, v: Any, mode: str = "raise") -> None:
    index, values = as_array(ind).reshape(-1), asarray(v, a.dtype).reshape(-1)
    check_mode(mode)
    if not index.size or not values.size:
        return
    if not a.size:
        raise IndexError("cannot replace elements of an empty array")
    if mode == "raise":
        wrong = (index < -a.size) | (index >= a.size)
        index = unless(index, wrong, IndexError, f"an index is out of bounds for size {a.size}")
    target = a if a.ndim else a[None]
    flat = _within(index, a.size, "clip" if mode == "clip" else "wrap")
    target[unravel_index(flat, target.shape)] = _cycled(values, index.size)


@operation
def fill_diagonal(a: Array, /, val: Any) -> None:
    if a.ndim != 2 or np.shape(val) not in ((), (a.shape[1],)):
        raise ValueError("on a mesh, fill_diagonal needs a matrix, and one value or one a column")
    a[...] = where(eye(len(a), a.shape[1], dtype=bool), asarray(val, a.dtype), a)


@operation
def insert(arr: Array, /, obj: Any, values: Any, axis: int | None = None) -> Array:
    """The places are read on the driver, and should be few."""
    x, axis = along(arr, axis)
    length, new = x.shape[axis], asarray(values, x.dtype)
    places = np.arange(*obj.indices(length)) if isinstance(obj, slice) else np.asarray(obj)
    if places.dtype.kind not in "iu" or places.ndim > 1 or (abs(places) > length).any():
        raise IndexError(f"the places must be integers from {-length} to {length}")
    new = with_ndim(new, x.ndim)
    new = new if places.ndim else moveaxis(new, 0, axis)
    places = places + length * (places < 0)
    places = np.broadcast_to(places, new.shape[axis]) if places.size == 1 else places
    new = broadcast_to(new, (*x.shape[:axis], len(places), *x.shape[axis + 1 :]))
    parts, start = [], 0
    for k in np.argsort(places, stable=True).tolist():
        parts += [stretch(x, axis, start, int(places[k])), stretch(new, axis, k, k + 1)]
        start = int(places[k])
    return concat([*parts, stretch(x, axis, start, None)], axis=axis)


def _cycled(values: Array, count: int) -> Array:
    if values.size == 1 or values.size >= count:
        return values[:count]
    return take(values, arange(count) % values.size)


def _within(index: Array, length: int, mode: str = "raise") -> Array:
    if index.dtype.kind not in "biu":
        raise TypeError(f"indices must be integers; got {index.dtype}")
    index = index.astype(np.intp, copy=False)
    if mode in ("wrap", "clip"):
        return index % length if mode == "wrap" else index.clip(0, length - 1)
    wrong = (index < 0) | (index >= length)
    return unless(index, wrong, ValueError, f"an index is out of bounds for length {length}")


class Flat:
    def __init__(self, base: Array) -> None:
        self.base = base

    def __len__(self) -> int:
        return self.base.size

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray:
        return np.array(self.base, dtype, copy=copy).reshape(-1)

    def __eq__(self, other: object) -> Any:
        return self.base.reshape(-1) == other

    def __ne__(self, other: object) -> Any:
        return self.base.reshape(-1) != other

    def __iter__(self) -> Any:
        read_from = None
        for position in range(len(self)):
            if read_from is None or read_from is not self.base._value:  # it has been written to
                elements, read_from = np.asarray(self), self.base._value
            yield elements[position]

    def __getitem__(self, key: Any) -> Array:
        if isinstance(key, (bool, np.bool_)):  # NumPy has deprecated one, and refuses the other
            raise IndexError("a single boolean cannot index `flat`; use an integer or a mask")
        if isinstance(key, (int, np.integer)):
            return self.base[np.unravel_index(range(len(self))[key], self.base.shape)]
        return self.base.reshape(-1)[key].copy()

    def __setitem__(self, key: Any, values: Any) -> None:
        if isinstance(key, (int, np.integer)):
            refuse_overflow(values, self.base.dtype)
        if key is Ellipsis or isinstance(key, slice):
            ends = (slice(None) if key is Ellipsis else key).indices(len(self))
            places = arange(*ends, device=self.base.mesh)
        else:
            places = asarray(key, device=self.base.mesh)
        if places.dtype == bool and places.shape != (len(self),):
            raise IndexError(f"a mask of shape {places.shape} cannot index {len(self)} elements")
        put(self.base, places.nonzero()[0] if places.dtype == bool else places, values)


publish(globals(), but=["Flat"])
