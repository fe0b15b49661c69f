"""The one way in to a reduction, for the standard's functions and NumPy's alike."""

import math
from collections.abc import Callable
from functools import lru_cache
from numbers import Integral
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api import chunks
from skerry.api.arguments import Axis, DType, axes_in
from skerry.api.array import Array, as_array, by_rule, refuse_overflow
from skerry.api.calls import operation, value_of
from skerry.api.functions import elementwise
from skerry.api.functions.keys import Selection
from skerry.api.functions.manipulation import expand_dims
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.program.graph import Value
from skerry.layout import MONOIDS, Shard
from skerry.ops import magnitudes, reductions, views
from skerry.ops.grouping import GroupReduce, group_reduction, runs_long, sparse_groups
from skerry.ops.origins import cuts_of
from skerry.ops.segments import Totalling, reduction_at_origin, segment_totals
from skerry.ops.windows import Rolled, Rolling, window_reduction
from skerry.plan.operation import broadcast_shapes

Term = Callable[[Array], Array]
_Each = Callable[[Value], Value]
_MOST_STARTS = 2**16  # of groups, that a cached plan may keep


def reduce(
    monoid: str,
    x: Array,
    axis: Axis,
    keepdims: bool,
    dtype: DType = None,
    term: Term | None = None,
    *,
    initial: Any = None,
    where: Any = True,
) -> Array:
    """Combine the elements of `x`, or `term(x)` for an elementwise `term`."""
    axes = axes_of(x, lenient(x, axis))
    needs_one = monoid in ("max", "min") and initial is None
    if needs_one and (where is not True or not count_along(x, axes)):
        raise ValueError(
            f"zero-size array to reduction operation {monoid}imum which has no identity"
            if where is True
            else f"{monoid} has no identity, so to use `where` give it `initial`"
        )
    rolled = _rolled(x, axes) if where is True else None
    terms = _source(x, rolled) if rolled else x._get()
    monoid, terms, final = prepared(monoid, term(Array(terms))._get() if term else terms, dtype)
    refuse_overflow(initial, final)
    work = widened(final) if monoid in ("sum", "prod") else final
    if where is not True:
        terms = masked(terms, where, MONOIDS[monoid].of_nothing(terms.dtype))

    def total(monoid: str, work: np.dtype, each: _Each = _unchanged) -> Value:
        if rolled:
            kernel = Rolling(rolled.windows, MONOIDS[monoid].combine)
            (result,) = operations.apply(window_reduction, [each(terms)], kernel, work)
            result = _finished(monoid, result, rolled, axes, keepdims)
        else:
            result = _reduced(monoid, each(terms), axes, bool(keepdims), work)
        if initial is None:
            return result
        first = initial.astype(final)._get() if isinstance(initial, Array) else final.type(initial)
        first = (
            first if each is _unchanged else each(value_of(first) if np.isscalar(first) else first)
        )
        return operations.elementwise(MONOIDS[monoid].combine, [result, first])

    if magnitudes.can_overflow(monoid, final) and (count := count_along(x, axes)) > 1:
        terms = operations.resolve(terms)
        return Array(operations.cast(_product(total, work, count), final))
    return Array(operations.cast(total(monoid, work), final))


def is_reduced_at_origin(x: Value, axes: tuple[int, ...]) -> bool:
    return bool(x.origin and cuts_of(x.origin, x.layout, axes))


def _reduced(
    monoid: str, x: Value, axes: tuple[int, ...], keepdims: bool, dtype: np.dtype
) -> Value:
    if x.origin and is_reduced_at_origin(x, axes):
        totalling = Totalling(x.origin, x.layout, axes, monoid, dtype)
        return operations.apply(reduction_at_origin, [x], totalling, keepdims)[0]
    return operations.apply(reductions.reduction, [x], monoid, axes, keepdims, dtype)[0]


def _unchanged(x: Value) -> Value:
    return x


def _product(total: Callable[..., Value], work: np.dtype, count: int) -> Value:
    """One of up to `count` floats, that is right even if some of its branches overflow.

    `total(monoid, dtype, each)` combines what `each` makes of the factors.
    """

    def of(function: Any) -> _Each:
        return lambda x: operations.elementwise(function, [x])

    turns = np.dtype(np.complex128 if work.kind == "c" else np.float32)
    logs = total("sum", np.dtype(np.complex128), of(magnitudes.log_size))
    parts = total("prod", work), logs, total("prod", turns, of(magnitudes.direction))
    return operations.elementwise(magnitudes.mended, [*parts, float(count)])


def over_windows(
    x: Array, axis: Axis, keepdims: bool, dtype: np.dtype, kernel: type, *options: Any
) -> Array | None:
    """What a rolling `kernel` gives, if `x` is real sliding windows and `axis` just theirs."""
    rolled = _rolled(x, axes := axes_of(x, axis))
    if not rolled or axes != rolled.axes or x.dtype.kind == "c" or dtype.kind != "f":
        return None
    # To round the elements to a narrower `dtype` first would lose the differences between them.
    params = kernel(rolled.windows, *options), widened(np.promote_types(x.dtype, dtype))
    (moments,) = operations.apply(window_reduction, [_source(x, rolled)], *params)
    return Array(operations.cast(_finished("sum", moments, rolled, axes, keepdims), dtype))


def reduced_once(x: Any) -> Array:
    """For an array that will be read several times, as its partial should be reduced only once."""
    x = as_array(x)
    return x if x._windows else chunks.alike(Array(operations.resolve(x._get())), x)


@operation
def reduce_by_group(
    monoid: str, x: Array, codes: Any, count: int, axis: int | None = None, dtype: DType = None
) -> Array:
    """Combine the elements of each of `count` groups, in `dtype` or else in that of `x`.

    `codes` is ours or NumPy's. It has the shape of some dimensions of `x`, from `axis` on or else
    the last, and numbers each element's group, or is negative for none. The groups take those
    dimensions' place. An empty one gets the monoid's identity.
    """
    return _by_group(monoid, x, codes, count, axis, dtype, counted=False)[0]


@operation
def sum_and_count_by_group(
    x: Array, codes: Any, count: int, axis: int | None = None, dtype: DType = None
) -> list[Array]:
    """Each group's sum without its NaNs, and how many terms that has, in one pass over `x`."""
    dtype = dtype or np.sum(np.zeros(1, x.dtype)).dtype
    return _by_group("sum", x, codes, count, axis, dtype, counted=True)


def _by_group(
    monoid: str, x: Array, codes: Any, count: int, axis: int | None, dtype: DType, counted: bool
) -> list[Array]:
    x, codes = as_array(x), codes if isinstance(codes, Array) else np.asarray(codes)
    axis = x.ndim - codes.ndim if axis is None else normalize_axis_index(axis, x.ndim)
    spanned = x.shape[axis:][: codes.ndim]
    if not codes.ndim or codes.dtype.kind not in "iu" or codes.shape != spanned:
        raise ValueError(f"the groups must be integers for dimensions {axis} on, of {x.shape}")
    is_known = isinstance(codes, np.ndarray) and codes.size
    starts = _starts(codes, count) if is_known and codes.ndim == 1 and count <= _MOST_STARTS else ()
    is_line = is_known and codes.ndim == 1 and codes.max() < count
    if is_line and (found := _by_runs(monoid, x, codes, count, axis, dtype, counted)):
        return found
    if is_known and -(2**15) <= codes.min() <= codes.max() < 2**15:
        codes = codes.astype(np.int16)  # few enough bytes to go inside an instruction, mostly
    dtype = bool if monoid in ("any", "all") else x.dtype if dtype is None else dtype
    monoid, terms, final = prepared(monoid, x._get(), dtype)
    longest = largest_group(codes)
    is_long = runs_long(longest, count) or (counted and longest > 2**24)  # counts must be exact
    work = for_long_runs(monoid, final) if is_long else widened(final)

    def total(monoid: str, work: np.dtype, each: _Each = _unchanged) -> Value:
        own, policy = each(terms), terms.program.policy
        touched = sparse_groups(own.spec, policy, axis, codes, count) if is_line else ()
        params = GroupReduce(monoid, axis, codes.ndim, count, counted), work, starts, touched
        listed = transfers.as_runs(own.program, codes) if is_line else None
        totals = by_rule(group_reduction, [Array(own), Array(listed) if listed else codes], *params)
        return operations.resolve(totals._get())

    can_overflow = magnitudes.can_overflow(monoid, final)
    both = Array(_product(total, work, longest) if can_overflow else total(monoid, work))
    totals, *counts = both if counted else [both]
    results = totals.astype(final, copy=False), *(n.real.astype(np.intp) for n in counts)
    return [_labelled_by_group(reduced_once(result), x, axis, codes.ndim) for result in results]


def _by_runs(
    monoid: str, x: Array, codes: np.ndarray, count: int, axis: int, dtype: DType, counted: bool
) -> list[Array] | None:
    """If `x` was moved along the axis, each run of one code is first reduced where it lay."""
    value = x._get()
    if not value.origin or value.origin.target is not value.layout or monoid == "prod":
        return None
    breaks = tuple((np.flatnonzero(codes[1:] != codes[:-1]) + 1).tolist())
    params = value.origin, value.layout, (axis,)
    if len(breaks) > _MOST_STARTS or list(cuts := cuts_of(*params, breaks)) != [axis]:
        return None

    def by_group(terms: Array, dtype: DType) -> Array:
        own, each, final = prepared(monoid, terms._get(), dtype)
        totalling = Totalling(*params, own, widened(final), breaks)
        totals = by_rule(segment_totals, [Array(each)], totalling)
        (result,) = _by_group(own, totals, codes[list(cuts[axis].starts)], count, axis, None, False)
        return _labelled_by_group(result.astype(final, copy=False), x, axis, 1)

    dtype = bool if monoid in ("any", "all") else x.dtype if dtype is None else dtype
    if not counted:
        return [by_group(x, dtype)]
    valid = x == x
    filled = elementwise.where(valid, x, np.zeros((), x.dtype))
    return [by_group(filled, dtype), by_group(valid, np.intp)]


def _labelled_by_group(result: Array, x: Array, axis: int, spanned: int) -> Any:
    before = chunks.labels_of(x)
    groups = chunks.Guessed() if any(before) else None
    return chunks.set_labels(result, (*before[:axis], groups, *before[axis + spanned :]))


def largest_group(codes: Any) -> int:
    """How many terms it has. If the codes are on the workers, the most that it could have."""
    if isinstance(codes, Array):
        return codes.size
    return int(np.bincount(codes[codes >= 0].astype(np.intp)).max(initial=0))


def _starts(codes: np.ndarray, count: int) -> tuple[int, ...]:
    """Where each group starts, if they are consecutive stretches."""
    (places,) = np.nonzero(codes >= 0)
    if not places.size or (codes[places[1:]] < codes[places[:-1]]).any():
        return ()
    firsts = codes[places].searchsorted(np.arange(count))
    return tuple(np.append(places, codes.size)[firsts].tolist())


def for_long_runs(monoid: str, dtype: np.dtype) -> np.dtype:
    """The dtype in which to take many terms one after another, where singles would drift."""
    drifts = monoid in ("sum", "prod") and dtype.kind in "fc"
    return np.promote_types(dtype, np.float64) if drifts else widened(dtype)


def squared(x: Array) -> Array:
    """The square of the magnitude."""
    return x.real**2 + x.imag**2 if x.dtype.kind == "c" else x**2


def _rolled(x: Array, axes: tuple[int, ...]) -> Rolled | None:
    return x._windows.windowed.rolled(axes) if x._windows else None


def _source(x: Array, rolled: Rolled) -> Value:
    """The part of an array that the windows `x` cover."""
    whole = x._through(x._chain[:-1])
    return Selection(rolled.before, tuple(range(len(whole.shape)))).take(whole)


def _finished(
    monoid: str, x: Value, rolled: Rolled, axes: tuple[int, ...], keepdims: bool
) -> Value:
    """`x` has had its windows reduced, which were some of `axes`."""
    (x,) = operations.apply(views.arrangement, [x], rolled.after, rolled.kept)
    if rest := [d - sum(gone < d for gone in rolled.axes) for d in axes if d not in rolled.axes]:
        x = reduce(monoid, Array(x), rest, keepdims, x.dtype)._get()
    return expand_dims(Array(x), rolled.axes)._get() if keepdims else x


def masked(x: Value, mask: Any, fill: Any) -> Value:
    """`x`, with `fill` for what a reduction's `where` leaves out."""
    if (mask.dtype if isinstance(mask, Array) else np.asarray(mask).dtype).kind != "b":
        raise TypeError("`where` must be an array of booleans")
    if broadcast_shapes(np.shape(mask), x.shape) != x.shape:
        raise ValueError(f"`where` of shape {np.shape(mask)} does not broadcast to {x.shape}")
    return elementwise.where(mask, Array(x), np.array(fill, x.dtype))._get()


def axes_of(x: Array, axis: Axis) -> tuple[int, ...]:
    return tuple(sorted(axes_in(x.ndim, axis)))


def is_split(x: Array, axis: Axis) -> bool:
    """Whether the lines along these axes are shared among workers."""
    shards = {Shard(d) for d in axes_of(x, axis)}
    return any(ways > 1 and own in shards for ways, own in zip(x.mesh.shape, x.placements))


def lenient(x: Array, axis: Any) -> Any:
    """NumPy's ufuncs, and `argmax`, let an array of no dimensions have an axis 0."""
    return None if not x.shape and isinstance(axis, Integral) and axis in (0, -1) else axis


def count_along(x: Array, axis: Axis) -> int:
    return math.prod(x.shape[d] for d in axes_in(x.ndim, axis))


def widened(dtype: np.dtype) -> np.dtype:
    """Half-precision terms would lose too much between workers."""
    return np.dtype(np.float32) if dtype == np.float16 else dtype


@lru_cache(maxsize=256)
def _result_dtype(monoid: str, given: np.dtype, asked: np.dtype | None) -> np.dtype:
    return np.dtype(MONOIDS[monoid].combine.reduce(np.ones(1, given), dtype=asked).dtype)


def prepared(monoid: str, x: Value, dtype: DType) -> tuple[str, Value, np.dtype]:
    final = _result_dtype(monoid, x.dtype, None if dtype is None else np.dtype(dtype))
    if final.kind == "b":  # `+` on booleans is `or`, and `*` is `and`
        monoid = {"sum": "any", "prod": "all"}.get(monoid, monoid)
    return monoid, x if np.can_cast(x.dtype, final) else operations.cast(x, final), final
