"""The forms of argument that many of NumPy's functions share."""

import operator
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import DTypeLike

Axis = int | Sequence[int] | None
DType = DTypeLike | None


def integers(given: Any) -> tuple[int, ...]:
    """One integer or several, such as a shape."""
    return tuple(map(operator.index, given if np.iterable(given) else (given,)))


def axes_in(ndim: int, axis: Axis, allow_duplicate: bool = False) -> tuple[int, ...]:
    """The axes in the order given, counting from the front. None is all of them."""
    if axis is None:
        return tuple(range(ndim))
    return normalize_axis_tuple(axis, ndim, allow_duplicate=allow_duplicate)
