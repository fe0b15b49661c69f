"""NumPy's shorthands for joining, splitting and turning arrays."""

import itertools
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.standard.manipulation import concat, expand_dims, flip, moveaxis, swapaxes

Sections = int | Sequence[int]


def shape(x: Any, /) -> tuple[int, ...]:
    return x.shape if isinstance(x, Array) else np.shape(x)


def ndim(x: Any, /) -> int:
    return len(shape(x))


def size(x: Any, /, axis: int | Sequence[int] | None = None) -> int:
    own = shape(x)
    return math.prod(
        own if axis is None else (own[d] for d in normalize_axis_tuple(axis, len(own)))
    )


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
        leaves, depth = [x for own in leaves for x in own], depth + 1
    if any(isinstance(x, (list, tuple)) for x in leaves):
        raise ValueError("the blocks must be in lists that are not empty, all nested equally deep")
    rank = max(depth, *map(ndim, leaves))

    def joined(part: Any, level: int) -> Array:
        if not level:
            return as_array(part)[(*[None] * (rank - ndim(part)), ...)]
        return concat([joined(x, level - 1) for x in part], axis=-level)

    return joined(arrays, depth) if depth else as_array(arrays).copy()


def stretch(x: Array, axis: int, start: int | None, stop: int | None, step: int = 1) -> Array:
    """A slice along one axis."""
    return x[(slice(None),) * axis + (slice(start, stop, step),)]


@operation
def atleast_1d(*arrays: Any) -> Any:
    return _one_or_all([x if x.ndim else x[None] for x in map(as_array, arrays)])


@operation
def atleast_2d(*arrays: Any) -> Any:
    return _one_or_all([x if x.ndim > 1 else atleast_1d(x)[None] for x in map(as_array, arrays)])


@operation
def atleast_3d(*arrays: Any) -> Any:
    return _one_or_all(
        [x if x.ndim > 2 else atleast_2d(x)[..., None] for x in map(as_array, arrays)]
    )


@operation
def vstack(arrays: Sequence[Any], /) -> Array:
    return concat([atleast_2d(x) for x in arrays], axis=0)


@operation
def hstack(arrays: Sequence[Any], /) -> Array:
    found = [atleast_1d(x) for x in arrays]
    return concat(found, axis=int(bool(found) and found[0].ndim > 1))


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
        found = func(a, axis)
        if a.ndim - found.ndim not in (0, 1):
            raise ValueError("function is not returning an array of the correct shape")
        a = found if found.ndim == a.ndim else expand_dims(found, axis)
    return a


def _one_or_all(arrays: list[Array]) -> Any:
    return arrays[0] if len(arrays) == 1 else tuple(arrays)


def _needing(least: int, x: Array) -> Array:
    if ndim(x) < least:
        raise ValueError(f"this needs an array of {least} or more dimensions; got shape {shape(x)}")
    return x


publish(globals(), but=["stretch"])
