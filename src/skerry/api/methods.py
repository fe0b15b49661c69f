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


def equality(name: str) -> _Operator:
    compare = operators(name)[0]

    def apply(self: Array, other: Any) -> Array:
        # Left to Python, `x == None` or `x == "a"` would be a single False.
        # Nothing equals NaN either.
        return compare(self, np.nan if other is None or isinstance(other, (str, bytes)) else other)

    return apply
