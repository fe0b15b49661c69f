"""Installed modules' constants that a function holds, which code may know by `is`.

A pickle would give the worker a copy. So the copy goes with the places where the driver has the
original, and a worker takes its own object from one of those, if that is the same in every bit.
A place that holds something else there, as a version or a path may, therefore changes no value.
If a package's code tests for it by `is`, and a worker is left with a copy, the function is refused.
"""

import contextlib
import enum
import hashlib
import importlib
import io
import pickle
from collections.abc import Collection, Iterable, Iterator
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from skerry.ops.shipping.fingerprints import is_drawn_from
from skerry.ops.shipping.holders import CACHED, MISSING, parts_of
from skerry.ops.shipping.owners import attributes_of, is_ordinary, is_users, tested_by_identity
from skerry.ops.shipping.reach import Reach, is_followed, stores_of
from skerry.ops.shipping.refusals import refuse
from skerry.units import MiB

_LARGEST, _MOST_PARTS, _LONGEST_PLACE = MiB, 2000, 5
_SENT_BY_NAME = type, ModuleType, FunctionType, BuiltinFunctionType, np.ufunc, CACHED, enum.Enum
_UNCHANGING = str, bytes, int, float, complex, tuple

Place = tuple[Any, ...]  # a module, one of its globals, and perhaps the keys of a part of that


class Constant(NamedTuple):
    """On the driver. It is unpickled as a `Loaded`. With no places, it only stays one object."""

    value: Any
    places: tuple[Place, ...] = ()
    digest: bytes = b""  # empty if it cannot be compared
    tested: tuple[Place, ...] = ()  # those of its places whose names code tests by `is`
    has_members: bool = False  # objects or collections within it, which have their own identity

    def __reduce__(self) -> Any:
        return _loaded, (self.value, self.places, self.digest, self.tested)


class Loaded(NamedTuple):
    value: Any
    doubted: tuple[Place, ...] = ()  # where code tests for it, if it is a copy

    def require_original(self) -> None:
        """The script may have put it there, and then the driver's settings have too."""
        if self.doubted and not any(x is self.value for x in _found_at(self.doubted)):
            name = ".".join(map(str, self.doubted[0]))
            refuse(
                f"this function holds {name}, which code tests for by `is`, and a worker can be "
                f"given only a copy of it. Refer to it by that full name, inside the function"
            )


class Index:
    """Where some installed modules have their objects."""

    def __init__(self, modules: Iterable[str], reach: Reach, tested: set[str]) -> None:
        """It also looks inside the globals that are in `reach`, of packages whose code is followed.
        `tested` has the names that the user's own code tests by `is`."""
        self._reach = reach
        self._tested = tested.union(*(tested_by_identity(x.__code__) for x in reach.functions))
        self._capitals = set(filter(str.isupper, self._tested))
        stores = (stores_of(x.__code__) for x in reach.functions)
        self._variables = {name for x in stores for names in x for name in names}
        self._places: dict[int, tuple[Any, list[Place]]] = {}
        self._named: dict[int, set[Any]] = {}  # the names by which such code may know an object
        for module in sorted(x for x in modules if x != "__main__" and not is_users(x)):
            used = reach.places.get(module, ()) if is_followed(module) else ()
            for name, x in list(attributes_of(module).items()):
                self._add(x, (module, name), name in used)
                for key, part in _parts_of(x).items() if name in used else ():
                    self._add(part, (module, name, key), True)
                    if key in reach.names:
                        self._add_within(part, (module, name, key))

    def _add_within(self, holder: Any, place: Place) -> None:
        """Deeper down, only what is named in capitals and tested by `is` counts."""
        is_followed_into = len(place) < _LONGEST_PLACE and not issubclass(type(holder), ModuleType)
        parts = _parts_of(holder) if is_followed_into and self._capitals else {}
        for key in (x for x in parts if type(x) is str and x in self._reach.names):
            if key in self._capitals:
                self._add(parts[key], (*place, key), True)
            elif is_ordinary(key):
                self._add_within(parts[key], (*place, key))

    def _add(self, x: Any, place: Place, is_named: bool) -> None:
        is_labelled = type(place[-1]) is int or is_ordinary(place[-1])
        # A cache, as in `if grid is not _last_grid`, is no constant, and a worker fills its own.
        if is_labelled and _loses_its_identity(x) and self._variables.isdisjoint(place[1:]):
            self._places.setdefault(id(x), (x, []))[1].append(place)
            self._named.setdefault(id(x), set()).update(place[-1:] if is_named else ())

    def among(self, identities: Collection[int]) -> dict[int, Constant]:
        """One that has members is left as a copy if it can be, since the function may hold copies
        of those too, which the worker's own would not contain."""
        met = {k: self._constant(*found) for k, found in self._places.items() if k in identities}
        return {k: x for k, x in met.items() if x.tested or (x.digest and not x.has_members)}

    def _constant(self, x: Any, places: list[Place]) -> Constant:
        names = self._named[id(x)] & self._tested
        tested = () if _is_users(x) else tuple(place for place in places if place[-1] in names)
        describer = _Describer(x)
        return Constant(x, tuple(places), describer.digest, tested, describer.has_members)

    def aliased(self, settings: Any) -> dict[int, Constant]:
        """Those among the `settings` that have two names, as after `set_mode(AUTO)`."""
        twice = (k for k in _identities_in(settings) if len(self._named.get(k, ())) > 1)
        found = self.among({k for k in twice if type(self._places[k][0]) in _UNCHANGING})
        return {k: x._replace(tested=()) for k, x in found.items()}


def _identities_in(collection: Any) -> set[int]:
    seen, due = set[int](), [collection]
    while due:
        if id(x := due.pop()) not in seen:
            seen.add(id(x))
            is_sequence = type(x) is list or issubclass(type(x), tuple)
            due += x.values() if type(x) is dict else x if is_sequence else ()
    return seen


def _loses_its_identity(x: Any) -> bool:
    """Every process has just one `None`, and one of each small integer."""
    if x is None or x is ... or type(x) is bool or issubclass(type(x), _SENT_BY_NAME):
        return False
    return not (type(x) is int and -5 <= x <= 256)


def _parts_of(x: Any) -> dict[Any, Any]:
    kind = type(x)
    if kind is CACHED or (kind in (tuple, list, dict) and len(x) > _MOST_PARTS):
        return {}
    return dict(enumerate(x)) if kind is tuple else parts_of(x)


class _Small(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _LARGEST:
            raise OverflowError
        return super().write(data)


class _Describer(pickle.Pickler):
    def __init__(self, x: Any) -> None:
        """Its `digest` is empty for what cannot be compared."""
        super().__init__(file := _Small(), 5)
        self._whole, self.digest = x, b""
        items = _parts_of(x).values() if type(x) in (tuple, list, dict) else ()
        self.has_members = any(type(item) in (list, dict, set) for item in items)
        self.fast = True  # Otherwise the bytes would depend on which equal parts are one object.
        with contextlib.suppress(Exception):
            self.dump(x)
            self.digest = hashlib.sha256(file.getvalue()).digest()[:16]

    def reducer_override(self, obj: Any) -> Any:
        """The user's code is another object on a worker, and a generator is watched for draws."""
        if _is_users(obj) or is_drawn_from(obj):
            raise pickle.PicklingError
        equality: object = type(obj).__eq__
        if obj is not self._whole and equality is object.__eq__:
            self.has_members |= _loses_its_identity(obj)
        return NotImplemented


def _is_users(x: Any) -> bool:
    home = x.__module__ if issubclass(type(x), type | FunctionType) else type(x).__module__
    return home == "__main__" or is_users(home)


def _loaded(
    copy: Any, places: tuple[Place, ...], digest: bytes, tested: tuple[Place, ...]
) -> Loaded:
    same = (Loaded(x) for x in _found_at(places) if digest and _Describer(x).digest == digest)
    return next(same, Loaded(copy, tested))


def _found_at(places: tuple[Place, ...]) -> Iterator[Any]:
    for module, name, *keys in places:
        with contextlib.suppress(ImportError):
            importlib.import_module(module)
        found = attributes_of(module).get(name, MISSING)
        for key in keys:
            found = _parts_of(found).get(key, MISSING)
        if found is not MISSING:
            yield found
