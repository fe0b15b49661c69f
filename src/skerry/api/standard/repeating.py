"""repeat and tile."""

import operator
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation, publish, value_of
from skerry.api.indexing import advanced
from skerry.api.indexing.basic import rearranged
from skerry.api.indexing.taking import along
from skerry.driver import operations
from skerry.driver.value import Value
from skerry.errors import PlanError
from skerry.ops import views


@operation
def repeat(x: Array, repeats: Any, /, axis: int | None = None) -> Array:
    x, axis = along(x if np.ndim(x) else Array(value_of(x)).reshape(1), axis)
    repeats = repeats if isinstance(repeats, Array) else np.asarray(repeats)
    if repeats.dtype.kind not in "biu" and repeats.size:
        raise TypeError(f"repeats must be integers; got {repeats.dtype}")
    if repeats.shape not in ((), (1,), (x.shape[axis],)):
        raise ValueError(f"cannot repeat {x.shape[axis]} elements by shape {repeats.shape}")
    if isinstance(repeats, Array) and x.mesh.dry_run:
        raise PlanError("repeats that lie on the mesh have no upper bound for a dry run to use")
    if repeats.size == 1:
        times = [repeats.item() if d == axis else 1 for d in range(x.ndim)]
        return Array(_stretched(x._get(), times, inner=True))
    total = None
    if isinstance(repeats, np.ndarray):
        if repeats.min(initial=0) < 0:
            raise ValueError("repeats may not contain negative values.")
        repeats = repeats.astype(np.intp, copy=False)
        total = int(repeats.sum())
    value = operations.resolve(x._get())
    counted = advanced.count(value, (axis,), value_of(repeats), total)
    return Array(advanced.selected(value, (axis,), counted, axis))


@operation
def tile(x: Array, repetitions: int | Sequence[int], /) -> Array:
    value, times = value_of(x), list(repetitions) if np.iterable(repetitions) else [repetitions]
    ndim = len(value.shape)
    value = rearranged(value, (*[None] * (len(times) - ndim), *range(ndim)))
    return Array(_stretched(value, [1] * (ndim - len(times)) + times, inner=False))


def _stretched(x: Value, times: Sequence[Any], inner: bool) -> Value:
    """Broadcast along a new dimension beside each old one, and merge them. Neither step moves."""
    times = [operator.index(count) for count in times]
    if min(times, default=0) < 0:
        raise ValueError("negative dimensions are not allowed")
    pairs = [[(d, size), (None, times[d])][:: 1 if inner else -1] for d, size in enumerate(x.shape)]
    sides = [(d, size) for pair in pairs for d, size in pair if d is not None or size != 1]
    wide = rearranged(x, tuple(d for d, _ in sides))
    (wide,) = operations.apply(views.broadcast, [wide], tuple(size for _, size in sides))
    return operations.reshape(wide, tuple(a * b for a, b in zip(x.shape, times, strict=True)))


publish(globals())
