"""Taking a snapshot of a function, on the driver.

What it needs of the script and the user's modules goes by value. Everything else goes by name, and
must belong to a package that is listed or declared.
"""

import contextlib
import functools
import importlib.util
import io
import pickle
import sys
import warnings
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from skerry.shipping.environment import options, patches, pint_units, transforms
from skerry.shipping.environment.option_table import Options, Packed, is_simple
from skerry.shipping.environment.surroundings import Surroundings
from skerry.shipping.importing import Imports
from skerry.shipping.packages import ACCELERATORS, TESTED, Declared, Undeclared
from skerry.shipping.pickling import (
    numba_functions,
    reductions,
    views,
)
from skerry.shipping.pickling.definitions import Call
from skerry.shipping.pickling.fingerprints import (
    version_of,
)
from skerry.shipping.pickling.mentioned import MentionPickler
from skerry.shipping.pickling.objects import home_of_ufunc
from skerry.shipping.pickling.owners import (
    SHARED,
    attributes_of,
    is_users,
    package_of,
    users_modules,
)
from skerry.shipping.snapshots import Closing, Opening

_CTYPES = {"ctypes", "ctypeslib"}
# For each pickle, these make functions that may reduce another package's object, or give None.
# The stack is closed once the pickle has been made.
reducers: list[Callable[[contextlib.ExitStack], Callable[[Any], Any] | None]] = []


def dumps(function: Any, declared: Declared, *, is_setup: bool = False) -> tuple[bytes, list[Any]]:
    """The snapshot, and the random generators and iterators that the function holds. A mesh's
    `setup` finds packages as a fresh import leaves them, so that what it changes there stays."""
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
    return blob, first.sources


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


class _Pickler(MentionPickler):
    """It adds the script's settings, and what a worker may import."""

    def pickled(self, function: Any) -> bytes:
        with contextlib.ExitStack() as stack:
            self._reducers = [reducer for make in reducers if (reducer := make(stack))]
            return self._dump_all(function)

    def _dump_all(self, function: Any) -> bytes:
        self.dump(function)
        plain = function.func if type(function) is functools.partial else function
        is_tested = type(plain) is np.ufunc and package_of(home_of_ufunc(plain)) in TESTED
        self._is_in_c = is_tested and not self._has_users_code
        float_errors: dict[str, Any] = dict(np.geterr())
        if {"call", "log"} & {*float_errors.values()}:
            float_errors["call"] = np.geterrcall()
            self.dump(Call(reductions.nothing, float_errors))
        self._dump_what_is_named()
        early, late = ({}, {}) if self._is_setup else self._options()
        backends = transforms.chosen()
        if backends or late:
            self.dump(Call(reductions.nothing, (backends, late)))
            self._dump_what_is_named()
        if self._tables and "id" in self._names:
            sent = self.memo.copy()
            keyed = [(x, k, sent[k][1]) for x in self._tables.values() for k in x if k in sent]
            self.dump(Call(reductions.rekey, keyed))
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
        opening = Opening(Surroundings.of_driver(self._words), early)
        return pickle.dumps(self._imports(), 5) + pickle.dumps(opening, 5) + self._file.getvalue()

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
        return Imports(declared, self._users, in_order, versions, accelerators, uses_ctypes)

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

    def _filters(self) -> Iterator[Any]:
        """They decide whether a warning is raised, and so whether the user's code catches it."""
        for action, message, categories, *place in warnings.filters:
            for category in categories if isinstance(categories, tuple) else [categories]:
                if category in self._classes:
                    yield action, message, category, *place
                elif not self._sends(category.__module__):
                    yield action, message, (category.__module__, category.__name__), *place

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
