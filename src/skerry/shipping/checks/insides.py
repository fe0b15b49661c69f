"""Noticing that a listed module's constants are no longer those of a function's call.

Workers get only documented settings, and the audit meets a module as it is at the read. So neither
would show a change that was undone in between, as by `mock.patch`.
"""

from collections.abc import Collection, Iterable
from typing import Any

from skerry.shipping.pickling.owners import attributes_of, package_of

Place = tuple[str, str]  # a module's name, and a name in it
_CONSTANTS = {bool, int, float, complex, str, bytes}
_OF_THE_PROCESS = "builtins", "os", "skerry", "sys", "tempfile", "time"


def constants_of(modules: Iterable[str], sent: Collection[Place]) -> dict[Place, Any]:
    """Return those that are not `sent`. A private one that is no float is often a counter."""
    return {
        (module, name): x
        for module in modules
        if package_of(module) not in _OF_THE_PROCESS
        for name, x in attributes_of(module).copy().items()
        if type(x) in _CONSTANTS
        and (type(x) is float or not name.startswith("_"))
        and (module, name) not in sent
    }


def changed(constants: dict[Place, Any]) -> str | None:
    """Return the full name of one that has changed since, if any has."""
    for (module, name), then in constants.items():
        now = attributes_of(module).get(name, then)
        if now is not then and (type(now) not in _CONSTANTS or now != then):
            return f"{module}.{name}"
    return None
