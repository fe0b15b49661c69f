"""`x[key]` and `x[key] = value`, with NumPy's advanced indexing, `ufunc.at` and `nonzero`."""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from skerry.api import catching, chunks, columns, memory_order
from skerry.api.array import Array, by_element, refuse_overflow
from skerry.api.calls import operation, operation_with, value_of
from skerry.api.functions.keys import Selection, fitted, put_back, rearranged, select
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.data.repeated import repeated
from skerry.driver.program.graph import Value
from skerry.layout import Spec
from skerry.ops import indexing, masks, placing
from skerry.ops.indexing import ascending_cuts, check_bounds
from skerry.plan import Plan
from skerry.plan.engine import plan_for
from skerry.plan.operation import broadcast_shapes

Index = Value | np.ndarray  # one from NumPy has been checked, and counts from the front

# Those whose result does not depend on the order of the updates, rounding aside.
_UNORDERED = {
    *(np.add, np.subtract, np.multiply, np.maximum, np.minimum, np.fmax, np.fmin),
    *(np.logical_and, np.logical_or, np.logical_xor, np.bitwise_and, np.bitwise_or, np.bitwise_xor),
}
_EXTREMES = {np.maximum, np.minimum, np.fmax, np.fmin}
_MOST_KNOWN = 2**18  # indices that the driver will sort
_ARRAYS = (Array, np.ndarray, list, tuple, range, bool, np.bool_)
_BASIC = (slice, type(None), type(Ellipsis))
_SHORT = 2**16
_TURNS = 16


@operation_with(chunks=chunks.indexed)
def get_item(x: Array, key: Any) -> Array:
    if is_advanced(key):
        return get_by_arrays(x, key)
    selection = select(key, x.shape)
    items = key if isinstance(key, tuple) else (key,)
    if not selection.kept and not any(item is Ellipsis for item in items):
        # NumPy gives a scalar here, which later writes do not change and which keeps nothing alive.
        return Array(selection.take(x._get())).copy()
    return x._view(selection.view())._as_scalar(False)


@operation
def set_item(x: Array, key: Any, new: Any) -> None:
    if is_advanced(key):
        return set_by_arrays(x, key, new)
    selection = select(key, x.shape)
    related = isinstance(new, Array) and new._family is not None and new._family is x._family
    same = related and [v.key for v in new._chain] == [*(v.key for v in x._chain), selection]
    if same and not (x._read_only or x._locked):
        return  # the second half of `x[key] += y`
    refuse_overflow(new, x.dtype)
    x._write(fitted(new, x, selection.shape), selection.view())


@operation
def write_result(out: Any, result: Array) -> Any:
    """Finish an in-place operator or an `out=` argument."""
    if type(out) is np.ndarray:  # as in `total += x.mean(0)`. A large implicit read is refused.
        np.copyto(out, np.asarray(result))
        return out
    if not isinstance(out, Array):
        raise TypeError(
            f"a result on a mesh cannot be written into a {type(out).__name__}; write "
            f"`a = a + x`, or read it first with to_numpy()"
        )
    if not np.can_cast(result.dtype, out.dtype, "same_kind"):
        raise TypeError(
            f"cannot cast the result from {result.dtype} to {out.dtype} with casting rule "
            f"'same_kind'; assign it to a name instead, or use astype"
        )
    if result.shape == out.shape:
        out._write(fitted(result, out, out.shape))
    elif broadcast_shapes(result.shape, out.shape) == out.shape:
        out._write(fitted(result, out, out.shape), select(..., out.shape).view())
    else:
        raise ValueError(f"a result of shape {result.shape} does not fit into shape {out.shape}")
    return out


def is_advanced(key: Any) -> bool:
    for item in key if isinstance(key, tuple) else (key,):
        if isinstance(item, _ARRAYS) and not _is_integer(item):
            return True
    return False


def _is_integer(item: Any) -> bool:
    """Where NumPy would have a scalar, as from `argmax`, the result is a view. So it is read."""
    scalar = isinstance(item, Array) and item._is_scalar
    return scalar and item.dtype.kind in "iu" and not item.mesh.dry_run


class Counted(NamedTuple):
    """Rows that are ready to be selected; see `ops.masks`."""

    operands: list[Value]
    total: int


def count(x: Value, dims: tuple[int, ...], counts: Value, total: int | None = None) -> Counted:
    """Prepare to select the rows of `x`. Unless the `total` is given, this waits for it."""
    operands = operations.apply(masks.counting, [x, counts], dims, total)
    if total is None:
        total = int(transfers.read_size(operands.pop(), math.prod(counts.shape)).sum())
    return Counted(operands, total)


def selected(x: Value, dims: tuple[int, ...], counted: Counted, place: int) -> Value:
    return operations.apply(masks.selection, [x, *counted.operands], dims, counted.total, place)[0]


def positions(mask: Value, flat: bool) -> Value:
    """A row of coordinates, or of one `flat` index, for each true element."""
    mask = operations.resolve(_at_least_1d(mask))
    operands, total = count(mask, tuple(range(len(mask.shape))), mask)
    return operations.apply(masks.positions, operands, total, flat)[0]


class Key:
    """A basic `selection`, then `arrays` that index some of its dimensions, `dims`.

    The dimensions that the arrays broadcast to come at `place` in the result.
    """

    def __init__(self, key: Any, shape: tuple[int, ...]) -> None:
        items = [_as_index(x) for x in (key if isinstance(key, tuple) else (key,))]
        spare = len(shape) - sum(map(_dimensions, items))
        self.arrays: list[tuple[Index, int]] = []  # each with the first axis that it indexes
        basic: list[Any] = []
        dims: list[int] = []
        axis = kept = 0
        for item in items:
            used = max(spare, 0) if item is Ellipsis else _dimensions(item)
            if isinstance(item, Index):
                self.arrays.append((item, axis))
                basic += [slice(None)] * used or [None]  # a scalar mask indexes a new dimension
                dims += range(kept, kept + max(used, 1))
                kept = dims[-1] + 1
            else:
                basic.append(item)
                kept += used if item is Ellipsis else item is None or isinstance(item, slice)
            axis += used
        self.selection: Selection = select(tuple(basic), shape)
        self.dims, self._whole = tuple(dims), shape
        # Beside an array, an integer is one too. Arrays that a slice parts go to the front.
        advanced = [k for k, x in enumerate(items) if not isinstance(x, _BASIC)]
        self.place = dims[0] if advanced[-1] - advanced[0] < len(advanced) else 0
        for item, axis in self.arrays:
            # As in NumPy, a mask's dimension of length 0 matches any.
            if item.dtype == bool and any(n and n != m for n, m in zip(item.shape, shape[axis:])):
                raise IndexError(
                    f"boolean index of shape {item.shape} did not match the indexed array, whose "
                    f"shape from axis {axis} is {shape[axis : axis + len(item.shape)]}"
                )

    @property
    def mask(self) -> Index | None:
        """The only array, if it is a mask with any elements."""
        (item, _), *others = self.arrays
        return item if item.dtype == bool and not others and 0 not in item.shape else None

    @property
    def is_counted(self) -> bool:
        """A short mask from NumPy does better as an index, which the driver can see to ascend."""
        mask = self.mask
        if isinstance(mask, np.ndarray):
            return mask.ndim > 1 or mask.size > _SHORT
        return mask is not None

    def count(self, part: Value, total: int | None = None) -> Counted:
        mask: Any = self.mask
        if isinstance(mask, np.ndarray):
            mask, total = value_of(mask), int(np.count_nonzero(mask))
        return count(part, self.dims, _at_least_1d(mask), total)

    def integers(self, wait: bool = False) -> tuple[list[Index], tuple[int, ...]]:
        """A checked index for each of `dims`, and the shape of what they select.

        A write must `wait` for the check. Raised at a later read, it would have cost the array.
        """
        indices: list[tuple[Index, int | None]] = []
        for x, axis in self.arrays:
            indices += (
                [(index, None) for index in _indices_of(x)] if x.dtype == bool else [(x, axis)]
            )
        try:
            shape = broadcast_shapes(*(index.shape for index, _ in indices))
        except ValueError:
            raise IndexError(
                "shape mismatch: indexing arrays could not be broadcast together with shapes "
                + " ".join(str(index.shape) for index, _ in indices)
            ) from None
        checked = [
            x if axis is None or not math.prod(shape) else in_bounds(x, axis, self._whole[axis])
            for x, axis in indices
        ]
        given = [x for x, (_, axis) in zip(checked, indices) if axis is not None]
        unknown = [x for x in given if isinstance(x, Value)]
        if unknown and (wait or catching.is_caught(IndexError)):
            transfers.raise_errors_of(unknown)
        return checked, self.shape_with(shape)

    def shape_with(self, shape: tuple[int, ...]) -> tuple[int, ...]:
        rest = [size for d, size in enumerate(self.selection.shape) if d not in self.dims]
        return (*rest[: self.place], *shape, *rest[self.place :])

    def write(self, x: Array, part: Value) -> None:
        whole = self.selection == select(..., x.shape)
        x._write(part, None if whole else self.selection.view())


@operation_with(chunks=chunks.indexed)
def get_by_arrays(x: Array, key: Any) -> Array:
    return index_by_arrays(x, Key(key, x.shape))


@operation_with(order=lambda result, x, key: key.place > 0 or None)
def index_by_arrays(x: Array, key: Key) -> Array:
    part = operations.resolve(key.selection.take(x._get()))
    if key.is_counted:
        return Array(selected(part, key.dims, key.count(part), key.place))
    where = key.dims, key.integers()[0], key.place
    levels = columns.by_levels(part, *where)
    return Array(_take(part, *where)) if levels is None else levels


def set_by_arrays(x: Array, items: Any, new: Any) -> None:
    key = Key(items, x.shape)
    part, mask = operations.resolve(key.selection.take(x._get())), key.mask
    from_right = len(key.shape_with((1,))) - key.place
    same_for_all = np.shape(new)[::-1][from_right - 1 : from_right] in ((), (1,))
    if mask is not None and same_for_all:
        key.write(x, _where(key, mask, fitted(new, x, key.shape_with((1,))), part))
    elif key.is_counted:
        # A dry run cannot count, but a program that works assigns as many rows as it selects.
        counted = key.count(part, np.shape(new)[-from_right] if x.mesh.dry_run else None)
        values = fitted(new, x, key.shape_with((counted.total,)))
        operands, params = [part, *counted.operands, values], (key.dims, counted.total, key.place)
        key.write(x, operations.apply(masks.masked_assignment, operands, *params)[0])
    else:
        indices, shape = key.integers(wait=True)
        if not any(index.shape for index in indices):  # NumPy takes them for integers.
            refuse_overflow(new, x.dtype)
        values = fitted(new, x, shape)
        for turn, some in _in_turns(indices, values, key.place):
            part = _put(part, key, turn, some)
        key.write(x, part)


@operation
def ufunc_at(ufunc: np.ufunc, x: Array, items: Any, new: Any = None, *, wait: bool = False) -> None:
    """`np.add.at(x, key, new)` and its like: an index that is repeated counts each time.

    It should `wait` to have the indices checked, unless they are known to be in bounds.
    """
    if not isinstance(x, Array):
        raise TypeError(f"{ufunc.__name__}.at cannot write to a NumPy array; use sk.asarray first")
    if ufunc not in _UNORDERED or new is None:
        raise TypeError(
            f"{ufunc.__name__}.at is not supported, as the order of its updates would matter; "
            f"these are: {', '.join(sorted(able.__name__ for able in _UNORDERED))}"
        )
    weak = isinstance(new, (int, float, complex))
    new = new if weak or isinstance(new, Array) else np.asarray(new)
    given = np.result_type(x.dtype, new if weak else new.dtype)
    ufunc(np.empty(0, x.dtype), np.empty(0, given), out=np.empty(0, x.dtype))  # for its errors
    if not is_advanced(items):
        x[items] = by_element(ufunc, x[items], new).astype(x.dtype, copy=False)
        return
    key = Key(items, x.shape)
    indices, shape = key.integers(wait)
    part, values = key.selection.take(x._get()), fitted(new, x, shape, given)
    if ufunc in _EXTREMES and x.dtype.kind in "iu" and not np.can_cast(given, x.dtype):
        _refuse_wrapping(ufunc, Array(values), x.dtype)
    key.write(x, _put(part, key, indices, values, ufunc))


def _refuse_wrapping(ufunc: np.ufunc, updates: Array, dtype: np.dtype) -> None:
    """NumPy wraps after each update, so with one that overflows, their order would matter."""
    limits, grows = np.iinfo(dtype), ufunc in (np.maximum, np.fmax)
    wraps = (updates > limits.max if grows else updates < limits.min).any()
    if updates.mesh.dry_run:
        wraps.persist()  # the batch ends here in a real run, which reads it
    elif wraps:
        raise OverflowError(
            f"{ufunc.__name__}.at was given a value that does not fit {dtype}; cast the values "
            f"first, or use a wider array"
        )


def _indices_of(mask: Index) -> list[Index]:
    if isinstance(mask, np.ndarray):
        return list(np.atleast_1d(mask).nonzero())
    table = positions(mask, flat=False)
    return [select(np.s_[:, d], table.shape).take(table) for d in range(table.shape[1])]


def in_bounds(index: Index, axis: int, size: int) -> Index:
    """A bad index from NumPy raises now. One on the mesh is a fault, raised by a later read."""
    if not size and 0 not in index.shape:
        raise IndexError(f"cannot index axis {axis} with size 0")
    if isinstance(index, Value):
        return operations.apply(indexing.bounds_check, [index], axis, size)[0]
    check_bounds(index, axis, size)
    index = index.astype(np.intp)
    index[index < 0] += size
    return index


def _put(x: Value, key: Key, indices: list[Index], values: Value, combine: Any = None) -> Value:
    operands = [x, values, *indices]
    return transfers.apply_to_data(indexing.scatter, operands, key.dims, key.place, combine)


def _in_turns(
    indices: list[Index], values: Value, place: int
) -> Iterator[tuple[list[Index], Value]]:
    """A large assignment, in order, in pieces if its indices or values must first be moved."""
    shape = broadcast_shapes(*(index.shape for index in indices))
    specs, policy = transfers.specs_of(indices), values.program.policy
    if indexing.scatters_at_once(specs, values.spec, policy, place):
        yield indices, values
        return

    def cut(x: Any, axis: int, side: slice) -> Any:
        if axis < 0 or x.shape[axis] == 1:
            return x
        key = (*[slice(None)] * axis, side)
        return select(key, x.shape).take(x) if isinstance(x, Value) else x[key]

    step = -(-shape[0] // _TURNS)
    for start in range(0, shape[0], step):
        side = slice(start, start + step)
        yield [cut(x, len(x.shape) - len(shape), side) for x in indices], cut(values, place, side)


def _take(x: Value, dims: tuple[int, ...], chosen: list[Index], place: int) -> Value:
    """Indices that the driver can see may spare reading a file, or storing many repeats."""
    known = [index for index in chosen if isinstance(index, np.ndarray)]
    simple = [index.ndim for index in known] == [1] and dims == (place,)
    if x.deferred and len(known) == len(chosen) and 0 < max(i.size for i in known) <= _MOST_KNOWN:
        key: list[Any] = list(map(range, x.shape))
        distinct = [np.unique(index, return_inverse=True) for index in known]
        for d, (positions, _) in zip(dims, distinct, strict=True):
            key[d] = tuple(positions.tolist())
        if fewer := x.deferred.selected(key):
            x, known = fewer, [inverse for _, inverse in distinct]
            chosen = list(known)
            if simple and np.array_equal(known[0], np.arange(len(known[0]))):
                return x

    def planned(source: Spec) -> Plan:
        specs, cuts = (source, *transfers.specs_of(chosen)), ascending_cuts(source, dims, chosen)
        return plan_for(indexing.gather, specs, x.program.policy, dims, place, cuts, False)

    (x,) = operations.made_for(planned, [x])
    return (simple and repeated(x, place, known[0])) or transfers.take(x, dims, chosen, place)


def _as_index(item: Any) -> Any:
    if not isinstance(item, _ARRAYS):
        return item
    index = item._get() if isinstance(item, Array) else np.asarray(item)
    if isinstance(item, (list, tuple, range)) and not math.prod(index.shape):
        return np.asarray(item, np.intp)
    if index.dtype.kind not in "biu":
        raise IndexError(f"arrays used as indices must be integers or booleans, not {index.dtype}")
    return index


def _dimensions(item: Any) -> int:
    """How many of the array's dimensions an item of a key uses up."""
    if isinstance(item, Index) and item.dtype == bool:
        return len(item.shape)
    return item is not None and item is not Ellipsis


def _at_least_1d(mask: Value) -> Value:
    return operations.reshape(mask, mask.shape or (1,))


def _where(key: Key, mask: Index, new: Value, part: Value) -> Value:
    """Assignment of one value to every chosen row, which needs no counting and no waiting."""
    ndim, dims = len(part.shape), key.dims
    rest = iter(d for d in range(len(new.shape)) if d != key.place)
    new = rearranged(new, tuple(None if d in dims else next(rest) for d in range(ndim)))
    chosen = _at_least_1d(mask if isinstance(mask, Value) else value_of(mask))
    (chosen,) = operations.apply(placing.beside, [chosen, part], dims)
    chosen = put_back(chosen, dims, ndim)
    return operations.align(operations.elementwise(np.where, [chosen, new, part]), part.layout)


@operation
def nonzero(x: Array, /) -> tuple[Array, ...]:
    if not (mask := _truth(x)).shape:
        raise ValueError("Calling nonzero on 0d arrays is not allowed; reshape it first")
    table = Array(positions(mask, flat=False))
    return tuple(table[:, d] for d in range(table.shape[1]))  # views, as NumPy's are


@operation
def flatnonzero(x: Array, /) -> Array:
    column = positions(_truth(x), flat=True)
    return Array(operations.reshape(column, column.shape[:1]))


@operation_with(order=memory_order.other_order)
def argwhere(x: Array, /) -> Array:
    mask = _truth(x)
    table = positions(mask, flat=False)
    return Array(select(np.s_[:, : len(mask.shape)], table.shape).take(table))


def _truth(x: Array) -> Value:
    return operations.cast(value_of(x), np.dtype(bool))


__all__ = ["argwhere", "flatnonzero", "nonzero"]
