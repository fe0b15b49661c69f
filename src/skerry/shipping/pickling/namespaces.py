"""Stand-ins for the user's modules, whose dicts are also the globals of their functions.

A stand-in has every name that the driver's module has, so no way of looking a name up can take it
for missing. Those that were not sent raise as soon as they are used.
"""

import sys
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from importlib.util import spec_from_file_location
from types import ModuleType
from typing import Any, NoReturn

from skerry.shipping.refusals import refuse

_BINARY = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and xor or"
_OTHER = (
    "getattribute setattr call bool len iter next contains getitem setitem delitem enter exit hash "
    "eq ne lt le gt ge neg pos abs invert int float complex index round str repr format fspath "
    "instancecheck subclasscheck"
)
# Set while the audit runs a snapshot in a script that has other threads.
is_beside_threads = ContextVar("is_beside_threads", default=False)


class Unsent:
    def __init__(self, name: str) -> None:
        object.__setattr__(self, "name", name)


def _refuse_use(unsent: Unsent, *_: Any, **__: Any) -> NoReturn:
    refuse(
        f"{object.__getattribute__(unsent, 'name')} was not sent to the workers, as the function "
        f"does not name it or it cannot be pickled. Refer to it by its name, pass it as an "
        f"argument, or declare its module in sk.Mesh(..., imports=[...])"
    )


for _operation in (*_OTHER.split(), *(side + x for x in _BINARY.split() for side in ("", "r"))):
    setattr(Unsent, f"__{_operation}__", _refuse_use)


class StandIn(ModuleType):
    def __getattribute__(self, name: str) -> Any:
        if type(value := super().__getattribute__(name)) is Unsent:
            if _is_picklers_look():
                raise AttributeError(name)
            _refuse_use(value)
        return value


def _is_picklers_look() -> bool:
    """A pickler asks whether something that it holds has a name, and sends it by value if not.
    What it holds is here, so it cannot be what was not sent."""
    frame = sys._getframe(2)
    is_look = frame.f_code.co_name == "_getattribute" and frame.f_globals["__name__"] == "pickle"
    return is_look and bool(frame.f_back and frame.f_back.f_code.co_name != "find_class")


def stand_in(name: str, names: Iterable[str], basics: dict[str, Any]) -> ModuleType:
    if type(module := sys.modules.get(name)) is StandIn:
        return module
    module = StandIn(name)
    vars(module).update({x: Unsent(f"{name}.{x}") for x in names} | basics)
    if name != "__main__":
        if not is_beside_threads.get():
            sys.modules[name] = module
        if file := basics.get("__file__"):  # This is how a package's files of data are found.
            folders = basics.get("__path__")
            module.__spec__ = spec_from_file_location(
                name, file, submodule_search_locations=folders
            )
    return module


class _Ordered:
    """A set that is gone through in the driver's order, which depends on the driver's hash seed."""

    order: tuple[Any, ...] = ()

    def __iter__(self: Any) -> Iterator[Any]:
        kept = dict.fromkeys(x for x in self.order if x in self)
        return iter([*kept, *(x for x in super().__iter__() if x not in kept)])  # type: ignore[misc]

    def __repr__(self: Any) -> str:
        items = "{" + ", ".join(map(repr, self)) + "}" if self else ""
        return f"frozenset({items})" if isinstance(self, frozenset) else items or "set()"


class OrderedSet(_Ordered, set[Any]):
    def pop(self) -> Any:
        self.remove(first := next(iter(self), None))
        return first


class OrderedFrozenSet(_Ordered, frozenset[Any]):
    pass


def ordered_set(items: tuple[Any, ...], is_frozen: bool) -> Any:
    made = (OrderedFrozenSet if is_frozen else OrderedSet)(items)
    made.order = items
    return made
