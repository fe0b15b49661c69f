"""A function's imports while a copy of it is tried in the script.

The copy must get the stand-ins for the user's modules, or it would leave made-up data in the real
ones. The script's other threads must go on getting those, so `sys.modules` stays as it is.
"""

import builtins
import contextlib
import sys
import threading
from collections.abc import Callable, Mapping
from importlib.util import resolve_name
from types import ModuleType
from typing import Any

from skerry.shipping.importing import wrap
from skerry.shipping.pickling.fingerprints import Digester
from skerry.shipping.pickling.namespaces import Unsent
from skerry.shipping.pickling.owners import attributes_of, is_ordinary, package_of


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
