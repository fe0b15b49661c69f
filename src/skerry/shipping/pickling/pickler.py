"""Taking a snapshot of a function, on the driver.

What it needs of the script and the user's modules goes by value. Everything else goes by name, and
must belong to a package that is listed or declared.
"""

import abc
import collections.abc
import contextlib
import contextvars
import ctypes
import enum
import functools
import importlib.util
import io
import logging
import marshal
import numbers
import operator
import pickle
import pkgutil
import sys
import threading
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple, NewType, TypeVar

import cloudpickle
import numpy as np

from skerry.shipping.environment import options, patches, pint_units, transforms
from skerry.shipping.environment.option_table import Options, Packed, is_simple
from skerry.shipping.environment.surroundings import Surroundings
from skerry.shipping.importing import Imports
from skerry.shipping.packages import ACCELERATORS, LISTED, TESTED, Declared, Undeclared
from skerry.shipping.pickling import (
    identities,
    memos,
    namespaces,
    numba_functions,
    reductions,
    views,
)
from skerry.shipping.pickling.fingerprints import (
    closure_of,
    is_drawn_from,
    is_plain,
    python_function_of,
    version_of,
)
from skerry.shipping.pickling.numba_functions import Attribute
from skerry.shipping.pickling.owners import (
    ANY_ATTRIBUTE,
    ANY_GLOBAL,
    SHARED,
    attributes_of,
    folders_of,
    is_ordinary,
    is_users,
    mentions_of,
    package_of,
    users_modules,
)
from skerry.shipping.snapshots import Closing, Opening
from skerry.units import KiB, MiB

_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
_MOST_REMEMBERED = MiB  # bytes of what one cached function has returned
_ABSTRACT = [
    x for y in (numbers, collections.abc) for x in vars(y).values() if type(x) is abc.ABCMeta
]
_BASICS = ("__file__", "__package__", "__version__", "__all__")  # Every stand-in has these.
_MACHINERY = {"__builtins__", "__loader__", "__spec__", "__path__"}
# These only spare a function a refusal. Whatever else imports a module is met by `importing`.
_IMPORTING = {"import_module", "__import__", "modules", "resolve_name", "locate"}
_FINDING_DATA = "importlib", "pkgutil", "pkg_resources"
_CTYPES = {"ctypes", "ctypeslib"}
# The classes that take accessors. A function need not name them, as it is handed their instances.
_HOSTS = {
    "xarray": ("DataArray", "Dataset", "DataTree"),
    "pandas": ("DataFrame", "Series", "Index"),
}
# For each pickle, these make functions that may reduce another package's object, or give None.
# The stack is closed once the pickle has been made.
reducers: list[Callable[[contextlib.ExitStack], Callable[[Any], Any] | None]] = []


class Reach(NamedTuple):
    """What a function uses of the modules that workers import for themselves."""

    declared: frozenset[str] = frozenset()  # packages
    listed: frozenset[str] = frozenset()  # the modules that it names, but for those with settings
    sent: frozenset[tuple[str, str]] = frozenset()  # those of their globals that go with it


def dumps(
    function: Any, declared: Declared, *, is_setup: bool = False
) -> tuple[bytes, list[Any], bool, Reach]:
    """The snapshot, the random generators and iterators that the function holds, whether any of
    the user's code goes with it, as a patch does, and its reach. A mesh's `setup` finds packages as
    a fresh import leaves them, so that what it changes there stays."""
    first = _Pickler(declared, is_setup=is_setup)
    try:
        blob = first.pickled(function)
    except (numba_functions.OutOfDate, Undeclared):
        raise
    except Exception as error:  # It may use a module's open file, or its shared library.
        if packages := _to_declare(function, declared, first.own_packages):
            raise Undeclared(
                f"it uses something of your module {' or '.join(packages)} that cannot be pickled "
                f"({error}). {declared.advice(_with_their_own(packages))}"
            ) from None
        raise
    if first.has_locks:  # This raises for a lock of the script's own, which a copy is not.
        _Pickler(Declared((*declared.modules, *first.own_packages)), copies_locks=False).dump(
            function
        )
    # Only once all that it holds has been met is it known which arrays share memory.
    if spans := views.spans_of(first.arrays.values()):
        blob = _Pickler(declared, spans, is_setup=is_setup).pickled(function)
    has_users_code = first._has_users_code or bool(first._classes or first._modules)
    return blob, first.sources, has_users_code, first.reach


def is_unchanged(function: Any, blob: bytes) -> bool:
    """Whether its snapshot would be the same now, but for what the script has since imported."""
    imports: Imports = pickle.load(then := io.BytesIO(blob))
    pickle.load(now := io.BytesIO(dumps(function, imports.declared)[0]))
    return then.read() == now.read()


def _with_their_own(packages: list[str]) -> list[str]:
    """For advice: with the other packages of the user's from which they hold something."""
    found = list(packages)
    for package in found:
        modules = (x for x in users_modules() if package_of(x) == package)
        held = (x for module in modules for x in list(attributes_of(module).values()))
        homes = {patches.home_of(x) for x in held if type(x) in (ModuleType, FunctionType, type)}
        found += sorted({package_of(x) for x in homes if is_users(x)} - {*found, "__main__"})
    return found


def _to_declare(function: Any, declared: Declared, own: list[str]) -> list[str]:
    """The one of the user's `own` packages, or else all, that would let the function be sent."""
    for packages in [*([x] for x in reversed(own)), own] if own else ():
        try:
            _Pickler(Declared((*declared.modules, *packages))).pickled(function)
        except Undeclared:
            pass
        except Exception:
            continue
        return packages
    return []


class _Call:
    """It is unpickled as the result of a call."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> Any:
        return self._reduced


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


class _Module(NamedTuple):
    stand_in: _Call
    sent: set[str]  # its attributes


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(
        self,
        declared: Declared,
        spans: dict[int, views.Span] | None = None,
        *,
        is_setup: bool = False,
        copies_locks: bool = True,
        index: dict[int, Any] | None = None,
    ) -> None:
        self._file, self._declared, self._spans = io.BytesIO(), declared, spans or {}
        self._is_setup, self._copies_locks = is_setup, copies_locks
        self._index = index or identities.index(declared)
        super().__init__(self._file)
        self.arrays: dict[int, np.ndarray] = {}  # that the user's code and objects hold
        self.sources: list[Any] = []
        self._numbers: dict[int, tuple[Any, bytes]] = {}  # A pickle's memo has none of these.
        self.has_locks = False
        self._names, self._words = {"__version__", "__getattr__"}, set[str]()  # that code mentions
        self._held_words = set[str]()  # that it has in a global, a closure or a default
        self._compared, self._terms = set[str](), set[str]()  # see `Mentions`
        self._modules: dict[ModuleType, _Module] = {}  # the user's that have stand-ins
        self._referred: dict[ModuleType, None] = {}  # those of them that code holds or imports
        self._imports_own = False
        self._looked_up: dict[ModuleType, None] = {}  # and those whose globals it searches
        self._members: dict[ModuleType, set[str]] = {}  # their functions and classes that are sent
        self._source_files: set[str] = set()  # of the code that is sent
        self._by_name: set[str] = set()  # the modules that code holds or imports
        self._classes: dict[type, list[type]] = {}  # sent by value, and their subclasses if sent
        self._hosts: dict[type, None] = {}  # installed classes
        self._has_users_code = False
        self._is_in_c = False  # It is a tested package's ufunc, which calls no Python.
        self._hooks: list[Attribute] = []
        self._patches: dict[tuple[Any, str], Any] = {}
        self._packages_met: set[str] = set()  # of all that goes by name
        self._modules_met, self.reach = set[str](), Reach()
        self._searched: set[str] = set()  # those of them whose every patch has been looked for
        self._loose: dict[int, _Call] = {}  # see `_loose_module`
        self._subclasses: list[type] = []  # the user's, of installed classes
        self._tables: dict[int, dict[Any, Any]] = {}  # whose keys may be the `id`s of objects
        self._namespaces: dict[int, _Namespace] = {}
        self._sets: dict[int, tuple[Any, _Call]] = {}
        self._tried: dict[int, tuple[Any, bool]] = {}
        self._taken_apart: set[int] = set()
        self._reducers: list[Callable[[Any], Any]] = []

    @functools.cached_property
    def _users(self) -> list[str]:
        return [x for x in users_modules() if not self._declared.covers(x)]

    @property
    def own_packages(self) -> list[str]:
        """Those of the user's from which it has taken anything by value."""
        homes = (
            *(x.__name__ for x in (*self._modules, *self._referred)),
            *(x.__module__ for x in self._classes),
        )
        return list(
            dict.fromkeys(map(package_of, filter(is_users, (x for x in homes if x != "__main__"))))
        )

    @property
    def _used(self) -> set[str]:
        return self._packages_met | set(map(package_of, self._by_name))

    def pickled(self, function: Any) -> bytes:
        with contextlib.ExitStack() as stack:
            self._reducers = [reducer for make in reducers if (reducer := make(stack))]
            return self._dump_all(function)

    def _dump_all(self, function: Any) -> bytes:
        self.dump(function)
        plain = function.func if type(function) is functools.partial else function
        self._is_in_c = is_tested_ufunc(plain) and not self._has_users_code
        float_errors: dict[str, Any] = dict(np.geterr())
        if {"call", "log"} & {*float_errors.values()}:
            float_errors["call"] = np.geterrcall()
            self.dump(_Call(reductions.nothing, float_errors))
        self._dump_what_is_named()
        early, late = ({}, {}) if self._is_setup else self._options()
        backends = transforms.chosen()
        if backends or late:
            self.dump(_Call(reductions.nothing, (backends, late)))
            self._dump_what_is_named()
        if self._tables and "id" in self._names:
            sent = self.memo.copy()
            keyed = [(x, k, sent[k][1]) for x in self._tables.values() for k in x if k in sent]
            self.dump(_Call(reductions.rekey, keyed))
        if self._sets and not self._compared.isdisjoint(("set", "frozenset")):
            raise pickle.PicklingError(
                "it compares a type with `set`, but a set arrives as a subclass that keeps the "
                "script's order. Use `isinstance`"
            )
        if "pint" in self._used:
            held = (x for _, x in self.memo.copy().values())
            pint_units.require_same_meanings(held, self._names, self._words)
        script = self._modules.get(sys.modules["__main__"])
        named = [((*x, vars(x[0])[x[1]]), replaces) for x, replaces in self._named_values()]
        closing = Closing(
            self._hooks,
            [
                *(x for x, replaces in named if replaces),
                *((*k, x) for k, x in self._patches.items()),
            ],
            script and script.stand_in,
            [x for x, replaces in named if not replaces],
            sorted(set(self._plug_ins())),
            sorted(self._used),
            late,
            self._subclasses,
            self.sources,
            "random" in self._by_name,
            float_errors if self._has_users_code else {},
            list(self._filters()),
            backends,
            self._imports_own,
        )
        self.dump(closing)
        self.reach = self._reach({*early, *late}, named)
        opening = Opening(Surroundings.of_driver(self._words | self._held_words), early)
        return pickle.dumps(self._imports(), 5) + pickle.dumps(opening, 5) + self._file.getvalue()

    def _reach(self, with_settings: set[str], named: Iterable[tuple[Any, bool]]) -> Reach:
        met = {x for x in self._modules_met | self._by_name if package_of(x) in LISTED}
        return Reach(
            frozenset(filter(self._declared.covers, self._used)),
            frozenset(x for x in met - with_settings if not self._declared.covers(x)),
            frozenset((x[0].__name__, x[1]) for x, replaces in named if replaces),
        )

    def _imports(self) -> Imports:
        declared, accelerators = self._declared, _accelerators(tuple(sys.path))
        if self._is_in_c and not (self._has_users_code or self._modules):
            # It imports nothing, and a survey of thousands of modules takes milliseconds.
            versions = {x: version_of(x) for x in sorted(self._used)}
            in_order = [x for x in declared.modules if x in sys.modules]
            return Imports(declared, [], in_order, versions, accelerators)
        modules = [k for k, x in list(sys.modules.items()) if x is not None]
        own = [x for x in users_modules() if declared.covers(x)]
        first = {*declared.modules, *own, *pint_units.registrars(self._used)}
        packages = {x for x in modules if "." not in x} - {*self._users, "__main__", "__mp_main__"}
        versions = {x: version_of(x) for x in (*sorted(packages - sys.stdlib_module_names), *own)}
        in_order = [x for x in modules if x in first]
        uses_ctypes = not self._is_setup and bool(_CTYPES & (self._used | self._names))
        sources = tuple(sorted(self._source_files))
        return Imports(
            declared, self._users, in_order, versions, accelerators, uses_ctypes, sources
        )

    def _options(self) -> tuple[dict[str, Options], dict[str, Options]]:
        """Those that a worker can set before it loads the function, and those with the user's code,
        which are loaded with it."""
        early, late = options.of_driver(self._used, self._is_in_c), dict[str, Options]()
        for module, values in early.items():
            # What is registered for a class of the user's goes only where that class does.
            for key in [x for x in values if not is_simple(x)]:
                x, trial = values.pop(key), self._trial(key)
                if trial and trial._classes.keys() <= self._classes.keys():
                    missing = options.unsent(f"the setting {key!r} of {module}")
                    late.setdefault(module, {})[key] = x if self._trial(x) else missing
            for key, x in [x for x in values.items() if not is_simple(x[1])]:
                if type(x) is Packed:
                    continue
                if package_of(type(x).__module__) == "matplotlib":  # Colormaps come by the hundred.
                    values[key] = Packed.of(x)
                elif not (trial := self._trial(x)):
                    values[key] = options.unsent(f"the setting {key!r} of {module}")
                elif trial._has_users_code or trial._classes:
                    late.setdefault(module, {})[key] = values.pop(key)
                else:
                    values[key] = Packed.of(x)
        return early, late

    def _named_values(self) -> Iterator[tuple[patches.Place, bool]]:
        listed = [x for x in ("builtins", *self._by_name) if not self._declared.covers(x)]
        return patches.named_values(() if self._is_setup else listed, self._names)

    def _require(self, module: Any) -> None:
        """The pickle is about to name this module."""
        if not self._declared.allows(str(module)):
            raise Undeclared(self._declared.refusal(module))
        self._packages_met.add(package_of(module))
        self._modules_met.add(str(module))

    def _filters(self) -> Iterator[Any]:
        """They decide whether a warning is raised, and so whether the user's code catches it."""
        for action, message, categories, *place in warnings.filters:
            for category in categories if isinstance(categories, tuple) else [categories]:
                if category in self._classes:
                    yield action, message, category, *place
                elif not self._sends(category.__module__):
                    yield action, message, (category.__module__, category.__name__), *place

    def _dump_what_is_named(self) -> None:
        """Each thing that is sent may name more."""
        done = 0
        while True:
            self._patches |= self._additions()
            attributes = [*self._missing_attributes(), *self._missing_subclasses()]
            later = [*self._patches.items(), *self._hooks]
            if not attributes and len(later) == done:
                return
            self.dump(attributes)
            # These are only made here, and put in place later.
            self.dump(_Call(reductions.nothing, later))
            done = len(later)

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
        ordered = _Call(namespaces.ordered_set, tuple(obj), type(obj) is frozenset)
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
        return self._instance(obj, kind)

    def _instance(self, obj: Any, kind: type) -> Any:
        if kind in (functools.partial, SimpleNamespace):
            self._note_arrays([vars(obj), getattr(obj, "args", 0), getattr(obj, "keywords", 0)])
        elif is_drawn_from(obj):
            self.sources.append(obj)
        elif issubclass(kind, ctypes.CDLL):
            raise pickle.PicklingError("a shared library is known by an address in this process")
        elif issubclass(kind, attributes_of("zarr.storage").get("ZipStore", ())):
            if not obj.read_only:
                raise pickle.PicklingError('a ZipStore copy spoils its zip file; use mode="r"')
        elif kind in _LOCKS and self._copies_locks:
            self.has_locks = True
            return _LOCKS[kind], ()
        elif kind is memos.CACHED and self._sends(obj.__module__):
            return self._cached(obj)
        elif kind in (threading.local, contextvars.ContextVar):
            return reductions.of_context(obj)
        elif kind in (logging.Logger, logging.RootLogger) and logging.getLogger(obj.name) is obj:
            return reductions.logger, (obj.name, obj.getEffectiveLevel())
        elif kind is TypeVar and self._sends(obj.__module__):
            return TypeVar, (obj.__name__,)
        elif kind in (functools.cached_property, functools.partialmethod):
            return reductions.of_descriptor(obj)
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

    def _note_arrays(self, values: Iterable[Any]) -> None:
        self.arrays |= {id(x): x for x in views.arrays_among(values)}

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
            self._hooks.append((_Call(operator.attrgetter("_memory"), cached), "entries", entries))
        return memos.remade, (cached.__wrapped__, cached.cache_parameters())

    def _object(self, obj: Any) -> Any:
        home = _home_of_ufunc(obj) if type(obj) is np.ufunc else getattr(obj, "__module__", None)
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
        self._hooks += ((_Call(_Attributes, obj), *item) for item in attributes.items())

    def _sends(self, module: Any) -> bool:
        return module == "__main__" or (is_users(module) and not self._declared.covers(module))

    def _module(self, module: ModuleType) -> Any:
        if type(module) is ModuleType and _is_loose(vars(module)):
            attributes = {k: x for k, x in vars(module).items() if k != "__builtins__"}
            return reductions.same, (self._loose_module(vars(module)),), attributes
        if not self._sends(module.__name__):
            self._by_name.add(module.__name__)
            if module.__name__ in sys.modules:  # Any other goes by value.
                self._require(module.__name__)
            return super().reducer_override(module)
        self._referred[module] = None
        return reductions.same, (self._stand_in(module),)

    def _loose_module(self, attributes: dict[str, Any]) -> _Call:
        """One that was loaded from a path, and is not in `sys.modules`. Its functions must have its
        dict as their globals."""
        if id(attributes) not in self._loose:
            basics = {x: attributes.get(x) for x in ("__name__", "__file__", "__package__")}
            self._loose[id(attributes)] = made = _Call(reductions.new_module, basics)
            self.globals_ref[id(attributes)] = _Call(vars, made)
        return self._loose[id(attributes)]

    def _stand_in(self, module: ModuleType) -> _Call:
        if module not in self._modules:
            attributes = vars(module)
            basics = {x: attributes[x] for x in _BASICS if is_plain(attributes.get(x, module))}
            basics |= {"__path__": folders_of(module.__name__)} if "__path__" in attributes else {}
            names = [x for x in attributes if is_ordinary(x) and x != "__getattr__"]
            call = _Call(namespaces.stand_in, module.__name__, names, basics)
            self._modules[module] = _Module(call, set())
            self.globals_ref[id(attributes)] = _Call(vars, call)
        return self._modules[module].stand_in

    def _function(self, function: FunctionType) -> Any:
        module, mentions = function.__module__, mentions_of(function.__code__)
        home = sys.modules.get(function.__globals__.get("__name__", ""))
        if home and vars(home) is function.__globals__ and self._sends(home.__name__):
            self._stand_in(home)
            self._note_member(function)
            self._looked_up |= {home: None} if mentions.names & ANY_GLOBAL else {}
        elif home and is_users(home.__name__) and mentions.names & ANY_GLOBAL:
            self.globals_ref[id(vars(home))] = _Call(vars, home)
        elif _is_loose(function.__globals__):
            self._loose_module(function.__globals__)
        # A wrapper has the name of what it wraps, which a worker would find in its place.
        is_sent = self._sends(module) or self._sends(function.__globals__.get("__name__"))
        is_sent |= module is None  # `exec` has made it.
        reduce = self._dynamic_function_reduce if is_sent else super().reducer_override
        if (reduced := reduce(function)) is NotImplemented:
            self._by_name.add(module or "builtins")
            self._require(module)
        if package_of(function.__globals__.get("__name__")) in SHARED:
            return reduced
        if reduced is NotImplemented:  # What it looks up is not in a stand-in.
            self._names |= mentions.names - ANY_ATTRIBUTE
        else:
            self._names |= mentions.names
            self._words |= mentions.words
            self._compared |= mentions.compared
            self._terms |= mentions.terms
        if reduced is not NotImplemented or is_users(module):
            self._has_users_code = True
            self._note_imports(function)
            self._note_held(function)
        else:
            self._refer_to(self._importable_by(function, self._users))
        return reduced

    def _dynamic_function_reduce(self, function: FunctionType) -> Any:
        self._source_files.add(function.__code__.co_filename)
        return super()._dynamic_function_reduce(reductions.with_readable_annotations(function))

    def _note_held(self, function: FunctionType) -> None:
        names = mentions_of(function.__code__).globals & function.__globals__.keys()
        held = {name: function.__globals__[name] for name in sorted(names)} | closure_of(function)
        self._note_arrays([*held.values(), function.__defaults__, function.__kwdefaults__])
        defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
        self._held_words |= {x for x in (*held.values(), *defaults) if type(x) is str}

    def _note_member(self, definition: Any) -> None:
        """It goes in its module's stand-in too, so that a search by name finds the same object."""
        module, name = definition.__module__, definition.__name__
        if self._sends(module) and attributes_of(module).get(name) is definition:
            self._members.setdefault(sys.modules[module], set()).add(name)

    def _importable_by(self, function: FunctionType, modules: list[str]) -> list[str]:
        """Those of `modules` that it may import as it runs, going by the parts of their names."""
        mentions = mentions_of(function.__code__)
        is_dynamic = mentions.names & _IMPORTING or _finds_package_data(function)
        if not (mentions.imports or is_dynamic):
            return []
        parts = {*mentions.names, *(function.__globals__.get("__package__") or "").split(".")}
        if is_dynamic:
            own = function.__globals__.get("__name__", "") if "__name__" in parts else ""
            parts |= {*mentions.words, *own.split(".")}
        return [name for name in modules if parts.issuperset(name.split("."))]

    def _note_imports(self, function: FunctionType) -> None:
        names = self._importable_by(function, list(sys.modules))
        mentioned = mentions_of(function.__code__).names
        for name in (x for x in names if not self._sends(x) and self._declared.allows(x)):
            # A word in a string need not be an import, unless the code names something of it too.
            if is_users(name) or mentioned & {package_of(name), *attributes_of(name)}:
                self._by_name.add(name)
        self._refer_to(names)

    def _refer_to(self, modules: list[str]) -> None:
        self._imports_own |= any(map(self._sends, modules))
        self._referred |= {sys.modules[name]: None for name in modules if self._sends(name)}

    def _class(self, cls: type) -> Any:
        if self._sends(cls.__module__) and not cls.__flags__ & patches.IMMUTABLE:
            reduced = cloudpickle.cloudpickle._dynamic_class_reduce(cls)
            self._note_member(cls)
        else:
            reduced = super().reducer_override(cls)
            if reduced is NotImplemented:
                self._require(cls.__module__)
        if reduced is NotImplemented and not cls.__flags__ & patches.IMMUTABLE:
            self._hosts |= {} if package_of(cls.__module__) in SHARED else {cls: None}
        if reduced is NotImplemented or len(reduced) < 3:
            return reduced
        make, arguments, (attributes, slots), *rest = reduced
        self._classes.setdefault(cls, [])
        self._note_arrays(attributes.values())
        attributes.pop(transforms.CACHE, None)
        reductions.add_lazy_annotations(cls, attributes)
        hooks = ("__init_subclass__", *(("__new__", "__init__") if issubclass(cls, type) else ()))
        self._hooks += ((cls, name, attributes.pop(name)) for name in hooks if name in attributes)
        for base in (x for x in _ABSTRACT if issubclass(cls, x) and x not in cls.__mro__):
            self._hooks.append((_Call(base.register, cls), "__module__", cls.__module__))
        if issubclass(cls, enum.Enum):  # cloudpickle leaves out aliases
            members = {name: x.value for name, x in cls.__members__.items()}
            arguments = (*arguments[:3], members, *arguments[4:])
            attributes = {name: x for name, x in attributes.items() if name not in members}
        for member in cls if issubclass(cls, enum.Enum) else ():  # and keeps only values
            own = (x for x in vars(member).items() if not x[0].endswith("_"))
            self._hooks += ((member, *x) for x in own)
        # With no id for cloudpickle to track it by, each snapshot has a class of its own.
        return make, (*arguments[:-2], None, arguments[-1]), (attributes, slots), *rest

    def _compiled(self, obj: Any, function: FunctionType) -> Any:
        module, name = function.__module__, function.__name__
        is_importable = getattr(sys.modules.get(module), name, None) is obj
        if not (is_importable and module != "__main__" and not is_users(module)):
            (frozen := numba_functions.Frozen(obj, function)).require_current()
        if is_importable and not self._sends(module):
            self._require(module)
            return pkgutil.resolve_name, (f"{module}:{name}",)
        if not hasattr(obj, "_reduce_states"):
            return NotImplemented
        if frozen.needs_import:
            self._refer_to(frozen.needs_import)
            raise pickle.PicklingError("it calls code that an import registers with Numba")
        # A function that calls itself comes here again, from within its own attributes.
        attributes = [] if id(obj) in self._taken_apart else frozen.attributes
        self._taken_apart.add(id(obj))
        return numba_functions.taken_apart(obj, frozen, attributes)

    def _wanted_of(self, module: ModuleType) -> list[str]:
        """The attributes that some code may refer to, and that have not yet been sent."""
        attributes, wanted = vars(module), set[str]()
        is_searched = module in self._referred and self._names & ANY_ATTRIBUTE
        if (is_searched or module in self._looked_up) and module.__name__ == "__main__":
            # A script's globals include its arrays, so only the likely ones are taken.
            kinds = FunctionType, type, ModuleType
            likely = {x for x, y in attributes.items() if is_plain(y) or isinstance(y, kinds)}
            likely = {name for name in likely if name[0] != "_"} | self._words & attributes.keys()
            wanted = {name for name in likely if self._can_be_sent(attributes[name])}
        elif is_searched or module in self._looked_up:
            unsent = filter(is_ordinary, attributes.keys() - self._modules[module].sent)
            wanted = {name for name in unsent if self._can_be_sent(attributes[name])}
        terms = (x for x in self._terms & attributes.keys() if _is_light(attributes[x]))
        wanted |= {name for name in terms if self._can_be_sent(attributes[name])}
        names = {name for name in wanted & attributes.keys() if is_ordinary(name)}
        names |= self._names & attributes.keys() - _MACHINERY if module in self._referred else set()
        names |= self._members.get(module, set())
        # Its name is always sent, so that a module of which nothing is named is made all the same.
        return sorted((names | {"__name__"}) - self._modules[module].sent)

    def _can_be_sent(self, x: Any) -> bool:
        if id(x) not in self._tried:
            self._tried[id(x)] = x, is_simple(x) or bool(self._trial(x))
        return self._tried[id(x)][1]

    def _trial(self, x: Any) -> "_Pickler | None":
        """Another pickler that has taken it, if one can."""
        trial = _Pickler(self._declared, index=self._index)
        trial._reducers, trial._users = self._reducers, self._users
        try:
            trial.dump(x)
        except Exception:
            return None
        return trial

    def _missing_attributes(self) -> Iterator[Attribute]:
        for module in dict.fromkeys([*self._referred, *self._members, *self._modules]):
            stand_in = self._stand_in(module)
            for name in self._wanted_of(module):
                self._modules[module].sent.add(name)
                self._note_arrays([vars(module)[name]])
                yield stand_in, name, vars(module)[name]

    def _missing_subclasses(self) -> Iterator[Attribute]:
        """Setting a class's bases moves it to the end of their subclasses, which puts those in
        the driver's order."""
        for base in list(self._classes) if "__subclasses__" in self._names else ():
            subclasses: list[type] = type.__subclasses__(base)
            if self._classes[base] != subclasses:
                self._classes[base] = subclasses
                yield from ((x, "__bases__", x.__bases__) for x in subclasses)
        if "__subclasses__" in self._names:
            named = (
                x for y in self._by_name for k, x in attributes_of(y).items() if k in self._names
            )
            below = [x for x in (*self._hosts, *named) if isinstance(x, type) and x is not object]
            for cls in below:
                below += type.__subclasses__(cls)
                if self._sends(cls.__module__) and cls not in self._subclasses:
                    self._subclasses.append(cls)
                    yield cls, "__module__", cls.__module__

    def _additions(self) -> dict[tuple[Any, str], Any]:
        """The accessors that code names, and what else has been put in an installed module or
        class. A declared package has only what `setup` puts there."""
        if self._is_setup or self._is_in_c:
            return {}
        hosts = [
            host
            for package, names in _HOSTS.items()
            for name in names
            if (host := getattr(sys.modules.get(package), name, None))
        ]
        packages = self._used
        modules = map(sys.modules.get, sorted({*self._by_name, "builtins"}))
        owners = [
            x
            for x in (*self._hosts, *modules)
            if x and not self._declared.covers(patches.home_of(x))
        ]
        places: list[patches.Place] = []
        used = self._names | packages
        for owner in dict.fromkeys([*hosts, *owners, *patches.owners_in(packages)]):
            is_host = any(owner is x for x in hosts)
            names = self._names
            names = names | self._words if is_host and names & ANY_ATTRIBUTE else names
            named = sorted(names.intersection(list(vars(owner))))
            places += ((owner, x) for x in named if patches.is_patch(owner, x, is_host, used))
        for package in sorted(packages - self._searched):
            self._searched.add(package)
            places += (
                x for x in patches.unnamed_in(package) if self._can_be_sent(vars(x[0])[x[1]])
            )
        return {(owner, name): vars(owner)[name] for owner, name in places}

    def _plug_ins(self) -> Iterator[str]:
        """The listed modules that the user's import, as they may register plug-ins."""
        for module in (x for x in (*self._referred, *self._members) if x.__name__ != "__main__"):
            for value in list(vars(module).values()):
                name = value.__name__ if type(value) is ModuleType else "sys"
                if package_of(name) not in SHARED and name in sys.modules and not is_users(name):
                    yield from [name] if self._declared.allows(name) else []


@functools.lru_cache(maxsize=4)
def _accelerators(path: tuple[str, ...]) -> dict[str, bool]:
    """Whether each is installed. That is kept until the import `path` changes."""
    return {x: bool(sys.modules.get(x) or importlib.util.find_spec(x)) for x in ACCELERATORS}


def is_tested_ufunc(x: Any) -> bool:
    """Whether it is a tested package's, and so depends only on its operands and settings."""
    return type(x) is np.ufunc and package_of(_home_of_ufunc(x)) in TESTED


@functools.lru_cache(maxsize=1024)
def _home_of_ufunc(ufunc: np.ufunc) -> str | None:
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


def _is_light(x: Any) -> bool:
    """A formula's column often has the name of a global that is a whole data set."""
    is_small_array = type(x) is np.ndarray and x.nbytes <= MiB
    return is_small_array or type(x) in (ModuleType, FunctionType, np.ufunc) or is_plain(x)


def _is_interned_word(x: Any) -> bool:
    return type(x) is str and x.isidentifier() and sys.intern(x) is x


def _finds_package_data(function: FunctionType) -> bool:
    """Whether it may look for a package's files by the package's name, which imports that."""
    mentions = mentions_of(function.__code__)
    held = (function.__globals__.get(name) for name in mentions.globals)
    homes = [str(patches.home_of(x)) for x in held if type(x) in (ModuleType, FunctionType)]
    return any(home.startswith(_FINDING_DATA) for home in (*homes, *mentions.imports))


def _is_loose(attributes: dict[str, Any]) -> bool:
    is_module = attributes.get("__spec__") is not None and "__file__" in attributes
    return is_module and attributes.get("__name__") not in sys.modules


def _is_of_a_module(names: dict[str, Any]) -> bool:
    name = names.get("__name__")
    return type(name) is str and (attributes_of(name) is names or _is_loose(names))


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
