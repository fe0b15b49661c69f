"""Reductions and cumulative sums, and their forms that skip NaN."""

import builtins
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api import chunks
from skerry.api.arguments import Axis, DType
from skerry.api.array import Array, as_array, by_rule
from skerry.api.calls import operation, operation_with, publish, value_of, variant
from skerry.api.functions import elementwise, reducing
from skerry.api.functions.creation import full_like
from skerry.api.functions.elementwise import fmax, fmin, isnan, sqrt, unless
from skerry.api.functions.manipulation import broadcast_to, concat, expand_dims
from skerry.api.functions.reducing import axes_of, over_windows, reduce, reduced_once, widened
from skerry.driver import operations
from skerry.driver.program.graph import Value
from skerry.layout import MONOIDS
from skerry.ops import creation, scans
from skerry.ops.moments import SHORT_RUN, are_single, halves, scatter_from_sums
from skerry.ops.windows import Rolling, RollingMoment

_LARGE_MAP = 2**18  # elements


class _Kind(NamedTuple):
    monoid: str
    skips_nan: bool = False


def _total(
    kind: _Kind,
    x: Array,
    /,
    axis: Axis = None,
    dtype: DType = None,
    *,
    keepdims: bool = False,
    initial: Any = None,
    where: Any = True,
) -> Array:
    term = _filled(MONOIDS[kind.monoid].combine.identity) if kind.skips_nan else None
    x = reduced_once(x) if kind.skips_nan else as_array(x)
    return reduce(kind.monoid, x, axis, keepdims, dtype, term, initial=initial, where=where)


sum = variant("sum", _total, _Kind("sum"), chunks=chunks.reduced)
prod = variant("prod", _total, _Kind("prod"), chunks=chunks.reduced)
nansum = variant("nansum", _total, _Kind("sum", skips_nan=True), chunks=chunks.reduced)
nanprod = variant("nanprod", _total, _Kind("prod", skips_nan=True), chunks=chunks.reduced)


def _extreme(
    kind: _Kind,
    x: Array,
    /,
    axis: Axis = None,
    *,
    keepdims: bool = False,
    initial: Any = None,
    where: Any = True,
) -> Array:
    if kind.skips_nan:
        return _nan_extreme(kind.monoid, reduced_once(x), axis, keepdims, initial, where)
    return reduce(kind.monoid, as_array(x), axis, keepdims, initial=initial, where=where)


max = variant("max", _extreme, _Kind("max"), chunks=chunks.reduced)
min = variant("min", _extreme, _Kind("min"), chunks=chunks.reduced)
nanmax = variant("nanmax", _extreme, _Kind("max", skips_nan=True), chunks=chunks.reduced)
nanmin = variant("nanmin", _extreme, _Kind("min", skips_nan=True), chunks=chunks.reduced)
amax, amin = max, min


def _nan_extreme(
    monoid: str, x: Array, axis: Axis, keepdims: bool, initial: Any = None, where: Any = True
) -> Array:
    fill: Any = -np.inf if monoid == "max" else np.inf
    if initial is not None and x.size and x.dtype.kind in "fc":  # it may be NaN, to be skipped too
        best = _nan_extreme(monoid, _with_nans(x, where), axis, keepdims)
        return Array((fmax if monoid == "max" else fmin)(best, x.dtype.type(initial))._get())
    if initial is not None or where is not True:
        return reduce(monoid, x, axis, keepdims, initial=initial, where=where)
    skipping = np.fmax if monoid == "max" else np.fmin
    if (rolled := over_windows(x, axis, keepdims, x.dtype, Rolling, skipping)) is not None:
        return rolled
    fill = complex(fill, fill) if x.dtype.kind == "c" else fill
    best = reduce(monoid, x, axis, keepdims, None, _filled(fill))
    if x.dtype.kind not in "fc":
        return best
    return _nan_where(reduce("all", x, axis, keepdims, None, isnan), best)


@operation_with(chunks=chunks.reduced)
def any(x: Array, /, axis: Axis = None, *, keepdims: bool = False, where: Any = True) -> Array:
    return reduce("any", as_array(x), axis, keepdims, where=where)


@operation_with(chunks=chunks.reduced)
def all(x: Array, /, axis: Axis = None, *, keepdims: bool = False, where: Any = True) -> Array:
    return reduce("all", as_array(x), axis, keepdims, where=where)


@operation_with(chunks=chunks.reduced)
def count_nonzero(x: Array, /, axis: Axis = None, *, keepdims: bool = False) -> Array:
    return reduce("sum", as_array(x), axis, keepdims, term=lambda x: x.astype(bool, copy=False))


def _average(
    skips_nan: bool,
    x: Array,
    /,
    axis: Axis = None,
    dtype: DType = None,
    *,
    keepdims: bool = False,
    where: Any = True,
) -> Array:
    x = _with_nans(x, where) if skips_nan else as_array(x)
    if skips_nan and x.dtype.kind in "fc":
        final = _inexact(x, dtype)
        if (rolled := over_windows(x, axis, keepdims, final, RollingMoment, True)) is not None:
            return rolled
        total, count = nansum(x, axis, widened(final), keepdims=keepdims), _count(x, axis, keepdims)
    else:
        final = np.dtype(dtype or (x.dtype if x.dtype.kind in "fc" else np.float64))
        total = reduce("sum", x, axis, keepdims, widened(final), where=where)
        count = _number_of(x, axis, keepdims, where)
    return (total / count).astype(final, copy=False)


mean = variant("mean", _average, False, chunks=chunks.reduced)
nanmean = variant("nanmean", _average, True, chunks=chunks.reduced)
_mean = mean  # `var` has an argument of that name


def _spread(
    is_root: bool,
    x: Array,
    /,
    axis: Axis = None,
    dtype: DType = None,
    *,
    correction: float = 0,
    keepdims: bool = False,
    ddof: float = 0,
    where: Any = True,
    mean: Any = None,
) -> Array:
    """Mostly two passes, since the mean of the squares less the square of the mean can cancel."""
    if dtype is not None and np.dtype(dtype).kind not in "fc":
        raise TypeError(f"on a mesh, a variance is worked out in floats, and not in {dtype}")
    ddof = _one_ddof(ddof, correction)
    value = reduced_once(x)
    mean = mean if mean is None or np.isscalar(mean) else as_array(mean)
    inexact = value.dtype if value.dtype.kind in "fc" else np.dtype(np.float64)
    inexact = inexact if mean is None else np.result_type(inexact, mean)
    final = np.finfo(inexact).dtype if dtype is None else np.dtype(dtype)
    work = _dtype_of_mean(inexact, dtype)
    moment = RollingMoment, False, ddof
    plain = where is True and mean is None
    if plain and (variance := over_windows(value, axis, keepdims, final, *moment)) is not None:
        return sqrt(variance) if is_root else variance
    if plain and _takes_one_pass(value, axis, final):
        total = _scatter(value, axis, keepdims, count := reducing.count_along(value, axis))
        variance = (total / float(builtins.max(count - ddof, 0))).astype(final)
        return sqrt(variance) if is_root else variance
    if mean is None:
        mean = _mean(value, axis, work, keepdims=True, where=where)
    gap = value - mean
    total = sum(reducing.squared(gap), axis, np.finfo(work).dtype, keepdims=keepdims, where=where)
    freedom = _number_of(value, axis, keepdims, where) - ddof
    freedom = float(builtins.max(freedom, 0)) if where is True else elementwise.maximum(freedom, 0)
    total = total.astype(work) if final.kind == "c" else total  # for NumPy's inf+nanj
    variance = (total / freedom).astype(final, copy=False)
    return sqrt(variance) if is_root else variance


var = variant("var", _spread, False, chunks=chunks.reduced)
std = variant("std", _spread, True, chunks=chunks.reduced)


def _nan_spread(
    is_root: bool,
    x: Array,
    /,
    axis: Axis = None,
    dtype: DType = None,
    *,
    ddof: float = 0,
    keepdims: bool = False,
    correction: float = 0,
    where: Any = True,
) -> Array:
    x, ddof = _with_nans(x, where), _one_ddof(ddof, correction)
    if x.dtype.kind not in "fc":
        return _spread(is_root, x, axis, dtype, ddof=ddof, keepdims=keepdims, where=where)
    final = np.finfo(x.dtype).dtype if dtype is None else _inexact(x, dtype)
    moment = RollingMoment, True, ddof
    if (variance := over_windows(x, axis, keepdims, final, *moment)) is not None:
        return sqrt(variance) if is_root else variance
    work, count = _dtype_of_mean(x.dtype, dtype), reduced_once(_count(x, axis, keepdims))
    if _takes_one_pass(x, axis, final):
        total = _scatter(_filled(0)(x), axis, keepdims, count)
    else:
        mean = (nansum(x, axis, work, keepdims=keepdims) / count).astype(work, copy=False)
        gap = x - (mean if keepdims else expand_dims(mean, axes_of(x, axis)))
        total = elementwise.where(isnan(x), 0, reducing.squared(gap)).sum(axis, keepdims=keepdims)
    variance = _nan_where(count <= ddof, total / (count - ddof)).astype(final, copy=False)
    return sqrt(variance) if is_root else variance


nanvar = variant("nanvar", _nan_spread, False, chunks=chunks.reduced)
nanstd = variant("nanstd", _nan_spread, True, chunks=chunks.reduced)


def _one_ddof(ddof: float, correction: float) -> float:
    if correction and ddof:
        raise ValueError("ddof and correction can't be provided simultaneously.")
    return float(correction or ddof)  # an unsigned one would wrap round


def _dtype_of_mean(terms: np.dtype, dtype: DType) -> np.dtype:
    """Given a real `dtype`, NumPy too warns, and measures from the mean of the real parts."""
    work = widened(np.result_type(terms, asked := np.dtype(terms if dtype is None else dtype)))
    return work if asked.kind == "c" else np.finfo(work).dtype


def _takes_one_pass(x: Array, axis: Axis, final: np.dtype) -> bool:
    """Along a split dimension the mean needs a collective, so two passes would read all twice."""
    return reducing.is_split(x, axis) and bool(x.size) and are_single(x.dtype, final)


def _scatter(x: Array, axis: Axis, keepdims: bool, count: Any) -> Array:
    """A pairwise sum holds a copy of its result for each level of its tree. So large maps are added
    one after another, as a single group, which double precision can afford. That is slower, so it
    is not done if each worker has only a small part of the map."""
    axes, wide = axes_of(x, axis), x.astype(np.float64)
    sums, run = [wide, wide * wide], 0
    held = math.prod(n for d, n in enumerate(x._spec.layout.local_shape(0)) if d not in axes)
    is_large = x.size > _LARGE_MAP * reducing.count_along(x, axis) and 2 * held > _LARGE_MAP
    if is_large and not reducing.is_reduced_at_origin(x._get(), axes):
        codes = np.zeros(x.shape[first := builtins.max(axes, key=x.shape.__getitem__)], np.int8)
        sums, run = (sums, len(codes)) if len(codes) <= SHORT_RUN else ([wide, *halves(sums[1])], 0)
        sums = [reducing.reduce_by_group("sum", terms, codes, 1, first) for terms in sums]
    total, squares, *low = (reduced_once(sum(terms, axes, keepdims=keepdims)) for terms in sums)
    squares = squares + low[0] if low else squares
    return Array(scatter_from_sums(total, squares, count, run)._get())


def _index(monoid: str, x: Array, /, axis: int | None = None, *, keepdims: bool = False) -> Array:
    # The lowest index at which the extreme is found. A NaN counts as the extreme, as in NumPy.
    x = reduced_once(x)
    axis = reducing.lenient(x, axis)
    axes = axes_of(x, None if axis is None else (axis,))
    is_extreme = x == reduce(monoid, x, axes, keepdims=True)
    if x.dtype.kind in "fc":
        is_extreme = is_extreme | isnan(x)
    strides = tuple(
        math.prod(x.shape[e] for e in axes if e > d) if d in axes else 0 for d in range(x.ndim)
    )
    index = by_rule(creation.index_among, [is_extreme], axes, arguments=(strides,))
    return min(elementwise.where(is_extreme, index, x.size), axes, keepdims=keepdims)


argmax = variant("argmax", _index, "max", chunks=chunks.reduced)
argmin = variant("argmin", _index, "min", chunks=chunks.reduced)


def _nan_index(
    is_max: bool, x: Array, /, axis: int | None = None, *, keepdims: bool = False
) -> Array:
    """As in NumPy, a slice of nothing but NaN is an error."""
    x, (find, fill) = reduced_once(x), (argmax, -np.inf) if is_max else (argmin, np.inf)
    index = find(_filled(fill)(x), axis, keepdims=keepdims)
    if x.dtype.kind not in "fc":
        return index
    nothing = reduce("all", x, axis, keepdims, None, isnan)
    return unless(index, nothing, ValueError, "All-NaN slice encountered")


nanargmax = variant("nanargmax", _nan_index, True)
nanargmin = variant("nanargmin", _nan_index, False)


@operation_with(chunks=chunks.like_first)
def cumulative_sum(
    x: Array, /, *, axis: int | None = None, dtype: DType = None, include_initial: bool = False
) -> Array:
    return scan("sum", value_of(x), axis, dtype, include_initial)


@operation_with(chunks=chunks.like_first)
def cumulative_prod(
    x: Array, /, *, axis: int | None = None, dtype: DType = None, include_initial: bool = False
) -> Array:
    return scan("prod", value_of(x), axis, dtype, include_initial)


def _running(monoid: str, x: Array, /, axis: int | None = None, dtype: DType = None) -> Array:
    x = Array(value_of(x))
    return scan(monoid, (x.reshape(-1) if axis is None else x)._get(), axis, dtype, False)


cumsum = variant("cumsum", _running, "sum", chunks=chunks.like_first)
cumprod = variant("cumprod", _running, "prod", chunks=chunks.like_first)


def _nan_running(is_sum: bool, x: Array, /, axis: int | None = None, dtype: DType = None) -> Array:
    x, (plain, fill) = reduced_once(x), (cumsum, 0) if is_sum else (cumprod, 1)
    return plain(_filled(fill)(x.reshape(-1) if axis is None else x), axis, dtype)


nancumsum = variant("nancumsum", _nan_running, True)
nancumprod = variant("nancumprod", _nan_running, False)


def _number_of(x: Array, axis: Axis, keepdims: bool, where: Any) -> Any:
    if where is True:
        return reducing.count_along(x, axis)
    return sum(broadcast_to(where, x.shape), axis, keepdims=keepdims)


def _count(x: Array, axis: Axis, keepdims: bool) -> Array:
    """Narrow counts are quicker to add up and to send."""
    few = reducing.count_along(x, axis) < 2**31
    return reduce("sum", x, axis, keepdims, np.int32 if few else None, lambda terms: terms == terms)


def _with_nans(x: Any, where: Any) -> Array:
    """`x`, reduced once for all its reads. Of floats, those that `where` leaves out become NaN."""
    terms = reduced_once(x)
    if where is True or terms.dtype.kind not in "fc":
        return terms
    return Array(reducing.masked(terms._get(), where, np.nan))


def _filled(fill: float) -> reducing.Term:
    return lambda x: elementwise.where(isnan(x), fill, x) if x.dtype.kind in "fc" else x


def _nan_where(condition: Array, x: Array) -> Array:
    """Unlike `where` itself, this gives a scalar if there are no dimensions, as reductions do."""
    return Array(elementwise.where(condition, np.nan, x)._get())


def _inexact(x: Array, dtype: DType) -> np.dtype:
    if dtype is not None and np.dtype(dtype).kind not in "fc":
        raise TypeError("If a is inexact, then dtype must be inexact")
    return x.dtype if dtype is None else np.dtype(dtype)


def scan(monoid: str, x: Value, axis: int | None, dtype: DType, include_initial: bool) -> Array:
    x = operations.reshape(x, x.shape or (1,))
    if axis is None and len(x.shape) > 1:
        raise ValueError(
            "For arrays which have more than one dimension ``axis`` argument is required."
        )
    axis = normalize_axis_index(axis or 0, len(x.shape))
    dtype = None if dtype is None else np.dtype(dtype).newbyteorder("=")
    monoid, x, final = reducing.prepared(monoid, x, dtype)
    lines, first = Array(x), (slice(None),) * axis + (slice(1),)
    if not include_initial:
        totals = by_rule(scans.scan, [lines], monoid, axis, final)
        if monoid == "prod" and final.kind == "c":  # an empty shard's 1, times inf + 1j, has a NaN
            totals[first] = lines[first]
        return totals
    edge = lines[first] if x.shape[axis] else lines.sum(axis, keepdims=True)
    signed = monoid == "sum" and x.dtype.kind in "fc"  # 0.0 would take the sign from a -0.0
    start = MONOIDS[monoid].identity(x.dtype) if signed else MONOIDS[monoid].combine.identity
    lines = concat([full_like(edge, x.dtype.type(start), x.dtype), lines], axis=axis)
    totals = by_rule(scans.scan, [lines], monoid, axis, final)
    if signed:
        totals[first] = 0
    return totals


@operation
def latest(x: Array, axis: int) -> Array:
    """Each NaN, or each NaT among ticks, gives way to the last number before it."""
    return by_rule(scans.scan, [x], scans.LATEST, axis, x.dtype)


publish(globals(), but=["latest", "scan"])
