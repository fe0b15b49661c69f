"""Pickling modules, functions and classes: the user's by value, and the rest by name."""

import abc
import collections.abc
import enum
import functools
import io
import numbers
import pickle
import pkgutil
import sys
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle
import numpy as np

from skerry.shipping.environment import patches, transforms
from skerry.shipping.packages import Declared, Undeclared
from skerry.shipping.pickling import (
    namespaces,
    numba_functions,
    reductions,
    views,
)
from skerry.shipping.pickling.fingerprints import (
    closure_of,
    is_plain,
)
from skerry.shipping.pickling.numba_functions import Attribute
from skerry.shipping.pickling.owners import (
    ANY_ATTRIBUTE,
    ANY_GLOBAL,
    SHARED,
    attributes_of,
    is_ordinary,
    is_users,
    mentions_of,
    package_of,
    users_modules,
)

_ABSTRACT = [
    x for y in (numbers, collections.abc) for x in vars(y).values() if type(x) is abc.ABCMeta
]
_BASICS = ("__file__", "__package__", "__version__", "__all__")  # Every stand-in has these.
# These only spare a function a refusal. Whatever else imports a module is met by `importing`.
_IMPORTING = {"import_module", "__import__", "modules", "resolve_name", "locate"}
_FINDING_DATA = "importlib", "pkgutil", "pkg_resources"


class Call:
    """It is unpickled as the result of a call."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> Any:
        return self._reduced


class _Module(NamedTuple):
    stand_in: Call
    sent: set[str]  # its attributes


class DefinitionPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """It notes what their code mentions."""

    def __init__(self, declared: Declared) -> None:
        self._file, self._declared = io.BytesIO(), declared
        super().__init__(self._file)
        self.arrays: dict[int, np.ndarray] = {}  # that the user's code and objects hold
        self._names, self._words = {"__version__", "__getattr__"}, set[str]()  # that code mentions
        self._compared, self._terms = set[str](), set[str]()  # see `Mentions`
        self._modules: dict[ModuleType, _Module] = {}  # the user's that have stand-ins
        self._referred: dict[ModuleType, None] = {}  # those of them that code holds or imports
        self._imports_own = False
        self._looked_up: dict[ModuleType, None] = {}  # and those whose globals it searches
        self._members: dict[ModuleType, set[str]] = {}  # their functions and classes that are sent
        self._by_name: set[str] = set()  # the modules that code holds or imports
        self._classes: dict[type, list[type]] = {}  # sent by value, and their subclasses if sent
        self._hosts: dict[type, None] = {}  # installed classes
        self._has_users_code = False
        self._hooks: list[Attribute] = []
        self._packages_met: set[str] = set()  # of all that goes by name
        self._loose: dict[int, Call] = {}  # see `_loose_module`
        self._taken_apart: set[int] = set()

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

    def _require(self, module: Any) -> None:
        """The pickle is about to name this module."""
        if not self._declared.allows(str(module)):
            raise Undeclared(self._declared.refusal(module))
        self._packages_met.add(package_of(module))

    def _sends(self, module: Any) -> bool:
        return module == "__main__" or (is_users(module) and not self._declared.covers(module))

    def _note_arrays(self, values: Iterable[Any]) -> None:
        self.arrays |= {id(x): x for x in views.arrays_among(values)}

    def _module(self, module: ModuleType) -> Any:
        if type(module) is ModuleType and is_loose(vars(module)):
            attributes = {k: x for k, x in vars(module).items() if k != "__builtins__"}
            return reductions.same, (self._loose_module(vars(module)),), attributes
        if not self._sends(module.__name__):
            self._by_name.add(module.__name__)
            if module.__name__ in sys.modules:  # Any other goes by value.
                self._require(module.__name__)
            return super().reducer_override(module)
        self._referred[module] = None
        return reductions.same, (self._stand_in(module),)

    def _loose_module(self, attributes: dict[str, Any]) -> Call:
        """One that was loaded from a path, and is not in `sys.modules`. Its functions must have its
        dict as their globals."""
        if id(attributes) not in self._loose:
            basics = {x: attributes.get(x) for x in ("__name__", "__file__", "__package__")}
            self._loose[id(attributes)] = made = Call(reductions.new_module, basics)
            self.globals_ref[id(attributes)] = Call(vars, made)
        return self._loose[id(attributes)]

    def _stand_in(self, module: ModuleType) -> Call:
        if module not in self._modules:
            attributes = vars(module)
            basics = {x: attributes[x] for x in _BASICS if is_plain(attributes.get(x, module))}
            basics |= {"__path__": list(module.__path__)} if "__path__" in attributes else {}
            names = [x for x in attributes if is_ordinary(x) and x != "__getattr__"]
            call = Call(namespaces.stand_in, module.__name__, names, basics)
            self._modules[module] = _Module(call, set())
            self.globals_ref[id(attributes)] = Call(vars, call)
        return self._modules[module].stand_in

    def _function(self, function: FunctionType) -> Any:
        module, mentions = function.__module__, mentions_of(function.__code__)
        home = sys.modules.get(function.__globals__.get("__name__", ""))
        if home and vars(home) is function.__globals__ and self._sends(home.__name__):
            self._stand_in(home)
            self._note_member(function)
            self._looked_up |= {home: None} if mentions.names & ANY_GLOBAL else {}
        elif home and is_users(home.__name__) and mentions.names & ANY_GLOBAL:
            self.globals_ref[id(vars(home))] = Call(vars, home)
        elif is_loose(function.__globals__):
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

    def _note_held(self, function: FunctionType) -> None:
        names = mentions_of(function.__code__).globals & function.__globals__.keys()
        held = {name: function.__globals__[name] for name in sorted(names)} | closure_of(function)
        self._note_arrays([*held.values(), function.__defaults__, function.__kwdefaults__])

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
        hooks = ("__init_subclass__", *(("__new__", "__init__") if issubclass(cls, type) else ()))
        self._hooks += ((cls, name, attributes.pop(name)) for name in hooks if name in attributes)
        for base in (x for x in _ABSTRACT if issubclass(cls, x) and x not in cls.__mro__):
            self._hooks.append((Call(base.register, cls), "__module__", cls.__module__))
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


def _finds_package_data(function: FunctionType) -> bool:
    """Whether it may look for a package's files by the package's name, which imports that."""
    mentions = mentions_of(function.__code__)
    held = (function.__globals__.get(name) for name in mentions.globals)
    homes = [str(patches.home_of(x)) for x in held if type(x) in (ModuleType, FunctionType)]
    return any(home.startswith(_FINDING_DATA) for home in (*homes, *mentions.imports))


def is_loose(attributes: dict[str, Any]) -> bool:
    is_module = attributes.get("__spec__") is not None and "__file__" in attributes
    return is_module and attributes.get("__name__") not in sys.modules
