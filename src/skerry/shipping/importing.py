"""A worker's imports while a user's function is in place. Undeclared ones are refused.

`__import__` is told which module asks. It and `importlib` are called even for what is already
loaded. A finder sees whatever is loaded in any other way. A shared library is like an unlisted
package, as the script may have changed its state, so `setup` must have opened it.

What a listed or declared package imports for itself is allowed. Were it kept from an optional
import, it would carry on in another way than in the script.
"""

import builtins
import contextlib
import ctypes
import functools
import importlib
import os
import sys
from collections.abc import Callable, Collection, Mapping
from contextvars import ContextVar
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType
from typing import Any, NamedTuple, NoReturn

from skerry.shipping.checks.files.watcher import unwatched
from skerry.shipping.packages import Declared
from skerry.shipping.pickling.fingerprints import version_of
from skerry.shipping.pickling.owners import is_users_file, package_of
from skerry.shipping.refusals import refuse

_is_importing = ContextVar("is_importing", default=False)


def is_importing() -> bool:
    return _is_importing.get()


class Imports(NamedTuple):
    """What the script had at the call."""

    declared: Declared
    by_value: list[str]  # the user's modules that it has imported, and has not declared
    first: list[str]  # the modules that change others as they are imported, in the script's order
    versions: dict[str, str | None]  # of each package that it has imported
    accelerators: dict[str, bool]  # whether each is installed
    uses_ctypes: bool = False  # in the function's own code
    sources: tuple[str, ...] = ()  # the files that its code came from


class Importer:
    """One snapshot's hooks."""

    def __init__(
        self, imports: Imports, with_options: Collection[str], set_options: Callable[[str], None]
    ) -> None:
        self._imports, self._declared = imports, imports.declared
        self._with_options, self._set_options = with_options, set_options
        self._own = {"__main__", *map(package_of, imports.by_value)}
        self._import: Callable[..., ModuleType] = importlib.__import__
        self._is_installed = False

    def install(self, undo: contextlib.ExitStack) -> None:
        self._import, self._is_installed = builtins.__import__, True
        undo.callback(setattr, self, "_is_installed", False)  # A package may have kept the hook.
        undo.callback(setattr, builtins, "__import__", self._import)
        builtins.__import__ = self._on_import
        sys.meta_path.insert(0, self)
        undo.callback(sys.meta_path.remove, self)
        wrap(sys.modules["importlib._bootstrap"], "_gcd_import", self._on_import_module, undo)
        if self._imports.uses_ctypes:
            wrap(ctypes, "_dlopen", _open_library, undo)

    def load(self, module: str) -> None:
        """Import it if it is there. A function that needs a missing one raises by itself."""
        if package_of(module) in sys.modules or self._spec_of(package_of(module)):
            self._as_a_package(importlib.import_module, module)

    def require(self, module: str) -> None:
        """One that neither the script nor the worker has is left to raise `ImportError`."""
        if (package := package_of(module)) in self._own or self._declared.allows(module):
            return
        if package in sys.modules or package in self._imports.versions or self._spec_of(package):
            self._refuse(module)

    def require_version(self, module: str) -> None:
        scripts = self._imports.versions.get(module)
        if not (scripts and module in sys.modules):
            return
        with unwatched():
            ours = version_of(module)
        if ours != scripts:
            refuse(
                f"{module} has {scripts} in the script, but {ours or 'no version'} on a worker, "
                f"which imports it for itself. Have one version everywhere, reload an edited "
                f"module, and then start a new mesh"
            )

    def _on_import(
        self,
        name: str,
        globals: Mapping[str, Any] | None = None,
        locals: Mapping[str, Any] | None = None,
        fromlist: Any = (),
        level: int = 0,
    ) -> ModuleType:
        asker = package_of((globals or {}).get("__name__", "__main__"))
        is_a_package = not (asker in self._own or asker in sys.stdlib_module_names)
        is_allowed = level or is_importing() or (is_a_package and asker in sys.modules)
        if is_allowed or not self._is_installed:
            return self._as_a_package(self._import, name, globals, locals, fromlist, level)
        self.require(name)
        try:
            module = self._as_a_package(self._import, name, globals, locals, fromlist, level)
        except ModuleNotFoundError as error:
            if error.name in self._imports.versions:  # The function may go on without it.
                self._refuse_mismatch(error.name)
            raise
        self.require_version(package_of(name))
        return module

    def _on_import_module(self, run: Callable[..., ModuleType], *arguments: Any) -> ModuleType:
        """Whether it is allowed must not depend on whether some package has loaded it already."""
        module = run(*arguments)
        name = arguments[1] if any(arguments[2:]) else arguments[0]  # It may be relative.
        is_allowed = is_importing() or package_of(name) in self._own or self._declared.allows(name)
        is_scripts = package_of(name) in self._imports.versions  # Or it has changed nothing there.
        if is_scripts and not (is_allowed or self._is_plug_in(package_of(name))):
            self._refuse(name)
        return module

    def _as_a_package(self, run: Callable[..., ModuleType], *arguments: Any) -> ModuleType:
        token = _is_importing.set(True)
        try:
            return run(*arguments)
        finally:
            _is_importing.reset(token)

    def _spec_of(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        others = (x for x in sys.meta_path if x is not self and hasattr(x, "find_spec"))
        with unwatched():
            return next(filter(None, (x.find_spec(name, path, target) for x in others)), None)

    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        """It is the loader that refuses, since anyone may ask whether a package is installed."""
        spec = self._spec_of(name, path, target)
        if self._imports.accelerators.get(name, bool(spec)) != bool(spec):
            self._refuse_mismatch(name)
        if not spec and name in self._imports.by_value:
            self._refuse(name)
        if not (spec and spec.origin):  # A namespace package has no code.
            return spec
        with unwatched():
            may_load = self._may_load(name, spec.origin)
        if not may_load:
            spec.loader = _Refusing(name, spec.origin, self._refuse)
        elif name in self._with_options and spec.origin.endswith(".py"):
            spec.loader = _Configuring(name, spec.origin, self._set_options)
        return spec

    def _may_load(self, name: str, file: str) -> bool:
        if name in self._imports.by_value or is_users_file(name, file):
            return self._declared.covers(name)
        has_parent = getattr(sys.modules.get(name.rpartition(".")[0]), "__file__", None)
        if has_parent and package_of(name) not in self._own:
            return True
        return is_importing() or self._declared.allows(name) or self._is_plug_in(name)

    def _is_plug_in(self, package: str) -> bool:
        """A package loads its entry points by name, as xarray does every `xarray.backends`."""
        groups = (x.group for x in self._entry_points if package_of(x.module) == package)
        return any(self._declared.allows(x.removesuffix("_extensions")) for x in groups)

    @functools.cached_property
    def _entry_points(self) -> list[Any]:
        from importlib import metadata  # It is slow to import, and is seldom needed.

        return [x for y in metadata.distributions() for x in y.entry_points]

    def _refuse(self, module: str) -> NoReturn:
        if module in self._imports.by_value:
            refuse(
                f"this function reaches your module {module} without naming it, so it was not "
                f"sent. Name it in an `import` statement. Or else: "
                f"{self._declared.advice([package_of(module)])}"
            )
        refuse(f"this function cannot be applied: {self._declared.refusal(module)}")

    def _refuse_mismatch(self, package: str) -> NoReturn:
        refuse(
            f"{package} is not installed both for the script and for this worker, so a function "
            f"could compute in another way there. Install the same packages everywhere"
        )


def wrap(owner: Any, name: str, hook: Callable[..., Any], undo: contextlib.ExitStack) -> None:
    undo.callback(setattr, owner, name, original := getattr(owner, name))
    setattr(owner, name, functools.partial(hook, original))


def _open_library(run: Callable[[Any, int], int], name: Any, mode: int) -> int:
    if is_importing():
        return run(name, mode)
    with contextlib.suppress(OSError):
        return run(name, mode | os.RTLD_NOLOAD)
    refuse(
        f"this function opens the shared library {name}, whose state in the script cannot be "
        f"sent. Open it, and make any settings, in a function that you pass as sk.Mesh(..., setup=)"
    )


class _Refusing(SourceFileLoader):
    """Every way to run a module asks its loader for the code."""

    def __init__(self, name: str, path: str, refuse_import: Callable[[str], NoReturn]) -> None:
        super().__init__(name, path)
        self._refuse = refuse_import

    def get_code(self, fullname: str) -> NoReturn:
        self._refuse(fullname)


class _Configuring(SourceFileLoader):
    """It gives a module the script's settings as soon as that has been imported."""

    def __init__(self, name: str, path: str, set_options: Callable[[str], None]) -> None:
        super().__init__(name, path)
        self._set_options = set_options

    def exec_module(self, module: ModuleType) -> None:
        module.__loader__ = SourceFileLoader(self.name, self.path)  # It outlives the snapshot.
        if module.__spec__:
            module.__spec__.loader = module.__loader__
        super().exec_module(module)
        self._set_options(self.name)
