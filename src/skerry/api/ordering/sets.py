"""Distinct values. They come sorted, and then any NaNs, in the order in which they occur."""

import itertools
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api.array import Array
from skerry.api.calls import is_weak, operation, publish, running, value_of
from skerry.api.indexing.advanced import ufunc_at
from skerry.api.ordering.lookups import distinct, isin, searchsorted
from skerry.api.ordering.sorting import lexsort, sort
from skerry.api.standard import elementwise
from skerry.api.standard.creation import full, generated_like, ones, zeros
from skerry.api.standard.manipulation import concat, moveaxis
from skerry.api.standard.ranges import arange
from skerry.api.standard.statistics import count_nonzero, cumsum
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.layout.tiles import TILE
from skerry.ops import creation, lookups
from skerry.plan.kernel import Wanted

_INTP = np.dtype(np.intp)


class _All(NamedTuple):
    values: Array
    indices: Array
    inverse_indices: Array
    counts: Array


class _Counts(NamedTuple):
    values: Array
    counts: Array


class _Inverse(NamedTuple):
    values: Array
    inverse_indices: Array


def unique_values(x: Array, /) -> Array:
    found: Array = unique(x, equal_nan=False)
    return found


def unique_counts(x: Array, /) -> _Counts:
    return _Counts(*unique(x, return_counts=True, equal_nan=False))


def unique_inverse(x: Array, /) -> _Inverse:
    return _Inverse(*unique(x, return_inverse=True, equal_nan=False))


def unique_all(x: Array, /) -> _All:
    return _All(*unique(x, True, True, True, equal_nan=False))


@operation
def unique(
    x: Array,
    /,
    return_index: bool = False,
    return_inverse: bool = False,
    return_counts: bool = False,
    axis: int | None = None,
    *,
    equal_nan: bool = True,
    sorted: bool = True,
) -> Any:
    x = Array(operations.resolve(value_of(x)))
    if axis is not None and (normalize_axis_index(axis, x.ndim), x.ndim) != (0, 1):
        wanted = (True, return_index, return_inverse, return_counts)
        slices = _distinct_slices(x, normalize_axis_index(axis, x.ndim))
        found = list(itertools.compress(slices, wanted))
        return tuple(found) if len(found) > 1 else found[0]
    numbers = values = Array(distinct(x._get()))
    nans = _count_nans(x)
    if nans:
        tail = full(1, np.nan, x.dtype) if equal_nan else x[elementwise.isnan(x)]
        values = concat([numbers, tail])
    inverse, few = None, numbers.size <= TILE
    if return_inverse or (nans > 1 and not equal_nan and (return_index or not few)):
        inverse = searchsorted(numbers, x)._as_scalar(False)
        if nans > 1 and not equal_nan:
            earlier = cumsum(elementwise.isnan(x)).reshape(x.shape) - 1
            inverse = elementwise.where(elementwise.isnan(x), inverse + earlier, inverse)
    firsts = full(values.size, x.size, _INTP) if return_index else None
    counts = zeros(values.size, _INTP) if return_counts and not few else None
    for turn in _turns(x) if firsts is not None or counts is not None else ():
        places = searchsorted(numbers, x[turn]) if inverse is None else inverse[turn]
        if firsts is not None:
            ufunc_at(np.minimum, firsts, places, _flat_index(x, turn, places))
        if counts is not None:
            ufunc_at(np.add, counts, places, 1)
        del places
    if return_counts and few:
        params = lookups.occurrences, 1, Wanted(numbers.shape, _INTP)
        (tally,) = operations.apply(lookups.tally, [numbers._get(), x._get()], *params)
        rest = full(values.size - numbers.size, nans if equal_nan else 1, _INTP)
        counts = concat([Array(operations.resolve(tally)), rest])
    results = (values, firsts, inverse if return_inverse else None, counts)
    found = [result for result in results if result is not None]
    return tuple(found) if len(found) > 1 else values


@operation
def union1d(x1: Array, x2: Array, /) -> Array:
    parts = [x if is_weak(x) else unique(x) for x in (x1, x2)]
    found: Array = unique(concat(parts, axis=None))
    return found


@operation
def intersect1d(
    x1: Array, x2: Array, /, assume_unique: bool = False, return_indices: bool = False
) -> Any:
    if return_indices:
        common, both = intersect1d(x1, x2), (unique(x, return_index=True) for x in (x1, x2))
        return common, *(firsts[searchsorted(own, common)] for own, firsts in both)
    values, others = unique(x1), Array(value_of(x2))
    found: Array = values[isin(values, others)]
    return found.astype(np.result_type(values.dtype, others.dtype), copy=False)


@operation
def setdiff1d(x1: Array, x2: Array, /, assume_unique: bool = False) -> Array:
    values: Array = Array(value_of(x1)).reshape(-1) if assume_unique else unique(x1)
    return values[isin(values, x2, invert=True)]


@operation
def setxor1d(ar1: Any, ar2: Any, /) -> Any:
    return sort(concat([setdiff1d(ar1, ar2), setdiff1d(ar2, ar1)]))


def _distinct_slices(x: Array, axis: int) -> _All:
    """It takes a sort for each element of a slice, so they should be short."""
    length = x.shape[axis]
    rows = moveaxis(x, axis, 0).reshape(length, x.size // max(length, 1))
    ranking = lexsort(list(rows.T)[::-1]) if rows.size else arange(length)
    rows = rows[ranking]
    new = concat([ones(min(length, 1), bool), (rows[1:] != rows[:-1]).any(1)])
    (starts,), inverse = new.nonzero(), zeros(length, _INTP)
    inverse[ranking] = cumsum(new) - 1
    firsts, ends = ranking[starts], concat([starts, full(1, length, _INTP)])
    return _All(x[(*[slice(None)] * axis, firsts)], firsts, inverse, ends[1:] - starts)


def _count_nans(x: Array) -> int:
    if x.dtype.kind not in "fc":
        return 0
    # In a dry run, every element has already been taken to be a distinct number.
    return int(transfers.read_size(count_nonzero(elementwise.isnan(x))._get(), 0))


def _turns(x: Array) -> list[tuple[Any, ...]]:
    """Keys for every few elements of `x`, so that two arrays of positions take half a shard."""
    if x.size * _INTP.itemsize <= running().policy.large:
        return [(...,)]
    axis, count = int(np.argmax(x.shape)), max(1, 4 * _INTP.itemsize // x.itemsize)
    return [(*[slice(None)] * axis, slice(first, None, count)) for first in range(count)]


def _flat_index(x: Array, turn: tuple[Any, ...], like: Array) -> Array:
    """Where each element of `x[turn]` is in the flattened `x`."""
    strides, start = [math.prod(x.shape[d + 1 :]) for d in range(x.ndim)], 0
    if isinstance(own := turn[-1], slice):
        start = own.start * strides[len(turn) - 1]
        strides[len(turn) - 1] *= own.step
    return generated_like(like, _INTP, creation.flat_index, tuple(strides)) + start


publish(globals())
