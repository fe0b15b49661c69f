"""The state of installed packages that a function can reach, which a worker takes from the driver.

It does not matter who set it, or how. The driver describes what it has now, and a worker changes
whatever it has otherwise, for as long as the function runs. Left out is what a package keeps for
its own ends, which rightly differs: flags, counters, addresses, and what cannot be pickled.
"""

import contextlib
import contextvars
import datetime
import dis
import enum
import functools
import importlib
import io
import operator
import os
import pickle
import re
import sys
import threading
import weakref
from collections import ChainMap, deque
from collections.abc import Callable, Collection, Generator, Iterable, Iterator
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from skerry.ops.shipping import contents, guards, openings, refusals, singletons
from skerry.ops.shipping.fingerprints import SCALARS, Digester, is_drawn_from
from skerry.ops.shipping.holders import (
    CACHED,
    CONTENTS,
    MISSING,
    Awaited,
    Change,
    Relisting,
    is_dispatcher,
    parts_of,
)
from skerry.ops.shipping.options import REGISTRIES, is_secret
from skerry.ops.shipping.owners import (
    SHARED,
    attributes_of,
    is_installed,
    is_users,
    package_of,
    tested_by_identity,
)
from skerry.ops.shipping.reach import Reach, is_followed, stores_of
from skerry.units import KiB, MiB

_MOST_ITEMS = 2000  # of a list, a dict or an array
_LARGEST_PICKLED, _LARGEST_DIGESTED = 64 * KiB, 64 * MiB
_DEEPEST = 6
_STORE_GLOBAL = dis.opmap["STORE_GLOBAL"]
_ADDRESSES, _OPEN_IN_HDF5 = range(2**45, 2**48), range(2**56, 2**57)
_HANDLE = re.compile(
    r"(^|_)(fd|fileno|descriptor|handle|ptr|pointer|[pt]id|ident|(thread|process|file)_id)$"
    r"|^(_(.*_)?)?id$",
    re.IGNORECASE,
)
_ASKING_THE_PID = {"getpid", "pid"}
_USING_DESCRIPTORS = {"pread", "preadv", "lseek", "fdopen", "fstat"}
_HOLDERS = dict, threading.local, contextvars.ContextVar, SimpleNamespace, ChainMap
_WEAK = weakref.WeakSet, weakref.WeakKeyDictionary, weakref.WeakValueDictionary
_COLLECTIONS = dict, list, set, np.ndarray
_OF_VALUES = {"datetime", "decimal", "fractions", "pathlib", "re", "zoneinfo"}
_SPANS = range, slice, datetime.date, datetime.timedelta
_CODE = FunctionType, type, BuiltinFunctionType, ModuleType, np.ufunc
_UNCHANGED = sys.stdlib_module_names - {"math"}  # Most of their data describes the process.


class _Value(NamedTuple):
    """Plain data, or the user's own code or object, which is sent as the function is."""

    value: Any
    is_users: bool = False
    is_exact: bool = True  # If not, a worker only adds to its own collection.
    process: int = 0  # see `guards.process_in`
    homes: tuple["_Name", ...] = ()  # those of the `constants` that are this very collection
    constants: tuple["_Name", ...] = ()  # see `_constant_collections`
    says_loaded: bool = False  # A worker that has another value would skip loading something.


class _Note(NamedTuple):
    """A value that says that something is open. A worker that has none opens its own."""

    opening: guards.Opening
    states: dict[str, Any]  # of the note, and of what is written with it
    names: tuple[str, ...]  # all that the function's code and the packages' use


class _Name(NamedTuple):
    """An installed function, class or module."""

    module: str
    path: str


class _Digest(NamedTuple):
    """An array that is too large to go with each function."""

    digest: bytes


class _Packaged(NamedTuple):
    """A path within the installation, which a worker may have elsewhere."""

    path: str


class _Order(NamedTuple):
    """A deque that lists the keys of a dict beside it, as in a cache."""

    entries: str  # the dict's name


class _Holder(NamedTuple):
    kind: str
    parts: dict[Any, Any]
    pickled: bytes = b""  # for a worker that has no such holder in that place
    length: int | None = None  # of a list whose every item is described
    home: _Name | None = None  # see `_home_of`
    is_needed: bool = False  # The function is refused by a worker that has something else there.
    kept: tuple[tuple[singletons.Place, "_Holder"], ...] = ()  # its singletons
    items: dict[Any, Any] | None = None  # see `contents.of`


Settings = dict[str, dict[str, Any]]  # by module and global


class _Own(NamedTuple):
    """What the code of a module or a class does with its state."""

    kept: frozenset[str]  # the names of what it keeps for its own ends
    settable: frozenset[str]  # and of what its callers can set


class Survey:
    """The driver's side."""

    def __init__(self, reach: Reach, can_send: Callable[[Any], bool]) -> None:
        self._reach, self._can_send = reach, can_send
        self.registries: set[str] = set()  # the modules that hold any
        # The packages with state that stays behind, or that a worker may have no place for.
        self.doubtful: set[str] = set()
        self._package = ""  # that is being surveyed
        self._within: dict[int, Any] = {}
        self._sentinels: set[int] = set()  # the bare objects that it has met
        self._arrays: dict[int, np.ndarray] = {}  # the first that it has met on each one's memory
        self.users: list[Any] = []  # the user's own objects that it has found
        stores = [
            (x.__globals__["__name__"], stores_of(x.__code__))
            for x in reach.functions
            if not guards.is_constructor(x)
        ]
        self._assigned = {name for _, x in stores for names in x for name in names}
        keys = (guards.keys_assigned(x.__code__) for x in reach.functions)
        self._set = self._assigned.union(*keys)  # with the keys of dicts
        fixed = {(home, name) for home, x in stores for name in x.fixed}
        self._kept = {(home, name) for home, x in stores for name in x.counted}
        self._kept |= {x for x in fixed if not _has_default(*x)}
        self._notes, self._names = guards.Notes(reach.functions), tuple(sorted(reach.names))
        self._homes = _constant_collections(reach)
        self._tested, self._tested_spans = _tested_constants(reach), _tested_spans(reach)
        self._constants = tuple(name for names in self._homes.values() for name in names)
        bases = reach.classes if "__subclasses__" in reach.names else ()
        below = dict.fromkeys(x for base in bases for x in _descendants_of(base))
        self.subclasses = [x for x in below if _is_users(x) and self._of_users(x)]
        self.settings: Settings = {}
        for module, names in sorted(reach.places.items()):
            self._package = package_of(module)
            if states := dict(self._globals(module, sorted(names))):
                self.settings[module] = states

    def add_registries(self, packages: Collection[str], words: Collection[str]) -> None:
        """Of the `packages` whose code is not followed: what the user's code has added to them, and
        the entries that it names."""
        for package, module, *path in REGISTRIES:
            holders = [attributes_of(module).get(path[0]) if package in packages else None]
            holders += (parts_of(holders[0]).get(name) for name in path[1:])
            entries = parts_of(holders[-1]) if isinstance(holders[-1], dict) else {}
            states: dict[Any, Any] = {}
            for key, x in entries.items():
                inner = x.values() if isinstance(x, dict) else ()
                is_wanted = key in words or any(map(_is_users, (key, x, *inner)))
                if is_wanted and self._of_users((key, x)):
                    states[key] = _Value(x, True)
            for holder, name in reversed(list(zip(holders, path, strict=True))) if states else ():
                states = {name: _Holder(_kind_of(holder), states)}
            if states:
                self.settings.setdefault(module, {}).update(states)
                self.registries.add(module)

    def _globals(self, module: str, names: list[str]) -> Iterator[tuple[str, Any]]:
        attributes = attributes_of(module)
        if not is_followed(module):  # Only what the user's own code names counts.
            for name in (x for x in names if x[0] != "_" or x == "__version__"):
                if is_plain(value := attributes[name]):
                    yield name, _Value(value)
                elif alias := _alias(module, name, value):
                    yield name, alias
                elif package_of(module) not in SHARED and (fields := self._named_in(value)):
                    yield name, _Holder(_kind_of(value), fields)
            return
        own = _own_of_module(module)
        parts = {name: attributes[name] for name in names if name in attributes}
        for name, state in self._fields(parts, module, own, _DEEPEST, True).items():
            is_set = name in own.settable and name not in self._assigned and self._reach.is_whole
            if type(state) is _Digest and name in self._assigned:  # It is made when needed.
                continue
            state = _without_cached_arrays(module, name, state)
            if type(state) is _Holder and is_set:
                state = state._replace(is_needed=True)
            is_at_home = type(state) is _Name and state.path == name and name not in own.settable
            yield from [] if is_at_home else [(name, state)]

    def _named_in(self, holder: Any) -> dict[str, Any]:
        parts = parts_of(holder) if type(holder) not in (FunctionType, CACHED) else {}
        named = (x for x in parts if x in self._reach.names and x[0] != "_")
        kinds = bool, int, float, str, np.float64
        return {name: _Value(parts[name]) for name in named if type(parts[name]) in kinds}

    def _fields(
        self, parts: dict[Any, Any], module: str, own: _Own, depth: int, is_exact: bool
    ) -> dict[str, Any]:
        """A flag may say that a collection beside it has been filled, so those go together."""
        names = [x for x in parts if type(x) is str and (x[:2] != "__" or x == "__version__")]
        kept = {x for x in names if x in own.kept or (module, x) in self._kept}
        kept = {x for x in kept if not self._is_option(module, x, parts[x])}
        is_exact = is_exact and not any(type(parts[name]) is bool for name in kept)
        states = {}
        for name in (x for x in names if not self._notes.has(module, x, parts[x])):
            value = parts[name]
            if value is None and name in self._assigned:  # It may be made when it is needed.
                continue
            if name in kept and not _is_users(value) and not _is_holder(value):
                continue
            may_be_new = name not in kept and (name[0] != "_" or name in own.settable)
            if state := self._state(name, value, depth - 1, is_exact, may_be_new):
                states[name] = state
        if not all(_arrives(parts[name], states.get(name)) for name in names):
            self.doubtful.add(self._package)
        states |= dict(self._tied_to_lost(states, parts))
        return states | dict(self._notes_among(states, parts, module)) | _orders(states, parts)

    def _tied_to_lost(
        self, states: dict[str, Any], parts: dict[Any, Any]
    ) -> Iterator[tuple[str, _Value]]:
        """A list may give the order of one that stays behind, and a number may say that something
        which stays behind has been loaded."""
        lost = {name for name, x in parts.items() if not _is_whole(x, states.get(name))}
        lengths = {len(parts[name]) for name in lost if type(parts[name]) is list} - {0, 1}
        for name, state in states.items() if lost else ():
            if type(state) is not _Value:
                continue
            kind, functions = type(state.value), self._reach.functions
            if kind in (list, tuple) and len(state.value) in lengths:
                self.doubtful.add(self._package)
            is_number = kind in (int, float) and name in self._assigned
            if is_number and name in guards.written_with(lost, functions):
                self.doubtful.add(self._package)
                is_left = name not in self._reach.users_names and self._reach.is_whole
                if is_left and guards.says_loaded(name, state.value, lost, functions):
                    yield name, state._replace(says_loaded=True)

    def _is_option(self, module: str, name: str, value: Any) -> bool:
        """For what is set to a constant: whether that is an option's default. If the function may
        call its setter or assign to it, the script's value may not matter."""
        if guards.is_set_from_outside(module, name, value):
            return True
        setters = guards.setters_of(module, name, value)
        is_left = name not in self._reach.users_names and self._reach.names.isdisjoint(setters)
        if not (setters and is_left and guards.is_read(name, self._reach.functions)):
            return False
        return not guards.is_assigned(name, value, self._reach.functions)

    def _notes_among(
        self, states: dict[str, Any], parts: dict[Any, Any], module: str
    ) -> Iterator[tuple[str, Any]]:
        """A worker may have opened something else than the script has, so it is tried too."""
        lost = {name for name, x in parts.items() if not _is_whole(x, states.get(name))}
        notes = self._notes.of_opening(module, parts, lost, self._reach.users_names)
        for name, opening in notes.items():
            if type(states.get(name)) is _Value:
                self.doubtful.add(self._package)
            if opening and name in (compared := _compared(name, opening, states)):
                yield name, _Note(opening, compared, self._names)

    def _state(self, key: Any, x: Any, depth: int, is_exact: bool, may_be_new: bool) -> Any:
        """None for what a worker keeps its own of."""
        kind = type(x)
        self._doubt_if_unsent(x)
        self._doubt_if_tied(key, x)
        now = _copied(x)  # Another thread may be changing it.
        if kind is str and is_installed(x):
            return _Packaged(x)
        if is_plain(now) or (kind in (set, frozenset) and is_plain(tuple(now))):
            if not self._stays(key, now):
                return self._plain(key, x, _Value(now, False, is_exact, guards.process_in(now)))
            if kind is not dict:
                return None
        if _is_users(x):
            return self._of_users(x)
        if self._is_value(key, x):
            return _Value(x, process=guards.process_in(x)) if _pickled(x) else None
        if may_be_new and self._is_set_to_a_constant(key, x):
            return self._tested[id(x)]
        state = None
        if depth and id(x) not in self._within and _is_holder(x):
            self._within[id(x)] = x
            state = self._holder(x, depth, is_exact, may_be_new)
            if may_be_new:
                state = state._replace(items=self._contents(key, x, state, depth, is_exact))
            del self._within[id(x)]
        if issubclass(kind, _CODE):
            name = _name_of(x)
            has_state = state and (state.parts or state.kept)
            return state if not name or (has_state and name.path == key) else name
        return state or (_opaque(x) if may_be_new else None)

    def _is_set_to_a_constant(self, key: Any, x: Any) -> bool:
        """But for one that a worker finds by its home."""
        is_option = id(x) in self._tested and key not in self._set and not str(key).isupper()
        return is_option and not _home_of(x)

    def _is_value(self, key: Any, x: Any) -> bool:
        kind = type(x)
        if issubclass(kind, enum.Enum | np.dtype) or package_of(kind.__module__) in _OF_VALUES:
            return True
        return issubclass(kind, _SPANS) and self._may_replace(key, x)

    def _contents(
        self, key: Any, x: Any, state: _Holder, depth: int, is_exact: bool
    ) -> dict[Any, Any] | None:
        """All or none, as one item may say what another, which cannot be sent, has opened."""
        if (items := contents.of(x, key)) is None or not self._may_replace(key, x):
            return None
        states = self._items(items, depth, is_exact)
        are_whole = (type(y) is object or _is_whole(y, states.get(k)) for k, y in items.items())
        attributes = (_is_whole(y, state.parts.get(k)) for k, y in parts_of(x).items())
        is_sent = all(are_whole) and all(attributes) and _Packaged not in map(type, states.values())
        if is_sent and not any(map(self._is_held_elsewhere, items.values())):
            return {k: states.get(k) for k in items}
        self.doubtful.add(self._package)
        return None

    def _may_replace(self, key: Any, x: Any) -> bool:
        """What the package's code assigns to may say what it has opened or worked out."""
        if is_own := key in self._set or id(x) in self._tested:
            self.doubtful.add(self._package)
        return not is_own

    def _is_held_elsewhere(self, x: Any) -> bool:
        """Whether it is a collection that code may change by another name, and a copy would not."""
        return type(x) in _COLLECTIONS and (id(x) in self._homes or self._is_beside(x))

    def _is_beside(self, x: Any) -> bool:
        owners = (y for y in self._within.values() if not issubclass(type(y), dict | list))
        return any(y is x for owner in owners for y in parts_of(owner).values())

    def _doubt_if_unsent(self, x: Any) -> None:
        """A bare object that is met twice may be an option's value, and a weak collection may be
        more than a cache."""
        if id(x) in self._sentinels or (type(x) in _WEAK and len(x)) or contents.are_unseen(x):
            self.doubtful.add(self._package)
        self._sentinels |= {id(x)} if type(x) is object else set()

    def _doubt_if_tied(self, key: Any, x: Any) -> None:
        """A copy is not the constant that it was, and shares nothing with what lies beside it."""
        is_tuple = issubclass(type(x), tuple)
        items = tuple.__getitem__(x, slice(_MOST_ITEMS)) if is_tuple else ()
        is_tied = id(x) in self._tested_spans and key not in self._tested_spans[id(x)]
        for y in (y for y in (x, *items) if type(y) is np.ndarray):
            base = y.base if type(y.base) is np.ndarray else y
            is_tied |= self._arrays.setdefault(id(base), y) is not y
        has_descriptors = not _USING_DESCRIPTORS.isdisjoint(self._reach.names)
        for y in items:
            is_tied |= type(y) in _COLLECTIONS and self._is_beside(y)
            is_tied |= _is_temporary(y) or (has_descriptors and _is_open_file(y))
        self.doubtful |= {self._package} if is_tied else set()

    def _plain(self, key: Any, x: Any, state: _Value) -> _Value:
        """A worker has a mere copy of a constant that lies within it, or that has been changed."""
        items = [*x.copy().values()] if type(x) is dict else x if type(x) in (list, tuple) else ()
        names = {name.path for y in (x, *items) for name in self._homes.get(id(y), ())} - {key}
        if names and any(names & tested_by_identity(y.__code__) for y in self._reach.functions):
            self.doubtful.add(self._package)
        inner = {name.path for y in items for name in self._homes.get(id(y), ())}
        if inner and guards.written_with(inner, self._reach.functions):
            self.doubtful.add(self._package)
        if type(x) not in _COLLECTIONS or not state.is_exact:
            return state
        return state._replace(homes=self._homes.get(id(x), ()), constants=self._constants)

    def _stays(self, key: Any, x: Any) -> bool:
        """Whether some plain data is this process's own, or a credential that no code names."""
        is_named = type(key) is str and (key in self._reach.names or key in self._reach.words)
        is_withheld = is_secret(key, x) and not (is_named and type(x) is not dict)
        return is_withheld or self._describes_process(x) or _is_handle(key, x)

    def _describes_process(self, x: Any) -> bool:
        if type(x) in (tuple, list, set, dict):
            return any(map(self._describes_process, x.items() if type(x) is dict else x))
        if type(x) is not int:
            return type(x) is str and is_installed(x)
        if x == os.getpid():  # A setting may happen to be that number too.
            return not _ASKING_THE_PID.isdisjoint(self._reach.names)
        is_limit = not x & (x - 1) or not x & (x + 1) or not x % 10**6
        return (x in _ADDRESSES or x in _OPEN_IN_HDF5) and not is_limit

    def _of_users(self, x: Any) -> _Value | None:
        if not self._can_send(x):
            return None
        self.users.append(x)
        return _Value(x, True)

    def _holder(self, x: Any, depth: int, is_exact: bool, may_be_new: bool) -> _Holder:
        kind, parts, length = type(x), parts_of(x), None
        if issubclass(kind, dict | list) or (kind is FunctionType and is_dispatcher(x)):
            states = self._items(parts, depth, is_exact)
            length = len(x) if kind is list and is_exact and _are_all_sent(states, x) else None
            self.doubtful |= (
                {self._package} if kind is list and _may_be_reordered(states) else set()
            )
        else:
            owner = x if issubclass(kind, type | FunctionType) else kind
            if owner is x and kind is not FunctionType:
                named = (k for k in parts if k in self._reach.names)
                parts = {
                    k: parts[k] for k in named if not _is_method(parts[k]) or _is_users(parts[k])
                }
            own = (
                _own_of_class(owner) if isinstance(owner, type) else _Own(frozenset(), frozenset())
            )
            states = self._fields(parts, str(owner.__module__), own, depth, is_exact)
        is_copied = may_be_new and not issubclass(kind, _CODE)
        pickled, kept = _pickled(x) if is_copied else b"", (*self._singletons(x, states, depth),)
        return _Holder(_kind_of(x), states, pickled, length, _home_of(x), kept=kept)

    def _singletons(self, holder: Any, states: dict[Any, Any], depth: int) -> Iterator[Any]:
        """But for those of which a worker is given a copy, or that it awaits in any case."""
        for place, x in singletons.kept_by(holder, self._reach):
            is_copied = getattr(states.get(place[0]), "pickled", False)
            is_served = len(place) == 1 and (is_copied or guards.makers_of(holder, place[0]))
            if _is_instance(x) and not is_served:
                state = self._state(None, x, depth - 1, True, False)
                if type(state) is _Holder and (parts := self._without_notes(x, state.parts)):
                    yield place, state._replace(parts=parts)

    def _without_notes(self, x: Any, states: dict[Any, Any]) -> dict[Any, Any]:
        """A path or an index may say that something has been loaded, which a worker is not sent."""
        lost = {k for k, part in parts_of(x).items() if not _is_whole(part, states.get(k))}
        notes = guards.written_with(lost, self._reach.functions)
        self.doubtful |= {self._package} if notes else set()
        return {k: state for k, state in states.items() if k not in notes}

    def _items(self, parts: dict[Any, Any], depth: int, is_exact: bool) -> dict[Any, Any]:
        """The latest, if there are very many, since what has been added comes last."""
        states: dict[Any, Any] = {}
        for key, value in list(parts.items())[-_MOST_ITEMS:]:
            state = None
            if is_plain(key) and not self._describes_process(key):
                state = self._state(key, value, depth - 1, is_exact, True)
            elif _is_users(key) or _is_users(value):  # as in a registry by type
                state = self._of_users((key, value)) and _Value(value, True)
            states |= {key: state} if state else {}
            self.doubtful |= set() if _arrives(value, state) else {self._package}
        return states


def _orders(states: dict[str, Any], parts: dict[Any, Any]) -> dict[str, _Order]:
    """The deques that list just the keys of a dict whose entries are sent."""
    orders = {}
    for name in (k for k, x in parts.items() if type(x) is deque and x and type(k) is str):
        for other in (k for k in states if type(parts[k]) is dict):
            with contextlib.suppress(Exception):  # Its items may not be hashable.
                if len(parts[name]) == len(parts[other]) and {*parts[name]} == {*parts[other]}:
                    orders[name] = _Order(other)
    return orders


def _compared(note: str, opening: guards.Opening, states: dict[str, Any]) -> dict[str, Any]:
    """The states by which a worker checks an opening. If it is no default, they must be all."""
    if type(states.get(note)) is _Packaged:
        reset = {k: x for k in opening.reset if type(x := states.get(k)) is _Value}
        return reset | {note: states[note]} if opening.is_default else {}
    written = {x: states[x] for x in opening.written if x in states}
    values = {k: x for k, x in written.items() if type(x) is _Value and not x.is_users}
    others = (x for k, x in written.items() if k not in values)
    is_whole = all(type(x) is _Holder and not (x.parts or x.pickled) for x in others)
    return values if opening.is_default or is_whole else {}


def _constant_collections(reach: Reach) -> dict[int, tuple[_Name, ...]]:
    """By their `id`s, the globals that their modules' code never assigns to. An option may be one
    of these on the driver and not on a worker, or the other way round."""
    homes: dict[int, tuple[_Name, ...]] = {}
    for module in sorted(filter(is_followed, reach.places)):
        attributes, own = attributes_of(module), _own_of_module(module)
        for name in sorted({*reach.places[module]} - own.kept - own.settable):
            if type(x := attributes.get(name)) in _COLLECTIONS:
                homes[id(x)] = *homes.get(id(x), ()), _Name(module, name)
    return homes


def _tested_constants(reach: Reach) -> dict[int, _Name]:
    """By their `id`s, the globals that `is` would tell from the copies that `contents` makes."""
    tested = {name for x in reach.functions for name in tested_by_identity(x.__code__)}
    found: dict[int, _Name] = {}
    for module in sorted(filter(is_followed, reach.places)):
        for name in sorted(filter(str.isupper, tested & reach.places[module])):
            if contents.of(x := attributes_of(module).get(name), name) and _is_instance(x):
                found.setdefault(id(x), _Name(module, name))
    return found


def _tested_spans(reach: Reach) -> dict[int, set[str]]:
    """By their `id`s, the names of the global slices and the like that code tests for by `is`."""
    tested = {name for x in reach.functions for name in tested_by_identity(x.__code__)}
    found: dict[int, set[str]] = {}
    for module in filter(is_followed, reach.places):
        for name in tested & reach.places[module]:
            if issubclass(type(x := attributes_of(module).get(name)), _SPANS):
                found.setdefault(id(x), set()).add(name)
    return found


def _may_be_reordered(states: dict[Any, Any]) -> bool:
    """Whether a worker would keep its own order of such a list. See `_is_reordered`."""
    pickles = {x.pickled if type(x) is _Holder else b"" for x in states.values()}
    return len(pickles) > 1 and all(pickles)


def _is_temporary(x: Any) -> bool:
    """`tempfile` knows its folder once it has been used."""
    folder = attributes_of("tempfile").get("tempdir")
    return type(x) is str and type(folder) is str and x.startswith(f"{folder}/")


def _is_open_file(x: Any) -> bool:
    return type(x) is int and 2 < x < 2**20 and os.path.isfile(f"/proc/self/fd/{x}")


def _arrives(x: Any, state: Any) -> bool:
    """Whether a worker is sure to get it. A number or an object may be a setting, though it looks
    like a package's own."""
    if type(state) is _Holder:
        return bool(state.pickled) or not _is_instance(x)
    if type(state) is _Digest:  # A worker may have no array there to compare with.
        return False
    return state is not None or not (type(x) in (int, float, str) or _is_instance(x))


def _is_whole(x: Any, state: Any) -> bool:
    """Whether a worker can make all of it from that state."""
    if type(state) is not _Holder:
        return x is None or not (state is None or type(state) is _Digest)
    if state.pickled or type(x) not in (dict, list):
        return bool(state.pickled)
    return all(_is_whole(part, state.parts.get(k)) for k, part in parts_of(x).items())


def _is_instance(x: Any) -> bool:
    return not issubclass(type(x), _CODE) and is_followed(type(x).__module__)


def _without_cached_arrays(module: str, name: str, state: Any) -> Any:
    """A worker makes a cache's large entries for itself."""
    if type(state) is not _Holder or state.kind != "dict" or not guards.is_cache(module, name):
        return state
    return state._replace(parts={k: x for k, x in state.parts.items() if type(x) is not _Digest})


def _has_default(module: str, name: str) -> bool:
    """For a global that is set to a constant: whether that is an option's default, and no flag."""
    return type(attributes_of(module).get(name, False)) is not bool and guards.is_option(
        module, name
    )


def _copied(x: Any, depth: int = 3) -> Any:
    """As deep as `is_plain` looks."""
    kind = type(x)
    if kind not in (tuple, list, set, dict) or not depth or len(x) > _MOST_ITEMS:
        return x
    if kind is dict:
        return {key: _copied(value, depth - 1) for key, value in x.copy().items()}
    if kind is set:
        return x.copy()
    items = kind(_copied(item, depth - 1) for item in tuple(x))
    return x if kind is tuple and all(map(operator.is_, items, x)) else items  # see `constants`


def _alias(module: str, name: str, x: Any) -> _Name | None:
    """For a function or a class that a module has from elsewhere, as by `np.float = float`."""
    is_code = callable(x) and isinstance(getattr(x, "__name__", None), str) and not _is_users(x)
    home = getattr(x, "__module__", None) if is_code else None
    if home and (x.__name__ != name or package_of(home) != package_of(module)):
        return _name_of(x) if module != "builtins" else None
    return None


def _descendants_of(cls: type) -> Iterator[type]:
    subclasses: list[type] = type.__subclasses__(cls)
    for subclass in subclasses:
        yield subclass
        yield from _descendants_of(subclass)


def _opaque(x: Any) -> _Holder | _Digest | None:
    """For what has no parts that could be changed one by one."""
    if is_drawn_from(x) or type(x) is object:
        return None
    pickled = _pickled(x) if type(x) in (tuple, np.ndarray) else b""
    if type(x) is np.ndarray and not pickled and x.nbytes <= _LARGEST_DIGESTED:
        return _Digest(Digester(()).digest(x))
    return _Holder(_kind_of(x), {}, pickled)


def _own_of(functions: Iterable[FunctionType]) -> _Own:
    """What only private functions set to a constant is no setting, even if we did not see them be
    called. Nor is a counter."""
    kept, settable = set[str](), set[str]()
    for x in functions:
        given, fixed, counted = stores_of(x.__code__)
        kept |= fixed | counted
        settable |= given if x.__name__[0] == "_" else given | fixed
    return _Own(frozenset(kept - settable), frozenset(settable))


@functools.cache
def _own_of_module(module: str) -> _Own:
    functions = guards.functions_in(module)
    return _own_of(x for x in functions if _STORE_GLOBAL in x.__code__.co_code[::2])


@functools.lru_cache(maxsize=1024)
def _own_of_class(cls: type) -> _Own:
    attributes = [x for base in cls.__mro__[:-1] for x in vars(base).values()]
    return _own_of(guards.functions_among(attributes))


def _is_method(x: Any) -> bool:
    return hasattr(type(x), "__get__")


def _is_holder(x: Any) -> bool:
    kind = type(x)
    if issubclass(kind, type | FunctionType):
        return is_followed(x.__module__) and not issubclass(kind, enum.EnumType)
    if kind is CACHED:
        code = getattr(x.__wrapped__, "__code__", None)
        is_made = (
            code and not code.co_argcount and x.cache_info()[3] == 1 and not code.co_flags & 12
        )
        is_made = is_made and not code.co_kwonlyargcount and is_followed(x.__module__)  # type: ignore[union-attr]
        # A worker calls it to change its result, which is in vain unless that has parts.
        return bool(is_made) and any(y is not x and _is_holder(y) for y in parts_of(x).values())
    if issubclass(kind, ModuleType) or is_drawn_from(x):
        return False
    return kind is list or issubclass(kind, _HOLDERS) or is_followed(kind.__module__)


def _is_users(x: Any) -> bool:
    """Whether it is the user's code, or an object of such a class, or holds one directly."""
    kind = type(x)
    if kind is tuple:
        return any(map(_is_users, x[:_MOST_ITEMS]))
    if kind in (MethodType, classmethod, staticmethod, functools.partial, property, CACHED):
        inner = (getattr(x, name, None) for name in ("__func__", "__wrapped__", "func", "fget"))
        return any(map(_is_users, inner))
    if kind is FunctionType:
        home = x.__globals__.get("__name__")
        if "__wrapped__" in vars(x) and _is_users(x.__wrapped__):
            return True
    else:
        home = (
            x.__name__ if kind is ModuleType else (x if issubclass(kind, type) else kind).__module__
        )
    return home == "__main__" or is_users(home)


def _are_all_sent(states: dict[Any, Any], items: list[Any]) -> bool:
    return len(states) == len(items) and _Packaged not in map(type, states.values())


def _is_handle(name: Any, x: Any) -> bool:
    return type(x) is int and type(name) is str and bool(_HANDLE.search(name))


def _kind_of(x: Any) -> str:
    return type(x).__qualname__


def _name_of(x: Any) -> _Name | None:
    if issubclass(type(x), ModuleType):
        return _Name(parts_of(x).get("__name__", ""), "")
    name = _Name(str(getattr(x, "__module__", "")), getattr(x, "__qualname__", x.__name__))
    return name if _find(name) is x else None


def _home_of(x: Any) -> _Name | None:
    """The first name that an object has in its class's module. It tells whether a place has had its
    object changed, or has been given another, such as another of the package's constants."""
    module = type(x).__module__
    attributes = attributes_of(module) if is_followed(module) else {}
    return next((_Name(module, k) for k, y in list(attributes.items()) if y is x), None)


def _find(name: _Name) -> Any:
    found = sys.modules.get(name.module, MISSING)
    for part in filter(None, name.path.split(".")):
        found = getattr(found, "__dict__", {}).get(part, MISSING)
    return found


class _Small(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _LARGEST_PICKLED:
            raise OverflowError
        return super().write(data)


class _InstalledPickler(pickle.Pickler):
    """Loading what it gives imports nothing of the user's, and repeats no random numbers."""

    def reducer_override(self, obj: Any) -> Any:
        if _is_users(obj) or is_drawn_from(obj):
            raise pickle.PicklingError
        if _is_bare_tuple(obj):  # A pickle would pass its items to `__new__` as one argument.
            return tuple.__new__, (type(obj), tuple.__getitem__(obj, slice(None)))
        return NotImplemented

    def persistent_id(self, obj: Any) -> None:
        if type(obj) is dict and is_secret(None, obj):
            raise pickle.PicklingError


def _is_bare_tuple(x: Any) -> bool:
    """Whether it is of a subclass that has its own `__new__`, but no say in how it is pickled."""
    kind = type(x)
    if not issubclass(kind, tuple) or type(kind.__new__) is not FunctionType or parts_of(x):
        return False
    hooks = "__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__", "__getstate__"
    return all(getattr(kind, name, None) is getattr(tuple, name, None) for name in hooks)


def _pickled(x: Any) -> bytes:
    try:
        _InstalledPickler(file := _Small(), 5).dump(x)
    except Exception:
        return b""
    return file.getvalue()


def is_plain(x: Any, depth: int = 3) -> bool:
    """Whether it is a number or a string, or a small collection of them."""
    kind = type(x)
    if kind in SCALARS or issubclass(kind, np.generic):
        return True
    if kind is np.ndarray:
        return bool(x.size <= _MOST_ITEMS and not x.dtype.hasobject)
    if kind not in (tuple, list, dict) or not depth or len(x) > _MOST_ITEMS:
        return False
    return all(is_plain(item, depth - 1) for item in (x.copy().items() if kind is dict else x))


def changes_for(settings: Settings) -> list[Change]:
    """A worker's side: what would give it the driver's state."""
    changes: list[Change] = []
    for module, states in settings.items():
        if not (holder := sys.modules.get(module)):
            continue
        attributes, by_name = attributes_of(module), dict[str, list[Change]]()
        for name, state in states.items():
            ours = attributes.get(name, MISSING)
            if name == "__version__":
                _require_version(module, getattr(state, "value", ours), ours)
            elif (
                ours is MISSING or type(state) is not _Value or package_of(module) not in _UNCHANGED
            ):
                by_name[name] = list(_changes(holder, name, ours, state, f"{module}.{name}"))
        changed = [name for name, x in by_name.items() if x] if is_followed(module) else []
        for name in sorted(guards.emptied_with(module, changed) & attributes.keys()):
            if (empty := _emptied(attributes[name], states.get(name))) is not MISSING:
                by_name[name] = [Change(holder, name, empty)]
        changes += (change for x in by_name.values() for change in x)
    return _in_order(changes)


def _in_order(changes: Iterable[Change]) -> list[Change]:
    """A guard may also be a maker, whose own lines `Awaited` must be the first to divert."""

    def place_of(change: Change) -> int:
        if type(change) is Relisting:
            return -1 if change.is_for_undoing else 2
        return type(change) is openings.Unopened

    return sorted(changes, key=place_of)


def _emptied(cache: Any, state: Any) -> Any:
    """What a worker has cached under its own settings is put aside while the driver's hold."""
    if type(cache) is CACHED and state is None:
        return functools.lru_cache(**cache.cache_parameters())(cache.__wrapped__)
    if type(cache) is dict and (state is None or _has_no_entry_to_send(state)):
        return {}
    return None if state is None and not _is_holder(cache) and type(cache) is not set else MISSING


def _has_no_entry_to_send(state: Any) -> bool:
    if type(state) is _Holder:
        return not state.parts
    return type(state) is _Value and type(state.value) is dict and not state.value


def _require_version(module: str, drivers: Any, ours: Any) -> None:
    if not _is_same(drivers, ours):
        refusals.refuse(
            f"{module}.__version__ is {drivers!r:.200} on the driver, but "
            f"{None if ours is MISSING else ours!r:.200} on a worker, which imports {module} for "
            f"itself. Install one version everywhere, and then start a new mesh"
        )


def _changes(holder: Any, key: Any, ours: Any, state: Any, path: str) -> Iterator[Change]:
    if type(state) is _Name:
        if ours is not _find(state) or ours is MISSING:
            with contextlib.suppress(ImportError):
                importlib.import_module(state.module)
            if (found := _find(state)) is not MISSING and found is not ours:
                yield Change(holder, key, found)
    elif type(state) is _Value:
        yield from _of_value(holder, key, ours, state, path)
    elif type(state) is _Note:
        yield from _of_note(holder, key, ours, state, path)
    elif type(state) is _Order:
        if type(ours) is deque and type(entries := parts_of(holder).get(state.entries)) is dict:
            yield from (Relisting(ours, entries, x) for x in (True, False))
    elif type(state) is _Packaged:
        if (other := guards.other_packaged_file(ours, state.path)) is not None:
            yield Change(holder, key, other)
    elif type(state) is _Digest:
        is_due = type(ours) is np.ndarray or (type(holder) is ModuleType and ours is None)
        if is_due and Digester(()).digest(ours) != state.digest:
            refusals.refuse(
                f"an array in {path} has been changed on the driver, and is too large to be sent. "
                f"Change it inside the function, or pass it as an argument"
            )
    else:
        yield from _of_holder(holder, key, ours, state, path)


def _of_note(holder: Any, key: Any, ours: Any, note: _Note, path: str) -> Iterator[Change]:
    def is_same(x: Any, drivers: Any) -> bool:
        if type(note.states[key]) is _Packaged and drivers is note.states[key].path:
            return str(x).rpartition("-packages/")[2] == drivers.rpartition("-packages/")[2]
        return _is_same(x, drivers)

    if openings.is_due(holder, key, note.opening):
        scripts = {k: x.value if type(x) is _Value else x.path for k, x in note.states.items()}
        yield openings.Unopened(holder, key, note.opening, note.names, scripts, is_same)
    else:
        yield from _changes(holder, key, ours, note.states[key], path)


def _of_value(holder: Any, key: Any, ours: Any, state: _Value, path: str) -> Iterator[Change]:
    is_same = functools.partial(_is_same, drivers=state.value)
    if state.says_loaded and type(ours) is type(state.value) and not is_same(ours):
        refusals.refuse(
            f"{key} in {path} says that the script has loaded something, which cannot be sent to "
            f"the workers. Apply the function before the script uses that, or set {key} to "
            f"{ours!r} first"
        )
    if originals := [x for x in map(_find, state.homes) if is_same(x)]:
        yield from [] if any(x is ours for x in originals) else [Change(holder, key, originals[0])]
    elif _is_another_constant(ours, state):  # Changing it where it is would change that too.
        yield Change(holder, key, state.value)
    else:
        is_own = guards.are_made_apart(ours, state.value, path.rpartition(".")[0], state.process)
        if state.is_users or not (is_own or is_same(ours)):
            yield from _replacing(holder, key, ours, state)


def _is_another_constant(ours: Any, state: _Value) -> bool:
    names = (x for x in state.constants if attributes_of(x.module).get(x.path) is ours)
    return type(ours) in _COLLECTIONS and any(x not in state.homes for x in names)


def _of_holder(holder: Any, key: Any, ours: Any, state: _Holder, path: str) -> Iterator[Change]:
    if _is_another(ours, state) and (other := _other(ours, state)) is not MISSING:
        yield Change(holder, key, other)
    elif ours is not MISSING and _kind_of(ours) == state.kind:
        inner = list(_within(holder, key, ours, state, path))
        # A place in a list says little about which object it is, and others may hold that one.
        made = _made(state) if inner and type(holder) is list and not state.home else MISSING
        yield from inner if made is MISSING else [Change(holder, key, made)]
    elif (made := _made(state)) is not MISSING:
        yield Change(holder, key, made)
    elif state.is_needed:
        refusals.refuse(
            f"{path} has been set to a {state.kind} on the driver, which cannot be sent to the "
            f"workers. Set it inside the function"
        )
    elif ours is None and state.parts and not isinstance(holder, dict | list):
        later = functools.partial(_once_made, holder, key, state, path)
        yield Awaited(holder, key, guards.makers_of(holder, key), later)


def _once_made(holder: Any, key: Any, state: _Holder, path: str, ours: Any) -> Iterable[Change]:
    is_alike = _kind_of(ours) == state.kind
    return _in_order(_within(holder, key, ours, state, path)) if is_alike else ()


def _is_another(ours: Any, state: _Holder) -> bool:
    return state.home != (None if ours is MISSING else _home_of(ours))


def _other(ours: Any, state: _Holder) -> Any:
    found = _find(state.home) if state.home else MISSING
    is_ours_too = found is not ours and _kind_of(found) == state.kind and found is not MISSING
    return found if is_ours_too and _home_of(found) == state.home else _made(state)


def _within(holder: Any, key: Any, ours: Any, state: _Holder, path: str) -> Iterator[Change]:
    if type(ours) in (tuple, np.ndarray):
        if (made := _made(state)) is not MISSING and not _is_same(ours, made):
            yield Change(holder, key, made)
        return
    if type(ours) is CACHED and not state.parts:  # Asking for its parts would call it.
        return
    if state.items is not None:
        ours = yield from _of_contents(holder, key, ours, state, path)
    parts = parts_of(ours)
    if type(ours) is list and _is_reordered(ours, state):
        return
    for name, inner in state.parts.items():
        is_list = type(ours) is list
        if is_list and state.length is None and type(inner) is not _Holder:
            # Its places need not be the driver's, so it only gains what the user has added.
            is_added = type(inner) is _Value and inner.is_users
            yield from [Change(ours, len(parts), inner.value)] if is_added else []
            parts |= {len(parts): None} if is_added else {}
        else:
            yield from _changes(ours, name, parts.get(name, MISSING), inner, path)
    if state.kept:
        later = {k: functools.partial(_once_made, ours, k[0], x, path) for k, x in state.kept}
        yield singletons.Singletons(ours, later)
    if state.length is not None:
        yield from (Change(ours, k, MISSING) for k in reversed(range(state.length, len(parts))))


def _of_contents(
    holder: Any, key: Any, ours: Any, state: _Holder, path: str
) -> Generator[Change, None, Any]:
    """Returns the object that is then in that place. It keeps those of our items that are right."""
    states, items = state.items or {}, contents.of(ours, key) or {}
    is_other = items.keys() != states.keys()
    for name, inner in ((k, x) for k, x in states.items() if x):
        for change in list(_changes(items, name, items.get(name, MISSING), inner, path)):
            if change.is_to(items):
                change.make(contextlib.ExitStack())
            elif type(inner) is _Value and inner.is_exact:  # Another tuple may share ours.
                items[name] = inner.value
            else:
                yield change
                continue
            is_other = True
    if not is_other:
        return ours
    try:
        made = contents.rebuilt(type(ours), [items[name] for name in states])
    except (KeyError, TypeError):  # An item is new and has no copy, or its class is written in C.
        if (made := _made(state)) is MISSING:
            return ours
    yield Change(holder, key, made)
    return made


def _is_reordered(ours: list[Any], state: _Holder) -> bool:
    """A list of objects that was made from a set has another order in each process."""
    pickles = [x.pickled if type(x) is _Holder else b"" for x in state.parts.values()]
    is_comparable = len(pickles) == len(ours) and all(pickles)
    return is_comparable and sorted(pickles) == sorted(map(_pickled, ours))


def _replacing(holder: Any, key: Any, ours: Any, state: _Value) -> Iterator[Change]:
    """A collection is changed where it is, as other modules may hold it too."""
    value: Any = state.value
    kind: Any = type(ours)
    if state.is_users or kind not in (dict, list, set) or not isinstance(value, kind):
        yield Change(holder, key, value)
    elif kind is dict:
        # What is not plain has been cached or registered by the worker itself.
        own = {k: x for k, x in ours.items() if not (state.is_exact and is_plain((k, x), 4))}
        made = {k: x for k, x in ours.items() if value.get(k, 0) is None and not is_plain(x)}
        if not _is_same(ours, merged := own | value | made):
            yield Change(ours, CONTENTS, merged)
    elif state.is_exact and (is_plain(tuple(ours)) or any(x is not None for x in value)):
        yield Change(ours, CONTENTS, value)


def _made(state: _Holder) -> Any:
    if state.pickled:
        with contextlib.suppress(Exception):
            return pickle.loads(state.pickled)
    if state.kind != "dict" and state.length is None:
        return MISSING
    made: Any = {} if state.kind == "dict" else []
    for key, inner in state.parts.items():
        for change in _changes(made, key, MISSING, inner, ""):
            change.make(contextlib.ExitStack())
    return made if made else MISSING


def _is_same(ours: Any, drivers: Any) -> bool:
    if isinstance(drivers, set | frozenset):
        return isinstance(ours, set | frozenset) and ours == drivers
    if type(ours) is not type(drivers):
        return False
    if type(ours) in (str, int, bool, bytes, type(None)):
        return bool(ours == drivers)
    digest = Digester(()).digest
    return digest(ours) == digest(drivers)
