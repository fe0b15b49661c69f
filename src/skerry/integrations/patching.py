"""Putting wrappers in the place of other packages' functions, and taking them out again.

A module of wrappers only declares them. Nothing changes until a `Switch` that lists the module is
turned on. `patches.toml` has each patch, the source that it was tested against, and the change to
that package which would retire it.
"""

import functools
import hashlib
import importlib
import inspect
import itertools
import re
import sys
import threading
import tomllib
import warnings
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from skerry.booting import no_collections

Function = Callable[..., Any]

# Everybody's programs lean on these packages, so none of their own modules is searched and changed.
FOUNDATIONS = ("dask", "pint", "scipy", "sparse", "zarr")


class Patch(NamedTuple):
    wrapper: Function  # called as `wrapper(original, ...)`
    places: tuple[str, ...]  # each is "module:name" or "module:owner.name"; the first names it
    applies: Function  # whether a call with these `args` and `kwargs` is the wrapper's
    in_place: bool = False  # whether the functions themselves change, and their names do not


declared: dict[str, dict[str, Patch]] = defaultdict(dict)  # by their module, and then by name


class Switch:
    """The patches in some modules of `package`. Each waits until the user imports its library.

    If they `suit_any_version` of it, there is no warning for a source that they have not met.
    """

    def __init__(
        self, package: str, libraries: Mapping[str, Sequence[str]], suit_any_version: bool = False
    ) -> None:
        self.package, self.libraries, self._suit_any_version = package, libraries, suit_any_version
        self._finding: set[tuple[int, str]] = set()  # each thread that is, and the library
        self.is_on = self.stays_on = False
        self._patched: set[str] = set()
        self._replaced: list[tuple[Any, str, Any]] = []  # an owner, a name, and what it was
        self._lock = threading.RLock()

    def turn_on(self, for_good: bool = False) -> None:
        """Doing it again finds any library that another import hook has loaded behind our back."""
        with self._lock:
            self.is_on = True
            if self not in sys.meta_path:
                sys.meta_path.insert(0, self)
            for library in filter(sys.modules.get, self.libraries):
                self.patch(library)
            self.stays_on |= for_good

    def turn_off(self) -> None:
        if self.stays_on:
            return
        with self._lock:
            self.is_on = False
            if self in sys.meta_path:
                sys.meta_path.remove(self)
            self._restore(0)
            self._patched.clear()

    def _restore(self, kept: int) -> None:
        """Take out all but the first `kept` replacements."""
        while len(self._replaced) > kept:
            setattr(*self._replaced.pop())

    def rebind_in(self, module: ModuleType) -> None:
        """Patch what `module` has already imported by name."""
        wrappers = {id(old): getattr(owner, name) for owner, name, old in self._replaced}
        for name, x in list(vars(module).items()):
            if inspect.isfunction(x) and id(x) in wrappers:
                self._replace(module, name, wrappers[id(x)])

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        """As an import hook, it patches a library as soon as that has been loaded."""
        if name not in self.libraries or (search := (threading.get_ident(), name)) in self._finding:
            return None  # Another hook may ask all the rest too, and so ask us again.
        finders = (finder for finder in sys.meta_path if hasattr(finder, "find_spec"))
        try:
            self._finding.add(search)
            spec: Any = next(filter(None, (x.find_spec(name, path, target) for x in finders)), None)
        finally:
            self._finding.discard(search)
        if spec and spec.loader:
            spec.loader = _ThenPatch(spec.loader, self)
        return spec

    def patches(self, library: str) -> dict[str, Patch]:
        modules = (importlib.import_module(f"{self.package}.{x}") for x in self.libraries[library])
        return {name: patch for x in modules for name, patch in declared[x.__name__].items()}

    def patch(self, library: str) -> None:
        """All of its patches or none, so that the next call starts again after a Ctrl-C. With only
        some in place, a write that failed could leave values that nobody wrote."""
        if library in self._patched:
            return
        untested, patched, kept = [], set(self._patched), len(self._replaced)
        try:
            self._patched.add(library)  # now, since a wrapper's module may import the library
            for name, patch in self.patches(library).items():
                originals = [self._install(patch, place) for place in patch.places]
                if self._suit_any_version and name not in listed():
                    continue  # It is one of many that share an entry, and sources are slow to read.
                if fingerprint(originals) not in listed().get(name, {}).get("sources", ()):
                    untested.append(name)
        except BaseException:
            self._patched = patched
            self._restore(kept)
            raise
        if untested and not self._suit_any_version:
            warnings.warn(
                f"Skerry has not been tested with this version of {library}, which has changed "
                f"{', '.join(untested)}. Check your results, or install the version that is listed "
                f"in Skerry's page on other packages",
                RuntimeWarning,
                stacklevel=2,
            )

    def _install(self, patch: Patch, place: str) -> Function | None:
        """Returns the function that was there, if one still is."""
        module, _, path = place.partition(":")
        package, (*owners, name) = module.partition(".")[0], path.split(".")
        try:
            owner: Any = importlib.import_module(module)
            original: Function = functools.reduce(getattr, [*owners, name], owner)
        except (ImportError, AttributeError):
            return None  # there is no call to refuse, and raising would stop the user's import
        for step in owners:
            if type(inner := getattr(owner, step)) is ModuleType:
                self._replace(owner, step, _overlay(inner))
            owner = getattr(owner, step)
        fits, found = _fits(patch.wrapper, original), original
        # A script may have imported a public function by name, before anything was patched.
        is_public = not owners and getattr(sys.modules[package], name, None) is found
        is_public &= package not in FOUNDATIONS and isinstance(found, FunctionType)
        if is_redirected := patch.in_place or (is_public and not found.__closure__):
            original = _duplicate(found)

        @functools.wraps(original)
        def wrapped(*args: Any, **kwargs: Any) -> Any:
            if not (self.is_on and patch.applies(args, kwargs)):
                return original(*args, **kwargs)
            if not fits:
                raise RuntimeError(
                    f"{place} is not what Skerry's adapter for {package} expects. Install the "
                    f"version of {package} that is listed in Skerry's page on other packages"
                )
            return patch.wrapper(original, *args, **kwargs)

        wrapped.__module__, wrapped.__qualname__ = module, path  # where `pickle` will look for it
        if is_redirected:
            self._redirect(found, wrapped)
        if patch.in_place:
            return original
        self._replace(owner, name, wrapped)
        if not owners and package not in FOUNDATIONS and original.__module__.startswith(package):
            # The package's own modules have imported the function by name.
            for key, other in list(sys.modules.items()):
                if key.startswith(package) and getattr(other, "__dict__", {}).get(name) is found:
                    self._replace(other, name, wrapped)
        return original

    def _redirect(self, function: Function, wrapped: Function) -> None:
        """Make `function` itself call `wrapped`, however it was reached."""
        defaults = {**(function.__kwdefaults__ or {}), "_skerry_wrapped": wrapped}
        self._replace(function, "__dict__", {**vars(function), "__wrapped__": wrapped})
        self._replace(function, "__kwdefaults__", defaults)
        self._replace(function, "__code__", _redirection(len(function.__closure__ or ())))

    def _replace(self, owner: Any, name: str, new: Any) -> None:
        self._replaced.append((owner, name, getattr(owner, name)))
        setattr(owner, name, new)


@functools.cache
def _redirection(cells: int) -> CodeType:
    """Code can take the place only of code that has as many free variables."""
    unused = "".join(f"_{k}, " for k in range(cells))
    call = f"({unused}_skerry_wrapped(*args, **kwargs),)[-1]"
    outer = eval(
        compile(
            f"lambda {unused}: lambda *args, _skerry_wrapped, **kwargs: {call}", __file__, "eval"
        )
    )
    return outer(*range(cells)).__code__


def _duplicate(function: Function) -> Function:
    code, defaults = function.__code__, function.__defaults__
    clone = FunctionType(code, function.__globals__, None, defaults, function.__closure__)
    clone.__kwdefaults__ = function.__kwdefaults__
    for name in (*functools.WRAPPER_ASSIGNMENTS, "__dict__"):
        setattr(clone, name, getattr(function, name))
    return clone


def _overlay(module: ModuleType) -> ModuleType:
    """A module that one caller gets in place of `module`, and that alone is changed."""
    kind = type("Overlay", (ModuleType,), {"__getattr__": lambda _, name: getattr(module, name)})
    overlay: ModuleType = kind(module.__name__)
    vars(overlay).update(vars(module))
    return overlay


class _ThenPatch:
    """Stands in for a loader until the module runs. The loader itself may serve other modules."""

    def __init__(self, loader: Any, switch: Switch) -> None:
        self._loader, self._switch = loader, switch

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        assert module.__spec__
        module.__loader__ = module.__spec__.loader = self._loader
        with no_collections():
            self._loader.exec_module(module)
            self._switch.patch(module.__spec__.name)


def _fits(wrapper: Function, original: Function) -> bool:
    """Whether the wrapper's named parameters are still the original's first ones."""
    _, *ours = inspect.signature(wrapper).parameters.values()
    leading = [p.name for p in ours if p.kind is p.POSITIONAL_OR_KEYWORD]
    return not leading or list(inspect.signature(original).parameters)[: len(leading)] == leading


@functools.cache
def listed() -> dict[str, dict[str, Any]]:
    return tomllib.loads(Path(__file__).with_name("patches.toml").read_text())


def _is_in_python(function: Any) -> bool:
    """Some of Dask's functions pose as NumPy's compiled ones. None is one that has gone."""
    is_cythons = "cython" in type(inner := inspect.unwrap(function)).__name__
    return function is None or (hasattr(inner, "__code__") and not is_cythons)


def _source_of(function: Any) -> str:
    """Return what `inspect.getsource` would, without its tokenizer, which takes 0.1 s for all."""
    if not isinstance(inner := inspect.unwrap(function), FunctionType) or "<" in inner.__name__:
        return inspect.getsource(function)
    lines, first = inspect.findsource(inner)
    end = max(last or 0 for _, last, _, _ in inner.__code__.co_positions())
    is_deeper = re.compile(re.sub(r"(?s)\S.*", r"\\s|\\s*$", lines[first])).match
    body = lines[first:end] + list(itertools.takewhile(is_deeper, lines[end:]))
    return "".join(body).rstrip() + "\n"


def fingerprint(functions: Sequence[Any]) -> str | None:
    """A hash of the functions' source, without their docstrings. None if any cannot be read."""
    try:
        source = "".join(map(_source_of, filter(_is_in_python, functions)))
    except (OSError, TypeError):
        return None
    return hashlib.sha256(re.sub(r'(?s)""".*?"""', "", source).encode()).hexdigest()[:12]
