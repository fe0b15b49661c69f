"""Digests of values that are the same in any process that has the same code and data.

A pickle will not do, as its bytes depend on which equal objects happen to be one and the same.
"""

import contextlib
import ctypes
import enum
import functools
import hashlib
import io
import operator
import pickle
import random
import re
import sys
from collections.abc import Collection, Iterable
from types import (
    CodeType,
    FunctionType,
    GeneratorType,
    MappingProxyType,
    MethodType,
    ModuleType,
)
from typing import Any, NamedTuple

import cloudpickle
import numpy as np

from skerry.ops.shipping.owners import (
    ANY_ATTRIBUTE,
    ANY_GLOBAL,
    SHARED,
    is_ordinary,
    mentions_of,
    package_of,
)
from skerry.units import MiB

SCALARS = (type(None), bool, int, float, complex, str, bytes)
RANDOM_STATES = (np.random.BitGenerator, np.random.SeedSequence, random.Random)
_UUID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")  # xarray's open files have one
# Of a class. Python makes or fills some of these only as the class is used.
_BOOKKEEPING = {
    *("__dict__", "__weakref__", "__slotnames__", "__doc__", "__annotations__", "_abc_impl"),
    "_value2member_map_",
}
# What wraps a function, and the attributes in which it may keep that.
_HOLDERS = (
    MethodType,
    property,
    classmethod,
    staticmethod,
    functools.cached_property,
    functools.partial,
)
_HELD = "__func__", "__self__", "__wrapped__", "fget", "fset", "func", "args", "keywords"
_LARGEST_CACHE = 64 * MiB


class Fingerprint(NamedTuple):
    """One attribute of a module, as the driver has it."""

    digest: bytes
    # Data that is private, or that a function assigns, may be a cache. If it is empty in a fresh
    # import it is filled from this pickle, or is left to fill itself if the pickle is empty.
    cache: bytes | None = None
    # An object of an installed class fills caches of its own, so the driver's takes its place.
    replaces: bool = False
    # A class of the user's, or an instance of one, may have caches too, by name and as above.
    fields: tuple[tuple[str, bytes], ...] = ()
    unfilled: bytes = b""  # its digest without those that are left to fill themselves


Fingerprints = dict[str, dict[str, Fingerprint]]  # by module and attribute


def is_drawn_from(x: Any) -> bool:
    """Whether each use of it moves it on, so that copies of it would repeat one another."""
    kind = type(x)
    return issubclass(kind, RANDOM_STATES) or (
        hasattr(kind, "__next__") and not hasattr(kind, "seek")
    )


def state_of(source: Any) -> bytes:
    """It changes whenever a random generator or an iterator is drawn from."""
    if isinstance(source, RANDOM_STATES):
        return pickle.dumps(source)
    return Digester({type(source).__module__} - sys.stdlib_module_names).digest_of_parts(source)


def python_function_of(x: Any) -> FunctionType | None:
    """The function that one of Numba's objects was made from."""
    if package_of(type(x).__module__) != "numba" or isinstance(x, type):
        return None
    for path in ("py_func", "_dispatcher.py_func", "gufunc_builder.py_func"):
        with contextlib.suppress(AttributeError, KeyError):  # A stencil raises the latter.
            if isinstance(function := operator.attrgetter(path)(x), FunctionType):
                return function
    return None


def closure_of(function: FunctionType) -> dict[str, Any]:
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    values = {}
    for name, cell in cells:
        try:
            values[name] = cell.cell_contents
        except ValueError:  # It has not been assigned yet.
            continue
    return values


class Digester:
    """It looks inside everything but the code of installed packages and what cannot be pickled."""

    def __init__(self, users: Collection[str]) -> None:
        self._users = users
        self._seen: dict[int, tuple[Any, bytes]] = {}
        self._assigned: set[str] = set()
        # What it has met on the way.
        self.names: set[str] = set()
        self.modules: dict[str, set[str]] = {}  # and the names in the functions that use each
        self.sources: list[Any] = []  # see `is_drawn_from`

    def digest(self, x: Any, without: Iterable[Any] = ()) -> bytes:
        """What it is to be `without` counts as None."""
        self._seen = {id(part): (part, b"") for part in without}
        return _hashed(self._outline(x))

    def digest_of_parts(self, x: Any) -> bytes:
        self._seen = {}
        return _hashed(self._object(x))

    def fingerprints(self, modules: Iterable[str], names: Collection[str]) -> Fingerprints:
        """Of the modules' code, and of whatever data that code or `names` could refer to."""
        self.names.update(names)
        taken: Fingerprints = {module: {} for module in modules}
        left = [
            (module, name, value)
            for module in taken
            for name, value in list(vars(sys.modules[module]).items())
            if is_ordinary(name)
        ]
        while True:
            wants_all = not self.names.isdisjoint(ANY_ATTRIBUTE | ANY_GLOBAL)
            due = [x for x in left if wants_all or x[1] in self.names or callable(x[2])]
            if not due:
                return taken
            for module, name, value in sorted(due, key=lambda x: not callable(x[2])):
                taken[module][name] = self._fingerprint(name, value)
            left = [x for x in left if x[1] not in taken[x[0]]]

    def _fingerprint(self, name: str, value: Any) -> Fingerprint:
        maker = type(value).__module__
        is_installed = package_of(maker) not in {*SHARED, "numba"} and maker not in self._users
        is_code = isinstance(value, (type, FunctionType, ModuleType))
        may_be_cache = is_installed or name[0] == "_" or name in self._assigned
        cache = _pickled(value) if may_be_cache and not is_code else None
        caches = self._caches_in(value)
        fields = tuple((key, y) for key, x in caches.items() if (y := _pickled(x)) is not None)
        unsent = [caches[key] for key, pickled in fields if not pickled]
        unfilled = self.digest(value, without=unsent) if unsent else b""
        return Fingerprint(
            self.digest(value), cache, is_installed and bool(cache), fields, unfilled
        )

    def _caches_in(self, owner: Any) -> dict[str, Any]:
        """The data that a class of the user's, or an instance, keeps privately or has memoised."""
        cls = owner if issubclass(type(owner), type) else type(owner)
        if cls.__module__ not in self._users or issubclass(cls, enum.Enum):
            return {}
        return {
            name: x
            for name, x in getattr(owner, "__dict__", {}).items()
            if is_ordinary(name) and name not in _BOOKKEEPING and not hasattr(type(x), "__get__")
            if name[0] == "_" or type(getattr(cls, name, None)) is functools.cached_property
        }

    def _outline(self, x: Any) -> Any:
        if type(x) in SCALARS:
            return "" if type(x) is str and len(x) == 36 and _UUID.fullmatch(x) else x
        if id(x) not in self._seen:
            self._seen[id(x)] = x, b"cycle"
            self._seen[id(x)] = x, _hashed((type(x).__qualname__, self._parts(x)))
        return [digest] if (digest := self._seen[id(x)][1]) else None

    def _each(self, *parts: Any) -> list[Any]:
        return list(map(self._outline, parts))

    def _parts(self, x: Any) -> Any:
        kind = type(x)
        if kind in (list, tuple):
            return self._each(*x)
        if kind in (dict, MappingProxyType):
            return self._each(*x.keys(), *x.values())
        if issubclass(kind, (set, frozenset)):
            return sorted(map(repr, self._each(*x)))
        if kind is np.ndarray and not x.dtype.hasobject:
            return str(x.dtype), x.shape, hashlib.sha256(x.ravel().view(np.uint8).data).digest()
        if issubclass(kind, ModuleType):
            return x.__name__
        if is_drawn_from(x):  # Its state does not matter, since no draw is allowed.
            return self.sources.append(x)
        return self._code(x) or self._object(x)

    def _code(self, x: Any) -> Any:
        """None if it is not code."""
        kind = type(x)
        if kind is CodeType:
            self.names |= mentions_of(x).names
            self._assigned |= mentions_of(x).assigned
            return x.co_code, x.co_names, self._each(*x.co_consts)
        if issubclass(kind, type):
            if x.__module__ not in self._users:
                return x.__module__, x.__qualname__
            if package_of(kind.__module__) == "numba":  # A jitclass keeps its own class inside.
                return self._each(x.__bases__, getattr(x.class_type, "jit_methods", None))
            own = {name: y for name, y in vars(x).items() if name not in _BOOKKEEPING}
            return self._each(x.__bases__, own)
        if kind is FunctionType:
            if x.__globals__.get("__name__") in self._users:
                self._note_modules(x)
                parts = x.__code__, x.__defaults__, x.__kwdefaults__, closure_of(x)
                return self._each(*parts, vars(x))
            # A decorator's wrapper has the user's function, or a registry of them, as attributes.
            # `_clear_cache` leads to the cache of a `singledispatch`, which fills as it is used.
            held = vars(x) | {"_clear_cache": None} if x.__module__ in self._users else None
            return x.__module__, x.__qualname__, self._each(held)
        if function := python_function_of(x):
            return self._each(function)
        if kind in _HOLDERS or hasattr(kind, "cache_info"):
            return self._each(*(getattr(x, name, None) for name in _HELD))
        return None

    def _note_modules(self, function: FunctionType) -> None:
        mentions = mentions_of(function.__code__)
        held = (function.__globals__.get(name) for name in mentions.globals)
        for module in (*(x.__name__ for x in held if type(x) is ModuleType), *mentions.imports):
            self.modules.setdefault(module, set()).update(mentions.names)

    def _object(self, x: Any) -> Any:
        if type(x) is GeneratorType:
            frame = x.gi_frame
            return frame and (frame.f_lasti, self._each(dict(frame.f_locals)))
        if isinstance(x, ctypes.CDLL):
            return x._name
        is_users = type(x).__module__ in self._users
        try:
            if not is_users:  # What cannot be pickled is full of addresses and descriptors.
                _DataPickler(io.BytesIO(), 5, lambda _: None).dump(x)
            reduced = x.__reduce_ex__(4)
            if isinstance(reduced, str):
                return reduced
            return self._each(*reduced[:3], *(list(items or ()) for items in reduced[3:5]))
        except Exception:
            if is_users:
                return self._each(getattr(x, "__dict__", {}))
            name = getattr(x, "name", None) if isinstance(x, io.IOBase) else None
            return name if isinstance(name, str) else None


class _DataPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """It tells whether an object's data can be pickled. Code always can, but slowly."""

    def persistent_id(self, obj: Any) -> int | None:
        return 0 if issubclass(type(obj), (FunctionType, type, ModuleType)) else None


def _hashed(outline: Any) -> bytes:
    return hashlib.sha256(repr(outline).encode()).digest()[:16]


def _pickled(value: Any) -> bytes | None:
    try:
        pickled = cloudpickle.dumps(value)
    except Exception:
        return b""
    return pickled if len(pickled) <= _LARGEST_CACHE else None
