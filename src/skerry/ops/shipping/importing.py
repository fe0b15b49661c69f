"""A worker's imports of the user's own modules, which all come through one finder.

Such an import is the last resort, for what could not be sent by value. It runs the module's set-up
once more, so that is kept `harmless`, and the outcome must be what the driver has.
"""

import contextlib
import functools
import pickle
import sys
from collections.abc import Callable, Collection, Iterable
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType
from typing import Any

from skerry.ops.shipping import harmless
from skerry.ops.shipping.fingerprints import Digester, Fingerprints, state_of
from skerry.ops.shipping.owners import is_users_file
from skerry.ops.shipping.refusals import refuse

_latest: dict[str, ModuleType] = {}  # what was last imported, which the next function may use too


class Importer:
    """One snapshot's finder for `sys.meta_path`. It passes over all that is installed."""

    def __init__(
        self,
        users: Collection[str],
        fingerprints: Fingerprints,
        with_options: Collection[str],
        set_options: Callable[[str], None],
    ) -> None:
        self._with_options, self._set_options = with_options, set_options
        self.users, self.fingerprints = {*users, "__main__"}, fingerprints
        self.names = set(users)  # with those that only the function has imported
        self.sources: list[tuple[Any, bytes]] = []  # what must not be drawn from, and its state
        self._imported: dict[str, ModuleType] = {}
        self._unchecked: list[ModuleType] = []

    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        others = (x for x in sys.meta_path if x is not self and hasattr(x, "find_spec"))
        spec = next(filter(None, (x.find_spec(name, path, target) for x in others)), None)
        if not spec and name in self.users:
            refuse(
                f"this function imports your module {name} as it runs, and a worker cannot see its "
                f"file. Name it in an `import` statement, so that it is sent with the function"
            )
        if spec and spec.origin and (name in self.users or is_users_file(name, spec.origin)):
            self.names.add(name)
            spec.loader = _Loader(name, spec.origin, self.run)
        elif spec and spec.origin and name in self._with_options and spec.origin.endswith(".py"):
            spec.loader = _Loader(name, spec.origin, self._run_and_set_options)
        return spec

    def reuse(self) -> None:
        """Take the modules that the last function imported, if all are still the driver's."""
        known = _latest.keys() <= self.fingerprints.keys()
        if known and not any(self._differences(x, fills=False) for x in _latest.values()):
            self._imported = dict(_latest)
            sys.modules.update(_latest)
        else:
            self.sources.clear()

    def run(self, loader: SourceFileLoader, module: ModuleType) -> None:
        name = module.__name__
        if name in self.users and name not in self.fingerprints:
            refuse(
                f"this function reaches your module {name} in a way that could not be foreseen, "
                f"so it was not sent. Import what it needs of it by name, inside the function"
            )
        try:
            run = functools.partial(SourceFileLoader.exec_module, loader, module)
            harmless.run_import(name, run, name in self.users)
            self._unchecked.append(module)
        finally:
            # Until the outermost import ends, one module could still change another's settings.
            if not harmless.is_importing():
                self._check()

    def _run_and_set_options(self, loader: SourceFileLoader, module: ModuleType) -> None:
        module.__loader__ = SourceFileLoader(loader.name, loader.path)  # It outlives this snapshot.
        if module.__spec__:
            module.__spec__.loader = module.__loader__
        SourceFileLoader.exec_module(loader, module)
        self._set_options(module.__name__)

    def remember(self) -> None:
        """For a snapshot with no stand-ins, to which its modules could otherwise refer."""
        _latest.clear()
        _latest.update(self._imported)

    def _check(self) -> None:
        modules, self._unchecked = self._unchecked, []
        for module in modules:
            self._imported[module.__name__] = module
            for name in self._differences(module, fills=True):
                refuse(
                    f"this function uses something that cannot be sent, so each worker imports "
                    f"your modules for itself, and then {module.__name__}.{name} is not what the "
                    f"driver has. Reload an edited module, and change a setting in its file or "
                    f"pass it as an argument"
                )

    def _differences(self, module: ModuleType, fills: bool) -> list[str]:
        """It also notes the module's random generators. `fills` is for a fresh import."""
        digester, attributes, differing = Digester(self.users), vars(module), []
        if module.__name__ not in self.fingerprints:  # The driver has not imported it.
            digester.digest([x for name, x in attributes.items() if not name.startswith("__")])
        fingerprints = self.fingerprints.get(module.__name__, {})
        for name, drivers in fingerprints.items() if fills else ():
            _fill_fields(attributes.get(name), drivers.fields)
        for name, drivers in fingerprints.items():
            ours = attributes.get(name)
            if digester.digest(ours) in (drivers.digest, drivers.unfilled):
                continue
            if name not in attributes and f"{module.__name__}.{name}" in self.users:
                continue  # It is a submodule that has not been needed.
            if not (fills and (_is_empty(ours) or drivers.replaces) and drivers.cache is not None):
                differing.append(name)
            elif drivers.cache:
                attributes[name] = pickle.loads(drivers.cache)
                digester.digest(attributes[name])
        self.sources += ((x, state_of(x)) for x in digester.sources)
        return differing


def _is_empty(x: Any) -> bool:
    return x is None or (isinstance(x, (dict, list, set)) and not x)


def _fill_fields(owner: Any, fields: Iterable[tuple[str, bytes]]) -> None:
    """If that fails, the owner is found to differ."""
    for name, pickled in fields:
        with contextlib.suppress(Exception):
            is_wanted = pickled and _is_empty(vars(owner).get(name))
            if is_wanted and not _is_empty(value := pickle.loads(pickled)):
                setattr(owner, name, value)


class _Loader(SourceFileLoader):
    def __init__(
        self, name: str, path: str, run: Callable[[SourceFileLoader, ModuleType], None]
    ) -> None:
        super().__init__(name, path)
        self._run = run

    def exec_module(self, module: ModuleType) -> None:
        self._run(self, module)
