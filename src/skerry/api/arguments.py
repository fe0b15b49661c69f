"""The forms of argument and result that many of NumPy's functions share."""

import operator
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import DTypeLike

Axis = int | Sequence[int] | None
DType = DTypeLike | None
Function = Callable[..., Any]


def integers(given: Any) -> tuple[int, ...]:
    """One integer or several, such as a shape."""
    return tuple(map(operator.index, given if np.iterable(given) else (given,)))


def axes_in(ndim: int, axis: Axis, allow_duplicate: bool = False) -> tuple[int, ...]:
    """The axes in the order given, counting from the front. None is all of them."""
    if axis is None:
        return tuple(range(ndim))
    return normalize_axis_tuple(axis, ndim, allow_duplicate=allow_duplicate)


def one_or_all(arrays: Iterable[Any]) -> Any:
    """NumPy's functions return a tuple only if they have several results."""
    results = tuple(arrays)
    return results[0] if len(results) == 1 else results
