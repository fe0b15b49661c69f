"""Objects that a package's metaclass or decorator makes once, and hands out ever after.

The script's is the one that its function would get, whatever arguments that passed. So a worker's
is given the same settings as soon as it has been made.
"""

import contextlib
import dis
import functools
from collections.abc import Callable, Iterable, Iterator, Mapping
from types import CodeType, FunctionType
from typing import Any

from skerry.ops.shipping.holders import MISSING, Change, divert, parts_of
from skerry.ops.shipping.reach import Reach

# The name of what keeps one. If that is a dict, also the module and the name of the object's class.
Place = tuple[str, ...]


def kept_by(holder: Any, reach: Reach) -> Iterator[tuple[Place, Any]]:
    """None count if any other code that is reached could empty their place."""
    if not (maker := _maker_of(holder)):
        return
    code = maker.__code__
    names = code.co_freevars if maker is holder else code.co_names
    for place, x in _within(holder, names).items():
        others = (y for y in reach.functions if y is not maker)
        is_shared = place[0] in reach.users_names and maker is not holder
        if _makes_once(code, place[0]) and not is_shared:
            yield from [] if any(_uses(y, maker, place[0]) for y in others) else [(place, x)]


def _maker_of(holder: Any) -> FunctionType | None:
    if issubclass(type(holder), type):  # `isinstance` would ask a proxy for its class.
        metaclass = holder if issubclass(holder, type) else type(holder)
        holder = next(vars(x)["__call__"] for x in metaclass.__mro__ if "__call__" in vars(x))
    return holder if type(holder) is FunctionType else None


def _within(holder: Any, names: Iterable[str]) -> dict[Place, Any]:
    parts, found = parts_of(holder), dict[Place, Any]()
    for name in (x for x in names if parts.get(x) is not None):
        if type(kept := parts[name]) is not dict:
            found[name,] = kept
            continue
        instances = (x for cls, x in kept.copy().items() if type(x) is cls)
        found |= {(name, type(x).__module__, type(x).__qualname__): x for x in instances}
    return found


def _uses(function: FunctionType, maker: FunctionType, name: str) -> bool:
    cells = dict(zip(maker.__code__.co_freevars, maker.__closure__ or (), strict=True))
    if name in cells:
        return any(x is cells[name] for x in function.__closure__ or ())
    return name in function.__code__.co_names


@functools.lru_cache(maxsize=256)
def _makes_once(code: CodeType, name: str) -> bool:
    """Whether all that it asks is if it has the object, and it does nothing to one that it has."""
    loaded, is_guarded, before = set[Any](), False, ""
    for step in dis.get_instructions(code):
        is_attribute = step.opname.endswith(("_ATTR", "_METHOD"))
        is_expected = step.argval in (name, "__call__", "setdefault") or "lock" in step.argrepr
        if step.opname in ("COMPARE_OP", "DELETE_SUBSCR") or (is_attribute and not is_expected):
            return False
        if "_IF_" in step.opname and before != "WITH_EXCEPT_START":
            if name not in loaded:
                return False
            is_guarded = True
        is_guarded |= is_attribute and step.argval == "setdefault"
        if step.opname.startswith("LOAD") and type(step.argval) is str:
            loaded.add(step.argval)
        elif step.opname.startswith(("STORE", "POP", "RETURN")):
            loaded.clear()
        before = before if step.opname == "TO_BOOL" else step.opname
    return is_guarded


class Singletons(Change):
    """The changes to those of one holder, each by a function of the worker's object."""

    def __init__(
        self, holder: Any, changes_to: Mapping[Place, Callable[[Any], Iterable[Change]]]
    ) -> None:
        super().__init__(holder, None, None)
        self._changes_to, self._names = changes_to, {place[0] for place in changes_to}
        self._changes: dict[Place, tuple[Any, list[Change]]] = {}

    def make(self, undo: contextlib.ExitStack) -> None:
        awaited = dict(self._changes_to)

        def change_those_made() -> None:
            made = _within(self._holder, self._names) if awaited else {}
            for place in [x for x in awaited if x in made]:
                changes_to = awaited.pop(place)
                if self._changes.get(place, [MISSING])[0] is not made[place]:
                    self._changes[place] = made[place], list(changes_to(made[place]))
                for change in self._changes[place][1]:
                    change.make(undo)

        def call(maker: FunctionType, /, *arguments: Any, **keywords: Any) -> Any:
            result = maker(*arguments, **keywords)
            change_those_made()
            return result

        change_those_made()
        if awaited and (maker := _maker_of(self._holder)):
            divert(maker, call, undo)
