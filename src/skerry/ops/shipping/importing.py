"""A worker's imports of the user's own modules, which all come through one finder.

Such an import is the last resort, for what could not be sent by value. It runs the module's set-up
once more, so that is kept `harmless`, and the outcome must be what the driver has.
"""

import ast
import contextlib
import importlib
import importlib.util
import pickle
import sys
from collections.abc import Callable, Collection, Iterable
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType
from typing import Any

from skerry.ops.shipping import harmless, refusals
from skerry.ops.shipping.fingerprints import Digester, Fingerprints, state_of
from skerry.ops.shipping.owners import is_users_file, package_of
from skerry.ops.shipping.preambles import Preamble
from skerry.ops.shipping.refusals import refuse
from skerry.ops.shipping.surroundings import PACKAGES_WITH_OPTIONS

_SETS_OPTIONS = "one of your modules sets an installed package's options as it is imported"
_latest: dict[str, ModuleType] = {}  # what was last imported, which the next function may use too
_preambles_run: dict[str, tuple[Preamble, ModuleType]] = {}  # the latest of each module


class Importer:
    """One snapshot's finder for `sys.meta_path`. It passes over all that is installed."""

    def __init__(
        self, users: Collection[str], fingerprints: Fingerprints, set_options: Callable[[str], None]
    ) -> None:
        self._set_options = set_options
        self.users, self.fingerprints = {*users, "__main__"}, fingerprints
        self.names = set(users)  # with those that only the function has imported
        self.sources: list[tuple[Any, bytes]] = []  # what must not be drawn from, and its state
        self._imported: dict[str, ModuleType] = {}
        self._unchecked: list[ModuleType] = []
        self._preambles: dict[str, Preamble] = {}  # while they are being run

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
        elif spec and spec.origin and name in PACKAGES_WITH_OPTIONS:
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
        if self._preambles:  # The function will not see this copy, so it need not be the driver's.
            with harmless.import_of(name, _SETS_OPTIONS):
                SourceFileLoader.exec_module(loader, module)
            if name in self._preambles:
                _preambles_run[name] = self._preambles[name], module
            return
        if name in self.users and name not in self.fingerprints:
            refuse(
                f"this function reaches your module {name} in a way that could not be foreseen, "
                f"so it was not sent. Import what it needs of it by name, inside the function"
            )
        try:
            with harmless.import_of(name, "this function uses something that cannot be sent"):
                SourceFileLoader.exec_module(loader, module)
            self._unchecked.append(module)
        finally:
            # Until the outermost import ends, one module could still change another's settings.
            if not harmless.is_importing():
                self._check()

    def run_preambles(self, preambles: list[Preamble]) -> None:
        """What they set stays for the life of the worker, as it does for that of the driver."""
        self._preambles = {x.module: x for x in preambles}
        changed = set[str]()  # Where two modules set one option, the later must still prevail.
        try:
            for preamble in preambles:
                done, module = _preambles_run.get(preamble.module, (None, None))
                is_done = done and done.version == preamble.version
                is_done = done and is_done and done.statements >= preamble.statements
                if not is_done or changed & preamble.packages:
                    changed |= preamble.packages
                    module = _run_preamble(preamble)
                    _preambles_run[preamble.module] = preamble, module
                vars(module).update(preamble.data or {})
        finally:
            self._preambles = {}
            for name in self.names:
                sys.modules.pop(name, None)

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


def _run_preamble(preamble: Preamble) -> ModuleType:
    name, tree = preamble.module, ast.parse(preamble.source)
    is_whole = len(preamble.statements) == len(tree.body)
    tree.body = [x for k, x in enumerate(tree.body) if k in preamble.statements]
    try:
        if "." in name and any(_imports_from(package_of(name), x) for x in ast.walk(tree)):
            importlib.import_module(name.rpartition(".")[0])
        if name in sys.modules:  # Another has just imported it.
            return sys.modules[name]
        spec = importlib.util.spec_from_file_location(name, preamble.file)
        assert spec
        sys.modules[name] = module = importlib.util.module_from_spec(spec)
        with harmless.import_of(name, _SETS_OPTIONS):
            exec(compile(tree, preamble.file, "exec"), vars(module))
    except (Exception, SystemExit) as error:
        refuse(
            refusals.take()
            or f"your module {name} sets an installed package's options as it is imported, so each "
            f"worker runs the lines that this needs, which raised {error!r}. Set them inside the "
            f"function, or in a module of their own"
        )
    if not is_whole:  # Whatever imports it needs all of it.
        del sys.modules[name]
    return module


def _imports_from(package: str, node: ast.AST) -> bool:
    if isinstance(node, ast.ImportFrom):
        return bool(node.level) or package_of(node.module) == package
    return isinstance(node, ast.Import) and any(package_of(x.name) == package for x in node.names)


class _Loader(SourceFileLoader):
    def __init__(
        self, name: str, path: str, run: Callable[[SourceFileLoader, ModuleType], None]
    ) -> None:
        super().__init__(name, path)
        self._run = run

    def exec_module(self, module: ModuleType) -> None:
        self._run(self, module)
