"""Rearranging, joining and splitting arrays. Where NumPy gives a view, so do these."""

import itertools
import math
import operator
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from skerry.api import chunks, dtype_metadata, memory_order
from skerry.api.arguments import DType, axes_in, integers, one_or_all
from skerry.api.array import Array, as_array
from skerry.api.calls import is_weak, operation, operation_with, publish, value_of
from skerry.api.handle import View
from skerry.api.memory_order import checked_order
from skerry.driver import operations
from skerry.driver.data import sources
from skerry.driver.program.graph import Value
from skerry.ops import views
from skerry.plan.operation import broadcast_shapes

Axes = int | Sequence[int]

Sections = int | Sequence[int]


@operation_with(chunks=chunks.reshaped, order=memory_order.c_order)
def reshape(x: Array, /, shape: Axes, order: str = "C", *, copy: bool | None = None) -> Array:
    x = as_array(x)
    old, new = x.shape, _full_shape(shape, x.size)
    if _is_fortran(x, order):
        return transpose(reshape(transpose(x), new[::-1], copy=copy))
    view = View(
        ("reshape", new),
        lambda whole: operations.reshape(whole, new),
        lambda _, part: operations.reshape(part, old),
        lambda array: array.reshape(new, copy=False),
        reshapes=(old, new),
    )
    only_ones = [n for n in old if n != 1] == [n for n in new if n != 1]
    if copy is None and x._read_only and x._family is None and not only_ones:
        copy = True  # a broadcast whose base has gone can never change, so a copy is safe
    if not copy and (only_ones or x._order_is_unknown):
        return x._view(view._replace(doubtful=not only_ones))
    if not copy and _is_viewable(x, new):
        return x._view(view)
    if copy is False:
        raise ValueError("Unable to avoid creating a copy while reshaping.")
    return Array(view.take(x._get()))._as_scalar(False)


@operation
def ravel(x: Array, /, order: str = "C") -> Array:
    x = as_array(x)
    if checked_order(order or "C") == "K":
        x = permute_dims(x, np.argsort([-abs(step) for step in _strides(x)], stable=True).tolist())
    elif _is_fortran(x, order):
        x = transpose(x)
    if x._order_is_unknown:
        return reshape(perhaps_copied(x), -1)
    return reshape(x, -1, copy=None if x._mimic().flags.c_contiguous else True)


@operation_with(chunks=chunks.like_first)
def perhaps_copied(x: Array) -> Array:
    """For where NumPy copies `x` unless it is in C order, and we cannot tell whether it is."""
    if x._read_only and x._family is None:
        return x.copy()  # a broadcast whose base has gone can never change, so a copy is safe
    same = View("perhaps copied", lambda whole: whole, lambda _, part: part, lambda array: array)
    return x._view(same._replace(doubtful=x.size > 1))


@operation_with(chunks=chunks.permuted)
def permute_dims(x: Array, /, axes: Sequence[int]) -> Array:
    x = as_array(x)
    if len(axes) != x.ndim:
        raise ValueError(f"axes {tuple(axes)} don't match an array of shape {x.shape}")
    return x._view(_permutation(x.shape, tuple(map(operator.index, axes))))


@lru_cache(maxsize=1024)
def _permutation(shape: tuple[int, ...], axes: tuple[int, ...]) -> View:
    order = normalize_axis_tuple(axes, len(shape))
    inverse = tuple(map(order.index, range(len(shape))))
    return View(
        ("permute", order),
        lambda whole: _transposed(whole, order),
        lambda _, part: _transposed(part, inverse),
        lambda array: array.transpose(order),
        permutes=order != tuple(sorted(order)),
        arranges=(tuple(map(range, shape)), order),
    )


def transpose(x: Array, /, axes: Sequence[int] | None = None) -> Array:
    return permute_dims(x, range(ndim(x))[::-1] if axes is None else axes)


def swapaxes(x: Array, /, axis1: int, axis2: int) -> Array:
    order = list(range(ndim(x)))
    a, b = (normalize_axis_index(axis, len(order)) for axis in (axis1, axis2))
    order[a], order[b] = b, a
    return permute_dims(x, order)


def matrix_transpose(x: Array, /) -> Array:
    if ndim(x) < 2:
        raise ValueError(f"a matrix transpose needs at least 2 dimensions; got shape {shape(x)}")
    return swapaxes(x, -1, -2)


def moveaxis(x: Array, source: Axes, destination: Axes, /) -> Array:
    dims = range(ndim(x))
    old, new = (normalize_axis_tuple(axes, len(dims)) for axes in (source, destination))
    if len(old) != len(new):
        raise ValueError("`source` and `destination` must have the same number of axes")
    rest, moved = (d for d in dims if d not in old), dict(zip(new, old, strict=True))
    return permute_dims(x, [moved[d] if d in moved else next(rest) for d in dims])


@operation
def expand_dims(x: Array, /, axis: Axes = 0) -> Array:
    x = as_array(x)
    ndim = x.ndim + np.size(axis)
    new = normalize_axis_tuple(axis, ndim)
    return x[(*(None if d in new else slice(None) for d in range(ndim)), ...)]


@operation
def squeeze(x: Array, /, axis: Axes | None = None) -> Array:
    x = as_array(x)
    if x._is_scalar and axis is None:
        return x
    ones = [d for d in range(x.ndim) if x.shape[d] == 1]
    gone = ones if axis is None else normalize_axis_tuple(axis, x.ndim)
    if not set(gone) <= set(ones):
        raise ValueError(f"cannot squeeze axis {axis} of shape {x.shape}: its length is not 1")
    return x[(*(0 if d in gone else slice(None) for d in range(x.ndim)), ...)]


@operation
def flip(x: Array, /, axis: Axes | None = None) -> Array:
    x = as_array(x)
    axes = axes_in(x.ndim, axis)
    return x[tuple(slice(None, None, -1 if d in axes else 1) for d in range(x.ndim))]


@operation_with(chunks=chunks.broadcast)
def broadcast_to(x: Array, /, shape: Axes) -> Array:
    new = broadcast_shapes(shape)

    def take(whole: Value) -> Value:
        return whole if whole.shape == new else operations.apply(views.broadcast, [whole], new)[0]

    x = as_array(x)
    repeats = x.shape != new  # NumPy lays a copy of it out with the repeated dimensions last
    view = View(("broadcast", new), take, None, lambda a: np.broadcast_to(a, new), permutes=repeats)
    return x._view(view)


@operation
def broadcast_arrays(*arrays: Array) -> tuple[Array, ...]:
    operands = [as_array(x) for x in arrays]
    shape = broadcast_shapes(*(x.shape for x in operands))
    return tuple(x if x.shape == shape else broadcast_to(x, shape) for x in operands)


@operation_with(chunks=chunks.recut)
def roll(x: Array, /, shift: Axes, axis: Axes | None = None) -> Array:
    value = value_of(x)
    if axis is None:
        flat = roll(Array(operations.reshape(value, (value.layout.size,))), shift, 0)
        return Array(operations.reshape(flat._get(), value.shape))
    shifts = [0] * len(value.shape)
    axes = normalize_axis_tuple(axis, len(shifts), allow_duplicate=True)
    for amount, d in np.broadcast(shift, axes) if axes else ():
        shifts[d] = (shifts[d] + operator.index(amount)) % max(1, value.shape[d])
    if any(shifts):
        value = operations.rearrange(views.rolling, [value], tuple(shifts))
    return Array(value)


@operation_with(chunks=chunks.joined)
def concat(
    arrays: Sequence[Array],
    /,
    axis: int | None = 0,
    *,
    dtype: DType = None,
    casting: Any = "same_kind",
) -> Array:
    if axis is None and dtype is None and any(map(is_weak, arrays)):
        arrays = [x if is_weak(x) else as_array(x) for x in arrays]
        common = np.result_type(*arrays)
        arrays = [as_array(np.array(x).astype(common)) if is_weak(x) else x for x in arrays]
    values = _all_as(arrays, dtype, casting)
    if not values:
        raise ValueError("need at least one array to concatenate")
    if axis is None:
        values, axis = [operations.reshape(x, (x.layout.size,)) for x in values], 0
    if not values[0].shape:
        raise ValueError("zero-dimensional arrays cannot be concatenated; use stack")
    axis = normalize_axis_index(axis, len(values[0].shape))
    if len({(len(x.shape), x.shape[:axis], x.shape[axis + 1 :]) for x in values}) > 1:
        raise ValueError(
            f"arrays to concatenate must match in every dimension but {axis}; got shapes "
            f"{', '.join(dict.fromkeys(str(x.shape) for x in values))}"
        )
    if not (joined := sources.joined(values, axis)):
        common = np.result_type(*{x.dtype for x in values})
        values = [operations.cast(x, common) for x in values]
        joined = operations.rearrange(views.concatenation, values, axis)
    return dtype_metadata.given(Array(joined), np.dtype(dtype))


concatenate = concat


@operation
def stack(
    arrays: Sequence[Array], /, axis: int = 0, *, dtype: DType = None, casting: Any = "same_kind"
) -> Array:
    arrays = list(arrays)
    layers = list(map(chunks.alike, map(Array, _all_as(arrays, dtype, casting)), arrays))
    if len(shapes := dict.fromkeys(x.shape for x in layers)) != 1:
        raise ValueError(f"need one or more arrays of the same shape to stack; got {list(shapes)}")
    joined = concat([expand_dims(x, axis) for x in layers], axis=axis)
    return dtype_metadata.given(joined, np.dtype(dtype))


@operation
def unstack(x: Array, /, *, axis: int = 0) -> tuple[Array, ...]:
    if not (x := as_array(x)).ndim:
        raise ValueError("Input array must be at least 1-d.")
    return tuple(moveaxis(x, axis, 0))


def _is_fortran(x: Array, order: str | None) -> bool:
    if (order := checked_order(order or "C")) == "K":
        raise ValueError("order 'K' is not permitted for reshaping")
    if order == "A":
        _strides(x)  # for its error
        return x._is_contiguous("F") and not x._is_contiguous("C")
    return order == "F"


def _strides(x: Array) -> tuple[int, ...]:
    """Those of NumPy's array, in elements, for the orders that go by how it lies in memory."""
    if sum(size > 1 for size in x.shape) < 2:
        return (0,) * x.ndim
    if x._order_is_unknown or 0 in (strides := x._mimic().strides):
        raise TypeError("on a mesh, this array's order in memory cannot be told; use 'C' or 'F'")
    return strides


def _all_as(arrays: Sequence[Array], dtype: DType, casting: Any) -> list[Value]:
    values = [value_of(x) for x in arrays]
    if dtype is None and casting == "same_kind":
        return values
    sample = np.concatenate([np.empty(0, x.dtype) for x in values], dtype=dtype, casting=casting)
    return [operations.cast(x, operations.checked_dtype(sample.dtype)) for x in values]


def _transposed(x: Value, order: tuple[int, ...]) -> Value:
    if order == tuple(sorted(order)):
        return x
    unread = x.deferred and x.deferred.arranged(order)
    result = unread or operations.apply(views.transpose, [x], order)[0]
    if x.origin:
        result.origin = x.origin.transposed(order)
    return result


def _is_viewable(x: Array, shape: tuple[int, ...]) -> bool:
    try:
        in_c_order = not x._chain and not x._fortran
        return in_c_order or x._mimic().reshape(shape, copy=False) is not None
    except ValueError:
        return False


def _full_shape(shape: Axes, size: int) -> tuple[int, ...]:
    asked = integers(shape)
    if sum(n < 0 for n in asked) > 1:
        raise ValueError("can only specify one unknown dimension")
    known = math.prod(n for n in asked if n >= 0)
    lengths = tuple(size // known if n < 0 and known else n for n in asked)
    if math.prod(lengths) != size or min(lengths, default=0) < 0:
        raise ValueError(f"cannot reshape array of size {size} into shape {asked}")
    return lengths


def shape(x: Any, /) -> tuple[int, ...]:
    return x.shape if isinstance(x, Array) else np.shape(x)


def ndim(x: Any, /) -> int:
    return len(shape(x))


def size(x: Any, /, axis: int | Sequence[int] | None = None) -> int:
    lengths = shape(x)
    return math.prod(lengths[d] for d in axes_in(len(lengths), axis))


@operation
def rollaxis(a: Array, /, axis: int, start: int = 0) -> Array:
    a = as_array(a)
    axis = normalize_axis_index(axis, a.ndim)
    start = start if start == a.ndim else normalize_axis_index(start, a.ndim)
    return moveaxis(a, axis, start - (axis < start))


@operation
def block(arrays: Any, /) -> Array:
    leaves, depth = [arrays], 0
    while leaves and all(isinstance(x, list) and x for x in leaves):
        leaves, depth = [x for nested in leaves for x in nested], depth + 1
    if any(isinstance(x, (list, tuple)) for x in leaves):
        raise ValueError("the blocks must be in lists that are not empty, all nested equally deep")
    rank = max(depth, *map(ndim, leaves))

    def joined(part: Any, level: int) -> Array:
        if not level:
            return with_ndim(as_array(part), rank)
        return concat([joined(x, level - 1) for x in part], axis=-level)

    return joined(arrays, depth) if depth else as_array(arrays).copy()


def stretch(x: Array, axis: int, start: int | None, stop: int | None, step: int = 1) -> Array:
    """A slice along one axis."""
    return x[(slice(None),) * axis + (slice(start, stop, step),)]


def standing(line: Array, axis: int, ndim: int) -> Array:
    """The elements along one axis of `ndim`, ready to broadcast."""
    return line.reshape([line.size if d == axis else 1 for d in range(ndim)])


def with_ndim(x: Array, ndim: int) -> Array:
    """A view with enough new dimensions in front to have at least so many."""
    return x[(*[None] * (ndim - x.ndim), ...)]


@operation
def atleast_1d(*arrays: Any) -> Array | Any:
    return one_or_all(x if x.ndim else x[None] for x in map(as_array, arrays))


@operation
def atleast_2d(*arrays: Any) -> Array | Any:
    return one_or_all(x if x.ndim > 1 else atleast_1d(x)[None] for x in map(as_array, arrays))


@operation
def atleast_3d(*arrays: Any) -> Array | Any:
    return one_or_all(x if x.ndim > 2 else atleast_2d(x)[..., None] for x in map(as_array, arrays))


@operation
def vstack(arrays: Sequence[Any], /, *, dtype: DType = None, casting: Any = "same_kind") -> Array:
    return concat([atleast_2d(x) for x in arrays], axis=0, dtype=dtype, casting=casting)


@operation
def hstack(arrays: Sequence[Any], /, *, dtype: DType = None, casting: Any = "same_kind") -> Array:
    parts = [atleast_1d(x) for x in arrays]
    return concat(parts, axis=int(bool(parts) and parts[0].ndim > 1), dtype=dtype, casting=casting)


@operation
def dstack(arrays: Sequence[Any], /) -> Array:
    return concat([atleast_3d(x) for x in arrays], axis=2)


@operation
def column_stack(arrays: Sequence[Any], /) -> Array:
    return concat([x if x.ndim > 1 else atleast_2d(x).T for x in map(as_array, arrays)], axis=1)


@operation
def append(x: Any, /, values: Any, axis: int | None = None) -> Array:
    return concat([as_array(x), as_array(values)], axis=axis)


@operation
def array_split(x: Array, /, indices_or_sections: Sections, axis: int = 0) -> list[Array]:
    x = as_array(x)
    axis = normalize_axis_index(axis, x.ndim)
    if np.ndim(indices_or_sections):
        cuts = [0, *np.asarray(indices_or_sections).tolist(), x.shape[axis]]
    elif (count := int(indices_or_sections)) > 0:  # type: ignore[arg-type]
        each, longer = divmod(x.shape[axis], count)
        cuts = [k * each + min(k, longer) for k in range(count + 1)]
    else:
        raise ValueError("number sections must be larger than 0.")
    return [stretch(x, axis, start, stop) for start, stop in itertools.pairwise(cuts)]


def split(x: Array, /, indices_or_sections: Any, axis: int = 0) -> list[Array]:
    if not np.ndim(indices_or_sections) and shape(x)[axis] % indices_or_sections:
        raise ValueError("array split does not result in an equal division")
    return array_split(x, indices_or_sections, axis)


def vsplit(x: Array, /, indices_or_sections: Sections) -> list[Array]:
    return split(_needing(2, x), indices_or_sections, 0)


def hsplit(x: Array, /, indices_or_sections: Sections) -> list[Array]:
    return split(_needing(1, x), indices_or_sections, int(ndim(x) > 1))


def dsplit(x: Array, /, indices_or_sections: Sections) -> list[Array]:
    return split(_needing(3, x), indices_or_sections, 2)


def flipud(x: Array, /) -> Array:
    return flip(_needing(1, x), 0)


def fliplr(x: Array, /) -> Array:
    return flip(_needing(2, x), 1)


@operation
def rot90(x: Array, /, k: int = 1, axes: Sequence[int] = (0, 1)) -> Array:
    first, second = normalize_axis_tuple(axes, ndim(x))
    turned = flip(x, [(), (second,), (first, second), (first,)][k % 4])
    return swapaxes(turned, first, second) if k % 2 else turned


def apply_over_axes(func: Callable[[Array, int], Array], a: Array, /, axes: Any) -> Array:
    for axis in normalize_axis_tuple(axes, a.ndim, allow_duplicate=True):
        reduced = func(a, axis)
        if a.ndim - reduced.ndim not in (0, 1):
            raise ValueError("function is not returning an array of the correct shape")
        a = reduced if reduced.ndim == a.ndim else expand_dims(reduced, axis)
    return a


def _needing(least: int, x: Array) -> Array:
    if ndim(x) < least:
        raise ValueError(f"this needs an array of {least} or more dimensions; got shape {shape(x)}")
    return x


publish(globals(), but=["perhaps_copied", "standing", "stretch", "with_ndim"])
