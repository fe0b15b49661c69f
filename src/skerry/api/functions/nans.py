"""Reductions and cumulatives that skip NaN."""

import math
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from skerry.api import chunks
from skerry.api.array import Array
from skerry.api.calls import operation, operation_with, publish, variant
from skerry.api.functions import statistics
from skerry.api.functions.elementwise import fmax, fmin, isnan, sqrt, unless
from skerry.api.functions.elementwise import where as _either
from skerry.api.functions.manipulation import expand_dims
from skerry.api.functions.reducing import (
    Axis,
    Term,
    axes_of,
    masked,
    over_windows,
    reduce,
    reduced_once,
    squared,
    widened,
)
from skerry.layout import MONOIDS
from skerry.ops.windows import Rolling, RollingMoment

_DType = DTypeLike | None


def _combined(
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
    skipped = _filled(MONOIDS[monoid].combine.identity)
    return reduce(monoid, _total(x), axis, keepdims, dtype, skipped, initial=initial, where=where)


nansum = variant("nansum", _combined, "sum", chunks=chunks.reduced)
nanprod = variant("nanprod", _combined, "prod", chunks=chunks.reduced)


def _best(
    monoid: str,
    x: Array,
    /,
    axis: Axis = None,
    *,
    keepdims: bool = False,
    initial: Any = None,
    where: Any = True,
) -> Array:
    return _extreme(monoid, _total(x), axis, keepdims, initial, where)


nanmax = variant("nanmax", _best, "max", chunks=chunks.reduced)
nanmin = variant("nanmin", _best, "min", chunks=chunks.reduced)


@operation_with(chunks=chunks.reduced)
def nanmean(
    x: Array,
    /,
    axis: Axis = None,
    dtype: _DType = None,
    *,
    keepdims: bool = False,
    where: Any = True,
) -> Array:
    x = _total(x, where)
    if x.dtype.kind not in "fc":
        return statistics.mean(x, axis, dtype, keepdims=keepdims, where=where)
    final = _inexact(x, dtype)
    if (found := over_windows(x, axis, keepdims, final, RollingMoment, True)) is not None:
        return found
    total = nansum(x, axis, widened(final), keepdims=keepdims)
    return (total / _count(x, axis, keepdims)).astype(final, copy=False)


def _spread(
    is_root: bool,
    x: Array,
    /,
    axis: Axis = None,
    dtype: _DType = None,
    *,
    ddof: float = 0,
    keepdims: bool = False,
    correction: float = 0,
    where: Any = True,
) -> Array:
    x = _total(x, where)
    if x.dtype.kind not in "fc":
        return (statistics.std if is_root else statistics.var)(
            x, axis, dtype, ddof=ddof, keepdims=keepdims, correction=correction, where=where
        )
    if correction and ddof:
        raise ValueError("ddof and correction can't be provided simultaneously.")
    final = np.finfo(x.dtype).dtype if dtype is None else _inexact(x, dtype)
    moment = RollingMoment, True, correction or ddof
    if (found := over_windows(x, axis, keepdims, final, *moment)) is not None:
        return sqrt(found) if is_root else found
    work, count = widened(np.result_type(final, x.dtype)), _total(_count(x, axis, keepdims))
    mean = (nansum(x, axis, work, keepdims=keepdims) / count).astype(work, copy=False)
    gap = x - (mean if keepdims else expand_dims(mean, axes_of(x, axis)))
    total = _either(isnan(x), 0, squared(gap)).sum(axis, keepdims=keepdims)
    freedom = count - (correction or ddof)
    found = _nan_where(freedom <= 0, total / freedom).astype(final, copy=False)
    return sqrt(found) if is_root else found


nanvar = variant("nanvar", _spread, False, chunks=chunks.reduced)
nanstd = variant("nanstd", _spread, True, chunks=chunks.reduced)


@operation
def nanargmax(x: Array, /, axis: int | None = None, *, keepdims: bool = False) -> Array:
    """As in NumPy, a slice of nothing but NaN is an error. It is raised when the result is read."""
    return _position(statistics.argmax, -np.inf, _total(x), axis, keepdims)


@operation
def nanargmin(x: Array, /, axis: int | None = None, *, keepdims: bool = False) -> Array:
    """As in NumPy, a slice of nothing but NaN is an error. It is raised when the result is read."""
    return _position(statistics.argmin, np.inf, _total(x), axis, keepdims)


@operation
def nancumsum(x: Array, /, axis: int | None = None, dtype: _DType = None) -> Array:
    x = _total(x)
    return statistics.cumsum(_filled(0)(x.reshape(-1) if axis is None else x), axis, dtype)


@operation
def nancumprod(x: Array, /, axis: int | None = None, dtype: _DType = None) -> Array:
    x = _total(x)
    return statistics.cumprod(_filled(1)(x.reshape(-1) if axis is None else x), axis, dtype)


def _total(x: Any, where: Any = True) -> Array:
    """`x` is read more than once here, and a partial should be reduced only once.

    Of floats, those that `where` leaves out become NaN.
    """
    found = reduced_once(x)
    if where is True or found.dtype.kind not in "fc":
        return found
    return Array(masked(found._get(), where, np.nan))


def _filled(fill: float) -> Term:
    return lambda x: _either(isnan(x), fill, x) if x.dtype.kind in "fc" else x


def _nan_where(condition: Array, x: Array) -> Array:
    """Unlike `where` itself, this gives a scalar if there are no dimensions, as reductions do."""
    return Array(_either(condition, np.nan, x)._get())


def _count(x: Array, axis: Axis, keepdims: bool) -> Array:
    """Narrow counts are quicker to add up and to send."""
    few = math.prod(x.shape[d] for d in axes_of(x, axis)) < 2**31
    return reduce("sum", x, axis, keepdims, np.int32 if few else None, lambda terms: terms == terms)


def _inexact(x: Array, dtype: _DType) -> np.dtype:
    if dtype is not None and np.dtype(dtype).kind not in "fc":
        raise TypeError("If a is inexact, then dtype must be inexact")
    return x.dtype if dtype is None else np.dtype(dtype)


def _extreme(
    monoid: str, x: Array, axis: Axis, keepdims: bool, initial: Any = None, where: Any = True
) -> Array:
    fill: Any = -np.inf if monoid == "max" else np.inf
    if initial is not None and x.size and x.dtype.kind in "fc":  # it may be NaN, to be skipped too
        best = _extreme(monoid, _total(x, where), axis, keepdims)
        return Array((fmax if monoid == "max" else fmin)(best, x.dtype.type(initial))._get())
    if initial is not None or where is not True:
        return reduce(monoid, x, axis, keepdims, initial=initial, where=where)
    skipping = np.fmax if monoid == "max" else np.fmin
    if (found := over_windows(x, axis, keepdims, x.dtype, Rolling, skipping)) is not None:
        return found
    fill = complex(fill, fill) if x.dtype.kind == "c" else fill
    found = reduce(monoid, x, axis, keepdims, None, _filled(fill))
    if x.dtype.kind not in "fc":
        return found
    return _nan_where(reduce("all", x, axis, keepdims, None, isnan), found)


def _position(find: Any, fill: float, x: Array, axis: int | None, keepdims: bool) -> Array:
    found: Array = find(_filled(fill)(x), axis, keepdims=keepdims)
    if x.dtype.kind not in "fc":
        return found
    nothing = reduce("all", x, axis, keepdims, None, isnan)
    return unless(found, nothing, ValueError, "All-NaN slice encountered")


publish(globals())
