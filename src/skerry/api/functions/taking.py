"""Indexing by integers, as functions, and repeating elements."""

import functools
import operator
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api import catching, chunks, columns, memory_order
from skerry.api.arguments import integers
from skerry.api.array import Array, as_array, by_element, by_rule
from skerry.api.calls import operation, operation_with, publish, value_of
from skerry.api.functions import subscripts
from skerry.api.functions.creation import arange, asarray, ones
from skerry.api.functions.keys import rearranged
from skerry.api.functions.manipulation import concat, standing
from skerry.driver import operations
from skerry.driver.program.graph import Value
from skerry.errors import PlanError
from skerry.ops import blockwise, elementwise, views
from skerry.ops.blockwise import WithOptions
from skerry.ops.elementwise import Bound
from skerry.ops.indexing import takes_whole_lines

_LONGEST_ON_DRIVER = 2**20  # of a mask
_MOST_PADDED = 3  # times the result, that `take_rows` may broadcast to


@operation_with(order=memory_order.c_order)
def take(x: Array, indices: Any, /, axis: int | None = None, *, mode: str = "raise") -> Array:
    x, axis = along(x, axis)
    if not isinstance(indices, Array):
        indices = np.asarray(indices, None if np.size(indices) else np.intp)
    if indices.dtype.kind not in "biu":
        raise TypeError(f"Cannot cast array data from {indices.dtype} to integers for indexing")
    check_mode(mode)
    if mode != "raise" or indices.dtype == bool:
        indices, last = indices.astype(np.intp), max(0, x.shape[axis] - 1)
        if mode != "raise":
            indices = indices % (last + 1) if mode == "wrap" else indices.clip(0, last)
    return subscripts.get_by_arrays(x, (*[slice(None)] * axis, indices))


@operation
def take_rows(x: Array, indices: np.ndarray, axis: int) -> Array:
    """`take`, for indices that are in bounds. If they rise and repeat each row about as often, the
    result is a view of a broadcast, which can be streamed where a gather must be stored."""
    before = (slice(None),) * axis
    if not (x.size and indices.size) or (np.diff(indices) < 0).any():
        return x[*before, indices]
    counts = np.bincount(indices - indices[0])
    if not len(counts) < len(indices) or len(counts) * counts.max() > _MOST_PADDED * len(indices):
        return x[*before, indices]
    rows = x[*before, int(indices[0]) : int(indices[-1]) + 1]._get()
    return Array(operations.rearrange(views.repetition, [rows], axis, tuple(counts.tolist())))


@operation_with(chunks=chunks.like_first)
def take_along_axis(x: Array, indices: Array, /, axis: int | None = -1) -> Array:
    (x, axis), indices = along(x, axis), asarray(indices)
    _check_match(x, indices, axis)
    if indices.shape[axis] == 1 < x.shape[axis] and columns.is_streamed(x._get()):
        checked: Any = functools.partial(subscripts.in_bounds, indices._get(), axis, x.shape[axis])
        return columns.level_of(x, catching.checked(IndexError, lambda: Array(checked())), axis)
    if not takes_whole_lines(x._get().spec, indices._get().spec, x._program.policy, axis):
        return subscripts.get_by_arrays(x, _key_along(x, indices, axis))
    function = WithOptions(np.take_along_axis, (("axis", axis),))
    params = "take_along_axis", function, (axis,), axis, indices.shape[axis], x.dtype
    return catching.checked(IndexError, lambda: by_rule(blockwise.lines, [x, indices], *params))


@operation
def put_along_axis(x: Array, indices: Array, values: Any, /, axis: int) -> None:
    axis, indices = normalize_axis_index(axis, x.ndim), asarray(indices)
    _check_match(x, indices, axis)
    subscripts.set_by_arrays(x, _key_along(x, indices, axis), values)


@operation
def compress(condition: Any, x: Array, /, axis: int | None = None) -> Array:
    x, axis = along(x, axis)
    mask = (condition if isinstance(condition, Array) else np.asarray(condition)).astype(bool)
    if mask.ndim != 1:
        raise ValueError("condition must be a 1-d array")
    before = [slice(None)] * axis
    return x[(*before, slice(mask.size))][(*before, mask)]


@operation
def extract(condition: Any, x: Array, /) -> Array:
    return compress(along(condition, None)[0], x)


@operation
def delete(x: Array, obj: Any, /, axis: int | None = None) -> Array:
    """`obj` is a slice, positions or a mask."""
    x, axis = along(x, axis)
    before, length = [slice(None)] * axis, x.shape[axis]
    if isinstance(obj, (bool, np.bool)):
        raise ValueError(f"a mask must have one element for each of the {length} positions")
    if isinstance(obj, (int, np.integer)):
        gone = range(length)[obj]
        return concat([x[(*before, slice(gone))], x[(*before, slice(gone + 1, None))]], axis=axis)
    if isinstance(obj, tuple):  # positions, or what `nonzero` gave, and not a key for each axis
        obj = obj[0] if len(obj) == 1 else list(obj)
    on_driver = length <= _LONGEST_ON_DRIVER and not isinstance(obj, Array)
    kept = np.ones(length, bool) if on_driver else ones(length, bool)
    kept[obj] = False
    return x[(*before, kept)]


def _order_of_digits(result: Array, indices: Any, shape: Any, *_: Any, **__: Any) -> bool | None:
    return np.size(shape) > 1 or None


@operation_with(chunks=chunks.like_first, order=_order_of_digits)
def unravel_index(indices: Array, /, shape: Sequence[int], order: str = "C") -> tuple[Array, ...]:
    if _is_fortran(order):
        return unravel_index(indices, np.atleast_1d(shape).tolist()[::-1])[::-1]
    shape, flat = tuple(np.atleast_1d(shape).tolist()), operations.resolve(value_of(indices))
    digits = (Bound(elementwise.unravel_index, constants=(shape, d)) for d in range(len(shape)))
    return tuple(_checked_index(digit, Array(flat)) for digit in digits)


@operation
def ravel_multi_index(
    multi_index: Any, /, dims: Sequence[int], mode: Any = "raise", order: str = "C"
) -> Array:
    if _is_fortran(order):
        modes = mode if isinstance(mode, str) else mode[::-1]
        return ravel_multi_index(list(multi_index)[::-1], dims[::-1], modes)
    constants = tuple(dims), mode if isinstance(mode, str) else tuple(mode)
    function = Bound(elementwise.ravel_multi_index, constants=constants)
    return _checked_index(function, *map(as_array, multi_index))


def _checked_index(function: Bound, *indices: Array) -> Array:
    return catching.checked(ValueError, lambda: by_element(function, *indices))


def _is_fortran(order: str) -> bool:
    if order not in ("C", "F"):
        raise ValueError("only 'C' or 'F' order is permitted")
    return order == "F"


def ix_(*indices: Any) -> tuple[Array, ...]:
    lines = [asarray(x, None if hasattr(x, "dtype") or len(x) else np.intp) for x in indices]
    if any(line.ndim != 1 for line in lines):
        raise ValueError("Cross index must be 1 dimensional")
    lines = [line.nonzero()[0] if line.dtype == bool else line for line in lines]
    return tuple(standing(line, d, len(lines)) for d, line in enumerate(lines))


def along(x: Any, axis: int | None) -> tuple[Array, int]:
    """An array and one of its axes. No axis means the flattened array's."""
    value = value_of(x)
    if axis is None:
        return Array(operations.reshape(value, (value.layout.size,))), 0
    return chunks.alike(Array(value), x), normalize_axis_index(axis, len(value.shape))


def check_mode(mode: str) -> None:
    if mode not in ("raise", "wrap", "clip"):
        raise ValueError(f"mode must be one of 'raise', 'wrap' or 'clip'; got {mode!r}")


def _check_match(x: Array, indices: Array, axis: int) -> None:
    if indices.dtype.kind not in "iu":
        raise IndexError("`indices` must be an integer array")
    if indices.ndim != x.ndim:
        raise ValueError("`indices` and `arr` must have the same number of dimensions")
    pairs = enumerate(zip(x.shape, indices.shape, strict=True))
    if any(d != axis and a != b and 1 not in (a, b) for d, (a, b) in pairs):
        raise IndexError(f"shape mismatch: cannot index {x.shape} along {axis} by {indices.shape}")


def _key_along(x: Array, indices: Array, axis: int) -> tuple[Array, ...]:
    return tuple(
        indices if d == axis else arange(size).reshape(size, *[1] * (x.ndim - d - 1))
        for d, size in enumerate(x.shape)
    )


@operation_with(chunks=chunks.like_first, order=memory_order.c_order)
def repeat(x: Array, repeats: Any, /, axis: int | None = None) -> Array:
    x, axis = along(x if np.ndim(x) else Array(value_of(x)).reshape(1), axis)
    repeats = repeats if isinstance(repeats, Array) else np.asarray(repeats)
    if repeats.dtype.kind not in "biu" and repeats.size:
        raise TypeError(f"repeats must be integers; got {repeats.dtype}")
    if repeats.shape not in ((), (1,), (x.shape[axis],)):
        raise ValueError(f"cannot repeat {x.shape[axis]} elements by shape {repeats.shape}")
    if isinstance(repeats, Array) and x.mesh.dry_run:
        raise PlanError("repeats that lie on the mesh have no upper bound for a dry run to use")
    if repeats.size == 1:
        times = [repeats.item() if d == axis else 1 for d in range(x.ndim)]
        return Array(_stretched(x._get(), times, inner=True))
    total = None
    if isinstance(repeats, np.ndarray):
        if repeats.min(initial=0) < 0:
            raise ValueError("repeats may not contain negative values.")
        repeats = repeats.astype(np.intp, copy=False)
        total = int(repeats.sum())
    value = operations.resolve(x._get())
    counted = subscripts.count(value, (axis,), value_of(repeats), total)
    return Array(subscripts.selected(value, (axis,), counted, axis))


def _order_of_tiles(result: Array, x: Any, _: Any) -> bool | None:
    return None if result.shape == np.shape(x) else False


@operation_with(chunks=chunks.like_first, order=_order_of_tiles)
def tile(x: Array, repetitions: int | Sequence[int], /) -> Array:
    value, times = value_of(x), list(integers(repetitions))
    ndim = len(value.shape)
    value = rearranged(value, (*[None] * (len(times) - ndim), *range(ndim)))
    return Array(_stretched(value, [1] * (ndim - len(times)) + times, inner=False))


def _stretched(x: Value, times: Sequence[Any], inner: bool) -> Value:
    """Broadcast along a new dimension beside each old one, and merge them. Neither step moves."""
    times = [operator.index(count) for count in times]
    if min(times, default=0) < 0:
        raise ValueError("negative dimensions are not allowed")
    pairs = [[(d, size), (None, times[d])][:: 1 if inner else -1] for d, size in enumerate(x.shape)]
    sides = [(d, size) for pair in pairs for d, size in pair if d is not None or size != 1]
    wide = rearranged(x, tuple(d for d, _ in sides))
    (wide,) = operations.apply(views.broadcast, [wide], tuple(size for _, size in sides))
    return operations.reshape(wide, tuple(a * b for a, b in zip(x.shape, times, strict=True)))


publish(globals(), but=["along", "check_mode", "take_rows"])
