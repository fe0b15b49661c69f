"""NumPy's other ways to make an array: copies, grids of indices, joins and tapers."""

import functools
import inspect
import math
import operator
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

from skerry.api import dtype_metadata, memory_order
from skerry.api.arguments import DType
from skerry.api.array import Array, as_array, read_number
from skerry.api.calls import operation, operation_with, publish
from skerry.api.functions.creation import (
    arange,
    asarray,
    generated,
    linspace,
    meshgrid,
    moved_first,
)
from skerry.api.functions.manipulation import atleast_1d, concat, stack, with_ndim
from skerry.api.placing import Placements
from skerry.driver.mesh import Mesh
from skerry.ops import creation

_LONGEST_ON_DRIVER = 2**20


@operation_with(reads=moved_first)
def array(
    obj: Any,
    /,
    dtype: DType = None,
    *,
    copy: Any = True,
    order: str = "K",
    ndmin: int = 0,
    **place: Any,
) -> Array:
    result = asarray(obj, dtype, order, copy=copy, **place)
    return dtype_metadata.like(with_ndim(result, ndmin), result) if ndmin > result.ndim else result


asanyarray = asarray


@operation_with(order=memory_order.c_order)
def ascontiguousarray(a: Any, /, dtype: DType = None) -> Array:
    return array(a, dtype, copy=None, order="C", ndmin=1)


@operation
def asfortranarray(a: Any, /, dtype: DType = None) -> Array:
    return array(a, dtype, copy=None, order="F", ndmin=1)


@operation
def indices(dimensions: Sequence[int], dtype: DType = int, sparse: bool = False) -> Array | Any:
    grids = _crossed([arange(size).astype(dtype, copy=False) for size in dimensions], sparse)
    for grid in grids if sparse else [grids]:
        dtype_metadata.given(grid, np.dtype(dtype))
    return grids


def fromfunction(
    function: Callable[..., Any], shape: Sequence[int], *, dtype: DType = float, **kwargs: Any
) -> Array | Any:
    return function(*meshgrid(*(arange(n).astype(dtype) for n in shape), indexing="ij"), **kwargs)


@operation
def tri(
    N: int,
    M: int | None = None,
    k: int = 0,
    dtype: DType = float,
    *,
    device: Mesh | None = None,
    placements: Placements = None,
) -> Array:
    shape = tuple(max(operator.index(n), 0) for n in (N, N if M is None else M))
    k = operator.index(k)
    return generated(shape, np.dtype(dtype), device, placements, creation.band, -np.inf, k)


@operation
def tril_indices(n: int, k: int = 0, m: int | None = None) -> tuple[Array, ...]:
    return tuple(index.copy() for index in tri(n, m, k, bool).nonzero())


@operation
def triu_indices(n: int, k: int = 0, m: int | None = None) -> tuple[Array, ...]:
    return tuple(index.copy() for index in (~tri(n, m, operator.index(k) - 1, bool)).nonzero())


@operation
def diag_indices(n: int, ndim: int = 2) -> tuple[Array, ...]:
    return (arange(n),) * ndim


@operation
def tril_indices_from(arr: Array, k: int = 0) -> tuple[Array, ...]:
    rows, columns = arr.shape
    return tril_indices(rows, k, columns)


@operation
def triu_indices_from(arr: Array, k: int = 0) -> tuple[Array, ...]:
    rows, columns = arr.shape
    return triu_indices(rows, k, columns)


@operation
def diag_indices_from(arr: Array) -> tuple[Array, ...]:
    if arr.ndim < 2 or len(set(arr.shape)) > 1:
        raise ValueError(f"this needs 2 or more dimensions of one length; got shape {arr.shape}")
    return diag_indices(len(arr), arr.ndim)


def _small(function: Callable[..., Any]) -> Callable[..., Array]:
    """A line that NumPy makes on the driver, unless it is long."""

    @functools.wraps(function, assigned=("__name__", "__qualname__"), updated=())
    def made(
        *args: Any, device: Mesh | None = None, placements: Placements = None, **kwargs: Any
    ) -> Array:
        args, kwargs = tuple(map(_number, args)), {key: _number(x) for key, x in kwargs.items()}
        if recipe := _if_long(
            function, inspect.signature(function).bind(*args, **kwargs).arguments
        ):
            length, *generator = recipe
            return generated((length,), np.dtype(float), device, placements, *generator)
        return asarray(function(*args, **kwargs), device=device, placements=placements)

    return operation(made)


def _if_long(function: Callable[..., Any], given: Mapping[str, Any]) -> tuple[Any, ...]:
    """The length of a long line of doubles, and how workers can make it with NumPy's bits."""
    length = given.get("M", given.get("num"))
    if not isinstance(length, int | np.integer) or length <= _LONGEST_ON_DRIVER:
        return ()
    numbers = [given[name] for name in ("beta", "start", "stop") if name in given]
    if not all(isinstance(x, int | float | np.integer) for x in numbers):
        return ()
    length, values = int(length), np.array(numbers, float)
    if function is not np.geomspace:
        return length, creation.tapered, function.__name__, length, *values.tolist()
    is_plain = np.dtype(given.get("dtype")) == float and given.get("axis", 0) in (0, -1)
    if not (is_plain and np.sign(values).prod() > 0):
        return ()
    return length, creation.geometric, values, length, bool(given.get("endpoint", True))


def _number(x: Any) -> Any:
    if isinstance(x, Array) and x.ndim:
        raise TypeError(f"on a mesh, this takes numbers; got an array of shape {x.shape}")
    return read_number(x)


bartlett, blackman, kaiser = _small(np.bartlett), _small(np.blackman), _small(np.kaiser)
hamming, hanning, geomspace = _small(np.hamming), _small(np.hanning), _small(np.geomspace)


class _Indexer:
    """As with NumPy's `r_` and `mgrid`, a slice is a range, and an imaginary step is a count."""

    def __init__(self, make: Callable[..., Any], **options: bool) -> None:
        self._make = functools.partial(make, **options)

    def __getitem__(self, key: Any) -> Any:
        return self._make(key)


@operation
def _joined(key: Any, as_columns: bool) -> Array:
    items = key if isinstance(key, tuple) else (key,)
    if any(isinstance(x, str) for x in items):
        raise TypeError("on a mesh there are no string directives; use concatenate")
    items = tuple(_range(x) if isinstance(x, slice) else x for x in items)
    dtype = np.result_type(*(x if np.isscalar(x) else as_array(x).dtype for x in items))
    parts = [asarray(x, dtype) for x in items]
    if as_columns:
        return concat([x if x.ndim > 1 else x.reshape(-1, 1) for x in parts], -1)
    return concat([atleast_1d(x) for x in parts])


def _range(ends: slice) -> Array:
    start, step = ends.start or 0, 1 if ends.step is None else ends.step
    if isinstance(step, complex):
        return linspace(start, ends.stop, int(abs(step)))
    return arange(start, ends.stop, step)


@operation
def _grid(key: slice | tuple[slice, ...], sparse: bool) -> Any:
    """NumPy's grids multiply by the step as it is given, where `arange` rounds it to the start."""
    if isinstance(key, slice):
        return _range(key)
    given = [(x.start or 0, x.stop, 1 if x.step is None else x.step) for x in key]
    given = [(_number(start), _number(stop), _number(step)) for start, stop, step in given]
    dtype = np.result_type(0, *(abs(x) for numbers in given for x in numbers))
    lines = []
    for start, stop, step in given:
        if np.iscomplexobj(step):
            count = int(abs(step))
            step = (stop - start) / max(count - 1, 1)
        else:
            count = math.ceil((stop - start) / step)
        lines.append(arange(count).astype(dtype) * step + start)
    return _crossed(lines, sparse)


def _crossed(lines: list[Array], sparse: bool) -> Any:
    grids = meshgrid(*lines, indexing="ij", sparse=sparse)
    return grids if sparse else stack(grids)


r_, c_ = _Indexer(_joined, as_columns=False), _Indexer(_joined, as_columns=True)
mgrid, ogrid = _Indexer(_grid, sparse=False), _Indexer(_grid, sparse=True)

publish(globals(), also=["asanyarray"])
