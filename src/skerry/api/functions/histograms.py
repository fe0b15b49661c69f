"""Counting into bins. Each worker counts its own shard, and only the counts move."""

import builtins
import functools
import math
import operator
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.api import memory_order
from skerry.api.array import Array, by_rule, read_number
from skerry.api.calls import operation, operation_with, publish, value_of
from skerry.api.functions.creation import asarray, zeros
from skerry.api.functions.manipulation import stack, unstack
from skerry.api.functions.quantiles import percentile
from skerry.api.functions.reducing import reduced_once
from skerry.api.functions.subscripts import ufunc_at
from skerry.driver.data import transfers
from skerry.errors import PlanError
from skerry.ops import lookups
from skerry.plan.kernel import ShapeDtype

_INTP, _FLOAT = np.dtype(np.intp), np.dtype(float)


@operation
def histogram(
    x: Array, /, bins: Any = 10, range: Any = None, density: bool | None = None, weights: Any = None
) -> tuple[Array, Array]:
    x, weights = Array(value_of(x)), None if weights is None else asarray(weights)
    edges = _edges(x, bins, range, weights)
    final = _INTP if weights is None else weights.dtype
    work = np.promote_types(final, _FLOAT) if final.kind in "fc" else np.ones(1, final).sum().dtype
    counts = counts_in_bins([x], [edges], weights, work).astype(final, copy=False)
    if density:
        counts = counts / np.diff(edges).astype(float) / counts.sum()
    return counts, asarray(edges)


@operation
def histogram_bin_edges(
    x: Array, /, bins: Any = 10, range: Any = None, weights: Any = None
) -> Array:
    return asarray(_edges(Array(value_of(x)), bins, range, weights))


@operation_with(order=memory_order.of_counts)
def histogramdd(
    sample: Any, /, bins: Any = 10, range: Any = None, density: Any = None, weights: Any = None
) -> tuple[Array, list[Array]]:
    """A sequence of coordinates may have any one shape, so fields need not be flattened."""
    if isinstance(sample, (Array, np.ndarray)):
        sample = unstack(asarray(sample), axis=1) if sample.ndim == 2 else [sample]
    samples = [Array(value_of(x)) for x in sample]
    dtype, count = np.result_type(*(x.dtype for x in samples)), len(samples)
    bins = bins if np.iterable(bins) else [bins] * count
    if len(bins) != count or (range is not None and len(range) != count):
        raise ValueError(f"bins and range must each have an entry for all {count} dimensions")
    edges = []
    for x, asked, ends in zip(samples, bins, [None] * count if range is None else range):
        ends = _known(ends)
        extremes = _extremes(x, asked, ends).astype(dtype)
        edges.append(np.histogramdd(extremes[:, None], [_known(asked)], ends and [ends])[1][0])
    weights = None if weights is None else asarray(weights)
    if weights is not None and not np.can_cast(weights.dtype, _FLOAT):
        raise TypeError(f"Cannot cast weights from {weights.dtype} to float64 to add them up")
    work = _INTP if weights is None else _FLOAT
    counts = counts_in_bins(samples, edges, weights, work).astype(float)
    if density:
        widths = np.ix_(*map(np.diff, edges))
        counts = functools.reduce(operator.truediv, widths, counts) / counts.sum()
    return counts, [asarray(line) for line in edges]


@operation
def histogram2d(
    x: Array,
    y: Array,
    /,
    bins: Any = 10,
    range: Any = None,
    density: bool | None = None,
    weights: Any = None,
) -> tuple[Array, Array, Array]:
    if np.iterable(bins) and len(list(bins)) != 2:
        bins = [bins, bins]
    counts, (across, down) = histogramdd([x, y], bins, range, density, weights)
    return counts, across, down


@operation
def bincount(x: Array, /, weights: Any = None, minlength: int = 0) -> Array:
    x, weights = Array(value_of(x)), None if weights is None else asarray(weights)
    if x.ndim != 1 or (weights is not None and weights.shape != x.shape):
        raise ValueError("bincount needs an array of one dimension, and weights of the same shape")
    if x.size and x.dtype.kind not in "biu":
        raise TypeError(f"Cannot cast array data from {x.dtype} to integers to count")
    np.bincount([0], None if weights is None else np.ones(1, weights.dtype), minlength)
    x = x if x.dtype.kind in "iu" else x.astype(np.uint8)
    low, high = 0, -1
    if x.size:
        if x.mesh.dry_run and not minlength and x.itemsize > 2:
            raise PlanError("a dry run cannot tell how long a bincount is; give it minlength=")
        bound = 0, minlength - 1 if minlength else np.iinfo(x.dtype).max
        low, high = map(int, transfers.read_size(stack([x.min(), x.max()])._get(), bound))
    if low < 0:
        raise ValueError("'list' argument must have no negative elements")
    counts = zeros(builtins.max(high + 1, minlength), np.intp if weights is None else float)
    ufunc_at(np.add, counts, x, 1 if weights is None else weights.astype(float, copy=False))
    return counts


def _edges(x: Array, bins: Any, ends: Any, weights: Any) -> np.ndarray:
    if isinstance(bins, str):
        np.histogram_bin_edges([0], bins, weights=None if weights is None else [1])  # its errors
        if x.mesh.dry_run:
            raise PlanError(f"a dry run cannot tell how many bins={bins!r} makes; give a number")
        bins = _estimated(x, bins, ends)
    return np.histogram_bin_edges(_extremes(x, bins, ends), _known(bins), _known(ends))


def _estimated(x: Array, rule: str, ends: Any) -> int:
    """The number of bins that one of NumPy's rules gives.

    The quotient is often a whole number but for rounding, so each step has NumPy's dtype.
    """
    x = x.astype(np.uint8) if x.dtype == bool else x
    low, high = _edges(x, 1, ends, None)
    x = x if ends is None else x[(x >= low) & (x <= high)]
    if not x.size:
        return 1
    span = _distance(*_extremes(x, 1, None))
    if not (width := _width(x, rule, span)):
        return 1
    whole = (span if ends is None else _distance(*_known(ends))) or 1
    return math.ceil(whole / builtins.max(width, 1 if x.dtype.kind in "iu" else 0))


def _distance(low: Any, high: Any) -> Any:
    exact = np.result_type(low, high).kind in "iu"
    return np.float64(int(high) - int(low)) if exact else np.subtract(high, low)


def _width(x: Array, rule: str, span: Any) -> Any:
    n = x.size
    if rule == "auto":
        fd, root, sturges = (_width(x, other, span) for other in ("fd", "sqrt", "sturges"))
        return builtins.min(builtins.max(fd, root / 2), sturges)
    if rule == "fd":
        return 2 * np.subtract(*percentile(x, [75, 25]).to_numpy()) * n ** (-1 / 3)
    if rule == "scott":
        return (24 * math.sqrt(math.pi) / n) ** (1 / 3) * x.std().to_numpy()[()]
    counts = {"sqrt": np.sqrt(n), "sturges": np.log2(n) + 1, "rice": 2 * n ** (1 / 3)}
    if rule not in counts:
        raise TypeError(f"bins={rule!r} is not available on a mesh; use 'auto', or a number")
    return span / counts[rule]


def _known(given: Any) -> Any:
    """Bins or a range, with any of our arrays read."""
    given = read_number(given)
    return [_known(x) for x in given] if np.iterable(given) and len(list(given)) == 2 else given


def _extremes(x: Array, bins: Any, ends: Any) -> np.ndarray:
    """A stand-in for `x`, from which NumPy makes the same edges. No shape depends on them."""
    if x.dtype.kind == "c":
        raise TypeError("complex numbers cannot be put into bins")
    if np.ndim(bins) or ends is not None or not x.size:
        return np.empty(0, x.dtype)
    extremes = stack([x.min(), x.max()])
    return transfers.read_or_assume(extremes._get(), [0, 1])


@operation
def counts_in_bins(
    samples: Sequence[Array],
    edges: Sequence[np.ndarray],
    weights: Array | None,
    dtype: np.dtype,
    kept: tuple[int, ...] = (),
) -> Array:
    """The samples' joint histogram, for each place along their `kept` dimensions."""
    samples = samples if weights is None else [*samples, weights]
    if len({x.shape for x in samples}) > 1:
        raise ValueError(f"samples and weights differ in shape: {[x.shape for x in samples]}")
    if not all(map(len, edges)):
        raise ValueError("bins must have at least one edge")
    shape = (*(samples[0].shape[d] for d in kept), *(len(line) - 1 for line in edges))
    params = lookups.histogram, ShapeDtype(shape, dtype), kept
    return reduced_once(by_rule(lookups.tally, [*edges, *samples], *params))


publish(globals(), but=["counts_in_bins"])
