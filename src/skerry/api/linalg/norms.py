"""Norms."""

import math
from typing import Any

import numpy as np

from skerry.api.arguments import Axis, axes_in
from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.functions.elementwise import nan_to_num, sqrt
from skerry.api.functions.manipulation import expand_dims, moveaxis
from skerry.api.functions.reducing import squared
from skerry.api.linalg.factorisations import svdvals
from skerry.api.linalg.matrices import each, side, sides


@operation
def vector_norm(x: Array, /, *, axis: Axis = None, keepdims: bool = False, ord: float = 2) -> Array:
    x = _floating(x)
    if isinstance(ord, str):
        raise ValueError(f"Invalid norm order {ord!r} for vectors")
    if ord == 2:
        return sqrt(squared(x).sum(axis, keepdims=keepdims))
    size = abs(x)
    if ord == math.inf:
        return size.max(axis, keepdims=keepdims, initial=0)
    if ord == -math.inf:
        return size.min(axis, keepdims=keepdims)
    if ord == 0:
        return (x != 0).sum(axis, size.dtype, keepdims=keepdims)
    if ord == 1:
        return size.sum(axis, keepdims=keepdims)
    return (size ** float(ord)).sum(axis, keepdims=keepdims) ** (1 / float(ord))


@operation
def matrix_norm(x: Array, /, *, keepdims: bool = False, ord: Any = "fro") -> Array:
    return norm(x, ord, (-2, -1), keepdims)


@operation
def norm(x: Array, /, ord: Any = None, axis: Axis = None, keepdims: bool = False) -> Array:
    x = _floating(x)
    axes = axes_in(x.ndim, axis)
    if len(axes) not in (1, 2) and (ord is not None or axis is not None):
        raise ValueError("Improper number of dimensions to norm.")
    if ord is None or (len(axes) == 2 and ord in ("fro", "f")):
        return vector_norm(x, axis=axes, keepdims=keepdims)
    if len(axes) == 1:
        return vector_norm(x, axis=axes, keepdims=keepdims, ord=ord)
    matrices = moveaxis(x, axes, (-2, -1))
    if ord in ("nuc", 2, -2):
        terms = svdvals(matrices)
    elif ord in (1, -1, math.inf, -math.inf):
        terms = abs(matrices).sum(-2 if abs(ord) == 1 else -1)
    else:
        raise ValueError("Invalid norm order for matrices.")
    norms = (
        terms.sum(-1) if ord == "nuc" else terms.max(-1, initial=0) if ord > 0 else terms.min(-1)
    )
    return expand_dims(norms, axes) if keepdims else norms


@operation
def cond(x: Array, /, p: Any = None) -> Array:
    if 0 in sides(x):
        raise np.linalg.LinAlgError("cond is not defined on empty arrays")
    if p not in (None, 2, -2):
        side(x)
        return each(np.linalg.cond, [x], [()], p=p)[0]
    s = svdvals(x)
    ratio = s[..., -1] / s[..., 0] if p == -2 else s[..., 0] / s[..., -1]
    return nan_to_num(ratio, nan=math.inf, posinf=math.inf)


def _floating(x: Any) -> Array:
    array = as_array(x)
    return array if array.dtype.kind in "fc" else array.astype(float)


publish(globals())
