"""Objects that are globals of imported packages, which know them by `is` or change them in place.

A pickle would give the worker a copy, and a copy of `dataclasses.MISSING` or of `rcParams` is not
the one that the package uses.
"""

import contextlib
import datetime
import functools
import pickle
import pkgutil
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from skerry.shipping.environment.option_table import HOLDERS
from skerry.shipping.packages import Declared
from skerry.shipping.pickling.fingerprints import is_plain
from skerry.shipping.pickling.owners import attributes_of, is_ordinary, is_users
from skerry.units import MiB

_NUMBERS = "math:nan", "math:inf", "numpy:nan", "numpy:inf"
_PLAIN_SIZE = type("Plain", (), {}).__basicsize__
_VALUES = np.number, datetime.date, range, slice
_DEEPEST = 4  # classes within one another


class Named(NamedTuple):
    """It is unpickled as the worker's own object of that name."""

    name: str
    value: Any

    def __reduce__(self) -> Any:
        return pkgutil.resolve_name, (self.name,)


class Constant(NamedTuple):
    """It is unpickled as the worker's own object if that is equal, so no value ever changes."""

    name: str
    value: Any

    def __reduce__(self) -> Any:
        return _own_if_equal, (self.name, pickle.dumps(self.value, 5))


def _own_if_equal(name: str, pickled: bytes) -> Any:
    copy = pickle.loads(pickled)
    with contextlib.suppress(ImportError, AttributeError):
        own = pkgutil.resolve_name(name)
        if _is_constant(own) and pickle.dumps(_copy_of(own)) == pickle.dumps(copy):
            return own
    return copy


def _copy_of(x: Any) -> Any:
    return pickle.loads(pickle.dumps(x, 5))


def index(declared: Declared) -> dict[int, Named | Constant]:
    """By `id`: sentinels, the holders of settings, and the constants of declared packages."""
    found: dict[int, Named | Constant] = {**_sentinels(declared, len(sys.modules))}
    for module in filter(declared.covers, list(sys.modules) if declared.modules else ()):
        constants = _constants_in(attributes_of(module), module, f"{module}:", _DEEPEST)
        found = {id(x.value): x for x in reversed([*constants])} | found
    for name in (*_NUMBERS, *HOLDERS):
        module, key = name.split(":")
        if (x := attributes_of(module).get(key)) is not None:
            found[id(x)] = Named(name, x)
    return found


@functools.lru_cache(maxsize=4)
def _sentinels(declared: Declared, count: int) -> dict[int, Constant]:
    """It is kept until the `count` of all modules changes. Python lists a module once its import
    has ended, so the first to have an object is the one that made it."""
    modules = (x for x in reversed(list(sys.modules)) if declared.allows(x))
    return {
        id(x): Constant(f"{module}:{key}", x)
        for module in modules
        if declared.covers(module) or not is_users(module)
        for key, x in list(attributes_of(module).items())
        if _is_sentinel(x) and declared.allows(type(x).__module__) and _can_be_pickled(x)
    }


def _constants_in(names: Any, module: str, prefix: str, depth: int) -> Iterator[Constant]:
    for key, x in [item for item in list(names.items()) if is_ordinary(item[0])]:
        is_shared = x is None or (type(x) in (bool, int) and -5 <= x <= 256)  # by all of Python
        is_shared |= type(x) in (str, bytes, tuple) and len(x) < 2
        if issubclass(type(x), type) and depth and x.__module__ == module:
            yield from _constants_in(vars(x), module, f"{prefix}{key}.", depth - 1)
        elif not is_shared and _is_constant(x) and _can_be_pickled(x):
            yield Constant(prefix + key, x)


def _is_sentinel(x: Any) -> bool:
    """Whether it has no state, so that its identity is all there is to it."""
    if (kind := type(x)) is object:
        return True
    is_bare = kind.__basicsize__ == _PLAIN_SIZE and kind.__bases__ == (object,)
    if not is_bare or kind.__module__ == "builtins" or "__dict__" not in vars(kind):
        return False
    return object.__getattribute__(x, "__dict__") == {}


def _is_constant(x: Any) -> bool:
    """It must have no part with an identity of its own, as the function may hold that too."""
    if type(x) is np.ndarray:
        return x.base is None and x.nbytes <= MiB and not x.dtype.hasobject
    if type(x) in (list, set, dict):
        return is_plain(tuple(x.copy().items() if type(x) is dict else x.copy()), mutable=False)
    return is_plain(x, mutable=False) or issubclass(type(x), _VALUES) or _is_sentinel(x)


def _can_be_pickled(x: Any) -> bool:
    try:
        pickle.dumps(x, 5)
    except Exception:
        return False
    return True
