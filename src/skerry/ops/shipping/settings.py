"""The settings of installed packages that a function depends on, which workers then compare.

A package's data also holds caches, counters and facts about the machine, which rightly differ. So
only what the function names counts, and what looks like a setting in the code that it calls.
"""

import functools
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from skerry.ops.shipping.fingerprints import SCALARS
from skerry.ops.shipping.owners import SHARED, attributes_of, is_users, mentions_of, package_of

_MOST_COMPARED = 2000  # items of a list, a dict or an array
_MOST_FOLLOWED = 100  # functions, from each one that the user's code names


class Setting(NamedTuple):
    module: str
    path: tuple[str, ...]  # an attribute of the module, and perhaps one of that in turn
    value: Any


def settings_of(modules: set[str], names: set[str], functions: list[Any]) -> list[Setting]:
    """`modules` and `functions` are those that the code holds, and `names` those that it uses."""
    places: dict[tuple[str, tuple[str, ...]], Any] = {}
    functions, left, seen = list(functions), [*modules, *map(package_of, modules)], set()
    while left:
        if (module := left.pop()) in seen or not _is_compared(module):
            continue
        seen.add(module)
        attributes = attributes_of(module)
        for name in names & attributes.keys():
            value = attributes[name]
            if is_plain(value):
                places |= {(module, (name,)): value} if _is_public(name) else {}
            elif type(value) is FunctionType:
                functions.append(value)
            elif isinstance(value, ModuleType):
                is_part = package_of(value.__name__) == package_of(module)
                left += [value.__name__] if is_part and _is_public(name) else []
            elif package_of(module) not in SHARED:
                places |= {(module, (name, x)): y for x, y in _fields(value, names)}
    reached = [x for function in functions for x in _reached_from(function)]
    assigned = {name for x in reached for name in mentions_of(x.__code__).assigned}
    for function in reached:
        places |= {(m, (name,)): x for m, name, x in _read_by(function) if name not in assigned}
    return [Setting(*place, places[place]) for place in sorted(places)]


def settings_of_class(cls: type, names: set[str]) -> list[Setting]:
    fields = sorted(_fields(cls, names)) if _is_compared(cls.__module__) else []
    is_global = attributes_of(cls.__module__).get(cls.__name__) is cls
    return [Setting(cls.__module__, (cls.__name__, x), y) for x, y in fields if is_global]


def _is_compared(module: str) -> bool:
    return package_of(module) not in ("skerry", "sys", "__main__") and not is_users(module)


def _is_public(name: str) -> bool:
    return name[0] != "_" or name == "__version__"


def _fields(holder: Any, names: set[str]) -> Iterator[tuple[str, Any]]:
    """The named numbers and strings of a class, or of an object such as `package.config`."""
    fields = getattr(holder, "__dict__", {})
    for name in names & fields.keys():
        if name[0] != "_" and type(fields[name]) in (bool, int, float, str, np.float64):
            yield name, fields[name]


@functools.lru_cache(maxsize=1024)
def _reached_from(function: FunctionType) -> list[FunctionType]:
    """It and the functions of its own package that it may call by name, the nearest first."""
    package = package_of(function.__globals__.get("__name__"))
    reached = [] if package in SHARED or not _is_compared(package) else [function]
    for caller in reached:
        for callee in _named_by(caller).values():
            is_new = type(callee) is FunctionType and callee not in reached
            is_kin = is_new and package_of(callee.__globals__.get("__name__")) == package
            reached += [callee] if is_kin and len(reached) < _MOST_FOLLOWED else []
    return reached


def _named_by(function: FunctionType) -> dict[tuple[str, str], Any]:
    """Its globals, and what it names in those of them that are modules of its own package."""
    mentions, home = mentions_of(function.__code__), function.__globals__.get("__name__", "")
    names = sorted(mentions.globals & function.__globals__.keys())
    named = {(home, name): function.__globals__[name] for name in names}
    for module in [x.__name__ for x in named.values() if type(x) is ModuleType]:
        if package_of(module) == package_of(home):
            attributes = attributes_of(module)
            named |= {
                (module, x): attributes[x] for x in sorted(mentions.names & attributes.keys())
            }
    return named


def _read_by(function: FunctionType) -> Iterator[tuple[str, str, Any]]:
    """Floats, which seldom describe a machine, and other scalars for which there is a setter."""
    for module, name in _scalars_named_by(function):
        value = attributes_of(module).get(name)
        has_setter = type(value) in (bool, int, str) and name in _assigned_in(module)
        if has_setter or isinstance(value, float | np.floating):
            yield module, name, value


@functools.lru_cache(maxsize=4096)
def _scalars_named_by(function: FunctionType) -> list[tuple[str, str]]:
    return [place for place, x in _named_by(function).items() if is_plain(x, depth=0)]


@functools.cache
def _assigned_in(module: str) -> frozenset[str]:
    """The globals that a module's public functions assign to."""
    public = (x for name, x in list(attributes_of(module).items()) if name[0] != "_")
    codes = (x.__code__ for x in public if type(x) is FunctionType)
    return frozenset(name for code in codes for name in mentions_of(code).assigned)


def is_plain(x: Any, depth: int = 3) -> bool:
    """Whether it is a number or a string, or a small collection of them."""
    kind = type(x)
    if kind in SCALARS or issubclass(kind, np.generic):
        return True
    if kind is np.ndarray:
        return bool(x.size <= _MOST_COMPARED and not x.dtype.hasobject)
    if kind not in (tuple, list, dict) or not depth or len(x) > _MOST_COMPARED:
        return False
    return all(is_plain(item, depth - 1) for item in (x.items() if kind is dict else x))
