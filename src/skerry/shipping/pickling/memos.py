"""What `functools.lru_cache` remembers, which may no longer be what its function would give."""

import functools
import gc
import io
from collections.abc import Iterator
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

from skerry.shipping.environment.patches import home_of
from skerry.shipping.packages import Declared
from skerry.shipping.pickling.fingerprints import closure_of, is_plain
from skerry.shipping.pickling.owners import is_users, mentions_of, package_of

Entry = tuple[tuple[Any, ...], dict[str, Any], Any]  # arguments, keywords and the result
CACHED = type(functools.cache(abs))
_MAKING_ITS_OWN = {
    *("mkdtemp", "mkstemp", "TemporaryDirectory", "NamedTemporaryFile"),
    *("getpid", "gethostname", "fileno"),
}


def entries_of(cached: Any, declared: Declared) -> Iterator[Entry]:
    """A function is also cached so that each process calls it once, to set a library up or to make
    a folder or a handle of its own. A worker must make such a call for itself, but not one that
    could have changed something of the user's, as that is sent with the change made."""
    function = cached.__wrapped__
    names = mentions_of(function.__code__).names if type(function) is FunctionType else frozenset()
    if not cached.cache_info().currsize or names & _MAKING_ITS_OWN:
        return
    packages = {package for x in _called_by(function) for package in _packages_of(x)}
    if packages & {"ctypes", "cffi"} or any(map(declared.covers, packages)):
        return
    is_carried = any(map(_holds_state, _called_by(function)))
    for arguments, keywords, result in all_entries_of(cached):
        is_handle = isinstance(result, ModuleType | io.IOBase)
        is_descriptor = type(result) is int and names >= {"os", "open"}
        can_repeat = not (is_carried or any(map(_is_state, (*arguments, *keywords.values()))))
        is_set_up = (result is None or result is True) and can_repeat
        if not (is_set_up or is_handle or is_descriptor):
            yield arguments, keywords, result


def _packages_of(function: FunctionType) -> set[str]:
    mentions = mentions_of(function.__code__)
    held = map(function.__globals__.get, mentions.globals)
    homes = (x.__name__ if type(x) is ModuleType else getattr(x, "__module__", "") for x in held)
    return set(map(package_of, (*homes, *mentions.imports)))


def _holds_state(function: FunctionType) -> bool:
    mentions, names = mentions_of(function.__code__), function.__globals__
    held = [names[x] for x in mentions.globals & names.keys()]
    held = [x for x in held if type(x) is not FunctionType or x.__globals__ is not names]
    return bool(mentions.assigned) or any(map(_is_state, (*held, *closure_of(function).values())))


def _is_state(x: Any) -> bool:
    """Whether it goes by value, and can be changed."""
    if issubclass(type(x), ModuleType | type | FunctionType | BuiltinFunctionType):
        return home_of(x) == "__main__" or is_users(home_of(x))
    return not (is_plain(x, mutable=False) or issubclass(type(x), PurePath))


def _called_by(function: Any) -> list[FunctionType]:
    """Itself, and the functions of its module that it names, and so on."""
    found = [function] if type(function) is FunctionType else []
    for x in found:
        named = map(x.__globals__.get, sorted(mentions_of(x.__code__).globals))
        own = {y for y in named if type(y) is FunctionType and y.__globals__ is x.__globals__}
        found += own.difference(found)
    return found


def all_entries_of(cached: Any) -> Iterator[Entry]:
    """Only the garbage collector shows the keys. Each result is then asked for, and is a hit."""
    held, count = gc.get_referents(cached), cached.cache_info().currsize
    tables = [x for x in held if type(x) is dict and x is not vars(cached) and len(x) == count]
    marks = [x for x in held if type(x) is object]
    for key in list(tables[-1]) if tables and marks else ():
        parts = key if type(key) is tuple else (key,)
        end = next((k for k, x in enumerate(parts) if x is marks[-1]), len(parts))
        if cached.cache_parameters()["typed"]:  # The types of all the arguments come last.
            parts = parts[
                : len(parts) - (len(parts) // 2 if end == len(parts) else _typed(parts, end))
            ]
        arguments, pairs = parts[:end], parts[end + 1 :]
        keywords = dict(zip(pairs[::2], pairs[1::2], strict=True))
        try:
            is_there = key in tables[-1]  # It is not, if an argument's hash has changed.
        except TypeError:
            is_there = False
        if is_there:
            yield arguments, keywords, cached(*arguments, **keywords)


def _typed(parts: tuple[Any, ...], positional: int) -> int:
    return positional + (len(parts) - 2 * positional - 1) // 3


def remade(function: Any, parameters: dict[str, Any]) -> Any:
    known: list[Any] = []

    @functools.wraps(function)
    def computed(*arguments: Any, **keywords: Any) -> Any:
        return known.pop() if known else function(*arguments, **keywords)

    cached: Any = functools.lru_cache(**parameters)(computed)
    cached.__wrapped__, cached._memory = function, _Memory(cached, known)
    return cached


class _Memory:
    """Its `entries` are set last, once the arguments are whole and can be hashed."""

    def __init__(self, cached: Any, known: list[Any]) -> None:
        vars(self).update(cached=cached, known=known)

    def __setattr__(self, _: str, entries: list[Entry]) -> None:
        for arguments, keywords, result in entries:
            self.known[:] = [result]
            self.cached(*arguments, **keywords)
        self.known.clear()

    cached: Any
    known: list[Any]
