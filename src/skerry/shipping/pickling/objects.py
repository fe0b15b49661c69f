"""Pickling the data that a function holds, with the identities and orders that it has here."""

import collections.abc
import contextvars
import ctypes
import functools
import logging
import marshal
import operator
import pickle
import pkgutil
import sys
import threading
import weakref
from collections.abc import Callable
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any, NewType, TypeVar

import cloudpickle
import numpy as np

from skerry.shipping.packages import Declared
from skerry.shipping.pickling import (
    identities,
    memos,
    namespaces,
    reductions,
    views,
)
from skerry.shipping.pickling.definitions import Call, DefinitionPickler, is_loose
from skerry.shipping.pickling.fingerprints import (
    is_drawn_from,
    python_function_of,
)
from skerry.shipping.pickling.owners import (
    attributes_of,
    is_ordinary,
    package_of,
)
from skerry.units import KiB, MiB

_CACHED = type(functools.cache(abs))
_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
_MOST_REMEMBERED = MiB  # bytes of what one cached function has returned


class _Namespace:
    """A dict that was given to `exec`. It arrives as the globals of the functions that were made in
    it, which are `shared` among them, so that each sees what is written to the other."""

    def __init__(self, names: dict[str, Any], shared: dict[str, Any]) -> None:
        self._names, self._shared = names, shared

    def __reduce__(self) -> Any:
        items = list(self._names.items())
        return reductions.same, (self._shared,), items, None, None, reductions.refill


class _Attributes:
    """Those of an object, to be set without its class's own `__setattr__`."""

    def __init__(self, owner: Any) -> None:
        self.__dict__ = vars(owner)


class ObjectPickler(DefinitionPickler):
    def __init__(
        self,
        declared: Declared,
        spans: dict[int, views.Span] | None = None,
        *,
        copies_locks: bool = True,
        index: dict[int, Any] | None = None,
    ) -> None:
        self._spans, self._copies_locks = spans or {}, copies_locks
        self._index = index or identities.index(declared)
        super().__init__(declared)
        self.sources: list[Any] = []
        self._numbers: dict[int, tuple[Any, bytes]] = {}  # A pickle's memo has none of these.
        self.has_locks = False
        self._tables: dict[int, dict[Any, Any]] = {}  # whose keys may be the `id`s of objects
        self._namespaces: dict[int, _Namespace] = {}
        self._sets: dict[int, tuple[Any, Call]] = {}
        self._reducers: list[Callable[[Any], Any]] = []

    def persistent_id(self, obj: Any) -> Any:
        """For what must keep its identity, and for sets, which do not come to `reducer_override`.
        A number goes as bytes, a word as itself, and anything else in a list."""
        if _is_interned_word(obj):  # A worker interns it too, so it `is` the same word in any code.
            return obj
        if id(obj) in self._index and id(obj) not in self._spans:
            return [self._index[id(obj)]]
        if type(obj) is float or (type(obj) is int and not -5 <= obj <= 256):
            return self._numbers.setdefault(id(obj), (obj, marshal.dumps(obj, 2)))[1]
        if type(obj) is dict and "__builtins__" in obj and not _is_of_a_module(obj):
            shared = self.globals_ref.setdefault(id(obj), {})
            return [self._namespaces.setdefault(id(obj), _Namespace(obj, shared))]
        if type(obj) is dict and type(first := next(iter(obj), None)) is int and first >= 2**32:
            self._tables[id(obj)] = obj
        if (type(obj) is not set and type(obj) is not frozenset) or len(obj) < 2:
            return None
        if all(type(x) is int for x in obj) and list(obj) == list(set(iter(obj))):
            return None
        ordered = Call(namespaces.ordered_set, tuple(obj), type(obj) is frozenset)
        return [self._sets.setdefault(id(obj), (obj, ordered))[1]]

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if issubclass(kind, ModuleType):
            return self._module(obj)
        if kind is FunctionType:
            return self._function(obj)
        if issubclass(kind, type):
            return self._class(obj)
        if issubclass(kind, np.ndarray):
            return self._array(obj)
        if issubclass(kind, np.dtype) and obj.isbuiltin == 1 and np.dtype(obj.char) is obj:
            return np.dtype, (obj.char,)  # NumPy's pickle asks for a copy.
        if kind is weakref.WeakSet:  # What keeps its members alive may not be sent.
            return kind, (members := list(obj),), {"_sent_members": members}
        if kind in (functools.partial, SimpleNamespace):
            self._note_arrays([vars(obj), getattr(obj, "args", 0), getattr(obj, "keywords", 0)])
        elif is_drawn_from(obj):
            self.sources.append(obj)
        elif issubclass(kind, ctypes.CDLL):
            raise pickle.PicklingError("a shared library is known by an address in this process")
        elif kind in _LOCKS and self._copies_locks:
            self.has_locks = True
            return _LOCKS[kind], ()
        elif kind is _CACHED and self._sends(obj.__module__):
            return self._cached(obj)
        elif kind in (threading.local, contextvars.ContextVar):
            return reductions.of_context(obj)
        elif kind in (logging.Logger, logging.RootLogger) and logging.getLogger(obj.name) is obj:
            return reductions.logger, (obj.name, obj.getEffectiveLevel())
        elif kind is TypeVar and self._sends(obj.__module__):
            return TypeVar, (obj.__name__,)
        elif kind is functools.cached_property:  # before Python 3.12, it has a lock
            return kind, (obj.func,), {"attrname": obj.attrname}
        elif function := python_function_of(obj):
            return self._compiled(obj, function)
        return self._object(obj)

    def _array(self, x: np.ndarray) -> Any:
        """NumPy's pickles leave out a subclass's attributes."""
        if span := self._spans.get(id(x)):
            return views.reduced(x, span)
        if type(x) is np.ndarray and (reduced := views.in_its_order(x)):
            return reduced
        if type(x) is np.ma.MaskedArray:
            return views.masked(x)
        if self._sends(type(x).__module__):
            self._keep_attributes(x, getattr(x, "__dict__", {}))
            if views.is_pickled_as(type(x), np.ma.MaskedArray):
                return views.masked(x)
        elif getattr(x, "_hardmask", False) is True:
            self._hooks.append((x, "_hardmask", True))
        return views.in_its_byte_order(x) or self._object(x)

    def _cached(self, cached: Any) -> Any:
        if id(cached) not in self._taken_apart:  # One that calls itself comes here again.
            self._taken_apart.add(id(cached))
            own = {k: x for k, x in vars(cached).items() if is_ordinary(k)}
            self._hooks += ((cached, *x) for x in own.items() if x[0] != "cache_parameters")
            entries, room = [], _MOST_REMEMBERED
            for entry in memos.entries_of(cached, self._declared):
                if size := _pickled_size(entry, room):
                    entries.append(entry)
                    room -= size
                if room < KiB:
                    break
            self._hooks.append((Call(operator.attrgetter("_memory"), cached), "entries", entries))
        return memos.remade, (cached.__wrapped__, cached.cache_parameters())

    def _object(self, obj: Any) -> Any:
        home = home_of_ufunc(obj) if type(obj) is np.ufunc else getattr(obj, "__module__", None)
        if type(obj) is np.ufunc and home:
            self._require(home)
            return pkgutil.resolve_name, (f"{home}:{obj.__name__}",)
        if not isinstance(home, str) or type(obj) in self.dispatch_table:
            return NotImplemented
        if issubclass(type(obj), BaseException) and (reduced := reductions.reduced_error(obj)):
            return reduced
        if not self._sends(home):
            if callable(obj) and any(x is obj for x in list(attributes_of(home).values())):
                self._require(home)
            if package_of(home) == "pandas":
                self._keep_attributes(obj, _added_to(obj))
            return next(filter(None, (x(obj) for x in self._reducers)), NotImplemented)
        if type(obj) is NewType:
            return NewType, (obj.__name__, obj.__supertype__)
        if isinstance(reduced := obj.__reduce_ex__(self.proto), str):
            raise pickle.PicklingError("it is known only by its name, and must be imported")
        reduced = reductions.without_constructing(obj, reduced)
        has_state = len(reduced) > 2 and reduced[2] is not None
        if isinstance(obj, collections.defaultdict | collections.Counter) and not has_state:
            self._keep_attributes(obj, getattr(obj, "__dict__", {}))
        if len(reduced) < 3:
            return reduced
        self._note_arrays(reduced[1:3])
        if len(reduced) == 5 and reductions.has_shared_attributes(obj, reduced[2]):
            return *reduced[:2], vars(obj), *reduced[3:], reductions.use_as_attributes
        return reduced

    def _keep_attributes(self, obj: Any, attributes: dict[str, Any]) -> None:
        """For those that its own pickle leaves out."""
        self._hooks += ((Call(_Attributes, obj), *item) for item in attributes.items())


@functools.lru_cache(maxsize=1024)
def home_of_ufunc(ufunc: np.ufunc) -> str | None:
    """Few ufuncs know their module. The first to have one is that which made it."""
    modules = getattr(ufunc, "__module__", None), *(x for x in list(sys.modules) if x != "__main__")
    return next((x for x in modules if attributes_of(x).get(ufunc.__name__) is ufunc), None)


def _added_to(x: Any) -> dict[str, Any]:
    """The attributes that have been set on a frame, a series or an index of pandas'."""
    pandas = sys.modules["pandas"]
    if not isinstance(x, pandas.DataFrame | pandas.Series | pandas.Index):
        return {}
    usual = vars(x.copy(deep=False))
    return {k: y for k, y in vars(x).items() if k not in usual and not hasattr(type(x), k)}


def _is_interned_word(x: Any) -> bool:
    return type(x) is str and x.isidentifier() and sys.intern(x) is x


def _is_of_a_module(names: dict[str, Any]) -> bool:
    name = names.get("__name__")
    return type(name) is str and (attributes_of(name) is names or is_loose(names))


class _Counter:
    def __init__(self, most: int) -> None:
        self.size, self._most = 0, most

    def write(self, data: Any) -> None:
        self.size += memoryview(data).nbytes
        if self.size > self._most:
            raise OverflowError


def _pickled_size(x: Any, most: int) -> int:
    """Zero if it is larger, or cannot be pickled."""
    try:
        cloudpickle.dump(x, counter := _Counter(most), 5)
    except Exception:
        return 0
    return counter.size
