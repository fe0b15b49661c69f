"""Reductions and cumulative sums."""

import builtins
import math
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import DTypeLike

from skerry.api import chunks
from skerry.api.array import Array, as_array
from skerry.api.calls import operation_with, publish, value_of, variant
from skerry.api.functions import elementwise
from skerry.api.functions.creation import full_like
from skerry.api.functions.manipulation import broadcast_to, concat
from skerry.api.functions.reducing import (
    Axis,
    axes_of,
    lenient,
    over_windows,
    prepared,
    reduce,
    reduced_once,
    squared,
    widened,
)
from skerry.driver import operations
from skerry.driver.graph import Value
from skerry.layout import MONOIDS
from skerry.ops import creation, scans
from skerry.ops.windows import RollingMoment

_DType = DTypeLike | None


def _total(
    monoid: str,
    x: Array,
    /,
    axis: Axis = None,
    dtype: _DType = None,
    *,
    keepdims: bool = False,
    initial: Any = None,
    where: Any = True,
) -> Array:
    return reduce(monoid, as_array(x), axis, keepdims, dtype, initial=initial, where=where)


sum = variant("sum", _total, "sum", chunks=chunks.reduced)
prod = variant("prod", _total, "prod", chunks=chunks.reduced)


def _extreme(
    monoid: str,
    x: Array,
    /,
    axis: Axis = None,
    *,
    keepdims: bool = False,
    initial: Any = None,
    where: Any = True,
) -> Array:
    return reduce(monoid, as_array(x), axis, keepdims, initial=initial, where=where)


max = variant("max", _extreme, "max", chunks=chunks.reduced)
min = variant("min", _extreme, "min", chunks=chunks.reduced)
amax, amin = max, min


@operation_with(chunks=chunks.reduced)
def any(x: Array, /, axis: Axis = None, *, keepdims: bool = False, where: Any = True) -> Array:
    return reduce("any", as_array(x), axis, keepdims, where=where)


@operation_with(chunks=chunks.reduced)
def all(x: Array, /, axis: Axis = None, *, keepdims: bool = False, where: Any = True) -> Array:
    return reduce("all", as_array(x), axis, keepdims, where=where)


@operation_with(chunks=chunks.reduced)
def count_nonzero(x: Array, /, axis: Axis = None, *, keepdims: bool = False) -> Array:
    return reduce("sum", as_array(x), axis, keepdims, term=lambda x: x.astype(bool, copy=False))


@operation_with(chunks=chunks.reduced)
def mean(
    x: Array,
    /,
    axis: Axis = None,
    dtype: _DType = None,
    *,
    keepdims: bool = False,
    where: Any = True,
) -> Array:
    value = as_array(x)
    final = np.dtype(dtype or (value.dtype if value.dtype.kind in "fc" else np.float64))
    total = reduce("sum", value, axis, keepdims, widened(final), where=where)
    return (total / _number_of(value, axis, keepdims, where)).astype(final, copy=False)


_mean = mean  # `var` has an argument of that name


def _spread(
    is_root: bool,
    x: Array,
    /,
    axis: Axis = None,
    dtype: _DType = None,
    *,
    correction: float = 0,
    keepdims: bool = False,
    ddof: float = 0,
    where: Any = True,
    mean: Any = None,
) -> Array:
    """Two passes, since the mean of the squares less the square of the mean can cancel."""
    if correction and ddof:
        raise ValueError("ddof and correction can't be provided simultaneously.")
    if dtype is not None and np.dtype(dtype).kind not in "fc":
        raise TypeError(f"on a mesh, a variance is worked out in floats, and not in {dtype}")
    ddof = float(correction or ddof)  # an unsigned one would wrap round
    value = reduced_once(x)
    own = value.dtype if value.dtype.kind in "fc" else np.dtype(np.float64)
    if mean is not None:
        own = np.result_type(own, mean if np.isscalar(mean) else (mean := as_array(mean)).dtype)
    final = np.finfo(own).dtype if dtype is None else np.dtype(dtype)
    work = widened(np.result_type(own, final))
    if own.kind == "c" and dtype is not None and final.kind != "c":
        work = np.finfo(work).dtype  # NumPy too warns, and measures from the real part's mean
    moment = RollingMoment, False, ddof
    plain = where is True and mean is None
    if plain and (found := over_windows(value, axis, keepdims, final, *moment)) is not None:
        return elementwise.sqrt(found) if is_root else found
    if mean is None:
        mean = _mean(value, axis, work, keepdims=True, where=where)
    gap = value - mean
    total = sum(squared(gap), axis, np.finfo(work).dtype, keepdims=keepdims, where=where)
    freedom = _number_of(value, axis, keepdims, where) - ddof
    freedom = float(builtins.max(freedom, 0)) if where is True else elementwise.maximum(freedom, 0)
    found = (total / freedom).astype(final, copy=False)
    return elementwise.sqrt(found) if is_root else found


var = variant("var", _spread, False, chunks=chunks.reduced)
std = variant("std", _spread, True, chunks=chunks.reduced)


@operation_with(chunks=chunks.reduced)
def argmax(x: Array, /, axis: int | None = None, *, keepdims: bool = False) -> Array:
    return _position_of("max", as_array(x), axis, keepdims)


@operation_with(chunks=chunks.reduced)
def argmin(x: Array, /, axis: int | None = None, *, keepdims: bool = False) -> Array:
    return _position_of("min", as_array(x), axis, keepdims)


@operation_with(chunks=chunks.like_first)
def cumulative_sum(
    x: Array, /, *, axis: int | None = None, dtype: _DType = None, include_initial: bool = False
) -> Array:
    return scan("sum", value_of(x), axis, dtype, include_initial)


@operation_with(chunks=chunks.like_first)
def cumulative_prod(
    x: Array, /, *, axis: int | None = None, dtype: _DType = None, include_initial: bool = False
) -> Array:
    return scan("prod", value_of(x), axis, dtype, include_initial)


@operation_with(chunks=chunks.like_first)
def cumsum(x: Array, /, axis: int | None = None, dtype: _DType = None) -> Array:
    x = Array(value_of(x))
    return cumulative_sum(x.reshape(-1) if axis is None else x, axis=axis, dtype=dtype)


@operation_with(chunks=chunks.like_first)
def cumprod(x: Array, /, axis: int | None = None, dtype: _DType = None) -> Array:
    x = Array(value_of(x))
    return cumulative_prod(x.reshape(-1) if axis is None else x, axis=axis, dtype=dtype)


def _number_of(x: Array, axis: Axis, keepdims: bool, where: Any) -> Any:
    if where is True:
        return math.prod(x.shape[d] for d in axes_of(x, axis))
    return sum(broadcast_to(where, x.shape), axis, keepdims=keepdims)


def _position_of(monoid: str, x: Array, axis: int | None, keepdims: bool) -> Array:
    """The lowest index at which the extreme is found. A NaN counts as the extreme, as in NumPy."""
    x, axis = reduced_once(x), lenient(x, axis)
    axes = axes_of(x, None if axis is None else (axis,))
    found = x == reduce(monoid, x, axes, keepdims=True)
    if x.dtype.kind in "fc":
        found = found | elementwise.isnan(x)
    strides = tuple(
        math.prod(x.shape[e] for e in axes if e > d) if d in axes else 0 for d in range(x.ndim)
    )
    (index,) = operations.apply(creation.index_among, [found._get()], axes, arguments=(strides,))
    return min(elementwise.where(found, Array(index), x.size), axes, keepdims=keepdims)


def scan(monoid: str, x: Value, axis: int | None, dtype: _DType, include_initial: bool) -> Array:
    x = operations.reshape(x, x.shape or (1,))
    if axis is None and len(x.shape) > 1:
        raise ValueError(
            "For arrays which have more than one dimension ``axis`` argument is required."
        )
    axis = normalize_axis_index(axis or 0, len(x.shape))
    monoid, x, final = prepared(monoid, x, dtype)
    lines, first = Array(x), (slice(None),) * axis + (slice(1),)
    if not include_initial:
        found = Array(operations.apply(scans.scan, [x], monoid, axis, final)[0])
        if monoid == "prod" and final.kind == "c":  # an empty shard's 1, times inf + 1j, has a NaN
            found[first] = lines[first]
        return found
    edge = lines[first] if x.shape[axis] else lines.sum(axis, keepdims=True)
    signed = monoid == "sum" and x.dtype.kind in "fc"  # 0.0 would take the sign from a -0.0
    start = MONOIDS[monoid].identity(x.dtype) if signed else MONOIDS[monoid].combine.identity
    x = concat([full_like(edge, x.dtype.type(start), x.dtype), lines], axis=axis)._get()
    found = Array(operations.apply(scans.scan, [x], monoid, axis, final)[0])
    if signed:
        found[first] = 0
    return found


publish(globals(), but=["scan"])
