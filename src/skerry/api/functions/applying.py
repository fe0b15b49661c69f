"""Users' own NumPy functions, run on the workers a block at a time.

A function is pickled when it is applied, with whatever it refers to. It must give the same answer
for the same block, so it may not draw from a random generator that outlives the call. If it raises,
or a worker cannot import it, reading the result raises that.
"""

import contextlib
import functools
import math
import re
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import DTypeLike

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.functions.manipulation import broadcast_arrays, expand_dims, moveaxis
from skerry.api.functions.padding import pad
from skerry.driver import operations
from skerry.driver.graph import Value
from skerry.ops import blockwise
from skerry.ops.captured import Captured, Guarded, Looped, as_results
from skerry.ops.windows import Overlapped, stencil
from skerry.plan.kernel import ShapeDtype

Function = Callable[..., Any]
_CORES = r"\((?:\w+(?:,\w+)*,?)?\)"
_SIGNATURE = re.compile(rf"{_CORES}(?:,{_CORES})*->{_CORES}(?:,{_CORES})*")
_LARGEST_TRIAL = 2**23  # elements
# Dask's and SciPy's names, and `pad`'s. Their "reflect" repeats the edge, and `pad`'s does not.
_BOUNDARIES = {
    "none": None,
    "periodic": "wrap",
    "nearest": "edge",
    "reflect": "symmetric",
    "mirror": "reflect",
}


@operation
def apply_gufunc(
    func: Function,
    signature: str,
    /,
    *args: Any,
    axes: Sequence[Any] | None = None,
    axis: int | None = None,
    keepdims: bool = False,
    output_dtypes: Any = None,
    output_sizes: Mapping[str, int] | None = None,
    vectorize: bool = False,
    **kwargs: Any,
) -> Array | Any:
    """Apply `func` as a generalised ufunc, such as `"(time),(time)->()"`.

    It gets blocks whose last dimensions are the named ones, whole, and whose others broadcast;
    or with `vectorize`, only the named ones. `axes`, `axis` and `keepdims` are as for NumPy's
    gufuncs, and `kwargs` go to `func`. If `output_dtypes`, or the `output_sizes` of new
    dimensions, are not given, they are found by trying `func` on made-up data.
    """
    signature = "".join(signature.split())
    inputs, outputs = _cores(signature, len(args))
    places = _places(inputs, outputs, axes, axis, keepdims)
    arrays, sizes = [], dict(output_sizes or {})
    for x, core, own in zip(map(as_array, args), inputs, places):
        if x.ndim < len(core):
            raise ValueError(
                f"an operand of shape {x.shape} has too few dimensions for {signature}"
            )
        arrays.append(x if own == _last(len(own)) else moveaxis(x, own, _last(len(own))))
        for name, size in zip(core[::-1], arrays[-1].shape[::-1]):
            if sizes.setdefault(name, int(name) if name.isdigit() else size) != size:
                raise ValueError(f"dimension {name!r} has lengths {sizes[name]} and {size}")

    name = getattr(func, "__name__", type(func).__name__)
    func = functools.partial(func, **kwargs) if kwargs else func
    captured = Captured.of(func, name)
    dtypes = output_dtypes if isinstance(output_dtypes, (list, tuple)) else [output_dtypes]
    if output_dtypes is None or any(name not in sizes for core in outputs for name in core):
        cores = [tuple(sizes[name] for name in core) for core in inputs]
        shapes = [(1,) * (x.ndim - len(core)) + core for x, core in zip(arrays, cores)]
        each = Captured.of(np.vectorize(func, signature=signature), name) if vectorize else captured
        tried = _trial(each, arrays, shapes, len(outputs), "output_dtypes and output_sizes")
        dtypes = [x.dtype for x in tried] if output_dtypes is None else dtypes
        for core, result in zip(outputs, tried, strict=True):
            sizes = dict(zip(core[::-1], result.shape[::-1])) | sizes
    if len(dtypes) != len(outputs):
        raise ValueError(f"{signature} has {len(outputs)} results, and {len(dtypes)} dtypes")
    dtypes = tuple(operations.checked_dtype(np.dtype(dtype)) for dtype in dtypes)
    wanted = tuple(ShapeDtype(tuple(sizes[n] for n in core), t) for core, t in zip(outputs, dtypes))
    values = _batched(captured, arrays, tuple(map(len, inputs)), wanted, vectorize)
    results = []
    for x, own in zip(map(Array, values), places[len(inputs) :], strict=True):
        x = expand_dims(x, _last(len(own))) if keepdims else x
        results.append(x if own == _last(len(own)) else moveaxis(x, _last(len(own)), own))
    return results[0] if len(results) == 1 else tuple(results)


@operation
def apply_along_axis(
    func1d: Function, axis: int, arr: Array, /, *args: Any, **kwargs: Any
) -> Array:
    """As in NumPy, the result for the first line sets the shape and dtype of all."""
    x = as_array(arr)
    axis = normalize_axis_index(axis, x.ndim)
    lines = moveaxis(x, axis, -1)
    if 0 in lines.shape[:-1]:
        raise ValueError("Cannot apply_along_axis when any iteration dimensions are 0")
    name = getattr(func1d, "__name__", "apply_along_axis")
    one = Captured.of(lambda line: func1d(line, *args, **kwargs), name)
    if x.mesh.dry_run:
        (first,) = _trial(one, [x], [lines.shape[-1:]], 1, "a real mesh")
    else:
        line = np.array(lines[(0,) * (x.ndim - 1)])
        with one.refusing_draws():
            (first,) = as_results(one(line), 1)
    wanted = ShapeDtype(first.shape, operations.checked_dtype(first.dtype))
    (found,) = _batched(one, [lines], (1,), (wanted,), looped=True)
    return moveaxis(Array(found), _last(first.ndim), range(axis, axis + first.ndim))


@operation
def map_overlap(
    func: Function,
    /,
    *arrays: Array,
    depth: Any,
    boundary: Any = None,
    dtype: DTypeLike | None = None,
    **kwargs: Any,
) -> Array:
    """Apply a stencil or a filter: a function that keeps its operands' shape, and whose result at
    each place depends only on elements within `depth` of it.

    Args:
        depth: A number, or a (before, after) pair, for each axis: in a sequence or a dict, or one
            number for all.
        boundary: What lies beyond the array's edges, for all axes or for each. With None, nothing:
            `func` sees the real edges, so the result is that of `func(*arrays)`. Otherwise a
            number; "periodic", "reflect", "nearest" or "mirror", which mean what they do to Dask
            and SciPy; or another of `pad`'s modes, such as "wrap" for longitude.
        dtype: The result's. By default it is found by trying `func` on made-up data.
    """
    operands = list(broadcast_arrays(*arrays))
    if not operands or not operands[0].ndim:
        raise ValueError("map_overlap needs one or more arrays of one or more dimensions")
    shape = operands[0].shape
    depths = tuple(tuple(np.broadcast_to(d, 2).tolist()) for d in _each(depth, len(shape), 0))
    boundaries = [_BOUNDARIES.get(own, own) for own in _each(boundary, len(shape), None)]
    for axis, (widths, own) in enumerate(zip(depths, boundaries, strict=True)):
        options: Any = {"mode": own} if isinstance(own, str) else {"constant_values": own or 0}
        operands = [pad(x, {axis: widths}, **options) if any(widths) else x for x in operands]
    name = getattr(func, "__name__", type(func).__name__)
    captured = Captured.of(functools.partial(func, **kwargs), name)
    if dtype is None:
        small = tuple(min(n, 4) + sum(widths) for n, widths in zip(shape, depths, strict=True))
        dtype = _trial(captured, operands, [small] * len(operands), 1, "dtype")[0].dtype
    dtype = operations.checked_dtype(np.dtype(dtype))
    ends = tuple(n if own is None else 0 for n, own in zip(shape, boundaries, strict=True))
    values, params = [x._get() for x in operands], (Overlapped(depths, ends), dtype)
    guarded = Guarded(captured, (dtype,))
    return Array(operations.apply(stencil, values, *params, arguments=(guarded,))[0])


def _batched(
    function: Captured,
    arrays: Sequence[Array],
    cores: tuple[int, ...],
    wanted: tuple[ShapeDtype, ...],
    looped: bool,
) -> list[Value]:
    """The function is an argument: plans and steps are remembered, and a closure may be large."""
    guarded = Guarded(function, tuple(own.dtype for own in wanted))
    argument = Looped(guarded, cores, wanted) if looped else guarded
    values, params = [x._get() for x in arrays], (function.name, None, cores, wanted)
    return operations.apply(blockwise.batched, values, *params, arguments=(argument,))


def _cores(signature: str, operands: int) -> list[list[list[str]]]:
    """The names of the operands' whole dimensions, and of the results'."""
    if not _SIGNATURE.fullmatch(signature):
        raise ValueError(f"{signature!r} is not a signature such as '(n),(n)->()'")
    sides = [re.findall(_CORES, side) for side in signature.split("->")]
    if len(sides[0]) != operands:
        raise TypeError(f"{signature} takes {len(sides[0])} operands, and got {operands}")
    return [[re.findall(r"\w+", core) for core in side] for side in sides]


def _places(
    inputs: list[list[str]],
    outputs: list[list[str]],
    axes: Sequence[Any] | None,
    axis: int | None,
    keepdims: bool,
) -> list[tuple[int, ...]]:
    """Where each operand and result has its whole dimensions."""
    if keepdims and any(outputs):
        raise TypeError("keepdims needs a signature whose results have no dimensions of their own")
    if axis is not None and (axes is not None or max(map(len, inputs + outputs)) > 1):
        raise TypeError("axis needs a signature with one dimension, and cannot go with axes")
    counts = [*map(len, inputs), *(len(inputs[0] if keepdims else core) for core in outputs)]
    found = [_last(count) if axis is None else (axis,) * count for count in counts]
    given = [tuple(np.atleast_1d(own).astype(int).tolist()) for own in axes or ()]
    found[: len(given)] = given
    if list(map(len, found)) != counts:
        raise ValueError(f"axes={axes} does not match the signature")
    return found


def _last(count: int) -> tuple[int, ...]:
    return tuple(range(-count, 0))


def _each(setting: Any, ndim: int, default: Any) -> list[Any]:
    if isinstance(setting, dict):
        given = dict(zip(normalize_axis_tuple(list(setting), ndim), setting.values(), strict=True))
        return [given.get(d, default) for d in range(ndim)]
    if isinstance(setting, (list, tuple)) and len(setting) != ndim:
        raise ValueError(f"{setting} should have an entry for each of {ndim} axes")
    return list(setting) if isinstance(setting, (list, tuple)) else [setting] * ndim


def _trial(
    function: Captured,
    arrays: Sequence[Array],
    shapes: Sequence[tuple[int, ...]],
    count: int,
    remedy: str,
) -> tuple[np.ndarray, ...]:
    """The function's results for made-up operands."""
    if max(map(math.prod, shapes)) > _LARGEST_TRIAL:
        raise ValueError(f"{function.__name__} is too large to try out here; give it {remedy}")
    rng = np.random.default_rng(0)
    samples = [np.array(1 + rng.random(own), x.dtype) for x, own in zip(arrays, shapes)]
    with _noting(f"{function.__name__} was tried on made-up data; to avoid that, give {remedy}"):
        return as_results(function(*samples), count)


@contextlib.contextmanager
def _noting(note: str) -> Iterator[None]:
    try:
        with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
            yield
    except Exception as error:
        error.add_note(note)
        raise


publish(globals())
