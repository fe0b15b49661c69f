"""Pickling what code mentions but does not hold: modules' attributes, subclasses and patches."""

import sys
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from skerry.shipping.environment import patches
from skerry.shipping.environment.option_table import is_simple
from skerry.shipping.pickling import (
    reductions,
)
from skerry.shipping.pickling.definitions import Call
from skerry.shipping.pickling.fingerprints import (
    is_plain,
)
from skerry.shipping.pickling.numba_functions import Attribute
from skerry.shipping.pickling.objects import ObjectPickler
from skerry.shipping.pickling.owners import (
    ANY_ATTRIBUTE,
    attributes_of,
    is_ordinary,
)
from skerry.units import MiB

_MACHINERY = {"__builtins__", "__loader__", "__spec__", "__path__"}
# The classes that take accessors. A function need not name them, as it is handed their instances.
_HOSTS = {
    "xarray": ("DataArray", "Dataset", "DataTree"),
    "pandas": ("DataFrame", "Series", "Index"),
}


class MentionPickler(ObjectPickler):
    def __init__(self, *arguments: Any, is_setup: bool = False, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._is_setup = is_setup
        self._is_in_c = False  # It is a tested package's ufunc, which calls no Python.
        self._patches: dict[tuple[Any, str], Any] = {}
        self._searched: set[str] = set()  # those of them whose every patch has been looked for
        self._subclasses: list[type] = []  # the user's, of installed classes
        self._tried: dict[int, tuple[Any, bool]] = {}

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
            self.dump(Call(reductions.nothing, later))
            done = len(later)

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

    def _trial(self, x: Any) -> "MentionPickler | None":
        """Another pickler that has taken it, if one can."""
        trial = MentionPickler(self._declared, index=self._index)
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


def _is_light(x: Any) -> bool:
    """A formula's column often has the name of a global that is a whole data set."""
    is_small_array = type(x) is np.ndarray and x.nbytes <= MiB
    return is_small_array or type(x) in (ModuleType, FunctionType, np.ufunc) or is_plain(x)
