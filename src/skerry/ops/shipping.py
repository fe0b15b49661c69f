"""Sending the user's code to workers, so that they run what the driver has, or refuse.

The user's own modules are those that are not installed. What a function needs of them is sent by
value, as it is at that moment, so no worker's copy of a file can be missing, stale or shadowed.
Installed packages are imported by each worker, which checks that their versions, and the settings
that the function names, are the driver's. The driver's folder and import path go along too.
"""

import dis
import functools
import hashlib
import importlib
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
from typing import Any, NamedTuple

import cloudpickle
import numpy as np

_INSTALLED = tuple(sysconfig.get_path(name) + os.sep for name in ("stdlib", "purelib", "platlib"))
_SHARED = {"skerry", "numpy", *sys.stdlib_module_names}  # a mesh agrees on these as it starts
_LOOKING_UP = {"getattr", "hasattr", "vars", "dir", "__dict__"}  # these can reach any name
_SETTINGS = (bool, int, float, str)
_CACHED = type(functools.cache(abs))
_NOWHERE = "/proc"  # it holds nobody's files, and none can be made in it
_BOOT_PATH = tuple(sys.path)


class Surroundings(NamedTuple):
    """What relative paths and `import` statements inside a function depend on."""

    folder: str
    path: tuple[str, ...]
    modules: dict[str, ModuleType]

    def enter(self) -> None:
        """They hold for the whole worker, until it calls another function."""
        if _entered[0] is self:
            return
        for name in _entered[0].modules:
            sys.modules.pop(name, None)
        sys.modules.update(self.modules)
        use_path(self.path)
        os.chdir(self.folder if os.access(self.folder, os.X_OK) else _NOWHERE)
        _entered[0] = self


_entered = [Surroundings("", (), {})]


def use_path(drivers: Iterable[str]) -> None:
    """The user's folders come first. A worker may have another Python, so its own come next."""
    folders = [entry for entry in drivers if not _is_installed(entry + os.sep)]
    sys.path[:] = dict.fromkeys([*folders, *_BOOT_PATH, *drivers])


def dumps(function: Any) -> tuple[bytes, list[Any]]:
    """The pickled function, and the random generators that it holds."""
    pickler = _Pickler(file := io.BytesIO())
    folder = os.readlink("/proc/self/cwd")  # unlike `getcwd`, it works in a deleted folder
    path = tuple(os.path.normpath(os.path.join(folder, entry)) for entry in sys.path)
    pickler.dump(Surroundings(folder, path, {}))
    pickler.dump(function)
    while attributes := pickler.missing_attributes():  # which may name yet more
        pickler.dump(attributes)
    pickler.dump([])
    pickler.dump((pickler.imported, pickler.settings(), pickler.generators))
    return file.getvalue(), pickler.generators


def loads(blob: bytes) -> tuple[Any, list[Any], Surroundings]:
    unpickler = pickle.Unpickler(io.BytesIO(blob))
    (surroundings := unpickler.load()).enter()
    importlib.invalidate_caches()
    function = unpickler.load()
    while attributes := unpickler.load():
        for module, name, value in attributes:
            setattr(module, name, value)
    imported, settings, generators = unpickler.load()
    for module, name, drivers in settings:
        if (ours := getattr(importlib.import_module(module), name, None)) != drivers:
            raise RuntimeError(
                f"{module}.{name} is {drivers!r} on the driver, but {ours!r} on a worker, which "
                f"imports {module} for itself. Pass a setting as an argument, or set it inside the "
                f"function; after installing another version, start a new mesh"
            )
    return function, generators, surroundings._replace(modules=imported)


def _is_installed(path: str) -> bool:
    return path.startswith(_INSTALLED) or "/site-packages/" in path or "/dist-packages/" in path


def _is_users(name: Any) -> bool:
    """Whether this names a module of the user's own, written in Python."""
    attributes = getattr(sys.modules.get(name), "__dict__", {})
    folders = (f"{folder}/__init__.py" for folder in attributes.get("__path__", ()))
    file = attributes.get("__file__") or next(folders, "")  # a namespace package has no file
    return file.endswith(".py") and not _is_installed(file) and name.partition(".")[0] != "skerry"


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


def _imported_as(function: Any) -> str | None:
    module, name = getattr(function, "__module__", "__main__"), getattr(function, "__name__", "")
    is_there = module != "__main__" and getattr(sys.modules.get(module), name, None) is function
    return name if is_there else None


def _can_be_pickled(obj: Any) -> bool:
    """NumPy's arrays are too large to try. Ours count, so that their own error is raised."""
    try:
        return _package(type(obj)) in ("numpy", "skerry") or bool(cloudpickle.dumps(obj))
    except Exception:
        return False


def _package(obj: Any) -> str:
    return str(obj.__module__).partition(".")[0]


def _digest(module: ModuleType) -> bytes:
    return hashlib.sha256(Path(str(module.__file__)).read_bytes()).digest()


def _workers_own(module_name: str, name: str, drivers_digest: bytes) -> Any:
    module = importlib.import_module(module_name)
    if vars(module).setdefault("__digest__", _digest(module)) != drivers_digest:
        raise RuntimeError(
            f"{module_name}.{name} cannot be sent, so each worker imports {module_name} for it, "
            f"and a worker's copy is not the driver's. Start a new mesh after editing that file"
        )
    return getattr(module, name)


def _cached(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.generators: list[Any] = []
        self.imported: dict[str, ModuleType] = {}  # the user's modules that a function imports
        self._names = {"__file__", "__path__", "__package__", "__version__"}
        self._sent: dict[ModuleType, set[str]] = {}  # the user's modules, and their attributes
        self._globals: dict[int, tuple[str, str]] = {}  # where objects of those modules are kept
        self._by_name: set[str] = set()  # the modules that workers import

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if isinstance(obj, (np.random.BitGenerator, random.Random)):
            self.generators.append(obj)
        elif isinstance(obj, ModuleType):
            return self._module(obj)
        elif kind is FunctionType:
            return self._function(obj)
        elif isinstance(obj, type) and _is_users(obj.__module__):
            return cloudpickle.cloudpickle._dynamic_class_reduce(obj)
        elif kind is _CACHED and (obj.__module__ == "__main__" or _is_users(obj.__module__)):
            return _cached, (obj.__wrapped__, obj.cache_parameters())
        elif _package(kind) == "numba" and (name := _imported_as(obj)):
            return self._compiled(obj, name)
        elif id(obj) in self._globals and not _can_be_pickled(obj):  # a lock or an open file, say
            return self._made_by_workers(*self._globals[id(obj)])
        return super().reducer_override(obj)

    def _module(self, module: ModuleType) -> Any:
        if not _is_users(module.__name__):
            self._by_name.add(module.__name__)
            return NotImplemented
        self._sent[module] = set()
        return _stand_in, (module.__name__, frozenset(filter(_is_public, vars(module))))

    def _function(self, function: FunctionType) -> Any:
        is_users = _is_users(function.__module__)
        found = (self._dynamic_function_reduce if is_users else super().reducer_override)(function)
        names, imports = _names_in(function.__code__)
        if _package(function) not in _SHARED:
            self._names |= names
        if is_users:
            self._note_globals(function.__module__, names)
        if found is NotImplemented:
            self._by_name.add(function.__module__)
        elif imports:
            package = (function.__globals__.get("__package__") or "").split(".")
            for name, module in list(sys.modules.items()):
                if {*name.split(".")} <= {*names, *package} and _is_users(name):
                    self.imported[name] = module
        return found

    def _compiled(self, function: Any, name: str) -> Any:
        """A copy of one of Numba's functions is compiled again, and a copy of a cached generalised
        ufunc crashes."""
        if not _is_users(function.__module__):
            return pkgutil.resolve_name, (f"{function.__module__}:{name}",)
        if not getattr(builder := getattr(function, "gufunc_builder", None), "cache", False):
            return NotImplemented
        self._names |= _names_in(builder.py_func.__code__)[0]  # type: ignore[union-attr]
        return self._made_by_workers(function.__module__, name)

    def _made_by_workers(self, module: str, name: str) -> Any:
        self._by_name.add(module)
        return _workers_own, (module, name, _digest(sys.modules[module]))

    def _note_globals(self, module: str, names: Iterable[str]) -> None:
        attributes = vars(sys.modules[module]) if module != "__main__" else {}
        self._globals |= {
            id(attributes[name]): (module, name) for name in attributes.keys() & names
        }

    def missing_attributes(self) -> list[tuple[ModuleType, str, Any]]:
        """Those of the user's modules that some code has named, and that have not yet been sent."""
        found = []
        for module in [*self._sent, *self.imported.values()]:
            sent, attributes = self._sent.setdefault(module, set()), vars(module)
            everything = filter(_is_public, attributes) if self._names & _LOOKING_UP else ()
            for name in sorted(self._names.union(everything) & attributes.keys() - sent):
                value = attributes[name]
                found.append((module, name, list(value) if name == "__path__" else value))
                sent.add(name)
            self._note_globals(module.__name__, sent)
        return found

    def settings(self) -> list[tuple[str, str, Any]]:
        """The plain values that the code names in modules which workers import for themselves."""
        modules = {name for own in self._by_name for name in (own, str(own).partition(".")[0])}
        return [
            (module, name, value)
            for module in sorted(modules & sys.modules.keys())
            if module.partition(".")[0] not in _SHARED
            for name in sorted(self._names & vars(sys.modules[module]).keys())
            if type(value := vars(sys.modules[module])[name]) in _SETTINGS and value == value
            if name[0] != "_" or name == "__version__"
        ]


def _is_public(name: str) -> bool:
    return not name.startswith("__") or name == "__getattr__"
