"""Arrays of the user's that share memory, as a work array and its interior do.

A pickle would make each a separate copy, so that a write to one no longer showed in the other.
Arrays inside installed packages' objects are left alone, as pandas counts on copying those itself.
"""

import itertools
import mmap
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds

_MOST_SEARCHED, _DEEPEST = 100, 3  # items of a collection, and collections within one another
_MOST_WORK = 10_000  # for NumPy, to tell whether two arrays have an element in common
_ALIGNMENT = 64
_WRITEABLE = 0x400  # among an array's flags
_PICKLING = "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"


class Span(NamedTuple):
    """The addresses that some arrays lie between."""

    start: int
    stop: int

    def __reduce__(self) -> Any:
        """Pages that none of them touches take no memory."""
        return mmap.mmap, (-1, self.stop - self.start, mmap.MAP_PRIVATE)


def arrays_among(values: Iterable[Any], depth: int = _DEEPEST) -> Iterator[np.ndarray]:
    for x in values:
        if type(x) is np.ndarray and x.size and not x.dtype.hasobject:
            yield x
        elif type(x) in (list, tuple, dict) and depth and len(x) <= _MOST_SEARCHED:
            yield from arrays_among(list(x.values() if type(x) is dict else x), depth - 1)


def spans_of(arrays: Collection[np.ndarray]) -> dict[int, Span]:
    """By the `id` of each array that must be sent as a view."""
    if all(x.base is None for x in arrays):
        return {}
    groups: list[list[np.ndarray]] = []
    end = 0
    for x in sorted(arrays, key=byte_bounds):
        start, stop = byte_bounds(x)
        groups += [[]] if start >= end else []
        groups[-1].append(x)
        end = max(end, stop)
    spans: dict[int, Span] = {}
    for group in groups:
        pairs = itertools.combinations(group, 2)  # If they are many, views are quicker than asking.
        if len(group) > _MOST_SEARCHED or any(itertools.starmap(_may_change_each_other, pairs)):
            start, stop = byte_bounds(group[0])[0], max(byte_bounds(x)[1] for x in group)
            spans |= dict.fromkeys(map(id, group), Span(start - start % _ALIGNMENT, stop))
    return spans


def _may_change_each_other(first: np.ndarray, second: np.ndarray) -> bool:
    if not (_is_writable(first) or _is_writable(second)):
        return False
    try:
        return bool(np.shares_memory(first, second, max_work=_MOST_WORK))  # type: ignore[arg-type]
    except np.exceptions.TooHardError:
        return True


def reduced(x: np.ndarray, span: Span) -> Any:
    return _view, (span, x.ctypes.data - span.start, x.strides, x.copy(), _is_writable(x))


def _is_writable(x: np.ndarray) -> bool:
    """Asking by name would warn, for what `np.broadcast_arrays` has made."""
    return bool(x.flags.num & _WRITEABLE)


def in_its_order(x: np.ndarray) -> Any:
    """NumPy pickles a part of a transposed array in C's order, which `ravel("K")` and `nditer`
    show. A gap after each line keeps it from passing for Fortran's. None for any other array."""
    order = sorted(range(x.ndim), key=lambda k: -abs(x.strides[k]))
    axes = [k for k in order if x.shape[k] > 1]
    if x.flags.forc or axes == sorted(axes) or x.dtype.hasobject or not x.strides[axes[-1]]:
        return None
    strides, step = [0] * x.ndim, x.itemsize
    gap = 0 if x.transpose(order).flags.c_contiguous else x.itemsize
    for k in reversed(axes):
        strides[k], step, gap = step, step * x.shape[k] + gap, 0
    return _view, (Span(0, step), 0, strides, x.copy(), _is_writable(x))


def _view(memory: Any, offset: int, strides: Any, values: np.ndarray, is_writable: bool) -> Any:
    view = np.ndarray(values.shape, values.dtype, memory, offset, strides)
    view[...] = values
    view.flags.writeable = is_writable
    return view


def in_its_byte_order(x: np.ndarray) -> Any:
    """NumPy loads an array in the machine's byte order, unless it was pickled as a plain buffer.
    None if it is, or needs no help, or has its own way to be pickled."""
    kind = type(x)
    is_buffer = kind is np.ndarray and x.flags.forc and x.dtype.kind not in "mM"
    if x.dtype.isnative or x.dtype.names or is_buffer or not is_pickled_as(kind, np.ndarray):
        return None
    values = np.asarray(x).astype(x.dtype.newbyteorder("="))
    return _filled, (kind, x.dtype, "F" if x.flags.fnc else "C", values)


def is_pickled_as(kind: type, base: type) -> bool:
    return all(getattr(kind, name) is getattr(base, name) for name in _PICKLING)


def _filled(kind: Any, dtype: np.dtype, order: Any, values: np.ndarray) -> Any:
    x = np.ndarray.__new__(kind, values.shape, dtype, order=order)
    np.asarray(x)[...] = values
    return x


def masked(x: Any) -> Any:
    """NumPy's pickle puts a full mask in place of `nomask`, and changes the byte order."""
    return _masked, (type(x), np.ma.getdata(x), x._mask, x._fill_value, x._hardmask)


def _masked(kind: Any, data: np.ndarray, mask: Any, fill_value: Any, is_hard: bool) -> Any:
    x: Any = np.ma.MaskedArray.__new__(kind, data, mask, copy=True, hard_mask=is_hard)
    x._fill_value = fill_value  # The default may not fit the dtype, which the constructor refuses.
    return x
