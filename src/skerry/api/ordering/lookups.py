"""Looking values up in a table. Either may be the large one, or both."""

from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation, publish, value_of
from skerry.api.indexing.taking import take
from skerry.api.ordering.sorting import argsort
from skerry.api.standard.creation import asarray
from skerry.api.standard.manipulation import concat
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.value import Value
from skerry.ops import blockwise, sorting
from skerry.ops.blockwise import WithOptions
from skerry.ops.lookups import Interpolated, Lookup, Member, Position, Side, digitize_by, look_up
from skerry.plan.kernel import Wanted

_INTP = np.dtype(np.intp)


@operation
def searchsorted(x1: Array, x2: Any, /, side: Side = "left", sorter: Any = None) -> Array:
    if side not in ("left", "right"):
        raise ValueError(f"search side must be 'left' or 'right' (got {side!r})")
    table, values = _line(x1, "the sorted array"), value_of(x2)
    if sorter is not None:
        if np.shape(sorter) != table.shape:
            raise ValueError("sorter.size must equal a.size")
        table = take(Array(table), sorter)._get()
    table = operations.cast(table, np.promote_types(table.dtype, values.dtype))
    return _look_up(Position(side), [table], values, _INTP)


@operation
def digitize(x: Array, /, bins: Any, right: bool = False) -> Array:
    values, table = value_of(x), _line(bins, "bins")
    known = np.zeros(1, table.dtype) if isinstance(bins, Array) else bins
    np.digitize(np.zeros(1, values.dtype), known)  # for NumPy's errors
    function = WithOptions(digitize_by, (("right", bool(right)),))
    params = "digitize", function, (1, 0), (Wanted((), _INTP),)
    return Array(operations.apply(blockwise.batched, [table, values], *params)[0])


@operation
def isin(
    element: Any, test_elements: Any, /, assume_unique: bool = False, invert: bool = False
) -> Array:
    values = value_of(element)
    if isinstance(test_elements, Array):
        table = distinct(test_elements._get())
    else:
        known = np.unique(np.asarray(test_elements))
        table = value_of(known[~np.isnan(known)])
    if {values.dtype.kind, table.dtype.kind} == {"i", "u"}:
        # These may have no common integer type, and a float would round them.
        own, limits = Array(table), np.iinfo(values.dtype)
        table = own[(own >= limits.min) & (own <= limits.max)].astype(values.dtype)._get()
    table = operations.cast(table, np.promote_types(table.dtype, values.dtype))
    found = _look_up(Member(), [table], values, np.dtype(bool))
    return (~found if invert else found)._as_scalar(False)


@operation
def interp(
    x: Any, /, xp: Any, fp: Any, left: Any = None, right: Any = None, period: float | None = None
) -> Array:
    values, knots, heights = Array(value_of(x)), Array(_line(xp, "xp")), Array(_line(fp, "fp"))
    samples = (np.zeros(min(own.size, 1), own.dtype) for own in (values, knots, heights))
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
    tables = [knots._get(), heights._get()]
    ends = tuple(None if end is None else dtype.type(end).tobytes() for end in (left, right))
    return _look_up(Interpolated(ends), tables, values._get(), dtype)


def distinct(x: Value) -> Value:
    """The distinct values that are not NaN, in order. This waits to learn how many there are."""
    padded, counts = operations.apply(sorting.distinct, [x])
    lengths = transfers.read_size(counts, sorting.most_distinct(x.spec, counts.shape[0]))
    return operations.apply(sorting.front, [padded], tuple(lengths.tolist()))[0]


def _look_up(lookup: Lookup, tables: list[Value], x: Value, dtype: np.dtype) -> Array:
    return Array(operations.apply(look_up, [*tables, x], lookup, dtype)[0])


def _line(x: Any, name: str) -> Value:
    if len((found := value_of(x)).shape) != 1:
        raise ValueError(f"{name} must have one dimension; got shape {found.shape}")
    return found


publish(globals(), but=["distinct"])
