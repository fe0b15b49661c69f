"""Medians, quantiles and percentiles, and their forms that skip NaN. All are exact."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from skerry.api import catching, chunks, memory_order
from skerry.api.arguments import Axis
from skerry.api.array import Array, as_array
from skerry.api.calls import named, operation, publish
from skerry.api.functions.applying import apply_gufunc
from skerry.api.functions.averages import aligned_weights
from skerry.api.functions.creation import full
from skerry.api.functions.keys import rearranged
from skerry.api.functions.reducing import axes_of
from skerry.driver import operations
from skerry.ops.quantiles import Quantiles, of_weighted_lines, quantiles

_SKIPPING_NAN = (np.nanmedian, np.nanquantile, np.nanpercentile)
_WEIGHTED = 48  # bytes an element, as measured, for NumPy's argsort, sorted copies and totals


def _median(reference: Callable[..., Any]) -> Callable[..., Array]:
    def function(
        x: Array, /, axis: Axis = None, *, overwrite_input: bool = False, keepdims: bool = False
    ) -> Array:
        return _reduce(partial(reference), as_array(x), np.array(0.5), "median", axis, keepdims)

    return operation(named(function, reference.__name__), chunks=chunks.ranked)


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
        numpys = partial(reference, q=q, method=method)
        if weights is not None:
            given = numpys, as_array(x), q, as_array(weights), axis, keepdims
            return catching.checked(ValueError, partial(_weighted, *given))
        shares = np.asarray(q) if whole == 1 else np.true_divide(q, whole)
        how = "lower" if method == "linear" and shares.dtype.kind != "f" else method
        return _reduce(numpys, as_array(x), shares, how, axis, keepdims)

    order = memory_order.line_by_line if reference in _SKIPPING_NAN else None
    return operation(named(function, reference.__name__), chunks=_chunks, order=order)


def _chunks(shape: chunks.Shape, x: Array, /, q: Any, axis: Axis = None, **_: Any) -> chunks.Found:
    return [*[None] * np.ndim(q), *(chunks.ranked(shape[np.ndim(q) :], x, axis) or ())]


def _weighted(
    numpys: partial[Any], x: Array, q: Any, weights: Array, axis: Axis, keepdims: bool
) -> Array:
    """NumPy's own function on whole lines, since the last bit of a running weight can decide."""
    axes = axes_of(x, axis)
    dtype = numpys(np.ones(1, x.dtype), weights=np.ones(1, weights.dtype)).dtype
    cores = ",".join(f"n{d}" for d in axes)
    result = apply_gufunc(
        partial(of_weighted_lines, numpys.func, np.ravel(q), len(axes)),
        f"({cores}),({cores})->(q)",
        *(x, aligned_weights(weights, x, axis)),
        axes=[axes, axes, (0,)],
        output_dtypes=dtype,
        output_sizes={"q": np.size(q)},
        workspace=_WEIGHTED,
        is_ours=True,
    )
    kept = [1 if d in axes else n for d, n in enumerate(x.shape)] if keepdims else result.shape[1:]
    return Array(operations.reshape(result._get(), (*np.shape(q), *kept)))


def _reduce(
    numpys: partial[Any], x: Array, q: np.ndarray, method: str, axis: Axis, keepdims: bool
) -> Array:
    """NumPy's own function, which lacks only its array, gives the dtype or the error."""
    value, dtype, axes = x._get(), numpys(np.ones(2, x.dtype)).dtype, axes_of(x, axis)
    rest = [d for d in range(x.ndim) if d not in axes]
    shape = (*q.shape, *(x.shape[d] for d in rest))
    if not (length := math.prod(x.shape[d] for d in axes)):
        result = full(shape, np.nan, dtype if dtype.kind in "fc" else float)._get()
    else:
        skip_nan = numpys.func in _SKIPPING_NAN
        holds_places = q.dtype.kind == "f" and length <= float(np.finfo(q.dtype).max)
        # From NumPy 2.6, a half has its place worked out in doubles, and only its weight rounded.
        in_halves = q.dtype == np.float16 and np.lib.NumpyVersion(np.__version__) >= "2.6.0"
        precision = q.dtype if holds_places and not in_halves else np.dtype(float)
        shares = tuple(q.ravel().tolist())
        wanted = Quantiles(shares, precision, method, skip_nan, axes, dtype, in_halves)
        (result,) = operations.apply(quantiles, [value], wanted)
        result = operations.reshape(result, shape) if q.ndim > 1 else result
        result = result if q.ndim else rearranged(result, tuple(range(1, len(result.shape))))
    if keepdims:
        kept = (q.ndim + rest.index(d) if d in rest else None for d in range(x.ndim))
        result = rearranged(result, (*range(q.ndim), *kept))
    return Array(result)


median, nanmedian = _median(np.median), _median(np.nanmedian)
quantile, nanquantile = _quantile(np.quantile, 1), _quantile(np.nanquantile, 1)
percentile, nanpercentile = _quantile(np.percentile, 100), _quantile(np.nanpercentile, 100)

publish(globals())
