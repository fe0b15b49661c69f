"""A function's imports while a copy of it is tried in the script.

The copy must get the stand-ins for the user's modules, or it would leave made-up data in the real
ones. The script's other threads must go on getting those, so `sys.modules` stays as it is.
"""

import builtins
import contextlib
import sys
import threading
from collections import ChainMap
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from importlib.util import resolve_name
from types import MappingProxyType, ModuleType
from typing import Any

from skerry.shipping.importing import wrap
from skerry.shipping.packages import Declared
from skerry.shipping.pickling import memos
from skerry.shipping.pickling.fingerprints import Digester
from skerry.shipping.pickling.namespaces import Unsent
from skerry.shipping.pickling.owners import attributes_of, is_ordinary, is_users, package_of


def redirect(
    stand_ins: ChainMap[str, ModuleType],
    undo: contextlib.ExitStack,
    hear: Callable[[list[str]], None],
) -> None:
    """The code of any of them gets the latest. `hear` is told what its statements import."""
    thread = threading.get_ident()

    def on_import(
        run: Callable[..., ModuleType],
        name: str,
        globals: Any = None,
        locals: Any = None,
        fromlist: Any = (),
        level: int = 0,
    ) -> ModuleType:
        module = run(name, globals, locals, fromlist, level)
        is_by_call = globals is None and threading.get_ident() == thread
        if not (is_by_call or any(globals is vars(x) for y in stand_ins.maps for x in y.values())):
            return module
        name = resolve_name("." * level + name, globals and globals.get("__package__"))
        hear([name, *(f"{name}.{x}" for x in fromlist or ())])
        return stand_ins.get(name if fromlist else package_of(name), module)

    def on_import_module(
        run: Callable[..., ModuleType], name: str, package: str | None = None, level: int = 0
    ) -> ModuleType:
        module = run(name, package, level)
        if threading.get_ident() != thread:
            return module
        return stand_ins.get(resolve_name("." * level + name, package), module)

    wrap(builtins, "__import__", on_import, undo)
    wrap(sys.modules["importlib._bootstrap"], "_gcd_import", on_import_module, undo)


def forward(stand_ins: Mapping[str, ModuleType], undo: contextlib.ExitStack) -> None:
    """`pickle` looks in `sys.modules`, and must find there the classes that the copy imports."""
    for name, stand_in in stand_ins.items():
        if type(real := sys.modules.get(name)) is ModuleType:
            undo.callback(setattr, real, "__class__", ModuleType)
            real.__class__ = _forwarding(vars(stand_in), threading.get_ident())


def _forwarding(copies: dict[str, Any], thread: int) -> type[ModuleType]:
    """A class for a real module, by which one thread gets its stand-in's attributes."""

    class Forwarding(ModuleType):
        def __getattribute__(self, name: str) -> Any:
            return copies[name] if is_forwarded(name) else super().__getattribute__(name)

        def __setattr__(self, name: str, value: Any) -> None:
            if is_forwarded(name):
                copies[name] = value
            super().__setattr__(name, value)  # It may be a signal's handler that sets it.

    def is_forwarded(name: str) -> bool:
        was_sent = is_ordinary(name) and name in copies and type(copies[name]) is not Unsent
        return was_sent and threading.get_ident() == thread

    return Forwarding


@dataclass
class Loads:
    """What one import has done, together with those that it has led to."""

    new: list[str]
    met: set[str] = field(default_factory=set)

    @contextlib.contextmanager
    def noting(self, declared: Declared) -> Iterator[None]:
        """In the end it has only the modules that go by value, and `met` only the older ones."""
        thread, before = threading.get_ident(), set(sys.modules)

        def on_load(run: Callable[..., ModuleType], name: str, *more: Any) -> ModuleType:
            if threading.get_ident() == thread and name not in before:
                self.new.append(name)
            return on_import(run, name, *more)

        def on_import(run: Callable[..., ModuleType], *arguments: Any, **named: Any) -> ModuleType:
            module = run(*arguments, **named)
            if threading.get_ident() == thread:
                self.met.add(getattr(module, "__name__", ""))
            return module

        def is_sent(name: str) -> bool:
            return name == "__main__" or (is_users(name) and not declared.covers(name))

        try:
            with contextlib.ExitStack() as undo:
                wrap(sys.modules["importlib._bootstrap"], "_find_and_load", on_load, undo)
                wrap(builtins, "__import__", on_import, undo)
                yield
        finally:
            self.new = list(filter(is_sent, dict.fromkeys(self.new)))
            self.met = set(filter(is_sent, self.met & before))

    def drop(self) -> None:
        for name in self.new:
            parent, _, child = name.rpartition(".")
            if sys.modules.pop(name) is attributes_of(parent).get(child):
                del attributes_of(parent)[child]


def surround_loads(
    around: Callable[[str], contextlib.AbstractContextManager[None]], undo: contextlib.ExitStack
) -> None:
    """Have this thread load each new module within `around(name)`."""
    thread = threading.get_ident()

    def on_load(run: Callable[..., ModuleType], name: str, *more: Any) -> ModuleType:
        if threading.get_ident() != thread or name in sys.modules:
            return run(name, *more)
        with around(name):
            return run(name, *more)

    wrap(sys.modules["importlib._bootstrap"], "_find_and_load", on_load, undo)


class _WithCaches(Digester):
    def _code(self, x: Any) -> Any:
        if type(x) is memos.CACHED:
            entries = (own for own in memos.all_entries_of(x) if not _is_constant(own[-1]))
            return self._each(x.__wrapped__, *entries)
        return super()._code(x)


class _ButForAdditions(Digester):
    """Of each collection and cache, it takes only the entries that it first met."""

    def __init__(self, users: Mapping[str, ModuleType]) -> None:
        super().__init__(users)
        self._first: dict[int, tuple[Any, list[Any]]] = {}

    def _outline(self, x: Any) -> Any:
        """Objects make their empty tables only as they are used."""
        return None if type(x) is dict and not self._first_of(x, x) else super()._outline(x)

    def _object(self, x: Any) -> Any:
        if type(x).__module__ in self._users:
            self._outline(getattr(x, "__dict__", None))  # A pickle has none until it is filled.
        return super()._object(x)

    def _parts(self, x: Any) -> Any:
        if (kind := type(x)) is memos.CACHED:
            return self._each(x.__wrapped__, *self._first_of(x, memos.all_entries_of(x)))
        if issubclass(kind, (dict, MappingProxyType)):
            return self._each(*((key, x[key]) for key in self._first_of(x, x) if key in x))
        if kind is set:
            return [key in x for key in self._first_of(x, x)]
        return super()._parts(x[: len(self._first_of(x, x))] if kind is list else x)

    def _first_of(self, x: Any, entries: Iterable[Any]) -> list[Any]:
        return self._first.setdefault(id(x), (x, list(entries)))[1]


def _is_constant(x: Any) -> bool:
    """It cannot have been changed since it was cached, so a new call would give it too."""
    if type(x) is tuple:
        return all(map(_is_constant, x))
    return x is None or type(x) in (bool, int, float, complex, str, bytes)


def digest_of(stand_ins: Mapping[str, ModuleType], function: Any) -> bytes:
    held = (x for name in sorted(stand_ins) for x in vars(stand_ins[name]).items())
    sent = [(name, x) for name, x in held if is_ordinary(name) and type(x) is not Unsent]
    return _WithCaches(stand_ins).digest([sent, function])


def watch(stand_ins: Mapping[str, ModuleType], may_grow: bool = False) -> Callable[[], bool]:
    """Gives a test of whether what was sent of the real modules has changed since now."""
    sent = [
        (module, name)
        for module, stand_in in stand_ins.items()
        for name, x in vars(stand_in).items()
        if is_ordinary(name) and type(x) is not Unsent
    ]
    digester = (_ButForAdditions if may_grow else _WithCaches)(stand_ins)

    def digest() -> bytes:
        return digester.digest([attributes_of(x).get(name) for x, name in sent])

    before = digest()
    return lambda: digest() != before
