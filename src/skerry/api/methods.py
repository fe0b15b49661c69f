"""Making `Array`'s methods and operators out of the namespace's functions."""

from __future__ import annotations

import functools
import importlib
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import numpy as np

from skerry.api.calls import operation
from skerry.api.handle import Handle

if TYPE_CHECKING:
    from skerry.api.array import Array

OPERANDS = (Handle, float, int, complex, np.generic, np.ndarray, list, tuple, range)


@functools.cache
def find(name: str) -> Callable[..., Any]:
    """A function of the namespace, which imports `Array` and so cannot be imported by it."""
    section, _, name = f"skerry.api.{name}".rpartition(".")
    return getattr(importlib.import_module(section), name)


def method(name: str) -> Callable[..., Array]:
    def call(self: Array, *args: Any, **kwargs: Any) -> Array:
        return find(name)(self, *args, **kwargs)

    call.__name__, call.__doc__ = name, f"The same as `sk.{name}(self, ...)`."
    return call


_Operator = Callable[["Array", Any], "Array"]


def operators(name: str) -> tuple[_Operator, _Operator, _Operator]:
    """The forward, reflected and in-place forms of one operator."""

    def apply(a: Any, b: Any) -> Any:
        if isinstance(a, np.matrix) or isinstance(b, np.matrix):
            raise TypeError(
                "operators mean something else for an np.matrix; convert it with np.asarray, and "
                "write @ for a matrix product"
            )
        known = isinstance(a, OPERANDS) and isinstance(b, OPERANDS)
        return find(name)(a, b) if known else NotImplemented

    @operation
    def in_place(self: Array, other: Any) -> Any:
        result = apply(self, other)
        if result is NotImplemented or self._is_scalar:
            return result
        return find("indexing.subscripts.write_result")(self, result)

    in_place.__name__ = f"{name.rpartition('.')[2]} in place"
    return apply, lambda self, other: apply(other, self), in_place


def unless_repeating(multiply: _Operator) -> _Operator:
    """NumPy's scalars leave `[0] * count` to Python, which repeats the list."""

    def apply(self: Array, other: Any) -> Any:
        repeats = self._is_scalar and isinstance(other, (list, tuple))
        return NotImplemented if repeats else multiply(self, other)

    return apply


def equality(name: str) -> _Operator:
    """Left to Python, `x == None` or `x == {1}` would be a single False."""
    compare = operators(name)[0]

    def apply(self: Array, other: Any) -> Any:
        kind = type(other)
        if isinstance(other, (str, bytes)):
            return compare(self, np.nan)  # nothing equals NaN either
        if isinstance(other, OPERANDS):
            return compare(self, other)
        if hasattr(kind, "__array_ufunc__") or hasattr(kind, "__array_priority__"):
            return NotImplemented
        if (data := np.asarray(other)).ndim or data.dtype != object:
            return compare(self, data)
        if isinstance(other, type) or other.__eq__(0) is NotImplemented:
            return compare(self, np.nan)
        return find("standard.elementwise.compared_with_object")(getattr(np, name), self, data)

    return apply
