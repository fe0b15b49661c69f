"""Medians, quantiles and percentiles, and their forms that skip NaN. All are exact."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from skerry.api import chunks, memory_order
from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish, value_of
from skerry.api.functions.applying import apply_gufunc
from skerry.api.functions.averages import aligned_weights
from skerry.api.functions.creation import full
from skerry.api.functions.keys import rearranged
from skerry.api.functions.reducing import Axis
from skerry.driver import operations
from skerry.ops.quantiles import Quantiles, of_weighted_lines, quantiles

_SKIPPING_NAN = (np.nanmedian, np.nanquantile, np.nanpercentile)


def _median(reference: Callable[..., Any]) -> Callable[..., Array]:
    def function(
        x: Array, /, axis: Axis = None, *, overwrite_input: bool = False, keepdims: bool = False
    ) -> Array:
        return _reduce(reference, x, (), np.array(0.5), "median", axis, keepdims)

    return operation(_named(function, reference), chunks=chunks.reduced)


def _quantile(reference: Callable[..., Any], whole: int) -> Callable[..., Array]:
    def function(
        x: Array,
        /,
        q: Any,
        axis: Axis = None,
        *,
        overwrite_input: bool = False,
        method: str = "linear",
        keepdims: bool = False,
        weights: Any = None,
    ) -> Array:
        q = q.to_numpy() if isinstance(q, Array) else q
        if weights is not None:
            return _weighted(reference, as_array(x), q, axis, method, keepdims, as_array(weights))
        shares = np.asarray(q) if whole == 1 else np.true_divide(q, whole)
        own = "lower" if method == "linear" and shares.dtype.kind != "f" else method
        return _reduce(reference, x, (q, None, None, False, method), shares, own, axis, keepdims)

    order = memory_order.line_by_line if reference in _SKIPPING_NAN else None
    return operation(_named(function, reference), chunks=_chunks, order=order)


def _chunks(
    shape: tuple[int, ...], x: Array, /, q: Any, axis: Axis = None, **_: Any
) -> chunks.Found:
    return [*[None] * np.ndim(q), *(chunks.reduced(shape[np.ndim(q) :], x, axis) or ())]


def _named(function: Callable[..., Array], reference: Callable[..., Any]) -> Callable[..., Array]:
    function.__name__ = function.__qualname__ = reference.__name__
    return function


def _weighted(
    reference: Callable[..., Any],
    x: Array,
    q: Any,
    axis: Axis,
    method: str,
    keepdims: bool,
    weights: Array,
) -> Array:
    """NumPy's own function on whole lines, since the last bit of a running weight can decide."""
    axes = tuple(range(x.ndim) if axis is None else sorted(normalize_axis_tuple(axis, x.ndim)))
    one = np.ones(1, x.dtype)
    dtype = reference(one, q, method=method, weights=np.ones(1, weights.dtype)).dtype
    cores = ",".join(f"n{d}" for d in axes)
    found = apply_gufunc(
        partial(of_weighted_lines, reference, np.ravel(q), len(axes)),
        f"({cores}),({cores})->(q)",
        *(x, aligned_weights(weights, x, axis)),
        axes=[axes, axes, (0,)],
        output_dtypes=dtype,
        output_sizes={"q": np.size(q)},
    )
    kept = [1 if d in axes else n for d, n in enumerate(x.shape)] if keepdims else found.shape[1:]
    return Array(operations.reshape(found._get(), (*np.shape(q), *kept)))


def _reduce(
    reference: Callable[..., Any],
    x: Array,
    arguments: tuple[Any, ...],
    q: np.ndarray,
    method: str,
    axis: Axis,
    keepdims: bool,
) -> Array:
    value = value_of(x)
    # NumPy's own function gives the dtype, or the error.
    dtype, ndim = reference(np.ones(2, value.dtype), *arguments).dtype, len(value.shape)
    axes = tuple(range(ndim) if axis is None else sorted(normalize_axis_tuple(axis, ndim)))
    rest = [d for d in range(ndim) if d not in axes]
    shape = (*q.shape, *(value.shape[d] for d in rest))
    if not (length := math.prod(value.shape[d] for d in axes)):
        found = full(shape, np.nan, dtype if dtype.kind in "fc" else float)._get()
    else:
        skip_nan = reference in _SKIPPING_NAN
        holds_places = q.dtype.kind == "f" and length <= float(np.finfo(q.dtype).max)
        precision = q.dtype if holds_places else np.dtype(float)
        wanted = Quantiles(tuple(q.ravel().tolist()), precision, method, skip_nan, axes, dtype)
        (found,) = operations.apply(quantiles, [value], wanted)
        found = operations.reshape(found, shape) if q.ndim > 1 else found
        found = found if q.ndim else rearranged(found, tuple(range(1, len(found.shape))))
    if keepdims:
        kept = (q.ndim + rest.index(d) if d in rest else None for d in range(ndim))
        found = rearranged(found, (*range(q.ndim), *kept))
    return Array(found)


median, nanmedian = _median(np.median), _median(np.nanmedian)
quantile, nanquantile = _quantile(np.quantile, 1), _quantile(np.nanquantile, 1)
percentile, nanpercentile = _quantile(np.percentile, 100), _quantile(np.nanpercentile, 100)

publish(globals())
