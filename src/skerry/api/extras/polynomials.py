"""Fitting and evaluating polynomials, highest power first."""

from typing import Any

import numpy as np

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.linalg.norms import vector_norm
from skerry.api.linalg.solving import pinv
from skerry.api.standard.creation import zeros_like


@operation
def polyval(p: Any, x: Any, /) -> Array:
    x = as_array(x)
    found = zeros_like(x)
    for coefficient in p if isinstance(p, Array) else np.asarray(p):
        found = found * x + coefficient
    return found


@operation
def vander(x: Array, /, N: int | None = None, increasing: bool = False) -> Array:
    x = as_array(x)
    if x.ndim != 1:
        raise ValueError("x must be a one-dimensional array or sequence.")
    powers = np.arange(len(x) if N is None else N)
    return x[:, None] ** (powers if increasing else powers[::-1])


@operation
def polyfit(x: Array, y: Array, /, deg: int, rcond: float | None = None, *, w: Any = None) -> Array:
    """All columns of `y` are fitted by one product, so `y` stays where it is."""
    x, y = as_array(x) + 0.0, as_array(y)
    if deg < 0:
        raise ValueError("expected deg >= 0")
    if x.ndim != 1 or y.ndim not in (1, 2) or len(x) != len(y) or not len(x):
        raise TypeError(
            f"expected x of shape (n,) and y of (n,) or (n, k); got {x.shape}, {y.shape}"
        )
    terms = vander(x, deg + 1) if w is None else vander(x, deg + 1) * as_array(w)[:, None]
    scale = vector_norm(terms, axis=0)
    rcond = float(len(x) * np.finfo(x.dtype).eps) if rcond is None else rcond
    fit = pinv(terms / scale, rcond) / scale[:, None]
    return (fit if w is None else fit * w) @ y


publish(globals())
