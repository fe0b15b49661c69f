"""Comparing arrays, choosing between them, and elementwise functions that are not ufuncs."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.api import chunks
from skerry.api.array import Array, as_array, by_element
from skerry.api.calls import operation, publish, variant
from skerry.api.functions.creation import asarray
from skerry.api.functions.elementwise import isnan, round, trunc, where
from skerry.ops.elementwise import Bound
from skerry.plan.operation import broadcast_shapes

around = round


def fix(x: Array, /) -> Array:
    return trunc(x)


@operation
def isclose(
    a: Any, b: Any, /, rtol: Any = 1e-5, atol: Any = 1e-8, equal_nan: bool = False
) -> Array:
    return _call(Bound(np.isclose, ("b", "rtol", "atol", "equal_nan")), a, b, rtol, atol, equal_nan)


@operation
def allclose(
    a: Any, b: Any, /, rtol: Any = 1e-5, atol: Any = 1e-8, equal_nan: bool = False
) -> bool:
    return bool(isclose(a, b, rtol, atol, equal_nan).all())


@operation
def array_equal(a1: Any, a2: Any, /, equal_nan: bool = False) -> bool:
    a1, a2 = as_array(a1), as_array(a2)
    if a1.shape != a2.shape:
        return False
    return bool(((a1 == a2) | (isnan(a1) & isnan(a2)) if equal_nan else a1 == a2).all())


@operation
def array_equiv(a1: Any, a2: Any, /) -> bool:
    try:
        broadcast_shapes(np.shape(a1), np.shape(a2))
    except ValueError:
        return False
    return bool((as_array(a1) == as_array(a2)).all())


@operation
def real_if_close(a: Array, /, tol: float = 100) -> Array:
    """The dtype depends on the data, so this waits."""
    if (a := as_array(a)).dtype.kind != "c":
        return a
    tol = tol * float(np.finfo(a.dtype).eps) if tol > 1 else tol
    return a.real if (abs(a.imag) < tol).all() else a


@operation
def select(condlist: Sequence[Any], choicelist: Sequence[Any], /, default: Any = 0) -> Array:
    if len(condlist) != len(choicelist) or not len(condlist):
        raise ValueError("select needs one or more conditions, and as many choices")
    choices = [x if np.isscalar(x) else as_array(x) for x in (*choicelist, default)]
    dtype = np.result_type(*choices)
    if dtype.kind == "u":  # NumPy wraps a number only into a signed dtype.
        np.array([x for x in choices if type(x) is int], dtype)
    chosen = as_array(np.asarray(default, dtype) if np.isscalar(default) else default)
    for condition, choice in zip(map(as_array, condlist[::-1]), choices[-2::-1], strict=True):
        if condition.dtype.kind != "b":
            raise TypeError(f"a condition must be boolean; got {condition.dtype}")
        chosen = where(condition, choice, chosen.astype(dtype, copy=False))
    return chosen


@operation
def copyto(dst: Any, src: Any, /, casting: Any = "same_kind", where: Any = True) -> None:
    if not isinstance(dst, Array):
        src, where = (np.array(x) if isinstance(x, Array) else x for x in (src, where))
        np.copyto(dst, src, casting, where)
        return
    dtype = np.result_type(dst.dtype, src) if type(src) in (int, float) else as_array(src).dtype
    if not np.can_cast(dtype, dst.dtype, casting):
        raise TypeError(f"cannot cast from {dtype} to {dst.dtype} with casting rule {casting!r}")
    dst[...] = src if where is True else _call(np.where, where, asarray(src, dst.dtype), dst)


@operation
def angle(z: Array, /, deg: bool = False) -> Array:
    return _call(Bound(np.angle, ("deg",)), z, deg)


def _of_one(function: Any, x: Array, /) -> Array:
    return _call(function, x)


sinc = variant("sinc", _of_one, np.sinc)
i0 = variant("i0", _of_one, np.i0)
isposinf = variant("isposinf", _of_one, np.isposinf)
isneginf = variant("isneginf", _of_one, np.isneginf)
isreal = variant("isreal", _of_one, np.isreal)
iscomplex = variant("iscomplex", _of_one, np.iscomplex)


def iscomplexobj(x: Any, /) -> bool:
    return x.dtype.kind == "c" if isinstance(x, Array) else np.iscomplexobj(x)


def isrealobj(x: Any, /) -> bool:
    return not iscomplexobj(x)


_call = operation(by_element, chunks=chunks.broadcast)


publish(globals(), also=["around"])
