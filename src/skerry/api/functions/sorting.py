"""Sorting, and what it makes possible: looking values up, and finding the distinct ones.

A sort is always stable, and puts NaN last in either direction. Distinct values come sorted, and
then any NaNs: real ones in the order in which they occur, and complex ones sorted by their other
parts.
"""

import itertools
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api import catching, chunks, memory_order
from skerry.api.arguments import integers, one_or_all
from skerry.api.array import Array, as_array, by_rule
from skerry.api.calls import is_weak, operation, operation_with, publish, running, value_of, variant
from skerry.api.functions import elementwise
from skerry.api.functions.creation import arange, asarray, full, generated_like, ones, zeros
from skerry.api.functions.manipulation import concat, moveaxis
from skerry.api.functions.reducing import reduced_once
from skerry.api.functions.statistics import count_nonzero, cumsum
from skerry.api.functions.subscripts import flatnonzero, ufunc_at
from skerry.api.functions.taking import along, take, take_along_axis
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.layout.tiles import TILE
from skerry.ops import blockwise, creation, lookups, sorting
from skerry.ops.blockwise import WithOptions
from skerry.ops.lookups import Interpolated, Lookup, Member, Position, Side, digitize_by, look_up
from skerry.plan.kernel import ShapeDtype

_INTP = np.dtype(np.intp)
_MOST_KEYS = 64  # for `lexsort`, which takes a sort for each


def _sorted(
    gives_indices: bool,
    x: Array,
    /,
    axis: int | None = -1,
    kind: str | None = None,
    *,
    descending: bool = False,
    stable: bool | None = True,
) -> Array:
    np.empty(0).sort(kind=kind)  # type: ignore[arg-type]  # for NumPy's errors
    x, axis = along(x, axis)
    return by_rule(sorting.sort, [x], axis, bool(descending), gives_indices)


sort = variant("sort", _sorted, False, chunks=chunks.like_first)
argsort = variant("argsort", _sorted, True, chunks=chunks.like_first, order=memory_order.c_order)


@operation
def lexsort(keys: Any, /, axis: int = -1) -> Array:
    """One stable sort for each key, from the first, which counts least."""
    first, *others = keys
    ranking = argsort(first, axis)
    for key in others:
        ranking = take_along_axis(ranking, argsort(take_along_axis(key, ranking, axis), axis), axis)
    return ranking


def partition(x: Array, /, kth: Any, axis: int | None = -1, *, descending: bool = False) -> Array:
    """A sorted array is partitioned at every `kth`."""
    return sort(x, _checked_axis(x, kth, axis), descending=descending)


def argpartition(
    x: Array, /, kth: Any, axis: int | None = -1, *, descending: bool = False
) -> Array:
    return argsort(x, _checked_axis(x, kth, axis), descending=descending)


def _checked_axis(x: Array, kth: Any, axis: int | None) -> int | None:
    length = np.size(x, axis)
    if np.size(x) and not all(-length <= k < length for k in integers(kth)):
        raise ValueError(f"kth={kth} is out of bounds for length {length}")
    return axis


@operation_with(chunks=lambda shape, table, x, *_, **__: chunks.like_first(shape, x))
def searchsorted(x1: Array, x2: Any, /, side: Side = "left", sorter: Any = None) -> Array:
    if side not in ("left", "right"):
        raise ValueError(f"search side must be 'left' or 'right' (got {side!r})")
    table, values = _line(x1, "the sorted array"), as_array(x2)
    if sorter is not None:
        if np.shape(sorter) != table.shape:
            raise ValueError("sorter.size must equal a.size")
        table = take(table, sorter)
    return _look_up(Position(side), table, values, _INTP)


@operation_with(chunks=chunks.like_first)
def digitize(x: Array, /, bins: Any, right: bool = False) -> Array:
    values, table = Array(value_of(x)), _line(bins, "bins")
    known = np.zeros(1, table.dtype) if isinstance(bins, Array) else bins
    np.digitize(np.zeros(1, values.dtype), known)  # for NumPy's errors
    function = WithOptions(digitize_by, (("right", bool(right)),))
    params = "digitize", function, (1, 0), (ShapeDtype((), _INTP),)
    if isinstance(bins, Array) and catching.is_caught(ValueError):
        catching.raise_now(by_rule(blockwise.batched, [table, zeros(1, values.dtype)], *params))
    return by_rule(blockwise.batched, [table, values], *params)


@operation_with(chunks=chunks.like_first)
def isin(
    element: Any, test_elements: Any, /, assume_unique: bool = False, invert: bool = False
) -> Array:
    values = Array(value_of(element))
    if isinstance(test_elements, Array):
        table = _distinct(test_elements)
    else:
        table = as_array(sorting.distinct_numbers(np.asarray(test_elements)))
    if {values.dtype.kind, table.dtype.kind} == {"i", "u"}:
        # These may have no common integer type, and a float would round them.
        limits = np.iinfo(values.dtype)
        table = table[(table >= limits.min) & (table <= limits.max)].astype(values.dtype)
    is_member = _look_up(Member(), table, values, np.dtype(bool))
    return (~is_member if invert else is_member)._as_scalar(False)


@operation_with(chunks=chunks.like_first)
def interp(
    x: Any, /, xp: Any, fp: Any, left: Any = None, right: Any = None, period: float | None = None
) -> Array:
    values, knots, heights = Array(value_of(x)), _line(xp, "xp"), _line(fp, "fp")
    samples = (np.zeros(min(array.size, 1), array.dtype) for array in (values, knots, heights))
    left, right = (end.item() if isinstance(end, Array) else end for end in (left, right))
    dtype = np.interp(*samples, left, right, period).dtype  # type: ignore[call-overload]
    if knots.size != heights.size:
        raise ValueError("fp and xp are not of the same length.")
    knots, heights = asarray(knots, float), asarray(heights, dtype)
    if period is not None:
        period, left, right = abs(period), None, None
        values, knots = asarray(values, float) % period, knots % period
        turn = argsort(knots)
        knots, heights = knots[turn], heights[turn]
        knots = concat([knots[-1:] - period, knots, knots[:1] + period])
        heights = concat([heights[-1:], heights, heights[:1]])
    ends = tuple(None if end is None else dtype.type(end).tobytes() for end in (left, right))
    return by_rule(look_up, [knots, heights, values], Interpolated(ends), dtype)


def _distinct(x: Array) -> Array:
    """The distinct values that are not NaN, in order. This waits to learn how many there are."""
    padded, counts = operations.apply(sorting.distinct, [x._get()])
    lengths = transfers.read_size(counts, sorting.most_distinct(x._spec, counts.shape[0]), padded)
    return by_rule(sorting.front, [Array(padded)], tuple(lengths.tolist()))


def _searchable(x: Array) -> Array:
    """`x` with one byte for True. Any but 0 means that, and NumPy's sorts and searches compare the
    bytes. Other steps keep them, as `view` must show what a file or a function gave."""
    return x.view(np.uint8) != 0 if x.dtype == bool else x


def _line(x: Any, name: str) -> Array:
    if (line := Array(value_of(x))).ndim != 1:
        raise ValueError(f"{name} must have one dimension; got shape {line.shape}")
    return line


def _look_up(lookup: Lookup, table: Array, x: Array, dtype: np.dtype) -> Array:
    table = table.astype(np.promote_types(table.dtype, x.dtype), copy=False)
    return by_rule(look_up, [table, x], lookup, dtype)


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
    return unique(x, equal_nan=False)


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
) -> Array | Any:
    x = _searchable(Array(operations.resolve(value_of(x))))
    if axis is not None and (normalize_axis_index(axis, x.ndim), x.ndim) != (0, 1):
        wanted = (True, return_index, return_inverse, return_counts)
        slices = _distinct_slices(x, normalize_axis_index(axis, x.ndim))
        return one_or_all(itertools.compress(slices, wanted))
    numbers, nans = _distinct(x), _count_nans(x)
    values, ranking = _with_nans(numbers, x, nans, equal_nan)
    inverse, few = None, numbers.size <= TILE
    if return_inverse or (nans > 1 and not equal_nan and (return_index or not few)):
        inverse = searchsorted(numbers, x)._as_scalar(False)
        if nans > 1 and not equal_nan:
            earlier = cumsum(elementwise.isnan(x)).reshape(x.shape) - 1
            earlier = earlier if ranking is None else argsort(ranking)[earlier]
            inverse = elementwise.where(elementwise.isnan(x), inverse + earlier, inverse)
    firsts = full(values.size, x.size, _INTP) if return_index else None
    counts = zeros(values.size, _INTP) if return_counts and not few else None
    if firsts is not None or counts is not None:
        _note_occurrences(x, numbers, inverse, firsts, counts)
    if firsts is not None and ranking is not None and equal_nan:
        firsts[-1:] = flatnonzero(elementwise.isnan(x))[ranking[:1]]
    if return_counts and few:
        params = lookups.occurrences, ShapeDtype(numbers.shape, _INTP)
        tally = by_rule(lookups.tally, [numbers, x], *params)
        rest = full(values.size - numbers.size, nans if equal_nan else 1, _INTP)
        counts = concat([reduced_once(tally), rest])
    results = (values, firsts, inverse if return_inverse else None, counts)
    return one_or_all(result for result in results if result is not None)


def _with_nans(numbers: Array, x: Array, nans: int, equal_nan: bool) -> tuple[Array, Array | None]:
    """The distinct numbers and then the NaNs of `x`; and if those are complex, what sorts them."""
    if not nans:
        return numbers, None
    if x.dtype.kind != "c":
        tail = full(1, np.nan, x.dtype) if equal_nan else x[elementwise.isnan(x)]
        return concat([numbers, tail]), None
    ranking = argsort(tail := x[elementwise.isnan(x)])
    return concat([numbers, tail[ranking[:1] if equal_nan else ranking]]), ranking


def _note_occurrences(
    x: Array, numbers: Array, inverse: Array | None, firsts: Array | None, counts: Array | None
) -> None:
    """Write where each distinct value first occurs in `x`, and how often it does."""
    for turn in _turns(x):
        if inverse is None:  # fused, the turns would all be looked up at once
            places = _look_up(Position("left", separable=False), numbers, x[turn], _INTP)
        else:
            places = inverse[turn]
        if firsts is not None:
            ufunc_at(np.minimum, firsts, places, _flat_index(x, turn, places))
        if counts is not None:
            ufunc_at(np.add, counts, places, 1)
        del places


@operation
def union1d(x1: Array, x2: Array, /) -> Array:
    parts = [x if is_weak(x) else unique(x) for x in (x1, x2)]
    return unique(concat(parts, axis=None))


@operation
def intersect1d(
    x1: Array, x2: Array, /, assume_unique: bool = False, return_indices: bool = False
) -> Array | Any:
    if return_indices:
        common, both = intersect1d(x1, x2), (unique(x, return_index=True) for x in (x1, x2))
        return common, *(firsts[searchsorted(distinct, common)] for distinct, firsts in both)
    values, others = unique(x1), Array(value_of(x2))
    shared = values[isin(values, others)]
    dtype = np.intersect1d(np.ones(1, values.dtype), np.ones(1, others.dtype)).dtype
    return shared.astype(dtype, copy=False)


@operation
def setdiff1d(x1: Array, x2: Array, /, assume_unique: bool = False) -> Array:
    values: Array = Array(value_of(x1)).reshape(-1) if assume_unique else unique(x1)
    return values[isin(values, x2, invert=True)]


@operation
def setxor1d(ar1: Any, ar2: Any, /) -> Array:
    return sort(concat([setdiff1d(ar1, ar2), setdiff1d(ar2, ar1)]))


def _few_keys(rows: Array) -> Array:
    """Shorter rows that sort in the same order. Each turn makes one key of two columns' ranks."""
    while rows.shape[1] > _MOST_KEYS and len(rows) < 2**31:
        ordered = take_along_axis(rows, order := argsort(rows, 0), 0)
        rises = zeros((1, rows.shape[1]), bool)
        differs: Any = False
        for part in (ordered.real, ordered.imag) if rows.dtype.kind == "c" else (ordered,):
            a, b = part[:-1], part[1:]
            differs = differs | ((a != b) & ((a == a) | (b == b)))
        ranks = take_along_axis(cumsum(concat([rises, differs]), 0), argsort(order, 0), 0)
        ranks = concat([ranks, ranks[:, -1:]], axis=1) if ranks.shape[1] % 2 else ranks
        rows = ranks[:, ::2] * len(rows) + ranks[:, 1::2]
    return rows


def _distinct_slices(x: Array, axis: int) -> _All:
    length = x.shape[axis]
    rows = moveaxis(x, axis, 0).reshape(length, x.size // max(length, 1))
    ranking = lexsort(list(_few_keys(rows).T)[::-1]) if rows.size else arange(length)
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
    if isinstance(side := turn[-1], slice):
        start = side.start * strides[len(turn) - 1]
        strides[len(turn) - 1] *= side.step
    return generated_like(like, _INTP, creation.flat_index, tuple(strides)) + start


publish(globals())
