"""Whether a message is what its annotations say. Its sender may run another release."""

import functools
import types
import typing
from collections.abc import Callable
from typing import Any

import numpy as np

_Test = Callable[[Any], bool]
_INTEGERS = int, np.integer


@functools.cache
def checker_for(kind: Any) -> _Test:
    """`kind` is made of plain types, unions, collections and named tuples."""
    origin, arguments = typing.get_origin(kind), typing.get_args(kind)
    tests = [checker_for(argument) for argument in arguments if argument is not ...]
    if kind is Any:
        return lambda _: True
    if kind is int:
        return lambda x: isinstance(x, _INTEGERS) and -(2**63) <= int(x) < 2**63
    if kind is float:
        return lambda x: isinstance(x, (float, np.floating)) or checker_for(int)(x)
    if origin in (types.UnionType, typing.Union):
        return lambda x: any(test(x) for test in tests)
    if hasattr(kind, "_fields"):
        return _record(kind, [checker_for(field) for field in typing.get_type_hints(kind).values()])
    if origin is tuple and ... not in arguments:
        return _record(tuple, tests)
    if origin is dict:
        return lambda x: type(x) is dict and all([*map(tests[0], x), *map(tests[1], x.values())])
    if origin:
        return lambda x: type(x) is origin and all(map(tests[0], x))
    return lambda x: isinstance(x, kind)


def _record(kind: type[tuple[Any, ...]], tests: list[_Test]) -> _Test:
    return lambda x: (
        type(x) is kind and len(x) == len(tests) and all(test(v) for test, v in zip(tests, x))
    )
