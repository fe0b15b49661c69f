"""Statistics by group, for the adapters. Every one of them is built on the group-by rule."""

from typing import Any

import numpy as np

from skerry.api import namespace
from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.api.functions.reducing import largest_group, reduce_by_group, sum_and_count_by_group
from skerry.layout import MONOIDS
from skerry.ops.moments import SHORT_RUN, are_single, halves, scatter_from_sums

sk: Any = namespace

# Each may also begin with "nan", to skip NaNs.
STATISTICS = (
    "count",
    "sum",
    "prod",
    "min",
    "max",
    "any",
    "all",
    "mean",
    "var",
    "std",
    "first",
    "last",
)
_SHORT = 128  # terms, which NumPy too adds one after another in their own precision


@operation
def reduce_groups(
    x: Array, codes: Any, count: int, statistic: str, ddof: int = 0, dtype: Any = None
) -> Array:
    """Reduce the last dimensions of `x`, which `codes` has too, to one of `count` groups.

    `codes` numbers each element's group, or is -1 for none. It may be ours or NumPy's. An empty
    group's result means nothing, except for `count`, `sum` and `prod`.
    """
    # Callers have transposed the grouped dimensions to the end. The rule is much faster on whole
    # rows as they lie in memory, so that is undone.
    first, strides = x.ndim - codes.ndim, x._mimic().strides
    order = sorted(range(first + 1), key=lambda d: -abs(strides[d]))
    axis = order.index(first)
    spread = [*order[:axis], *range(first, x.ndim), *order[axis + 1 :]]
    result = _statistic(sk.permute_dims(x, spread), codes, count, axis, statistic, ddof, dtype)
    return sk.permute_dims(result, np.argsort(order).tolist())


def _ends(x: Array, codes: Any, count: int, axis: int, last: bool, skipping: bool) -> Array:
    """One pass finds where each group's first or last term lies, and another picks that out."""
    size, after = codes.size, [1] * (x.ndim - axis - codes.ndim)
    ranks = sk.arange(size, dtype=np.min_scalar_type(-size - 1), device=x.mesh)
    ranks = (ranks if last else size - 1 - ranks).reshape(*codes.shape, *after)
    if skipping:
        best = reduce_by_group("max", sk.where(x == x, ranks, -1), codes, count, axis)
    else:
        best = reduce_by_group("max", ranks, codes, count, 0)
    is_end = ranks == sk.take(best, np.maximum(codes, 0), axis=axis * skipping)
    lowest = x.dtype.type(MONOIDS["max"].identity(x.dtype))
    ends = reduce_by_group("max", sk.where(is_end, x, lowest), codes, count, axis)
    return sk.where(best < 0, np.nan, ends) if skipping else ends


def _statistic(
    x: Array, codes: Any, count: int, axis: int, statistic: str, ddof: int, dtype: Any
) -> Array:
    name, after = statistic.removeprefix("nan"), x.shape[axis + codes.ndim :]
    skipping = x.dtype.kind in "fc" and (name != statistic or name == "count")

    def total(monoid: str, terms: Array, neutral: Any, dtype: Any = None) -> Array:
        terms = sk.where(sk.isnan(x), np.array(neutral, terms.dtype), terms) if skipping else terms
        return reduce_by_group(monoid, terms, codes, count, axis, dtype)

    def counts() -> Array:
        if skipping:
            return reduce_by_group("sum", ~sk.isnan(x), codes, count, axis, np.intp)
        ones = codes >= 0 if isinstance(codes, Array) else sk.ones(codes.shape, bool)
        sizes = reduce_by_group("sum", ones, codes, count, 0, np.intp)
        return sizes.reshape(count, *[1] * len(after))

    if name == "count":
        return sk.broadcast_to(counts(), (*x.shape[:axis], count, *after)).copy()
    if name in ("first", "last"):
        return _ends(x, codes, count, axis, name == "last", skipping)
    if skipping and name in ("min", "max"):
        # Whether a group has any number at all takes an eighth of the memory of a count.
        has_number = reduce_by_group("any", x == x, codes, count, axis)
        return sk.where(has_number, total(name, x, np.inf if name == "min" else -np.inf), np.nan)
    if name not in ("mean", "var", "std"):
        neutral = int(name == "prod")
        widest = np.zeros(1, x.dtype).sum(dtype=dtype).dtype
        return total(name, x, neutral, widest if name in ("sum", "prod") else None)
    is_short = name == "mean" and x.dtype.kind in "fc" and largest_group(codes) <= _SHORT
    wide = np.result_type(x.dtype, dtype or x.dtype, np.float32 if is_short else np.float64)
    if skipping:
        totals, number = sum_and_count_by_group(x, codes, count, axis, wide)
    else:
        totals, number = total("sum", x, 0, wide), counts()
    mean = totals / number
    if name == "mean":
        return mean
    if are_single(x.dtype, np.dtype(dtype or x.dtype)):
        square = x.astype(wide) ** 2
        if largest_group(codes) <= SHORT_RUN:
            scatter = scatter_from_sums(totals, total("sum", square, 0), number, number)
        else:
            high, low = (total("sum", half, 0) for half in halves(square))
            scatter = scatter_from_sums(totals, high + low, number)
    else:
        scatter = total("sum", abs(x - sk.take(mean, np.maximum(codes, 0), axis=axis)) ** 2, 0)
    variance = sk.where(number > ddof, scatter / (number - ddof), np.nan)
    return variance if name == "var" else sk.sqrt(variance)
