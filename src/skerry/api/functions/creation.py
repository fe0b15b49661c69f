"""New arrays. Each takes `placements=`, and `device=` for a mesh that is not the default."""

import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from skerry.api import (
    chunks,
    dtype_metadata,
    files,
    float_errors,
    float_warnings,
    foreign_arrays,
    memory_order,
)
from skerry.api.arguments import DType, integers
from skerry.api.array import Array, by_rule, caller, is_called_by, read_number, refuse_overflow
from skerry.api.calls import named, operation, operation_with, publish, running, value_of
from skerry.api.carrying import carried, is_elsewhere
from skerry.api.functions.elementwise import floor, where
from skerry.api.functions.manipulation import broadcast_to, perhaps_copied, stack, standing
from skerry.api.memory_order import checked_order, set_order
from skerry.api.placing import Placements, layout_for
from skerry.api.wrappers import is_dasks, unmasked
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.mesh import Mesh
from skerry.driver.program.graph import Value
from skerry.layout.tiles import TILE
from skerry.ops import creation, placing
from skerry.ops.creation import Generator
from skerry.shipping.capture import Captured
from skerry.worker.functions import Cast

Shape = int | Sequence[int]
_Device = Mesh | None


def moved_first(mesh: Mesh, args: Any, kwargs: dict[str, Any]) -> foreign_arrays.Arguments:
    """`asarray`'s arguments, with its object read, or put on the mesh if it is Dask's."""
    for obj in args[:1] if kwargs.get("copy") is not False else ():
        obj = _from_dask(obj, kwargs.get("placements"), mesh, kwargs.get("unchanging", False))
        dtype = args[1] if args[1:] else kwargs.get("dtype")
        args = foreign_arrays.read(obj, mesh, True, dtype), *args[1:]
    return args, kwargs


def _from_dask(obj: Any, placements: Placements, device: _Device, unchanging: bool) -> Any:
    if is_dasks(obj) and obj.dtype.kind in "biufc" and obj.size > 0:
        return dtype_metadata.like(files.from_dask(obj, placements, device, unchanging), obj)
    return obj


@operation_with(reads=moved_first)
def asarray(
    obj: Any,
    /,
    dtype: DType = None,
    order: str | None = None,
    *,
    device: _Device = None,
    copy: bool | None = None,
    placements: Placements = None,
    unchanging: bool = False,  # `open_zarr` says why this is off.
) -> Array:
    """Put data on the mesh. It is copied there, so later changes to `obj` do not show.

    A Dask array is computed at once. With `unchanging=True` you vouch that whatever it reads will
    not change, and the workers then compute each part when they need it.
    """
    if is_elsewhere(obj, device):
        return asarray(carried(device, obj, placements, copy), dtype, order)
    _check_device(device)
    obj = obj if copy is False else _from_dask(obj, placements, device, unchanging)
    if order is not None:
        array = asarray(obj, dtype, copy=copy, placements=placements)
        if array is not obj and checked_order(order) in "CF":
            set_order(array, checked_order(order))
        elif array is obj and (array := in_order(array, order)) is not obj and copy is False:
            raise ValueError("a new order needs a copy; leave out copy=False")
        return array
    if isinstance(obj, (list, tuple)) and _holds_arrays(obj):
        obj = _stacked(obj, dtype)
    if not isinstance(obj, Array):
        if copy is False:
            raise ValueError("data cannot be put on a mesh without a copy; leave out copy=False")
        data = np.asarray(unmasked(obj), dtype)
        layout = layout_for(data.shape, operations.checked_dtype(data.dtype), placements)
        uploaded = Array(transfers.upload(running(), data, layout))._as_scalar(False)
        return dtype_metadata.given(uploaded, data.dtype)
    if obj._is_scalar:
        obj = Array(obj._get())._as_scalar(False)
    array = astype(obj, dtype_metadata.declared(obj) if dtype is None else dtype, copy=bool(copy))
    if placements is not None and array.placements != tuple(placements):
        array = dtype_metadata.like(array.redistribute(placements), array)
    if copy is False and array is not obj:
        raise ValueError("a new dtype or new placements need a copy; leave out copy=False")
    return array


def _stacked(items: Sequence[Any], dtype: DType) -> Array:
    for item in items if dtype is not None else ():
        refuse_overflow(item, np.dtype(dtype))
    arrays = [asarray(item, dtype) for item in items]
    return stack(arrays) if arrays[1:] else dtype_metadata.like(stack(arrays), arrays[0])


@operation
def in_order(x: Array, order: str | None) -> Array:
    """`x` itself if NumPy's array would already lie in that order, and otherwise a copy."""
    if (order := checked_order(order or "K")) in "AK" or x._is_contiguous(order):
        return x
    new = perhaps_copied(x) if x._order_is_unknown else copy(x, order)
    return dtype_metadata.given(new, dtype_metadata.declared(x))


@operation
def from_dlpack(x: Any, /, *, device: _Device = None, copy: bool | None = None) -> Array:
    if copy is False and not isinstance(x, Array):
        raise BufferError("data cannot be put on a mesh without a copy; leave out copy=False")
    return asarray(x if isinstance(x, Array) else np.from_dlpack(x), device=device, copy=copy)


@operation_with(chunks=chunks.like_first)
def astype(
    x: Array,
    dtype: DTypeLike,
    /,
    *,
    copy: bool = True,
    casting: Any = "unsafe",
    device: _Device = None,
) -> Array:
    _check_device(device)
    value, asked = value_of(x), np.dtype(dtype)
    dtype = operations.checked_dtype(_without_objects(value.dtype, asked))
    has_metadata = asked.metadata in (None, getattr(x, "dtype", dtype).metadata)
    has_order = asked.isnative == getattr(x, "_annotated", dtype).isnative
    if dtype == value.dtype and has_metadata and has_order and not copy:
        return x if isinstance(x, Array) else Array(value)
    np.empty(0, value.dtype).astype(dtype, casting=casting)  # for NumPy's errors and warnings
    if casting == "same_value":  # a value that would change is an error when the result is read
        checked = Captured.of(
            operator.methodcaller("astype", dtype, casting=casting), "astype", "ours"
        )
        return dtype_metadata.given(_like(x, operations.elementwise(checked, [value])), asked)
    # Values never change, so a copy can share one, unless that would keep a larger one alive.
    same = dtype == value.dtype and value.dense
    cast = _like(x, value if same else operations.elementwise(Cast(dtype), [value]))
    if not np.can_cast(value.dtype, dtype) and dtype.kind != "b":
        cast = float_warnings.checked(cast, Cast(dtype), [value])
    return dtype_metadata.given(cast, asked)


def _without_objects(old: np.dtype, new: np.dtype) -> np.dtype:
    """To mask booleans with NaN, xarray makes objects of them, and its `asarray` does the same to
    any numbers that join them. On a mesh they become floats."""
    if new.kind != "O" or old.kind not in "biuf" or not is_called_by("xarray"):
        return new
    return np.dtype(float) if old.kind == "b" or caller().f_code.co_name == "asarray" else new


@operation_with(chunks=chunks.like_first, order=memory_order.as_asked(1, "K"))
def copy(x: Array, /, order: str = "K") -> Array:
    """`order` only decides, as in NumPy, whether a reshape of the copy is a view of it."""
    value = value_of(x)
    return _like(x, value if value.dense else operations.copy(value))


@operation_with(order=memory_order.as_asked(3, "C"))
def full(
    shape: Shape,
    fill_value: Any,
    dtype: DType = None,
    order: str = "C",
    *,
    device: _Device = None,
    placements: Placements = None,
) -> Array:
    shape = checked_shape(shape)
    if isinstance(fill_value, Array) or np.ndim(fill_value):
        part = asarray(fill_value, dtype)
        filled = dtype_metadata.like(broadcast_to(part, shape).copy(), part)
        return asarray(filled, device=device, placements=placements)
    fill = np.full((), fill_value, dtype)
    made = generated(shape, fill.dtype, device, placements, creation.constant, fill)
    return dtype_metadata.given(made, fill.dtype)


@operation_with(chunks=chunks.like_first, order=memory_order.as_asked(3, "K"))
def full_like(
    x: Array,
    /,
    fill_value: Any,
    dtype: DType = None,
    order: str = "K",
    *,
    shape: Shape | None = None,
    device: _Device = None,
    placements: Placements = None,
) -> Array:
    """By default the result lies where `x` does, so that the two combine without moving."""
    like = x if isinstance(x, Array) else np.asarray(x)
    dtype = dtype_metadata.declared(like) if dtype is None else dtype
    shape = like.shape if shape is None else checked_shape(shape)
    free = placements is not None or shape != like.shape
    if free or not isinstance(x, Array) or not np.isscalar(fill_value):
        return full(shape, fill_value, dtype, device=device, placements=placements)
    _check_device(device)
    fill = np.full((), fill_value, dtype)
    if x._windows:  # like the windows, it takes no memory
        return by_rule(placing.spreading, [fill.reshape((1,) * x.ndim), x])
    made = generated_like(x, fill.dtype, creation.constant, fill)._get()
    filled = Array(operations.with_origin(made, [x._get()]))._as_scalar(False)
    return dtype_metadata.given(filled, fill.dtype)


def _filled_with(name: str, fill: int) -> tuple[Callable[..., Array], Callable[..., Array]]:
    def new(
        shape: Shape,
        dtype: DType = None,
        order: str = "C",
        *,
        device: _Device = None,
        placements: Placements = None,
    ) -> Array:
        return full(shape, fill, np.dtype(dtype), order, device=device, placements=placements)

    def like(
        x: Array,
        /,
        dtype: DType = None,
        order: str = "K",
        *,
        shape: Shape | None = None,
        device: _Device = None,
        placements: Placements = None,
    ) -> Array:
        return full_like(x, fill, dtype, order, shape=shape, device=device, placements=placements)

    return named(new, name), named(like, f"{name}_like")


zeros, zeros_like = _filled_with("zeros", 0)
ones, ones_like = _filled_with("ones", 1)
empty, empty_like = _filled_with("empty", 0)  # leftover memory would not be repeatable


@operation_with(order=memory_order.as_asked(4, "C"))
def eye(
    n_rows: int,
    n_cols: int | None = None,
    /,
    k: int = 0,
    dtype: DType = None,
    order: str = "C",
    *,
    device: _Device = None,
    placements: Placements = None,
) -> Array:
    shape, k = checked_shape((n_rows, n_rows if n_cols is None else n_cols)), operator.index(k)
    return generated(shape, np.dtype(dtype), device, placements, creation.band, k, k)


@operation_with(chunks=chunks.like_first)
def tril(x: Array, /, k: int = 0) -> Array:
    return _banded(asarray(x), -math.inf, operator.index(k))


@operation_with(chunks=chunks.like_first)
def triu(x: Array, /, k: int = 0) -> Array:
    return _banded(asarray(x), operator.index(k), math.inf)


def _banded(x: Array, low: float, high: float) -> Array:
    value = operations.resolve(value_of(x if x.ndim != 1 else broadcast_to(x, x.shape * 2)))
    if not value.shape:
        raise TypeError("a triangle needs an array of at least one dimension")
    mask = generated_like(Array(value), np.dtype(bool), creation.band, low, high)
    return where(mask, Array(value), np.zeros((), x.dtype))


def generated(
    shape: tuple[int, ...],
    dtype: np.dtype,
    device: _Device,
    placements: Placements,
    function: Generator,
    *arguments: Any,
) -> Array:
    _check_device(device)
    asked, dtype = dtype, operations.checked_dtype(dtype)
    params = function, layout_for(shape, dtype, placements), dtype
    made = operations.apply(creation.creation, (), *params, arguments=arguments, program=running())
    return dtype_metadata.given(Array(made[0])._as_scalar(False), asked)


def generated_like(x: Array, dtype: np.dtype, function: Generator, *arguments: Any) -> Array:
    dtype = operations.checked_dtype(dtype)
    return by_rule(creation.creation_like, [x], function, dtype, arguments=arguments)


def index_along(x: Array, axis: int) -> Array:
    """0, 1, 2, ... for one dimension of `x`, and cut as that is."""
    return by_rule(creation.index_along, [x], axis, arguments=((1,),))


def _like(x: Any, value: Value) -> Array:
    return Array(value)._as_scalar(isinstance(x, Array) and x._is_scalar)


def checked_shape(shape: Shape) -> tuple[int, ...]:
    lengths = integers(shape)
    if min(lengths, default=0) < 0:
        raise ValueError(f"negative dimensions are not allowed; got {lengths}")
    return lengths


def _check_device(device: _Device) -> None:
    if device is not None and device is not running().owner:
        raise ValueError(
            f"device={device!r} is not this array's mesh; to change mesh, use x.to_device(mesh)"
        )


def _holds_arrays(items: Sequence[Any]) -> bool:
    return any(
        isinstance(x, Array) or (isinstance(x, (list, tuple)) and _holds_arrays(x)) for x in items
    )


@operation
def arange(
    start: float,
    /,
    stop: float | None = None,
    step: float = 1,
    dtype: DType = None,
    *,
    device: _Device = None,
    placements: Placements = None,
) -> Array:
    start, stop = (0, start) if stop is None else (start, stop)
    start, stop, step = numbers = [read_number(x) for x in (start, stop, step)]
    if any(map(np.iscomplexobj, numbers)):
        raise TypeError("on a mesh, arange takes only real numbers; use linspace")
    dtype = np.result_type(np.intp, *map(np.asarray, numbers)) if dtype is None else dtype
    steps = (stop - start) / step
    underflowed = steps == 0 and stop != start and math.copysign(1, steps) > 0
    length = 1 if underflowed else max(0, math.ceil(steps))
    if np.dtype(dtype).kind == "b" and length > 2:
        raise TypeError(
            "arange() is only supported for booleans when the result has at most length 2"
        )
    head = np.array([start, start + step][:length], dtype)
    return generated((length,), head.dtype, device, placements, creation.progression, head)


@operation
def linspace(
    start: Any,
    stop: Any,
    /,
    num: int = 50,
    *,
    dtype: DType = None,
    device: _Device = None,
    endpoint: bool = True,
    placements: Placements = None,
) -> Array:
    if np.ndim(start) or np.ndim(stop):
        samples = _between(start, stop, num, endpoint)
        samples = floor(samples) if np.dtype(dtype).kind in "iu" else samples
        return asarray(samples, dtype, device=device, placements=placements)
    start, stop = read_number(start), read_number(stop)
    ends = np.array([start, stop], np.linspace(start, stop, 0).dtype)
    dtype, shape = np.dtype(ends.dtype if dtype is None else dtype), checked_shape(num)
    if float_errors.trapped(float_errors.settings()):  # NumPy meets the errors in a sample.
        np.linspace(start, stop, min(shape[0], TILE), endpoint, dtype=dtype)
    arguments = ends, shape[0], endpoint, dtype.kind in "iu"
    return generated(shape, dtype, device, placements, creation.evenly_spaced, *arguments)


@operation
def logspace(
    start: Any,
    stop: Any,
    /,
    num: int = 50,
    endpoint: bool = True,
    base: Any = 10.0,
    *,
    dtype: DType = None,
    device: _Device = None,
    placements: Placements = None,
) -> Array:
    powers = linspace(start, stop, num, endpoint=endpoint)
    powers = powers[(slice(None), *(None,) * (np.ndim(base) + 1 - powers.ndim))]
    return asarray(base**powers, dtype, device=device, placements=placements)


@operation
def meshgrid(
    *arrays: Array, indexing: str = "xy", sparse: bool = False, copy: bool = True
) -> tuple[Array, ...]:
    if indexing not in ("xy", "ij"):
        raise ValueError("Valid values for `indexing` are 'xy' and 'ij'.")
    lines, places = [asarray(x) for x in arrays], list(range(len(arrays)))
    if indexing == "xy":
        places[:2] = places[1::-1]
    shape = tuple(lines[d].size for d in places)
    grids = (standing(line, d, len(lines)) for line, d in zip(lines, places, strict=True))
    grids = (x if sparse else broadcast_to(x, shape) for x in grids)
    return tuple(x.copy() if copy else x for x in grids)


def _between(start: Any, stop: Any, num: int, endpoint: bool) -> Array:
    """`linspace` between arrays, along a new first axis."""
    kinds = (x if np.isscalar(x) else asarray(x).dtype for x in (start, stop))
    dtype = np.result_type(*kinds, 1.0)
    start, stop = asarray(start, dtype), asarray(stop, dtype)
    span, gaps = stop - start, num - endpoint
    span = where(start == stop, 0, span) if creation.spans_nothing() else span
    index = arange(checked_shape(num)[0]).reshape(num, *[1] * span.ndim)
    steps, step = index.astype(dtype), span / max(gaps, 1)
    # A step too small to represent is reached in two stages.
    samples = where((step == 0).any(), steps / max(gaps, 1) * span, steps * step) + start
    return where(index == num - 1, stop, samples) if endpoint and num > 1 else samples


publish(
    globals(),
    but=["checked_shape", "in_order", "generated", "generated_like", "index_along", "moved_first"],
)
