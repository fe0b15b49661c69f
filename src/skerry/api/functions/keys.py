"""Basic keys, of integers and slices, and values made ready to be assigned through a key."""

import operator
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import value_of
from skerry.api.handle import View
from skerry.api.wrappers import unmasked
from skerry.driver import operations
from skerry.driver.program.graph import Value
from skerry.ops import views

_PLAIN = frozenset({int, type(None), type(Ellipsis)})


class Selection(NamedTuple):
    """A basic index: a range of each dimension, and then which dimensions stay or are new."""

    ranges: tuple[range, ...]
    kept: tuple[int | None, ...]

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(1 if d is None else len(self.ranges[d]) for d in self.kept)

    def take(self, x: Value) -> Value:
        if self.ranges != tuple(map(range, x.shape)):
            unread = x.deferred and x.deferred.selected(self.ranges)
            x = unread or operations.rearrange(views.slicing, [x], self.ranges)
        return rearranged(x, self.kept)

    def put(self, whole: Value, part: Value) -> Value:
        """`part` has as many dimensions as the selection, and broadcasts to it."""
        part = put_back(part, self.kept, len(self.ranges))
        return operations.apply(views.assignment, [part, whole], self.ranges)[0]

    def mimic(self, array: np.ndarray) -> np.ndarray:
        ends = (
            slice(r.start, r.stop if r.stop >= 0 else None, r.step) if r else slice(0)
            for r in self.ranges
        )
        return array[(*ends, ...)].reshape(self.shape)

    @lru_cache(maxsize=4096)  # noqa: B019  A selection is a small value, and holds nothing alive.
    def view(self) -> View:
        return View(self, self.take, self.put, self.mimic, arranges=self)


def select(key: Any, shape: tuple[int, ...]) -> Selection:
    """Loops repeat their keys, so one of Python's own integers and slices is parsed only once."""
    plain: list[Any] = []
    for item in key if isinstance(key, tuple) else (key,):
        if type(item) is slice:  # before Python 3.12, a slice cannot be hashed
            item = item.start, item.stop, item.step
            if not _PLAIN.issuperset(map(type, item)):
                return _select(key, shape)
        elif type(item) not in _PLAIN:
            return _select(key, shape)
        plain.append(item)
    return _select_plain(tuple(plain), shape)


@lru_cache(maxsize=4096)
def _select_plain(items: tuple[Any, ...], shape: tuple[int, ...]) -> Selection:
    return _select(tuple(slice(*x) if type(x) is tuple else x for x in items), shape)


def _select(key: Any, shape: tuple[int, ...]) -> Selection:
    items = list(key) if isinstance(key, tuple) else [key]
    used = sum(item is not None and item is not Ellipsis for item in items)
    dots = [place for place, item in enumerate(items) if item is Ellipsis]
    if len(dots) > 1:
        raise IndexError("an index can only have a single ellipsis ('...')")
    if used > len(shape):
        raise IndexError(
            f"too many indices: the array is {len(shape)}-dimensional, but {used} were indexed"
        )
    place = dots[0] if dots else len(items)
    items[place : place + 1] = [slice(None)] * (len(shape) - used)
    ranges: list[range] = []
    kept: list[int | None] = []
    for item in items:
        if item is None:
            kept.append(None)
        elif isinstance(item, slice):
            kept.append(len(ranges))
            ranges.append(range(shape[len(ranges)])[item])
        else:
            index = _position(item, len(ranges), shape[len(ranges)])
            ranges.append(range(index, index + 1))
    return Selection(tuple(ranges), tuple(kept))


def fitted(new: Any, x: Array, shape: tuple[int, ...], dtype: np.dtype | None = None) -> Value:
    """`new` as NumPy would assign it to a part of `x` of `shape`: cast, and ready to broadcast."""
    dtype = x.dtype if dtype is None else dtype
    if isinstance(new, np.generic):
        np.empty(1, dtype)[:] = new  # for NumPy's error, if it is out of range
    if not isinstance(new := unmasked(new), Array):
        new = np.asarray(new, dtype)
    value = value_of(new)
    if value.shape == shape:
        return operations.cast(value, dtype)
    given = (1,) * (len(shape) - len(value.shape)) + value.shape
    padded = (1,) * (len(given) - len(shape)) + shape
    if any(size not in (1, wanted) for size, wanted in zip(given, padded, strict=True)):
        raise ValueError(
            f"could not broadcast input array from shape {value.shape} into shape {shape}"
        )
    ndim = len(value.shape)
    kept = tuple(d if d >= 0 else None for d in range(ndim - len(shape), ndim))
    return rearranged(operations.cast(value, dtype), kept)


def rearranged(x: Value, kept: tuple[int | None, ...]) -> Value:
    if kept == tuple(range(len(x.shape))):
        return x
    unread = x.deferred and x.deferred.arranged(kept)
    return unread or operations.apply(views.rearrange, [x], kept)[0]


def put_back(x: Value, dims: tuple[int | None, ...], ndim: int) -> Value:
    """`x`, whose dimensions are these `dims` of an array, with a 1 for each of the others."""
    return rearranged(x, tuple(dims.index(d) if d in dims else None for d in range(ndim)))


def _position(item: Any, axis: int, size: int) -> int:
    try:
        index = operator.index(None if isinstance(item, bool) else item)  # type: ignore[arg-type]
    except TypeError:
        raise IndexError(
            f"only integers, slices, `...`, None and integer or boolean arrays are valid "
            f"indices; got {item!r}"
        ) from None
    if not -size <= index < size:
        raise IndexError(f"index {index} is out of bounds for axis {axis} with size {size}")
    return index % size
