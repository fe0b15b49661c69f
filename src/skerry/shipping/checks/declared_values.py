"""Noticing that a declared module holds other values in the script than on the workers.

Workers import such a module afresh, and the audit sees only the blocks of its sample. So each call
takes a digest of every value that its function can name there, and the workers compare their own.
A difference may be harmless, so it is refused only if the audit cannot clear every block.
Whatever is not compared is left to the audit. See journal/declared-values.md.
"""

import contextlib
import os
import re
import sys
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType, NoneType, SimpleNamespace
from typing import Any

import numpy as np

import skerry.booting
from skerry.shipping.packages import LISTED, Declared
from skerry.shipping.pickling.fingerprints import SCALARS, closure_of, python_function_of
from skerry.shipping.pickling.owners import attributes_of, is_ordinary, package_of
from skerry.units import MiB

Place = tuple[str, ...]  # a module, perhaps one of its classes, and a name there
Way = tuple[str, ...]  # the steps from a place to a value within it, such as `['datum']`
Digests = dict[Way, int]
Values = dict[Place, Digests]

_MOST_ITEMS, _DEEPEST, _LARGEST_ARRAY = 2000, 3, MiB
# Larger numbers are mostly addresses and clocks. Other strings are mostly tokens and help.
_LARGE, _WORD_OR_PATH = 10**9, re.compile(r"|[^\W\d]\w*|\S*[/.]\S*")
_NOT_COMPARED = 0  # the digest of no text
_WRAPPED = "__wrapped__", "__func__", "fget", "func"
# On a worker, by module: its values before any function had run, and as the setups have left them.
_imported: dict[str, Values] = {}
_set_up: Values = {}


def of_script(declared: Declared, names: Collection[str]) -> Values:
    """Return the values that code with these names can reach, itself or through declared code."""
    modules = modules_of(declared)
    named = defaultdict[str, list[tuple[Place, Any]]](list)
    for place, x in (entry for module in modules for entry in _entries(module)):
        # Python calls a class's special methods, so naming the class is enough.
        named[place[-1] if is_ordinary(place[-1]) else place[1]].append((place, x))
    values, due = Values(), list(names)
    while due:
        for place, x in named.pop(due.pop(), ()):
            with contextlib.suppress(Exception):  # A package may hold anything.
                due += _names_in(x, _DEEPEST)
            if digests := {k: y for k, y in _digests(place, x).items() if y != _NOT_COMPARED}:
                values[place] = digests
    return values


def note_imported(declared: Declared) -> None:
    """On a worker, before a function or a setup runs, and after each of its imports."""
    for module in modules_of(declared) if skerry.booting.is_worker else ():
        if module not in _imported:
            _imported[module] = _of_module(module)


@contextlib.contextmanager
def noting_setup() -> Iterator[None]:
    """On a worker, while a setup runs."""
    before = {module: _of_module(module) for module in _imported}
    yield
    for module, then in before.items():
        _set_up.update({k: x for k, x in _of_module(module).items() if x != then.get(k)})


def differences(scripts: Values) -> dict[str, int | None]:
    """On a worker: return its digests of the values that the script seems to have changed.

    One that functions have changed here is theirs, as a counter or a cache is. One that the script
    has as it was imported is not the script's change, whatever a setup has done to it here.
    """
    found: dict[str, int | None] = {}
    left_out = _NOT_COMPARED, _digest(str(os.getpid()))
    for place, theirs in scripts.items():
        if (imported := _imported.get(place[0], {}).get(place)) is None:
            continue
        before, now = _set_up.get(place, imported), _digests(place, _at(place))
        # More entries in a private or an inner table are mostly a cache's or a registry's.
        may_have_gained = now == before and not place[-1].startswith("_")
        for way, digest in theirs.items():
            own = now.get(way)
            is_untouched = (
                own == before.get(way) if own is not None else may_have_gained and len(way) == 1
            )
            if is_untouched and own not in left_out and digest not in (own, imported.get(way)):
                found[_name(place, way)] = own
    return found


def agreed(reports: Sequence[Mapping[str, int | None]]) -> list[str]:
    """Return the names of the values that every worker has found to differ. One on which they
    differ among themselves describes a process, as its id or its starting time does."""
    first = reports[0] if reports else {}
    return [k for k, own in first.items() if all(k in x and x[k] == own for x in reports)]


def are_as_at_call(scripts: Values, names: Collection[str]) -> bool:
    """In the script: whether it still has those of its values that have these names."""
    for place, then in scripts.items():
        if ways := [way for way in then if _name(place, way) in names]:
            now = _digests(place, _at(place))
            if any(now.get(way) != then[way] for way in ways):
                return False
    return True


def _name(place: Place, way: Way) -> str:
    return ".".join(place) + "".join(way)


def modules_of(declared: Declared) -> list[str]:
    """Return those that are imported. A listed package's are left out, as its settings travel."""
    packages = set(map(package_of, declared.modules)) - LISTED
    return [x for x in list(sys.modules) if package_of(x) in packages] if packages else []


def _entries(module: str) -> Iterator[tuple[Place, Any]]:
    for name, x in attributes_of(module).copy().items():
        if is_ordinary(name):
            yield (module, name), x
            if issubclass(type(x), type) and vars(x).get("__module__") == module:
                yield from (((module, name, k), y) for k, y in vars(x).copy().items())


def _at(place: Place) -> Any:
    x = attributes_of(place[0]).get(place[1], ...)
    if len(place) == 2:
        return x
    return vars(x).get(place[2], ...) if issubclass(type(x), type) else ...


def _of_module(module: str) -> Values:
    return {place: _digests(place, x) for place, x in _entries(module)}


def _digests(place: Place, x: Any) -> Digests:
    if not is_ordinary(place[-1]):
        return {}
    # A worker may have the package in another folder.
    file = str(attributes_of(package_of(place[0])).get("__file__") or "")
    folder = file.removesuffix("/__init__.py").rpartition("/")[0]
    with contextlib.suppress(Exception):
        return {way: _digest(text.replace(folder, "")) for way, text in _texts(x, ())}
    return {}


def _digest(text: str) -> int:
    return zlib.crc32(text.encode(errors="replace"))


def _texts(x: Any, way: Way) -> Iterator[tuple[Way, str]]:
    """Yield the way to each value within this, and its text, which is empty if it is not compared.

    Floats are rounded, since another processor may compute their last bits otherwise.
    """
    if issubclass(type(x), np.generic) and x.dtype.kind in "biufcU":
        x = x.item()
    if (kind := type(x)) in (int, float):
        yield way, f"large {x > 0}" if abs(x) >= _LARGE else f"{x:.12g}"
    elif kind is str or issubclass(kind, PurePath):
        yield way, repr(str(x)) if _WORD_OR_PATH.fullmatch(str(x)) else ""
    elif kind in (NoneType, bool, complex):
        yield way, str(x)
    elif kind is np.ndarray and x.nbytes <= _LARGEST_ARRAY and x.dtype.kind in "biufc":
        with np.errstate(all="ignore"):
            rounded = x.astype({"f": "f4", "c": "c8"}.get(x.dtype.kind, x.dtype))
        yield way, f"{x.shape} {zlib.crc32(rounded.tobytes())}"
    else:
        yield way, ""
        for step, part in _parts(x) if len(way) < _DEEPEST else ():
            yield from _texts(part, (*way, step))


def _parts(x: Any) -> list[tuple[str, Any]]:
    """Return what a collection or an object holds, with the step that leads to each part."""
    kind = type(x)
    if issubclass(kind, dict):
        pairs = list(dict.items(x)) if dict.__len__(x) <= _MOST_ITEMS else []
        return [(f"[{k!r}]", y) for k, y in pairs if _is_key(k)]
    if kind in (list, set, frozenset) or issubclass(kind, tuple):
        items = list(x) if len(x) <= _MOST_ITEMS else []
        # A list of words is often made from a set, whose order is each process's own.
        if isinstance(x, set | frozenset) or all(type(y) is str for y in items):
            return [(f"{{{y!r}}}", y) for y in items if _is_key(y)]
        return [(f"[{k}]", y) for k, y in enumerate(items)]
    is_own = package_of(kind.__module__) not in LISTED and not issubclass(kind, type)
    attributes = _attributes(x) if is_own or kind is SimpleNamespace else {}
    return [(f".{k}", y) for k, y in attributes.items() if is_ordinary(k)]


def _is_key(x: Any) -> bool:
    return type(x) is str or (type(x) is int and abs(x) < _LARGE)


def _attributes(x: Any) -> dict[str, Any]:
    try:
        return dict(object.__getattribute__(x, "__dict__"))
    except (AttributeError, TypeError):
        return {}


def _names_in(x: Any, depth: int) -> Iterator[str]:
    """Yield the names that may be looked up when this is used."""
    if (kind := type(x)) in SCALARS or not depth:
        return
    if issubclass(kind, type):
        yield from (base.__name__ for base in x.__mro__)
    elif function := x if kind is FunctionType else python_function_of(x):
        yield from _names_of_code(function.__code__)
        held = [*closure_of(function).values(), *(function.__defaults__ or ())]
        yield from (name for y in held for name in _names_in(y, depth - 1))
    else:
        yield from _names_in(kind, depth)
        held = [y for _, y in _parts(x)]
        if package_of(kind.__module__) in ("builtins", "functools"):
            held += (
                getattr(x, name) for name in _WRAPPED if kind is not ModuleType and hasattr(x, name)
            )
        yield from (name for y in held for name in _names_in(y, depth - 1))


def _names_of_code(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for x in code.co_consts:
        if type(x) is CodeType:
            yield from _names_of_code(x)
        elif type(x) is str and x.isidentifier():  # as for `getattr`
            yield x
