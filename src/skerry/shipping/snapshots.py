"""A function as a worker has it, with the driver's state, which is in place only while it runs."""

import contextlib
import decimal
import functools
import gc
import importlib
import io
import marshal
import pickle
import re
import sys
import threading
import warnings
from collections import ChainMap
from collections.abc import Callable, Iterator, Sequence
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np

import skerry.booting
from skerry.errors import PlanError
from skerry.shipping import refusals, trial_imports
from skerry.shipping.checks.files import leftovers, trials, watcher
from skerry.shipping.checks.files.places import Places
from skerry.shipping.environment import options, transforms
from skerry.shipping.environment.option_table import Options, is_simple
from skerry.shipping.environment.surroundings import Surroundings
from skerry.shipping.importing import Importer, Imports
from skerry.shipping.packages import Declared
from skerry.shipping.pickling.fingerprints import Digester, state_of
from skerry.shipping.pickling.namespaces import StandIn, is_beside_threads
from skerry.shipping.pickling.numba_functions import Attribute
from skerry.shipping.pickling.owners import attributes_of, is_ordinary, is_users, package_of

_MISSING = object()
# Every worker would print these. The script's filters and the function's own still come first.
_FLOAT_WARNINGS = "ignore", re.compile(".* encountered in "), RuntimeWarning, None, 0


class WouldDisturb(BaseException):
    """The snapshot needs a change to the whole process, which its other threads would meet."""


class Opening(NamedTuple):
    """What a worker needs before it can unpickle the function."""

    surroundings: Surroundings
    options: dict[str, Options]  # by module


class Closing(NamedTuple):
    """What follows the function, and the attributes that it needs."""

    hooks: list[Attribute]  # of classes. They come last, or making a subclass would run them again
    patches: list[Attribute]  # what has been added to installed modules and classes
    script: Any  # the stand-in for `__main__`, if there is one
    additions: list[Attribute]  # data of installed modules, for a worker that has none there
    plug_ins: list[str]  # listed modules that the user's have imported
    packages: list[str]  # that the pickle names
    options: dict[str, Options]  # those that hold the user's code
    subclasses: list[type]  # of installed classes, for code that asks those for theirs
    sources: list[Any]  # random generators and iterators
    uses_random: bool  # Python's module of that name
    float_errors: Any  # as `np.geterr` gives them. The user's code may catch the warning or error
    filters: list[Any]  # of warnings. An imported category is given by its module and its name
    backends: Any  # see `transforms`
    imports_own: bool  # The function may import one of the user's modules as it runs.


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, importer: Importer) -> None:
        super().__init__(file)
        self._importer = importer
        self._numbers: dict[int, Any] = {}  # by the `id` of their bits, which the memo keeps alive

    def find_class(self, module: str, name: str) -> Any:
        self._importer.require(module)
        return super().find_class(module, name)

    def stand_ins(self) -> dict[str, ModuleType]:
        made: Any = self.memo.copy()
        return {x.__name__: x for x in made.values() if type(x) is StandIn}

    def persistent_load(self, made: Any) -> Any:
        if type(made) is bytes:
            return self._numbers.setdefault(id(made), marshal.loads(made))
        return sys.intern(made) if type(made) is str else made[0]


class Snapshot:
    def __init__(self, blob: bytes) -> None:
        file = io.BytesIO(blob)
        imports: Imports = pickle.load(file)
        opening: Opening = pickle.load(file)
        self._source_files = imports.sources
        self._surroundings = opening.surroundings
        self._by_value, self._declared = imports.by_value, imports.declared
        self._options: dict[str, Options] = {}
        # It must not refer to this snapshot, or a function's tables would wait for the collector.
        set_options = functools.partial(_set_options, self._options)
        self._importer = importer = Importer(imports, self._options, set_options)
        self._modules: dict[str, ModuleType] = {}
        self._patches: list[Attribute] = []
        self._attributes: list[Attribute] = []  # Nothing else may keep a subclass alive.
        self._float_errors: dict[str, Any] = {}
        self._filters: list[Any] = []
        self._backends: Any = None
        self._imports_own = False
        with self.entered(), watcher.unwatched():
            importlib.invalidate_caches()
            for name in imports.first:
                importer.load(name)
                importer.require_version(name)
        self._options |= opening.options
        with self.entered():
            closing = self._load(_Unpickler(file, importer))
            filters = list(_with_categories(closing.filters, imports))
        for name, more in closing.options.items():
            self._options[name] |= more
        self._backends, self._imports_own = closing.backends, closing.imports_own
        self._patches += closing.patches
        self._patches += (x for x in closing.additions if x[1] not in vars(x[0]))
        errors = closing.float_errors.items()
        self._float_errors = {kind: how for kind, how in errors if how not in ("ignore", "print")}
        self._subclasses = closing.subclasses
        if closing.subclasses:  # Those of functions that have gone would still be listed.
            gc.collect()
        self._filters = [*filters, _FLOAT_WARNINGS]
        if closing.script:
            self._patches.append((sys.modules, "__main__", closing.script))
        with watcher.unwatched():
            imported = list(filter(is_users, imports.first))
        self.sources = [(x, state_of(x)) for x in (*closing.sources, *_sources_in(imported))]
        self.uses_random = closing.uses_random or bool(imported)

    def _load(self, unpickler: _Unpickler) -> Closing:
        self.function = unpickler.load()
        while not isinstance(more := unpickler.load(), Closing):
            self._attributes += more
            for owner, name, value in more:
                setattr(owner, name, value)
        for owner, name, value in more.hooks:
            setattr(owner, name, value)
        for name in more.plug_ins:
            with contextlib.suppress(ImportError):  # If the function needs it, that will raise.
                self._importer.load(name)
        for name in more.packages:
            self._importer.require_version(name)
        return more

    @property
    def is_entered(self) -> bool:
        return _current is self and _thread == threading.get_ident()

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        with _lock:  # What a snapshot puts in place belongs to the whole process.
            outer = _current
            try:
                _switch_to(self)
                with np.errstate(**self._float_errors):  # This also undoes any `np.seterr` inside.
                    yield
            finally:
                refusal = refusals.take()
                _switch_to(outer)
        if refusal:
            raise PlanError(refusal)

    def _enter(self, undo: contextlib.ExitStack) -> None:
        _use_filters(self._filters, undo)
        if is_beside_threads.get():
            if not self._is_in_place():
                raise WouldDisturb
            undo.enter_context(decimal.localcontext(self._surroundings.decimals))
            return
        self._surroundings.enter(undo)
        if own := watcher.running():
            own.use(self._places, self._declared)
        # The worker may have imported some of the user's modules for other ends.
        hidden = {name: sys.modules[name] for name in self._by_value if name in sys.modules}
        undo.callback(self._put_modules_away, hidden)
        for name in hidden:
            del sys.modules[name]
        sys.modules.update(self._modules)
        # The audit may run a copy in the script.
        if skerry.booting.is_worker:
            self._importer.install(undo)
        for name in [x for x in self._options if x in sys.modules]:
            _set_options(self._options, name)
        if self._backends:
            transforms.use(self._backends, undo)
        for owner, name, value in self._patches:
            attributes = owner if owner is sys.modules else vars(owner)
            undo.callback(_put, owner, name, attributes.get(name, _MISSING))
            _put(owner, name, value)

    @functools.cached_property
    def _places(self) -> Places:
        return Places.here(self._source_files, self._declared)

    def _is_in_place(self) -> bool:
        return (
            not (self._imports_own or self._backends)
            and all(owner is sys.modules or _has(owner, *more) for owner, *more in self._patches)
            and self._surroundings.are_in_place()
            and options.are_in_place(self._options)
        )

    def _put_modules_away(self, hidden: dict[str, ModuleType]) -> None:
        names = [name for name in self._by_value if name in sys.modules]
        self._modules |= {name: sys.modules.pop(name) for name in names}
        sys.modules.update(hidden)


_setups_run: set[tuple[int, bytes]] = set()


def run_setups(setups: Sequence[bytes]) -> None:
    """Run those of `add_imports` that this worker has not."""
    for key in enumerate(setups):
        if key not in _setups_run:
            run_setup(key[1])
            _setups_run.add(key)


def run_setup(blob: bytes) -> None:
    with leftovers.noted(), (snapshot := Snapshot(blob)).entered():
        snapshot.function()


class _Copy(Snapshot):
    """One that has just been taken in this process, so that its state is in place."""

    def _load(self, unpickler: _Unpickler) -> Closing:
        closing = super()._load(unpickler)
        self._modules = unpickler.stand_ins()
        return closing

    def _enter(self, undo: contextlib.ExitStack) -> None:
        undo.callback(is_beside_threads.set, is_beside_threads.get())
        is_beside_threads.set(True)


_OVERWRITTEN = "which has now changed another of yours, perhaps only because of made-up data"


class Trial(_Copy):
    """A copy that is called on made-up data, which must reach none of the script's modules."""

    def __init__(
        self, name: str, blob: bytes, capture: Callable[[Declared], bytes], stops: set[str]
    ) -> None:
        """`capture` takes the snapshot again. That is done whenever the copy is the first to import
        a module of the user's, so that it goes on with a stand-in for that one too. `stops` has the
        modules at which earlier trials of this function have stopped."""
        self._name, self._capture, self.blobs, self._is_tried = name, capture, [blob], False
        super().__init__(blob)
        self._stand_ins = ChainMap(self._modules)  # of each of the blobs. The latest comes first.
        self._stops, self._was_stopped, self._functions = stops, False, [self.function]

    def __call__(self, /, *operands: Any, **keywords: Any) -> Any:
        with _lock:
            self._is_tried = True
            self._watch()
            try:
                with self.entered(), trials.of(self._name):
                    result = self.function(*operands, **keywords)
            finally:
                if self._was_stopped:
                    self.blobs.insert(0, self._capture(self._declared))
            if self.has_changed():
                raise RuntimeError(
                    f"one of your modules changed while {self._name} was tried, so it may hold "
                    f"made-up data. Reload it"
                )
        return result

    def _stop_at_new(self, modules: list[str]) -> None:
        """What another thread has loaded since the snapshot has no stand-in until the next."""
        for name in set(modules).difference(self._stops, self._stand_ins):
            if name in sys.modules and is_users(name) and not self._declared.covers(name):
                self._was_stopped = True
                self._stops.add(name)
                raise RuntimeError(f"{self._name} will be tried again, now that {name} is imported")

    def _watch(self) -> None:
        self.has_changed = trial_imports.watch(dict(self._stand_ins) if self._imports_own else {})

    def _enter(self, undo: contextlib.ExitStack) -> None:
        super()._enter(undo)
        if self._is_tried:
            trial_imports.surround_loads(self._loading, undo)
            trial_imports.redirect(self._stand_ins, undo, self._stop_at_new)
            if self._imports_own:
                trial_imports.forward(self._stand_ins, undo)

    @contextlib.contextmanager
    def _loading(self, module: str) -> Iterator[None]:
        """The script keeps what is loaded, so that must meet the real modules."""
        loads, was_changed = trial_imports.Loads([module]), True
        has_overwritten: Callable[[], bool] = bool
        try:
            _switch_to(None)
            was_changed = self.has_changed()
            if not self._declared.allows(module):
                has_overwritten = trial_imports.watch(dict(self._stand_ins), may_grow=True)
            with loads.noting(self._declared), trials.of(None):
                yield
        finally:
            try:
                if loads.new:
                    self._adopt(loads)
                    if has_overwritten():
                        self._refuse(module, _OVERWRITTEN)
                    if not was_changed:  # An import may add to another module's tables.
                        self._watch()
            finally:
                _switch_to(self)
        if module in loads.new and module not in self._stand_ins:
            self._refuse(module, "without naming it in an `import` statement")

    def _adopt(self, loads: trial_imports.Loads) -> None:
        now = map(trial_imports.digest_of, self._stand_ins.maps, self._functions)
        then = (trial_imports.digest_of(x._modules, x.function) for x in map(_Copy, self.blobs))
        try:
            if loads.met and list(now) != list(then):
                self._refuse(loads.new[0], "after it has changed something which that may read")
            copy = _Copy(blob := self._capture(self._declared))
        except BaseException:  # The function may catch it, and ask for them again.
            loads.drop()
            raise
        self.blobs.insert(0, blob)
        self._functions.insert(0, copy.function)
        self._stand_ins.maps.insert(0, copy._modules)
        self._imports_own |= copy._imports_own

    def _refuse(self, module: str, how: str) -> None:
        refusals.refuse(
            f"{self._name} is the first to import your module {module}, {how}. Import it in the "
            f"script too. Or else: {self._declared.advice([package_of(module)])}"
        )


def _sources_in(modules: list[str]) -> list[Any]:
    """The random generators and iterators among these modules' globals."""
    digester = Digester(modules)
    digester.digest([x for y in modules for k, x in attributes_of(y).items() if is_ordinary(k)])
    return digester.sources


def _set_options(all_options: dict[str, Options], module: str) -> None:
    options.put_in_place(module, all_options[module], _undo)


def _with_categories(filters: list[Any], imports: Imports) -> Iterator[Any]:
    """No package is imported just to have its warnings ignored."""
    for action, message, category, *place in filters:
        if isinstance(category, tuple):
            module, name = category
            if (
                action == "error"
                and module not in imports.by_value
                and imports.declared.allows(module)
            ):
                with contextlib.suppress(ImportError):
                    importlib.import_module(module)
            category = attributes_of(module).get(name)
        if isinstance(category, type):
            yield action, message, category, *place


def _use_filters(filters: list[Any], undo: contextlib.ExitStack) -> None:
    """Python forgets which warnings it has shown at each `catch_warnings`, so with one for every
    block, all would be printed again and again. It must forget them only if the filters change."""
    global _latest_filters
    if filters != _latest_filters:
        undo.enter_context(warnings.catch_warnings())
        _latest_filters = filters
    undo.callback(setattr, warnings, "filters", warnings.filters)
    warnings.filters = [*filters, *warnings.filters]


_latest_filters: list[Any] = []
_current: Snapshot | None = None
_thread = 0  # that has entered it
_lock = threading.RLock()
_undo = contextlib.ExitStack()


def _switch_to(snapshot: Snapshot | None) -> None:
    """An error may have broken in at any point, so it begins by undoing whatever is left."""
    global _current, _thread
    _current = None
    with watcher.unwatched():
        _undo.close()
        if snapshot:
            snapshot._enter(_undo)
    _current, _thread = snapshot, threading.get_ident()


def _has(owner: Any, name: str, value: Any) -> bool:
    own = vars(owner).get(name, _MISSING)
    return own is value or (is_simple(own) and is_simple(value) and own == value)


def _put(owner: Any, name: str, value: Any) -> None:
    if owner is sys.modules:
        owner[name] = value
    elif value is not _MISSING:
        setattr(owner, name, value)
    elif name in vars(owner):
        delattr(owner, name)
