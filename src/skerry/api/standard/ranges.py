"""New arrays of evenly spaced numbers, and grids of them."""

import math
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from skerry.api.array import Array
from skerry.api.calls import operation, publish
from skerry.api.placing import Placements
from skerry.api.standard.creation import asarray, checked_shape, generated
from skerry.api.standard.elementwise import floor, where
from skerry.api.standard.manipulation import broadcast_to
from skerry.driver.mesh import Mesh
from skerry.ops import creation

_DType = DTypeLike | None
_Device = Mesh | None


@operation
def arange(
    start: float,
    /,
    stop: float | None = None,
    step: float = 1,
    dtype: _DType = None,
    *,
    device: _Device = None,
    placements: Placements = None,
) -> Array:
    start, stop = (0, start) if stop is None else (start, stop)
    start, stop, step = map(_read, (start, stop, step))
    if any(map(np.iscomplexobj, (start, stop, step))):
        raise TypeError("on a mesh, arange takes only real numbers; use linspace")
    dtype = (
        np.result_type(np.intp, *map(np.asarray, (start, stop, step))) if dtype is None else dtype
    )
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
    dtype: _DType = None,
    device: _Device = None,
    endpoint: bool = True,
    placements: Placements = None,
) -> Array:
    if np.ndim(start) or np.ndim(stop):
        found = _between(start, stop, num, endpoint)
        found = floor(found) if np.dtype(dtype).kind in "iu" else found
        return asarray(found, dtype, device=device, placements=placements)
    start, stop = _read(start), _read(stop)
    ends = np.array([start, stop], np.linspace(start, stop, 0).dtype)
    dtype, shape = np.dtype(ends.dtype if dtype is None else dtype), checked_shape(num)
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
    dtype: _DType = None,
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
    grids = (
        line.reshape([line.size if d == own else 1 for d in range(len(shape))])
        for line, own in zip(lines, places, strict=True)
    )
    grids = (x if sparse else broadcast_to(x, shape) for x in grids)
    return tuple(x.copy() if copy else x for x in grids)


def _read(number: Any) -> Any:
    return number.to_numpy()[()] if isinstance(number, Array) else number


def _between(start: Any, stop: Any, num: int, endpoint: bool) -> Array:
    """`linspace` between arrays, along a new first axis."""
    kinds = (x if np.isscalar(x) else asarray(x).dtype for x in (start, stop))
    dtype = np.result_type(*kinds, 1.0)
    start, stop = asarray(start, dtype), asarray(stop, dtype)
    span, gaps = stop - start, num - endpoint
    index = arange(checked_shape(num)[0]).reshape(num, *[1] * span.ndim)
    steps, step = index.astype(dtype), span / max(gaps, 1)
    # A step too small to represent is reached in two stages.
    found = where((step == 0).any(), steps / max(gaps, 1) * span, steps * step) + start
    return where(index == num - 1, stop, found) if endpoint and num > 1 else found


publish(globals())
