"""Sorting. It is always stable, and takes NaN to be the largest."""

from typing import Any

from skerry.api.array import Array
from skerry.api.calls import operation, publish
from skerry.api.indexing.taking import along, take_along_axis
from skerry.driver import operations
from skerry.ops import sorting


@operation
def sort(
    x: Array,
    /,
    axis: int | None = -1,
    kind: str | None = None,
    *,
    descending: bool = False,
    stable: bool | None = True,
) -> Array:
    x, axis = along(x, axis)
    return Array(operations.apply(sorting.sort, [x._get()], axis, bool(descending), False)[0])


@operation
def argsort(
    x: Array,
    /,
    axis: int | None = -1,
    kind: str | None = None,
    *,
    descending: bool = False,
    stable: bool | None = True,
) -> Array:
    x, axis = along(x, axis)
    return Array(operations.apply(sorting.sort, [x._get()], axis, bool(descending), True)[0])


@operation
def lexsort(keys: Any, /, axis: int = -1) -> Array:
    """One stable sort for each key, from the first, which counts least."""
    first, *others = keys
    found = argsort(first, axis)
    for key in others:
        found = take_along_axis(found, argsort(take_along_axis(key, found, axis), axis), axis)
    return found


def partition(x: Array, /, kth: Any, axis: int | None = -1) -> Array:
    """A sorted array is partitioned at every `kth`."""
    return sort(x, axis)


def argpartition(x: Array, /, kth: Any, axis: int | None = -1) -> Array:
    return argsort(x, axis)


publish(globals())
