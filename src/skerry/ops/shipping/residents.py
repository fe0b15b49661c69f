"""Objects that belong to an installed module, and that the user's code has imported from it.

A copy of a package's options or of its sentinel is not the one that the package uses, so these go
by name. Their state follows with the rest of the package's `settings`.
"""

import contextvars
import functools
import importlib
import sys
import threading
from typing import Any

from skerry.ops.shipping.owners import attributes_of, is_users, package_of
from skerry.ops.shipping.reach import is_followed
from skerry.ops.shipping.refusals import refuse

_HOLDERS = dict, list, set, threading.local, contextvars.ContextVar
_CARRIED_AS_OPTIONS = {("zarr", "config"), ("matplotlib", "rcParams")}
_NOT_INSTALLED = "__main__", "__mp_main__", "builtins", "skerry"


def place_of(name: str, x: Any) -> tuple[str, str] | None:
    """A module and a global of it. `name` is the user's for it, which is most often the same."""
    kind, maker = type(x), type(x).__module__
    if issubclass(kind, type) or not isinstance(maker, str) or is_users(maker):
        return None
    for module, key in _CARRIED_AS_OPTIONS:
        if attributes_of(module).get(key, name) is x is not name:
            return module, key
    is_sentinel = kind is object or (kind.__basicsize__ <= _PLAIN_SIZE and _is_empty(x))
    if not (is_sentinel or kind in _HOLDERS or (is_followed(maker) and hasattr(x, "__dict__"))):
        return None
    for module, attributes in _installed(len(sys.modules)):
        if attributes.get(name) is x and (is_sentinel or is_followed(module)):
            return module, name
    for module in (package_of(maker), maker) if maker not in _NOT_INSTALLED else ():
        for key, value in list(attributes_of(module).items()):
            if value is x and (is_sentinel or is_followed(module)):
                return module, key
    return None


_PLAIN_SIZE = type("Plain", (), {}).__basicsize__


def _is_empty(x: Any) -> bool:
    kind = type(x)
    is_plain = kind.__module__ != "builtins" and "__slots__" not in vars(kind)
    return is_plain and kind.__bases__ == (object,) and getattr(x, "__dict__", None) == {}


@functools.lru_cache(maxsize=1)
def _installed(count: int) -> list[tuple[str, dict[str, Any]]]:
    """The outermost modules come first. It is kept until the `count` of all changes."""
    names = (x for x in list(sys.modules) if package_of(x) not in _NOT_INSTALLED)
    ordered = sorted((x for x in names if not is_users(x)), key=lambda x: (x.count("."), x))
    return [(name, attributes_of(name)) for name in ordered]


def found(module: str, name: str, kind: str) -> Any:
    x = getattr(importlib.import_module(module), name, None)
    if type(x).__qualname__ != kind:
        refuse(
            f"this function holds {module}.{name}, which is a {kind} only on the driver. Have it "
            f"import {module}, and refer to that by its full name"
        )
    return x
