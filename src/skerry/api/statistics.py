"""Reductions and cumulative sums."""

import builtins
import math
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import DTypeLike

from skerry.api import elementwise
from skerry.api.array import Array
from skerry.api.calls import exports, operation, running, value_of
from skerry.api.creation import full_like
from skerry.api.manipulation import concat
from skerry.driver import operations
from skerry.driver.value import Value
from skerry.kernels import generators
from skerry.layout import MONOIDS, Spec
from skerry.plan.scanning import scan_plan
from skerry.rules import signatures

Axis = int | Sequence[int] | None
_DType = DTypeLike | None


@operation
def sum(x: Array, /, axis: Axis = None, dtype: _DType = None, *, keepdims: bool = False) -> Array:
    return _reduce("sum", value_of(x), axis, keepdims, dtype)


@operation
def prod(x: Array, /, axis: Axis = None, dtype: _DType = None, *, keepdims: bool = False) -> Array:
    return _reduce("prod", value_of(x), axis, keepdims, dtype)


@operation
def max(x: Array, /, axis: Axis = None, *, keepdims: bool = False) -> Array:
    return _reduce("max", value_of(x), axis, keepdims)


@operation
def min(x: Array, /, axis: Axis = None, *, keepdims: bool = False) -> Array:
    return _reduce("min", value_of(x), axis, keepdims)


@operation
def any(x: Array, /, axis: Axis = None, *, keepdims: bool = False) -> Array:
    return _reduce("any", value_of(x), axis, keepdims)


@operation
def all(x: Array, /, axis: Axis = None, *, keepdims: bool = False) -> Array:
    return _reduce("all", value_of(x), axis, keepdims)


@operation
def count_nonzero(x: Array, /, axis: Axis = None, *, keepdims: bool = False) -> Array:
    return _reduce("sum", operations.cast(value_of(x), np.dtype(bool)), axis, keepdims)


@operation
def mean(x: Array, /, axis: Axis = None, dtype: _DType = None, *, keepdims: bool = False) -> Array:
    value = value_of(x)
    final = np.dtype(dtype or (value.dtype if value.dtype.kind in "fc" else np.float64))
    total = _reduce("sum", value, axis, keepdims, _wide(final))
    return (total / _count(value, axis)).astype(final, copy=False)


@operation
def var(
    x: Array,
    /,
    axis: Axis = None,
    *,
    correction: float = 0,
    keepdims: bool = False,
    ddof: float = 0,
) -> Array:
    """Two passes, since the mean of the squares less the square of the mean can cancel."""
    if correction and ddof:
        raise ValueError("ddof and correction can't be provided simultaneously.")
    value = operations.resolve(value_of(x))
    wide = Array(operations.cast(value, _wide(value.dtype)))
    gap = wide - mean(wide, axis, keepdims=True)
    squares = gap.real**2 + gap.imag**2 if gap.dtype.kind == "c" else gap**2
    freedom = float(builtins.max(_count(value, axis) - (correction or ddof), 0))
    found = sum(squares, axis, keepdims=keepdims) / freedom
    return found.astype(np.float16) if value.dtype == np.float16 else found


@operation
def std(
    x: Array,
    /,
    axis: Axis = None,
    *,
    correction: float = 0,
    keepdims: bool = False,
    ddof: float = 0,
) -> Array:
    found: Array = elementwise.sqrt(
        var(x, axis, correction=correction, keepdims=keepdims, ddof=ddof)
    )
    return found


@operation
def argmax(x: Array, /, axis: int | None = None, *, keepdims: bool = False) -> Array:
    return _position_of("max", value_of(x), axis, keepdims)


@operation
def argmin(x: Array, /, axis: int | None = None, *, keepdims: bool = False) -> Array:
    return _position_of("min", value_of(x), axis, keepdims)


@operation
def cumulative_sum(
    x: Array, /, *, axis: int | None = None, dtype: _DType = None, include_initial: bool = False
) -> Array:
    return _scan("sum", value_of(x), axis, dtype, include_initial)


@operation
def cumulative_prod(
    x: Array, /, *, axis: int | None = None, dtype: _DType = None, include_initial: bool = False
) -> Array:
    return _scan("prod", value_of(x), axis, dtype, include_initial)


@operation
def cumsum(x: Array, /, axis: int | None = None, dtype: _DType = None) -> Array:
    x = Array(value_of(x))
    return cumulative_sum(x.reshape(-1) if axis is None else x, axis=axis, dtype=dtype)


@operation
def cumprod(x: Array, /, axis: int | None = None, dtype: _DType = None) -> Array:
    x = Array(value_of(x))
    return cumulative_prod(x.reshape(-1) if axis is None else x, axis=axis, dtype=dtype)


def _axes(x: Value, axis: Axis) -> tuple[int, ...]:
    ndim = len(x.shape)
    return tuple(range(ndim) if axis is None else sorted(normalize_axis_tuple(axis, ndim)))


def _count(x: Value, axis: Axis) -> int:
    return math.prod(x.shape[d] for d in _axes(x, axis))


def _wide(dtype: np.dtype) -> np.dtype:
    """Half-precision terms would lose too much between workers."""
    return np.dtype(np.float32) if dtype == np.float16 else dtype


@lru_cache(maxsize=256)
def _result_dtype(monoid: str, given: np.dtype, asked: np.dtype | None) -> np.dtype:
    return np.dtype(MONOIDS[monoid].combine.reduce(np.ones(1, given), dtype=asked).dtype)


def _prepared(monoid: str, x: Value, dtype: _DType) -> tuple[str, Value, np.dtype]:
    final = _result_dtype(monoid, x.dtype, None if dtype is None else np.dtype(dtype))
    if final.kind == "b":  # `+` on booleans is `or`, and `*` is `and`
        monoid = {"sum": "any", "prod": "all"}.get(monoid, monoid)
    return monoid, x if np.can_cast(x.dtype, final) else operations.cast(x, final), final


def _reduce(monoid: str, x: Value, axis: Axis, keepdims: bool, dtype: _DType = None) -> Array:
    axes = _axes(x, axis)
    if monoid in ("max", "min") and not _count(x, axes):
        raise ValueError(
            f"zero-size array to reduction operation {monoid}imum which has no identity"
        )
    monoid, x, final = _prepared(monoid, x, dtype)
    work = _wide(final) if monoid in ("sum", "prod") else final
    (result,) = operations.apply(signatures.reduction, [x], monoid, axes, bool(keepdims), work)
    return Array(operations.cast(result, final))


def _position_of(monoid: str, value: Value, axis: int | None, keepdims: bool) -> Array:
    """The lowest index at which the extreme is found. A NaN counts as the extreme, as in NumPy."""
    value = operations.resolve(value)
    x, axes = Array(value), _axes(value, None if axis is None else (axis,))
    found = x == _reduce(monoid, value, axes, keepdims=True)
    if x.dtype.kind in "fc":
        found = found | elementwise.isnan(x)
    strides = tuple(
        math.prod(x.shape[e] for e in axes if e > d) if d in axes else 0 for d in range(x.ndim)
    )
    spec = Spec(found._get().layout, np.dtype(np.intp))
    index = Array(operations.generate(running(), spec, generators.flat_index, strides))
    return min(elementwise.where(found, index, x.size), axes, keepdims=keepdims)


def _scan(monoid: str, x: Value, axis: int | None, dtype: _DType, include_initial: bool) -> Array:
    x = operations.reshape(x, x.shape or (1,))
    if axis is None and len(x.shape) > 1:
        raise ValueError(
            "For arrays which have more than one dimension ``axis`` argument is required."
        )
    axis = normalize_axis_index(axis or 0, len(x.shape))
    monoid, x, final = _prepared(monoid, x, dtype)
    if include_initial:
        lines: Any = Array(x)
        edge = (
            lines[(slice(None),) * axis + (slice(1),)]
            if x.shape[axis]
            else lines.sum(axis, keepdims=True)
        )
        x = concat(
            [full_like(edge, MONOIDS[monoid].combine.identity, x.dtype), lines], axis=axis
        )._get()
    return Array(operations.follow(scan_plan, x, monoid, axis, final))


__all__ = exports(globals())
