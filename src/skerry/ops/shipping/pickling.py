"""Taking a snapshot of a function, on the driver.

What it needs of the user's modules goes by value. If that cannot be pickled, those modules go by
name instead, with their fingerprints. The script itself always goes by value.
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
import math
import numbers
import operator
import pickle
import pkgutil
import struct
import sys
import threading
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple, NewType, TypeVar

import cloudpickle
import numpy as np

from skerry.ops.shipping import (
    compiled,
    constants,
    memos,
    namespaces,
    natives,
    options,
    patches,
    pint_units,
    residents,
    transforms,
    views,
)
from skerry.ops.shipping.compiled import Attribute
from skerry.ops.shipping.constants import Constant
from skerry.ops.shipping.fingerprints import (
    Digester,
    Fingerprints,
    closure_of,
    is_drawn_from,
    python_function_of,
)
from skerry.ops.shipping.holders import parts_of
from skerry.ops.shipping.owners import (
    ANY_ATTRIBUTE,
    ANY_GLOBAL,
    SHARED,
    attributes_of,
    is_installed,
    is_ordinary,
    is_users,
    is_users_file,
    mentions_of,
    package_of,
    serves_others,
    tested_by_identity,
    users_modules,
)
from skerry.ops.shipping.reach import Reach, is_followed, is_native
from skerry.ops.shipping.settings import Settings, Survey, is_plain
from skerry.ops.shipping.snapshots import Closing, Opening
from skerry.ops.shipping.surroundings import Surroundings
from skerry.units import KiB, MiB

_CACHED = type(functools.cache(abs))
_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
_MOST_REMEMBERED = MiB  # bytes of what one cached function has returned
_ABSTRACT = [
    x for y in (numbers, collections.abc) for x in vars(y).values() if type(x) is abc.ABCMeta
]
_BASICS = ("__file__", "__package__", "__version__", "__all__")  # Every stand-in has these.
_OF_OS_ERRORS = "errno", "strerror", "filename"  # They are in no instance's dict.
_MACHINERY = {"__builtins__", "__loader__", "__spec__", "__path__"}
# These only spare a function a refusal. Whatever else imports a module is met by `importing`.
_IMPORTING = {"import_module", "__import__", "modules", "resolve_name", "locate"}
_FINDING_DATA = "importlib", "pkgutil", "pkg_resources"
_UNPICKLING = {"pickle", "cloudpickle", "dill", "joblib", "torch", "shelve", "read_pickle"}
_UNFORESEEABLE = _IMPORTING | _UNPICKLING | {"allow_pickle", "entry_points", "eval", "exec"}
# Loading an object or a class calls these again, on what they have already worked on.
_RUN_BY_LOADING = "__new__", "__setitem__", "__setattr__", "append", "__getstate__", "__reduce__"
# The classes that take accessors. A function need not name them, as it is handed their instances.
_HOSTS = {
    "xarray": ("DataArray", "Dataset", "DataTree"),
    "pandas": ("DataFrame", "Series", "Index"),
}
# For each pickle, these make functions that may reduce another package's object, or give None.
# The stack is closed once the pickle has been made.
reducers: list[Callable[[contextlib.ExitStack], Callable[[Any], Any] | None]] = []


def dumps(function: Any) -> tuple[bytes, list[Any], bool, bool]:
    """The snapshot, the random generators and iterators that the function holds, whether it may
    depend on settings that could not be sent, and whether on an array that Numba has frozen."""
    try:
        blob, pickler = _pickled(function, by_value=True)
    except compiled.OutOfDate:
        raise
    except Exception:  # It may use a module's open file, or its shared library.
        blob, pickler = _pickled(function, by_value=False)
    if pickler.has_locks:  # This raises for a lock of the script's own, which a copy is not.
        _Pickler(by_value=False).dump(function)
    # A sample may index past a table's end, so it must be possible to check the bounds.
    has_frozen_array = pickler.has_frozen_array and pickler.can_check_bounds
    return blob, pickler.sources, pickler.has_hidden_state, has_frozen_array


def _pickled(function: Any, by_value: bool) -> tuple[bytes, "_Pickler"]:
    """Only once all that it holds has been met is it known which arrays share memory, and which
    objects are the constants of packages that it uses."""
    blob = (first := _Pickler(by_value)).pickled(function)
    spans = views.spans_of(first.arrays.values())
    held = {k: x for k, x in first.held_constants.items() if k not in spans}
    if not (spans or held):
        return blob, first
    return (second := _Pickler(by_value, spans)).pickled(function, held), second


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
        return _same, (self._shared,), list(self._names.items()), None, None, _refill


class _Attributes:
    """Those of an object, to be set without its class's own `__setattr__`."""

    def __init__(self, owner: Any) -> None:
        self.__dict__ = vars(owner)


# Code tests for these by `is`, as in `if fill is np.nan`.
_NANS = {id(x.nan): _Call(pkgutil.resolve_name, f"{x.__name__}:nan") for x in (math, np)}


class _Module(NamedTuple):
    stand_in: _Call
    sent: set[str]  # its attributes


class _Resident(NamedTuple):
    """An installed module's own object, which the user's code holds. See `residents`."""

    value: Any
    place: tuple[str, str]
    found: _Call


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, by_value: bool, spans: dict[int, views.Span] | None = None) -> None:
        self._file, self._by_value, self._spans = io.BytesIO(), by_value, spans or {}
        super().__init__(self._file)
        self.arrays: dict[int, np.ndarray] = {}  # that the user's code and objects hold
        self.sources: list[Any] = []
        self.held_constants: dict[int, Constant] = {}  # that it has met, and sent as mere copies
        self._constants: dict[int, Constant] = {}  # and those that it sends as such
        self._numbers: dict[int, Any] = {}  # A pickle's memo has none of these.
        self._repeated: dict[int, Any] = {}  # those of them that it has met twice
        self._tested: set[str] = set()  # the names that the user's code tests by `is`
        self.has_locks = self.has_hidden_state = False
        self._users = users_modules()
        self._names, self._words = {"__version__", "__getattr__"}, set[str]()  # that code mentions
        self._compared: set[str] = set()  # see `Mentions`
        self._modules: dict[ModuleType, _Module] = {}  # the user's that have stand-ins
        self._referred: dict[ModuleType, None] = {}  # those of them that code holds or imports
        self._looked_up: dict[ModuleType, None] = {}  # and those whose globals it searches
        self._members: dict[ModuleType, set[str]] = {}  # their functions and classes that are sent
        self._parents: dict[str, _Call] = {}  # see `_note_parents`
        self._by_name: set[str] = set()  # the modules that workers import
        self._classes: dict[type, list[type]] = {}  # sent by value, and their subclasses if sent
        self._hosts: dict[type, None] = {}  # installed classes
        self._functions: list[FunctionType] = []  # and functions
        self._reached: set[str] = set()  # the names and packages that it or what it calls uses
        self._natives: set[str] = set()  # the packages whose compiled code may be called
        self._has_users_code = False
        self._is_doubtful = False  # A copy may differ from what it was made from.
        self.has_frozen_array, self.can_check_bounds = False, True
        self._hooks: list[Attribute] = []
        self._patches: dict[tuple[Any, str], Any] = {}
        self._packages_met: set[str] = set()  # of the classes and functions that go by name
        self._searched: set[str] = set()  # those of them whose every patch has been looked for
        self._loose: dict[int, _Call] = {}  # see `_loose_module`
        self._subclasses: list[type] = []  # the user's, of installed classes
        self._registries: set[str] = set()  # the modules that hold any that are sent
        self._residents: dict[int, _Resident] = {}
        self._tables: dict[int, dict[Any, Any]] = {}  # whose keys may be the `id`s of objects
        self._namespaces: dict[int, _Namespace] = {}
        self._nans: dict[int, tuple[float, bytes]] = {}
        self._sets: dict[int, tuple[Any, _Call]] = {}
        self._tried: dict[int, tuple[Any, bool]] = {}
        self._taken_apart: set[int] = set()
        self._reducers: list[Callable[[Any], Any]] = []
        self._may_import = not by_value or any(map(serves_others, map(package_of, self._users)))

    def pickled(self, function: Any, held: dict[int, Constant] | None = None) -> bytes:
        with contextlib.ExitStack() as stack:
            self._reducers = [reducer for make in reducers if (reducer := make(stack))]
            return self._dump_all(function, held)

    def _dump_all(self, function: Any, held: dict[int, Constant] | None) -> bytes:
        self._dump_constants({k: x for k, x in (held or {}).items() if not x.has_members})
        self._dump_constants(held or {})  # A copy of one of these may have those as its members.
        self.dump(function)
        float_errors: dict[str, Any] = dict(np.geterr())
        if {"call", "log"} & {*float_errors.values()}:
            float_errors["call"] = np.geterrcall()
            self.dump(_Call(_nothing, float_errors))
        self._dump_what_is_named()
        settings = self._dump_settings()
        if backends := transforms.chosen() if "scipy" in self._reached else None:
            self.dump(_Call(_nothing, backends))
            self._dump_what_is_named()
            settings = self._dump_settings()
        if self._tables and "id" in self._names:
            sent = self.memo.copy()
            keyed = [(x, k, sent[k][1]) for x in self._tables.values() for k in x if k in sent]
            self.dump(_Call(_rekey, keyed))
        if self._sets and not self._compared.isdisjoint(("set", "frozenset")):
            raise pickle.PicklingError(
                "it compares a type with `set`, but a set arrives as a subclass that keeps the "
                "script's order. Use `isinstance`"
            )
        self._check_units()
        self._find_constants(settings)
        fingerprints: Fingerprints = {}
        digester = Digester({*self._users, "__main__"})
        if self._may_import or not _UNFORESEEABLE.isdisjoint(self._names | self._words):
            fingerprints = digester.fingerprints(self._users, self._names)
        met = {} if self._by_value else digester.modules
        packages = {
            *self._packages(),
            *(x for x in settings if x in self._by_name or is_followed(x)),
        }
        packages |= self._by_name.intersection(self._users) | self._registries
        in_order = [*sorted(packages), *self._with_settings_in_c()]
        script = self._modules.get(sys.modules["__main__"])
        closing = Closing(
            self._hooks,
            [(*place, value) for place, value in self._patches.items()],
            script and script.stand_in,
            in_order,
            settings,
            self._subclasses,
            self.sources,
            "random" in self._by_name or "random" in met,
            float_errors if self._has_users_code else {},
            list(self._filters()),
            backends,
        )
        self.dump(closing)
        surroundings = Surroundings.of_driver(self._words, self._reached)
        opening = Opening(surroundings, self._users, fingerprints, self._by_value)
        parents = pickle.dumps(list(self._parents.values()), 5)
        return pickle.dumps(opening, 5) + parents + self._file.getvalue()

    def _check_units(self) -> None:
        if "pint" in self._reached:
            sent = (x for _, x in self.memo.copy().values())
            pint_units.require_same_meanings(sent, self._names, self._words)

    def _dump_constants(self, found: dict[int, Constant]) -> None:
        """From now on, each of them is referred to in place of its value."""
        self.dump(_Call(_nothing, [x for k, x in found.items() if k not in self._constants]))
        self._constants = found | self._constants

    def _find_constants(self, settings: Settings) -> None:
        """Only modules that workers import in any case are searched."""
        homes = {str(x.__module__) for x in (*self._functions, *self._hosts)}
        modules = {"math", "numpy", *self._by_name, *homes, *filter(is_followed, settings)}
        index = constants.Index(modules, self._reach, self._tested)
        met = {k for k, (_, x) in self.memo.copy().items() if not _is_interned_word(x)}
        met = {*met, *self._numbers, *self._sets} - {*_NANS, *self._residents}
        own = self._repeated if self._tested else {}
        self.held_constants = {k: Constant(x) for k, x in own.items()} | index.among(met)
        aliased = index.aliased(settings).items()
        self._dump_constants({k: x for k, x in aliased if not _is_interned_word(x.value)})

    def _dump_settings(self) -> Settings:
        """The user's code that a package has been given may itself reach more."""
        while True:
            names = self._names | (self._words if self._names & ANY_ATTRIBUTE else set())
            modules, held = {*self._by_name, "builtins"}, [*self._functions, *self._hosts]
            reach = Reach(modules, held, names, through_users=not self._by_value)
            self._natives |= reach.natives
            self._reach = reach
            has_library = reach.has_library or "ctypes" in self._by_name
            self.has_hidden_state = has_library or natives.may_keep_settings(self._natives)
            self.has_hidden_state |= self._is_doubtful
            homes = (getattr(x, "__module__", "") for x in (*self._functions, *self._hosts))
            used = {*self._by_name, *reach.places, *homes}
            self._reached = reach.names | set(map(package_of, used))
            self.has_hidden_state |= options.may_miss_state(used)
            self.has_hidden_state |= compiled.may_be_stale(reach.compiled)
            survey = Survey(reach, self._can_be_sent)
            self.has_hidden_state |= natives.may_keep_settings(survey.doubtful)
            survey.add_registries(self._reached, self._words)
            self._subclasses, self._registries = survey.subclasses, survey.registries
            known = len(self._names), len(self._by_name), len(self._functions), len(self._hosts)
            if survey.users:
                self.dump(_Call(_nothing, survey.users))
                self._dump_what_is_named()
            if known == (*map(len, (self._names, self._by_name, self._functions, self._hosts)),):
                return survey.settings

    def _with_settings_in_c(self) -> list[str]:
        """The user's modules that workers must import for that reason."""
        for line in natives.lines_for(self._natives, "__main__"):
            if line.is_plain and line.name not in self._names:
                raise pickle.PicklingError(
                    f"it uses {line.package}, whose compiled code keeps what the script sets by "
                    f"`{line.text}`. Set that inside the function"
                )
        modules = [x for x in self._users if any(natives.lines_for(self._natives, x))]
        if modules and self._by_value:
            raise pickle.PicklingError("it needs what an import sets in compiled code")
        return modules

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
            self.dump(_Call(_nothing, later))  # These are only made here, and put in place later.
            done = len(later)

    def persistent_id(self, obj: Any) -> Any:
        """Sets do not come to `reducer_override`. Most of integers need no help."""
        if resident := self._residents.get(id(obj)):
            return resident.found
        if constant := self._constants.get(id(obj)):
            return constant
        if type(obj) is float or (type(obj) is int and not -5 <= obj <= 256):
            (self._repeated if id(obj) in self._numbers else self._numbers)[id(obj)] = obj
        if type(obj) is float and math.isnan(obj):  # A list or a dict finds it only by identity.
            own = obj, struct.pack("<d", obj)  # A `_Call` for each would take ten times as long.
            return _NANS.get(id(obj)) or self._nans.setdefault(id(obj), own)[1]
        if type(obj) is str:  # A worker interns it too, so that it `is` the same word in any code.
            return obj if _is_interned_word(obj) else None
        if type(obj) is dict and "__builtins__" in obj and not _is_of_a_module(obj):
            shared = self.globals_ref.setdefault(id(obj), {})
            return self._namespaces.setdefault(id(obj), _Namespace(obj, shared))
        if type(obj) is dict and type(first := next(iter(obj), None)) is int and first >= 2**32:
            self._tables[id(obj)] = obj
        if (type(obj) is not set and type(obj) is not frozenset) or len(obj) < 2:
            return None
        if all(type(x) is int for x in obj) and list(obj) == list(set(iter(obj))):
            return None
        ordered = _Call(namespaces.ordered_set, tuple(obj), type(obj) is frozenset)
        return self._sets.setdefault(id(obj), (obj, ordered))[1]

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
        elif kind in _LOCKS and self._by_value:
            self.has_locks = True
            return _LOCKS[kind], ()
        elif kind is _CACHED and self._sends(obj.__module__):
            return self._cached(obj)
        elif kind in (threading.local, contextvars.ContextVar) and self._by_value:
            return _of_context(obj)
        elif kind in (logging.Logger, logging.RootLogger) and logging.getLogger(obj.name) is obj:
            return _logger, (obj.name, obj.getEffectiveLevel())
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
            own = getattr(x, "__dict__", {})
            self._hooks += ((_Call(_Attributes, x), k, y) for k, y in own.items())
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
            for entry in memos.entries_of(cached):
                if size := _pickled_size(entry, room):
                    entries.append(entry)
                    room -= size
                if room < KiB:
                    break
            self._hooks.append((_Call(operator.attrgetter("_memory"), cached), "entries", entries))
        return memos.remade, (cached.__wrapped__, cached.cache_parameters())

    def _object(self, obj: Any) -> Any:
        home = getattr(obj, "__module__", None)
        if not isinstance(home, str) or type(obj) in self.dispatch_table:
            return NotImplemented
        if issubclass(type(obj), BaseException) and (reduced := _reduced_error(obj)):
            return reduced
        if not self._sends(home):
            self._note_parents(home)
            self._natives |= {package_of(home)} if is_native(obj) else set()
            return next(filter(None, (x(obj) for x in self._reducers)), NotImplemented)
        if type(obj) is NewType:
            return NewType, (obj.__name__, obj.__supertype__)
        if isinstance(reduced := obj.__reduce_ex__(self.proto), str) and self._by_value:
            raise pickle.PicklingError("it is known only by its name, and must be imported")
        has_state = not isinstance(reduced, str) and len(reduced) > 2 and reduced[2] is not None
        if isinstance(obj, dict | collections.deque) and not has_state:
            self._is_doubtful |= bool(getattr(obj, "__dict__", None))
        if isinstance(reduced, str) or len(reduced) < 3:
            return reduced
        self._note_arrays(reduced[1:3])
        if len(reduced) == 5 and _has_shared_attributes(obj, reduced[2]):
            return *reduced[:2], vars(obj), *reduced[3:], _use_as_attributes
        return reduced

    def _note_parents(self, module: str) -> None:
        """A compiled module in the user's package is imported, but the package need not be."""
        while self._by_value and (module := module.rpartition(".")[0]) and is_users(module):
            self._parents[module] = self._stand_in(sys.modules[module])
            self._may_import = True  # The compiled module may import others.

    def _sends(self, module: Any) -> bool:
        return module == "__main__" or (self._by_value and is_users(module))

    def _module(self, module: ModuleType) -> Any:
        if type(module) is ModuleType and _is_loose(vars(module)):
            attributes = {k: x for k, x in vars(module).items() if k != "__builtins__"}
            return _same, (self._loose_module(vars(module)),), attributes
        if not self._sends(module.__name__):
            self._by_name.add(module.__name__)
            self._note_parents(module.__name__)
            return super().reducer_override(module)
        self._referred[module] = None
        return _same, (self._stand_in(module),)

    def _loose_module(self, attributes: dict[str, Any]) -> _Call:
        """One that was loaded from a path, and is not in `sys.modules`. Its functions must have its
        dict as their globals."""
        if id(attributes) not in self._loose:
            basics = {x: attributes.get(x) for x in ("__name__", "__file__", "__package__")}
            self._loose[id(attributes)] = made = _Call(_new_module, basics)
            self.globals_ref[id(attributes)] = _Call(vars, made)
        return self._loose[id(attributes)]

    def _stand_in(self, module: ModuleType) -> _Call:
        if module not in self._modules:
            self._is_doubtful |= type(module) is not ModuleType
            attributes = vars(module)
            basics = {x: attributes[x] for x in _BASICS if is_plain(attributes.get(x, module))}
            basics |= {"__path__": list(module.__path__)} if "__path__" in attributes else {}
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
        is_sent |= module is None and self._by_value  # `exec` has made it.
        reduce = self._dynamic_function_reduce if is_sent else super().reducer_override
        if (reduced := reduce(function)) is NotImplemented:
            self._by_name.add(module or "builtins")
            self._functions.append(function)
        if package_of(function.__globals__.get("__name__")) in SHARED:
            return reduced
        if reduced is NotImplemented:  # What it looks up is not in a stand-in.
            self._names |= mentions.names - ANY_ATTRIBUTE - _UNFORESEEABLE
        else:
            self._names |= mentions.names
            self._words |= mentions.words
            self._compared |= mentions.compared
        if reduced is not NotImplemented or is_users(module):
            self._has_users_code = True
            self._tested |= tested_by_identity(function.__code__)
            self._note_imports(function)
            self._note_residents(function)
        else:
            self._refer_to(self._importable_by(function, self._users))
        return reduced

    def _note_residents(self, function: FunctionType) -> None:
        names = mentions_of(function.__code__).globals & function.__globals__.keys()
        held = {name: function.__globals__[name] for name in sorted(names)} | closure_of(function)
        self._note_arrays([*held.values(), function.__defaults__, function.__kwdefaults__])
        for name, x in held.items():
            if id(x) not in self._residents and (place := residents.place_of(name, x)):
                found = _Call(residents.found, *place, type(x).__qualname__)
                self._residents[id(x)] = _Resident(x, place, found)
                self._by_name.add(place[0])
                self._names.add(place[1])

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
        for name in (x for x in names if not self._sends(x)):
            # A word in a string need not be an import, unless the code names something of it too.
            if is_users(name) or mentioned & {package_of(name), *attributes_of(name)}:
                self._by_name.add(name)
        self._refer_to(names)
        # A module that the driver has yet to import may import any of those that it has.
        for name in mentions_of(function.__code__).imports:
            is_package = is_users(name) and hasattr(sys.modules[name], "__path__")
            self._may_import |= is_package or (name not in sys.modules and _may_be_users(name))

    def _refer_to(self, modules: list[str]) -> None:
        self._referred |= {sys.modules[name]: None for name in modules if self._sends(name)}

    def _class(self, cls: type) -> Any:
        if self._sends(cls.__module__) and not cls.__flags__ & patches.IMMUTABLE:
            reduced = cloudpickle.cloudpickle._dynamic_class_reduce(cls)
            self._note_member(cls)
        else:
            reduced = super().reducer_override(cls)
            self._note_parents(str(cls.__module__))
            self._packages_met.add(package_of(cls.__module__))
        if reduced is NotImplemented and not cls.__flags__ & patches.IMMUTABLE:
            self._hosts |= {} if package_of(cls.__module__) in SHARED else {cls: None}
        if reduced is NotImplemented or len(reduced) < 3:
            return reduced
        make, arguments, (attributes, slots), *rest = reduced
        self._classes.setdefault(cls, [])
        self._note_arrays(attributes.values())
        attributes.pop(transforms.CACHE, None)
        self._is_doubtful |= any(_is_handwritten(attributes.get(x)) for x in _RUN_BY_LOADING)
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
            (frozen := compiled.Frozen(obj, function)).require_current()
            self._is_doubtful |= frozen.has_unseen_constants
            self.has_frozen_array |= frozen.has_unseen_array
            # A ufunc is never compiled again, and nor is a helper that has been registered.
            self.can_check_bounds &= hasattr(obj, "recompile") and not frozen.needs_import
        if is_importable and not self._sends(module):
            self._functions += [] if is_users(module) else [function]
            return pkgutil.resolve_name, (f"{module}:{name}",)
        if not hasattr(obj, "_reduce_states"):
            return NotImplemented
        if frozen.needs_import and self._by_value:
            raise pickle.PicklingError("it calls code that an import registers with Numba")
        # A function that calls itself comes here again, from within its own attributes.
        attributes = [] if id(obj) in self._taken_apart else frozen.attributes
        self._taken_apart.add(id(obj))
        return compiled.taken_apart(obj, frozen, attributes if self._by_value else [])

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
            wanted = set(attributes)
        names = {name for name in wanted & attributes.keys() if is_ordinary(name)}
        names |= self._names & attributes.keys() - _MACHINERY if module in self._referred else set()
        names |= self._members.get(module, set())
        # Its name is always sent, so that a module of which nothing is named is made all the same.
        return sorted((names | {"__name__"}) - self._modules[module].sent)

    def _can_be_sent(self, x: Any) -> bool:
        if id(x) not in self._tried:
            self._tried[id(x)] = x, _can_be_pickled(x)
        return self._tried[id(x)][1]

    def _missing_attributes(self) -> Iterator[Attribute]:
        for module in dict.fromkeys([*self._referred, *self._looked_up, *self._members]):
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

    def _additions(self) -> dict[tuple[Any, str], Any]:
        """The accessors that code names, and what else has been put in an installed module or
        class."""
        hosts = [
            host
            for package, names in _HOSTS.items()
            for name in names
            if (host := getattr(sys.modules.get(package), name, None))
        ]
        packages = self._packages_met | set(map(package_of, self._by_name))
        modules = map(sys.modules.get, sorted({*self._by_name, "builtins"}))
        owners = [x for x in (*self._hosts, *modules) if x and not is_users(patches.home_of(x))]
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

    def _packages(self) -> Iterator[str]:
        """The installed modules that the user's import, as they may register plug-ins."""
        for module in (x for x in (*self._referred, *self._members) if x.__name__ != "__main__"):
            for value in list(vars(module).values()):
                name = value.__name__ if type(value) is ModuleType else "sys"
                if package_of(name) not in SHARED and name in sys.modules and not is_users(name):
                    yield name


def _is_interned_word(x: Any) -> bool:
    return type(x) is str and x.isidentifier() and sys.intern(x) is x


def _finds_package_data(function: FunctionType) -> bool:
    """Whether it may look for a package's files by the package's name, which imports that."""
    mentions = mentions_of(function.__code__)
    held = (function.__globals__.get(name) for name in mentions.globals)
    homes = [str(patches.home_of(x)) for x in held if type(x) in (ModuleType, FunctionType)]
    return any(home.startswith(_FINDING_DATA) for home in (*homes, *mentions.imports))


def _is_handwritten(method: Any) -> bool:
    """By the user, and not for a dataclass, a named tuple or an enumeration."""
    code = getattr(getattr(method, "__func__", method), "__code__", None)
    return bool(code and not is_installed(code.co_filename) and code.co_filename[0] != "<")


def _is_loose(attributes: dict[str, Any]) -> bool:
    is_module = attributes.get("__spec__") is not None and "__file__" in attributes
    return is_module and attributes.get("__name__") not in sys.modules


def _is_of_a_module(names: dict[str, Any]) -> bool:
    name = names.get("__name__")
    return type(name) is str and (attributes_of(name) is names or _is_loose(names))


def _refill(names: dict[str, Any], items: list[tuple[str, Any]]) -> None:
    names.clear()
    names.update(items)


def _new_module(basics: dict[str, Any]) -> ModuleType:
    vars(module := ModuleType(basics["__name__"])).update(basics)
    return module


def _reduced_error(error: BaseException) -> Any:
    """A pickle calls the class with the arguments that its constructor has passed on, which would
    format the message twice. None if it has another way, or does not do without its constructor."""
    kind: Any = type(error)
    base: Any = next(x for x in kind.__mro__ if x.__module__ == "builtins")
    is_plain = (kind.__reduce_ex__, kind.__reduce__) == (base.__reduce_ex__, base.__reduce__)
    if is_plain and type(kind.__init__) is FunctionType and not hasattr(kind, "__slots__"):
        with contextlib.suppress(Exception):
            _, arguments, *state = kind.__reduce__(error)
            fields = operator.attrgetter("args", *_OF_OS_ERRORS * issubclass(kind, OSError))
            if fields(_error(kind, base, arguments)) == fields(error):
                return _error, (kind, base, arguments), *state
    return None


def _error(kind: type, base: Any, arguments: Any) -> Any:
    base.__init__(error := base.__new__(kind, *arguments), *arguments)
    return error


def _has_shared_attributes(x: Any, state: Any) -> bool:
    """As after `self.__dict__ = self`, or when all instances have one dict of their class's."""
    own = getattr(x, "__dict__", {})
    shared = [x, *(y for cls in type(x).__mro__ for y in vars(cls).values())]
    return (state is own or (state is None and not own)) and any(own is y for y in shared)


def _use_as_attributes(x: Any, attributes: dict[str, Any]) -> None:
    object.__setattr__(x, "__dict__", attributes)


def _may_be_users(name: str) -> bool:
    """For a module that has not been imported. A relative import's name is not found at all."""
    top = package_of(name)
    with contextlib.suppress(ImportError, ValueError):
        if spec := importlib.util.find_spec(top):
            return not spec.origin or is_users_file(top, spec.origin)
    return True


def _can_be_pickled(x: Any) -> bool:
    try:
        cloudpickle.dump(x, io.BytesIO(), 5, lambda _: None)
    except Exception:
        return False
    return True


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


def _of_context(x: Any) -> Any:
    if type(x) is threading.local:
        return threading.local, (), dict(vars(x))
    default = []
    with contextlib.suppress(LookupError):
        default = [contextvars.Context().run(x.get)]
    return _context_variable, (x.name, default, [*parts_of(x).values()])


def _context_variable(name: str, default: list[Any], value: list[Any]) -> Any:
    """Each list may be empty. The value is also the default, for the sake of other threads."""
    made = contextvars.ContextVar[Any](name, **dict(zip(["default"], value or default)))
    for x in value:
        made.set(x)
    return made


def _rekey(entries: list[tuple[dict[Any, Any], int, Any]]) -> list[Attribute]:
    """Each table had the driver's `id` of an object as a key."""
    values = [table.pop(key) for table, key, _ in entries]
    for (table, _, x), value in zip(entries, values, strict=True):
        table[id(x)] = value
    return []


def _logger(name: str, level: int) -> logging.Logger:
    (logger := logging.getLogger(name)).setLevel(level)
    return logger


def _same(x: Any) -> Any:
    return x


def _nothing(_: Any) -> list[Attribute]:
    return []
