"""A function's imports while a copy of it is tried in the script.

The copy must get the stand-ins for the user's modules, or it would leave made-up data in the real
ones. The script's other threads must go on getting those, so `sys.modules` stays as it is.
"""

import builtins
import contextlib
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from importlib.util import resolve_name
from types import ModuleType
from typing import Any

from skerry.shipping.importing import wrap
from skerry.shipping.packages import Declared
from skerry.shipping.pickling.fingerprints import Digester
from skerry.shipping.pickling.namespaces import Unsent
from skerry.shipping.pickling.owners import attributes_of, is_ordinary, is_users, package_of


def redirect(stand_ins: Mapping[str, ModuleType], undo: contextlib.ExitStack) -> None:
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
        if not (is_by_call or any(globals is vars(x) for x in stand_ins.values())):
            return module
        name = resolve_name("." * level + name, globals and globals.get("__package__"))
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


@contextlib.contextmanager
def vetting(stand_ins: Mapping[str, ModuleType], declared: Declared) -> Iterator[None]:
    """The user's modules that the copy is the first to import have no stand-ins, and would be sent
    as it leaves them. They are dropped, so that a worker refuses them, if they have changed since
    their import, or have imported what has a stand-in: they may hold parts of the wrong twin.
    """
    thread, loaded = threading.get_ident(), list[str]()
    copied = set(map(package_of, stand_ins))
    digests: dict[tuple[str, ...], bytes] = {}
    is_loading = is_entangled = is_sound = False

    def own(names: list[str]) -> tuple[str, ...]:
        return tuple(x for x in dict.fromkeys(names) if is_users(x) and not declared.covers(x))

    def on_load(run: Callable[..., ModuleType], name: str, *more: Any) -> ModuleType:
        nonlocal is_loading
        if threading.get_ident() != thread or name in sys.modules:
            return on_import(run, name, *more)
        start, was_loading, is_loading = len(loaded), is_loading, True
        loaded.append(name)
        try:
            return run(name, *more)
        finally:
            if not was_loading and (names := own(loaded[start:])):
                digests[names] = _digest(names)
            is_loading = was_loading

    def on_import(run: Callable[..., ModuleType], *arguments: Any, **named: Any) -> ModuleType:
        nonlocal is_entangled
        module = run(*arguments, **named)
        if is_loading and threading.get_ident() == thread:
            is_entangled |= package_of(getattr(module, "__name__", "")) in copied
        return module

    try:
        with contextlib.ExitStack() as undo:
            wrap(sys.modules["importlib._bootstrap"], "_find_and_load", on_load, undo)
            wrap(builtins, "__import__", on_import, undo)
            yield
        is_sound = not is_entangled and all(_digest(x) == old for x, old in digests.items())
    finally:
        for name in () if is_sound else own(loaded):
            parent, _, child = name.rpartition(".")
            if sys.modules.pop(name) is attributes_of(parent).get(child):
                del attributes_of(parent)[child]


def _digest(modules: tuple[str, ...]) -> bytes:
    """A package may gain submodules without changing."""
    values = [x for y in modules for name, x in attributes_of(y).items() if is_ordinary(name)]
    return Digester(modules).digest([x for x in values if not isinstance(x, ModuleType)])


def watch(stand_ins: Mapping[str, ModuleType]) -> Callable[[], bool]:
    """Gives a test of whether what was sent of the real modules has changed since now."""
    sent = [
        (module, name)
        for module, stand_in in stand_ins.items()
        for name, x in vars(stand_in).items()
        if is_ordinary(name) and type(x) is not Unsent
    ]

    def digest() -> bytes:
        return Digester(stand_ins).digest([attributes_of(x).get(name) for x, name in sent])

    before = digest()
    return lambda: digest() != before
