"""Sending the user's code to workers, so that they run what the driver has, or refuse.

The user's own modules are those that are not installed. What a function needs of them is sent by
value, as it is at that moment, so no worker's copy of a file can be missing, stale or shadowed.
If that cannot be pickled, workers import those modules, and compare them with the driver's.
Installed packages are always imported, and their versions and the settings that the function names
are compared. The driver's folder, import path and changes to the environment go along too.
"""

import contextlib
import dis
import functools
import hashlib
import importlib
import inspect
import io
import os
import pickle
import pkgutil
import random
import sys
import sysconfig
from collections.abc import Iterable
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple, TypeVar

import cloudpickle
import numpy as np

_INSTALLED = tuple(sysconfig.get_path(name) + os.sep for name in ("stdlib", "purelib", "platlib"))
_SHARED = {"skerry", "numpy", "cloudpickle", *sys.stdlib_module_names}  # alike on every worker
_LOOKING_UP = {"getattr", "hasattr", "vars", "dir", "__dict__"}  # these can reach any attribute
_SETTINGS = (bool, int, float, str)
_CACHED = type(functools.cache(abs))
_NATIVE = 1 << 8  # the flag of an immutable type, which no Python code has defined
_NOWHERE = "/proc"  # it holds nobody's files, and none can be made in it
_BOOT_PATH, _BOOT_VARIABLES = tuple(sys.path), dict(os.environ)


class Surroundings(NamedTuple):
    """What a function may depend on without referring to it."""

    folder: str
    path: tuple[str, ...]
    modules: dict[str, ModuleType]  # for the `import` statements inside it
    variables: dict[str, str]  # of the environment

    def enter(self) -> None:
        """They hold for the whole worker, until it calls another function."""
        if _entered[0] is self:
            return
        for name in _entered[0].modules:
            sys.modules.pop(name, None)
        sys.modules.update(self.modules)
        os.environ.update(self.variables)
        use_path(self.path)
        os.chdir(self.folder if os.access(self.folder, os.X_OK) else _NOWHERE)
        _entered[0] = self


_entered = [Surroundings("", (), {}, {})]


def use_path(drivers: Iterable[str]) -> None:
    """The user's folders come first. A worker may have another Python, so its own come next."""
    folders = [entry for entry in drivers if not _is_installed(entry + os.sep)]
    sys.path[:] = dict.fromkeys([*folders, *_BOOT_PATH, *drivers])


def dumps(function: Any) -> tuple[bytes, list[Any]]:
    """The pickled function, and the random generators that it holds."""
    with contextlib.suppress(Exception):  # it may use a module's lock, or its open file
        return _Pickler(by_value=True).pickled(function)
    return _Pickler(by_value=False).pickled(function)


def loads(blob: bytes) -> tuple[Any, list[Any], Surroundings]:
    unpickler = pickle.Unpickler(io.BytesIO(blob))
    surroundings, fingerprints = unpickler.load()
    surroundings.enter()
    importlib.invalidate_caches()
    for name in fingerprints.keys() & sys.modules.keys() if _differing(fingerprints) else ():
        del sys.modules[name]  # their files may have been edited since this worker read them
    function = unpickler.load()
    while attributes := unpickler.load():
        for module, name, value in attributes:
            setattr(module, name, value)
    more, used, settings, generators = unpickler.load()
    for name in used:
        _import_for_effects(name)
    if differing := _differing(fingerprints):
        raise RuntimeError(
            f"this function uses something that cannot be pickled, so each worker imports your "
            f"modules for itself, and then {differing[0]} is not what the driver has. Reload an "
            f"edited module, and change a setting in its file or pass it as an argument"
        )
    for module, name, drivers in settings:
        if (ours := getattr(importlib.import_module(module), name, None)) != drivers:
            raise RuntimeError(
                f"{module}.{name} is {drivers!r} on the driver, but {ours!r} on a worker, which "
                f"imports {module} for itself. Pass a setting as an argument, or set it inside the "
                f"function; after installing another version, start a new mesh"
            )
    return function, generators, surroundings._replace(**more)


def _is_installed(path: str) -> bool:
    return path.startswith(_INSTALLED) or "/site-packages/" in path or "/dist-packages/" in path


def _is_users(name: Any) -> bool:
    """Whether this names a module of the user's own, written in Python."""
    attributes = getattr(sys.modules.get(name), "__dict__", {})
    folders = (f"{folder}/__init__.py" for folder in attributes.get("__path__", ()))
    file = attributes.get("__file__") or next(folders, "")  # a namespace package has no file
    if not file.endswith(".py") or _is_installed(file) or _package(name) in ("skerry", "numpy"):
        return False
    root = file.rsplit("/", 1 + name.count(".") + file.endswith("/__init__.py"))[0]
    return _package(name) not in _installed_in(root)


@functools.cache
def _installed_in(folder: str) -> frozenset[str]:
    """The packages that were put in a folder of any name, as by `pip install --target`."""
    records = (path.read_text().splitlines() for path in Path(folder).glob("*.dist-info/RECORD"))
    return frozenset(_package(line.partition("/")[0]) for lines in records for line in lines)


def _package(module: Any) -> str:
    return str(module).partition(".")[0]


def _is_public(name: str) -> bool:
    return not name.startswith("__") or name == "__getattr__"


@functools.cache
def _import_for_effects(name: str) -> None:
    """Importing a module may set another package's options, or register an accessor with xarray.
    That cannot be sent, so a worker that can see the file does it too."""
    with contextlib.suppress(Exception, SystemExit):
        importlib.import_module(name)


def _fingerprint(module: str) -> dict[str, bytes]:
    """A digest of each of a module's functions and classes, and of its public plain data."""

    def outline(x: Any) -> Any:
        if isinstance(x, CodeType):
            return x.co_code, x.co_names, outline(x.co_consts)
        if isinstance(x, (list, tuple, dict)):
            return [outline(item) for item in (x.items() if isinstance(x, dict) else x)]
        if isinstance(x, type) and x.__module__ == module:
            return outline(_visible(x))
        x = inspect.unwrap(x) if inspect.getattr_static(x, "__wrapped__", None) else x
        if isinstance(x := x.fget if isinstance(x, property) else x, FunctionType):
            return outline((x.__code__, x.__defaults__)) if x.__module__ == module else None
        if _is_users(type(x).__module__):
            return outline([field for field in _visible(x).values() if type(field) in _SETTINGS])
        return x.tobytes() if isinstance(x, np.ndarray) else x if type(x) in _SETTINGS else None

    return {
        name: hashlib.sha256(repr(outline(x)).encode()).digest()
        for name, x in _visible(sys.modules[module]).items()
    }


def _visible(owner: Any) -> dict[str, Any]:
    """Private data is left out, since it is where caches are kept."""
    attributes = getattr(owner, "__dict__", {})
    return {name: x for name, x in attributes.items() if name[0] != "_" or inspect.isfunction(x)}


def _differing(fingerprints: dict[str, dict[str, bytes]]) -> list[str]:
    """Whatever differs from the driver's, among the modules that this worker has imported."""
    return [
        f"{module}.{name}"
        for module in sorted(fingerprints.keys() & sys.modules.keys())
        for name, digest in _fingerprint(module).items()
        if fingerprints[module].get(name, digest) != digest
    ]


def _stand_in(name: str, names: frozenset[str]) -> ModuleType:
    """A module that will hold only what the function names of it."""

    def missing(attribute: str) -> Any:
        if attribute in names:
            raise RuntimeError(f"{name}.{attribute} was not sent, as the function does not name it")
        raise AttributeError(f"module {name!r} has no attribute {attribute!r}")

    module = ModuleType(name)
    vars(module)["__getattr__"] = missing
    return module


@functools.lru_cache(maxsize=4096)
def _names_in(code: CodeType) -> tuple[frozenset[str], bool]:
    """The names that some code mentions, and whether it imports anything as it runs."""
    inner = [_names_in(x) for x in code.co_consts if isinstance(x, CodeType)]
    parts = frozenset(part for name in code.co_names for part in name.split("."))
    imports = dis.opmap["IMPORT_NAME"] in code.co_code[::2] or any(x for _, x in inner)
    return parts.union(*(names for names, _ in inner)), imports


def _cached(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, by_value: bool) -> None:
        self._file, self._by_value = io.BytesIO(), by_value
        super().__init__(self._file)
        self._generators: list[Any] = []
        self._names = {"__file__", "__path__", "__package__", "__version__"}  # that code mentions
        self._sent: dict[ModuleType, set[str]] = {}  # the user's modules, and their attributes
        self._imported: dict[str, ModuleType] = {}  # those that a function imports as it runs
        self._used: set[str] = set()  # and all that it uses
        self._by_name: set[str] = set()  # the modules that workers import

    def pickled(self, function: Any) -> tuple[bytes, list[Any]]:
        folder = os.readlink("/proc/self/cwd")  # unlike `getcwd`, it works in a deleted folder
        path = tuple(os.path.normpath(os.path.join(folder, entry)) for entry in sys.path)
        checked = () if self._by_value else sys.modules.keys() - {"__main__", "__mp_main__"}
        fingerprints = {name: _fingerprint(name) for name in sorted(filter(_is_users, checked))}
        self.dump((Surroundings(folder, path, {}, {}), fingerprints))
        self.dump(function)
        while self._by_value and (attributes := self._missing_attributes()):  # which may name more
            self.dump(attributes)
        self.dump([])
        reads_variables = self._names & {"environ", "getenv"}
        changed = os.environ.items() - _BOOT_VARIABLES.items() if reads_variables else ()
        more = {"modules": self._imported, "variables": dict(sorted(changed))}
        self.dump((more, sorted(self._used - {"__main__"}), self._settings(), self._generators))
        return self._file.getvalue(), self._generators

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if isinstance(obj, (np.random.BitGenerator, random.Random)):
            self._generators.append(obj)
        elif isinstance(obj, ModuleType):
            return self._module(obj)
        elif kind is FunctionType:
            return self._function(obj)
        elif isinstance(obj, type) and self._sends(obj.__module__) and not obj.__flags__ & _NATIVE:
            self._used.add(obj.__module__)
            return cloudpickle.cloudpickle._dynamic_class_reduce(obj)
        elif kind is _CACHED and self._sends(obj.__module__):
            return _cached, (obj.__wrapped__, obj.cache_parameters())
        elif kind is TypeVar and self._sends(obj.__module__):
            return TypeVar, (obj.__name__,)
        elif kind is functools.cached_property:  # before Python 3.12, it has a lock
            return kind, (obj.func,), {"attrname": obj.attrname}
        elif _package(kind.__module__) == "numba":
            return self._compiled(obj)
        return super().reducer_override(obj)

    def _sends(self, module: str) -> bool:
        return module == "__main__" or (self._by_value and _is_users(module))

    def _module(self, module: ModuleType) -> Any:
        if not self._sends(module.__name__):
            self._by_name.add(module.__name__)
            return super().reducer_override(module)
        self._sent.setdefault(module, set())
        self._used.add(module.__name__)
        return _stand_in, (module.__name__, frozenset(filter(_is_public, vars(module))))

    def _function(self, function: FunctionType) -> Any:
        module, (names, imports) = function.__module__, _names_in(function.__code__)
        reduce = self._dynamic_function_reduce if self._sends(module) else super().reducer_override
        if (reduced := reduce(function)) is NotImplemented:
            self._by_name.add(module)
            self._names |= set() if _package(module) in _SHARED else names - _LOOKING_UP
        elif _is_users(module) or module == "__main__":
            if self._by_value and names & {"globals", "eval"}:
                raise pickle.PicklingError("what it will look up cannot be told")
            self._names |= names
            self._used |= set() if "<" in function.__qualname__ else {module}
        if imports and _package(module) not in _SHARED:
            package = (function.__globals__.get("__package__") or "").split(".")
            for name, imported in list(sys.modules.items()):
                if {*name.split(".")} <= {*names, *package} and _is_users(name):
                    self._imported[name] = imported
        return reduced

    def _compiled(self, function: Any) -> Any:
        """A copy of one of Numba's functions is compiled again, and a copy of a cached generalised
        ufunc crashes. So they are imported, where the user's own need not be sent."""
        module, name = getattr(function, "__module__", ""), getattr(function, "__name__", "")
        if module == "__main__" or getattr(sys.modules.get(module), name, None) is not function:
            return NotImplemented
        if not self._sends(module):
            return pkgutil.resolve_name, (f"{module}:{name}",)
        if getattr(getattr(function, "gufunc_builder", None), "cache", False):
            raise pickle.PicklingError("it must be imported")
        return NotImplemented

    def _missing_attributes(self) -> list[tuple[ModuleType, str, Any]]:
        """Those of the user's modules that some code has named, and that have not yet been sent."""
        missing = []
        for module in [*self._sent, *self._imported.values()]:
            sent, attributes = self._sent.setdefault(module, set()), vars(module)
            everything = filter(_is_public, attributes) if self._names & _LOOKING_UP else ()
            for name in sorted(self._names.union(everything) & attributes.keys() - sent):
                value = attributes[name]
                missing.append((module, name, list(value) if name == "__path__" else value))
                sent.add(name)
        return missing

    def _settings(self) -> list[tuple[str, str, Any]]:
        """The plain values that the code names in modules which workers import for themselves."""
        modules = {*self._by_name, *map(_package, self._by_name)} & sys.modules.keys()
        return [
            (module, name, value)
            for module in sorted(modules)
            if _package(module) not in _SHARED
            for name in sorted(self._names & vars(sys.modules[module]).keys())
            if type(value := vars(sys.modules[module])[name]) in _SETTINGS and value == value
            if name[0] != "_" or name == "__version__"
        ]
