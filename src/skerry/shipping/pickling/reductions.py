"""How to take apart and rebuild the objects that an ordinary pickle would get wrong."""

import contextlib
import contextvars
import copyreg
import importlib
import logging
import operator
import threading
from types import FunctionType, ModuleType
from typing import Any

import skerry.booting
from skerry.shipping.pickling.numba_functions import Attribute

_OF_OS_ERRORS = "errno", "strerror", "filename"  # They are in no instance's dict.


def refill(names: dict[str, Any], items: list[tuple[str, Any]]) -> None:
    names.clear()
    names.update(items)


def new_module(basics: dict[str, Any]) -> ModuleType:
    vars(module := ModuleType(basics["__name__"])).update(basics)
    return module


def of_descriptor(x: Any) -> tuple[Any, ...]:
    """Before Python 3.12 a `cached_property` has a lock. From 3.14 the usual pickle of a
    `partialmethod` does not load."""
    return type(x), (x.func,), {name: value for name, value in vars(x).items() if name != "lock"}


def annotations_of(x: Any) -> dict[str, Any]:
    """From Python 3.14 they are lazy, and may name what only a type checker imports. Then they go
    as text."""
    try:
        return dict(x.__annotations__)
    except Exception:
        library = importlib.import_module("annotationlib")
        return dict(library.get_annotations(x, format=library.Format.STRING))


def add_lazy_annotations(cls: type, attributes: dict[str, Any]) -> None:
    """cloudpickle leaves them out."""
    if vars(cls).get("__annotate_func__"):
        attributes.pop("__annotations_cache__", None)
        attributes["__annotations__"] = annotations_of(cls)


def with_readable_annotations(function: FunctionType) -> FunctionType:
    """The function itself, or a clone if to read them would raise."""
    with contextlib.suppress(Exception):
        dict(function.__annotations__)
        return function
    clone = FunctionType(function.__code__, function.__globals__, closure=function.__closure__)
    for name in "name", "qualname", "module", "doc", "dict", "defaults", "kwdefaults":
        setattr(clone, f"__{name}__", getattr(function, f"__{name}__"))
    clone.__annotations__ = annotations_of(function)
    return clone


def without_constructing(obj: Any, reduced: Any) -> Any:
    """A pickle hands a built-in type's contents to the subclass's own `__new__` or `__setitem__`,
    which would convert them a second time."""
    kind, helpers = type(obj), vars(copyreg)
    if reduced[0] is not helpers["__newobj__"] or len(reduced) != 5:
        return reduced
    if base := getattr(getattr(kind, "__getnewargs__", None), "__objclass__", None):
        return base.__new__, *reduced[1:]
    if issubclass(kind, dict) and type(kind.__setitem__) is FunctionType:
        return (
            helpers["_reconstructor"],
            (kind, dict, dict(dict.items(obj))),
            reduced[2],
            None,
            None,
        )
    return reduced


def reduced_error(error: BaseException) -> Any:
    """A pickle calls the class with the arguments that its constructor has passed on, which would
    format the message twice. None if it has another way, or does not do without its constructor."""
    kind: Any = type(error)
    base: Any = next(x for x in kind.__mro__ if x.__module__ == "builtins")
    is_plain = (kind.__reduce_ex__, kind.__reduce__) == (base.__reduce_ex__, base.__reduce__)
    if is_plain and type(kind.__init__) is FunctionType and not hasattr(kind, "__slots__"):
        with contextlib.suppress(Exception):
            _, arguments, *state = kind.__reduce__(error)
            fields = operator.attrgetter("args", *_OF_OS_ERRORS * issubclass(kind, OSError))
            if fields(_error(kind, base, arguments)) == fields(error):
                return _error, (kind, base, arguments), *state
    return None


def _error(kind: type, base: Any, arguments: Any) -> Any:
    base.__init__(error := base.__new__(kind, *arguments), *arguments)
    return error


def has_shared_attributes(x: Any, state: Any) -> bool:
    """As after `self.__dict__ = self`, or when all instances have one dict of their class's."""
    own = getattr(x, "__dict__", {})
    shared = [x, *(y for cls in type(x).__mro__ for y in vars(cls).values())]
    return (state is own or (state is None and not own)) and any(own is y for y in shared)


def use_as_attributes(x: Any, attributes: dict[str, Any]) -> None:
    object.__setattr__(x, "__dict__", attributes)


def of_context(x: Any) -> Any:
    if type(x) is threading.local:
        return threading.local, (), dict(vars(x))
    default = []
    with contextlib.suppress(LookupError):
        default = [contextvars.Context().run(x.get)]
    return _context_variable, (
        x.name,
        default,
        [x.get()] if x in contextvars.copy_context() else [],
    )


def _context_variable(name: str, default: list[Any], value: list[Any]) -> Any:
    """Each list may be empty. The value is also the default, for the sake of other threads."""
    made = contextvars.ContextVar[Any](name, **dict(zip(["default"], value or default)))
    for x in value:
        made.set(x)
    return made


def rekey(entries: list[tuple[dict[Any, Any], int, Any]]) -> list[Attribute]:
    """Each table had the driver's `id` of an object as a key."""
    values = [table.pop(key) for table, key, _ in entries]
    for (table, _, x), value in zip(entries, values, strict=True):
        table[id(x)] = value
    return []


def logger(name: str, level: int) -> logging.Logger:
    if skerry.booting.is_worker:  # A copy in the script has the script's own.
        logging.getLogger(name).setLevel(level)
    return logging.getLogger(name)


def same(x: Any) -> Any:
    return x


def nothing(_: Any) -> list[Attribute]:
    return []
