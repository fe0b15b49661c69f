"""Reductions by group, for the adapters. Every one of them is built on `_combine`."""

from typing import Any

import numpy as np

from skerry.api import namespace
from skerry.api.array import Array

sk: Any = namespace

# Each may also begin with "nan", to skip NaNs.
STATISTICS = ("count", "sum", "prod", "min", "max", "any", "all", "mean", "var", "std")


def reduce_groups(
    x: Array, codes: Any, count: int, statistic: str, ddof: int = 0, dtype: Any = None
) -> Array:
    """Reduce the last dimensions of `x`, which `codes` has too, to one of `count` groups.

    `codes` numbers each element's group, or is -1 for none. It may be ours or NumPy's. An empty
    group's result means nothing, except for `count`, `sum` and `prod`.
    """
    name = statistic.removeprefix("nan")
    skipping = x.dtype.kind in "fc" and (name != statistic or name == "count")

    def total(how: str, terms: Array, neutral: Any) -> Array:
        terms = sk.where(sk.isnan(x), np.array(neutral, terms.dtype), terms) if skipping else terms
        return _combine(how, terms, codes, count)

    def counts() -> Array:
        if skipping:
            return _combine("sum", (~sk.isnan(x)).astype(np.intp), codes, count)
        ones = sk.ones(x.shape[x.ndim - codes.ndim :], np.intp, device=x.mesh)
        return _combine("sum", ones, codes, count)

    if name == "count":
        return sk.broadcast_to(counts(), (*x.shape[: x.ndim - codes.ndim], count)).copy()
    if name in ("any", "all"):
        return _combine("max" if name == "any" else "min", x != 0, codes, count)
    if name in ("min", "max"):
        return total(name, x, _identity(name, x.dtype))
    if name in ("sum", "prod"):
        wide = np.sum(np.zeros(1, x.dtype), dtype=dtype).dtype
        return total(name, x.astype(wide, copy=False), _identity(name, wide))
    terms, number = x.astype(np.result_type(x.dtype, np.float64), copy=False), counts()
    mean = total("sum", terms, 0) / number
    if name == "mean":
        return mean
    squares = abs(terms - sk.take(mean, np.maximum(codes, 0), axis=-1)) ** 2
    variance = sk.where(number > ddof, total("sum", squares, 0) / (number - ddof), np.nan)
    return variance if name == "var" else sk.sqrt(variance)


def _identity(how: str, dtype: np.dtype) -> Any:
    if how in ("sum", "prod") or dtype.kind == "b":
        return how in ("prod", "min")
    if dtype.kind in "fc":
        return np.inf if how == "min" else -np.inf
    return np.iinfo(dtype).max if how == "min" else np.iinfo(dtype).min


def _combine(how: str, x: Array, codes: Any, count: int) -> Array:
    """The "sum", "prod", "min" or "max" of each group, in the dtype of `x`."""
    ufunc: Any = {"sum": np.add, "prod": np.multiply, "min": np.minimum, "max": np.maximum}[how]
    shape = (*x.shape[: x.ndim - codes.ndim], count + 1)  # the last is for the code -1
    found = sk.full(shape, _identity(how, x.dtype), x.dtype, device=x.mesh)
    ufunc.at(found, (..., codes), x)
    return found[..., :count].copy()
