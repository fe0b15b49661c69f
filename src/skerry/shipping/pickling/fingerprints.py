"""Digests of values that are the same in any process that has the same code and data.

A pickle will not do, as its bytes depend on which equal objects happen to be one and the same.
"""

import ast
import contextlib
import ctypes
import functools
import hashlib
import io
import operator
import pickle
import random
import re
import sys
import warnings
from collections.abc import Collection
from pathlib import Path
from types import CodeType, FunctionType, GeneratorType, MappingProxyType, MethodType, ModuleType
from typing import Any

import cloudpickle
import numpy as np

from skerry.shipping.pickling.owners import attributes_of, installed_version, is_users, package_of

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
_MOST_ITEMS, _DEEPEST = 2000, 4  # of plain data
_sources: dict[str, tuple[Any, bytes]] = {}  # each module's spec, and the digest of its file


def is_plain(x: Any, mutable: bool = True, depth: int = _DEEPEST) -> bool:
    """Whether it is a scalar, or a small collection of such."""
    if (kind := type(x)) in SCALARS or kind is np.float64:
        return True
    if kind not in ((tuple, list, dict) if mutable else (tuple,)) or len(x) > _MOST_ITEMS:
        return False
    items = [*x, *x.values()] if kind is dict else x
    return depth > 0 and all(is_plain(item, mutable, depth - 1) for item in items)


def version_of(module: str) -> str | None:
    """In words. A module of the user's is known by the code of its functions and methods, and by
    that of its file."""
    file = (attributes := attributes_of(module)).get("__file__")
    if not is_users(module):
        # One that works its `__version__` out on demand has that only once it has been asked.
        version = None if "__getattr__" in attributes else attributes.get("__version__")
        if version is None and isinstance(file, str):
            version = installed_version(module, file) or attributes.get("__version__")
        return f"version {version}" if version is not None and is_plain(version) else None
    held = list(attributes.values())
    held += [y for x in held if issubclass(type(x), type) for y in vars(x).values()]
    functions = (python_function_of(x) or x for x in held)
    codes = {x.__code__ for x in functions if type(x) is FunctionType}
    own = (x for x in codes if x.co_filename == file)
    # Its constants may since have been changed in memory, so the file must tell. It is read once
    # for each import or reload, as it may then be edited for the next run.
    spec = attributes.get("__spec__")
    if module not in _sources or _sources[module][0] is not spec:
        _sources[module] = spec, _digest_of_source(file)
    digests = *sorted(map(Digester(()).digest, own)), _sources[module][1]
    return f"the code {_hashed(digests).hex()[:12]}"


def _digest_of_source(file: Any) -> bytes:
    """Comments and layout do not count."""
    try:
        with warnings.catch_warnings(action="ignore"):  # Its import has shown them.
            return _hashed(ast.dump(ast.parse(Path(file).read_bytes())))
    except (OSError, SyntaxError, TypeError, ValueError, RecursionError):
        return b""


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
        self.sources: list[Any] = []  # that it has met; see `is_drawn_from`

    def digest(self, x: Any) -> bytes:
        self._seen = {}
        return _hashed(self._outline(x))

    def digest_of_parts(self, x: Any) -> bytes:
        self._seen = {}
        return _hashed(self._object(x))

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
