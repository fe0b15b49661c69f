"""Which parts of installed packages a function may use, going by the names in their code."""

import ctypes
import dis
import functools
import importlib.util
import sys
from collections.abc import Collection, Iterable
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from skerry.ops.shipping.fingerprints import python_function_of
from skerry.ops.shipping.holders import CACHED, parts_of
from skerry.ops.shipping.options import KNOWN_PACKAGES
from skerry.ops.shipping.owners import SHARED, attributes_of, is_users, mentions_of, package_of

_MOST_FOLLOWED = 600  # functions, the nearest first
_MADE_AT_RUN_TIME = 1 << 9  # the flag of a type on the heap
_DEEPEST = 3  # objects within one another
_MOST_SEARCHED = 100  # items of a collection, for more code
_WRAPPERS = property, classmethod, staticmethod, functools.cached_property, functools.partial
_WRAPPED = "__func__", "__self__", "__wrapped__", "fget", "func"
_CALLED_UNNAMED = {
    *("__init__", "__post_init__", "__new__", "__call__", "__enter__", "__iter__", "__get__"),
    *("__getattr__", "__getitem__", "__missing__", "__contains__", "__array_ufunc__"),
    *(f"__{side}{x}__" for x in ("add", "sub", "mul", "truediv", "pow") for side in ("", "r")),
}


def is_followed(module: Any) -> bool:
    """Whether it is installed, and all that we know of its options is what its code shows."""
    package = package_of(module)
    return not (package in SHARED or package in KNOWN_PACKAGES or _is_own(module))


def _is_own(module: Any) -> bool:
    return package_of(module) in ("skerry", "sys", "__main__") or is_users(module)


def is_native(x: Any) -> bool:
    """Whether it is a compiled module, function or object, and not Python's own or NumPy's."""
    kind = type(x)
    if issubclass(kind, ctypes.CDLL | ctypes._CFuncPtr) or kind.__name__ == "fortran":  # type: ignore[attr-defined]
        return True
    if issubclass(kind, ModuleType):
        return str(parts_of(x).get("__file__")).endswith(".so") and is_followed(_name_of(x))
    if kind is BuiltinFunctionType or kind.__name__ == "cython_function_or_method":
        return bool(x.__module__) and is_followed(x.__module__)
    if (home := kind.__module__) not in sys.modules:  # A type in C may name any module.
        return not kind.__flags__ & _MADE_AT_RUN_TIME
    return str(attributes_of(home).get("__file__")).endswith(".so") and is_followed(home)


class Stores(NamedTuple):
    """The globals, attributes and variables of closures that some code assigns to."""

    given: frozenset[str]  # a value that may come from its caller
    fixed: frozenset[str]  # a constant, as a flag is, or what it works out with no arguments
    counted: frozenset[str]  # as by `+=`


@functools.lru_cache(maxsize=8192)
def stores_of(code: CodeType) -> Stores:
    given, fixed, counted = set[str](), set[str](), set[str]()
    count = code.co_argcount + code.co_kwonlyargcount + bool(code.co_flags & 0x0C)
    takes_arguments = count > (code.co_varnames[:1] in (("self",), ("cls",)))
    steps = list(dis.get_instructions(code))
    for k, step in enumerate(steps):
        if step.opname not in ("STORE_GLOBAL", "STORE_ATTR", "STORE_DEREF"):
            continue
        if step.opname == "STORE_DEREF" and step.argval not in code.co_freevars:
            continue
        source = steps[k - 2 if step.opname == "STORE_ATTR" else k - 1]
        if source.opname == "BINARY_OP" and source.argrepr.endswith("="):
            counted.add(step.argval)
        else:
            is_fixed = source.opname in ("LOAD_CONST", "LOAD_SMALL_INT") or not takes_arguments
            if source.opname.startswith(("UNPACK", "SWAP", "STORE")):  # as in `a, b = True, c`
                line = (x for x in steps if x.positions and step.positions)
                said = [x.argval for x in line if x.positions.lineno == step.positions.lineno]  # type: ignore[union-attr]
                is_fixed |= any(x is True or (type(x) is tuple and True in x) for x in said)
            (fixed if is_fixed else given).add(step.argval)
    return Stores(frozenset(given), frozenset(fixed), frozenset(counted))


class Reach:
    def __init__(
        self,
        modules: Iterable[str],
        held: Iterable[Any],
        names: Collection[str],
        most: int = _MOST_FOLLOWED,
        through_users: bool = False,
    ) -> None:
        """From code that uses `names`, and holds some `modules`, and functions and classes.
        It goes `through_users` code that is not sent, as that has not been read already."""
        self._through_users = through_users
        self.names, self.users_names = set(names), frozenset(names)
        self.words: set[str] = set()  # in the strings of the code that is followed
        self.places: dict[str, set[str]] = {}  # the globals of each module that may be used
        self.functions: list[FunctionType] = []
        self.natives: set[str] = set()  # the packages whose compiled code may be called
        self.has_library = False  # that `ctypes` has loaded, or that the user's code may load
        self.classes: list[type] = []
        self.compiled: list[tuple[Any, FunctionType]] = []  # Numba's objects, and their sources
        self._seen: dict[int, Any] = {}
        for module in sorted({*modules, *map(package_of, modules)}):
            self._module(module, self.names, set())
        for x in held:
            self._visit(x)
        done = 0
        while True:
            for cls in list(self.classes):
                attributes = vars(cls)
                for name in sorted(
                    x for x in attributes if x in self.names or x in _CALLED_UNNAMED
                ):
                    self._visit(attributes[name])
            if done >= min(len(self.functions), most):
                break
            due = self.functions[done:most]
            for function in due:
                self._follow(function)
            done += len(due)
        self.is_whole = len(self.functions) <= most
        del self.functions[most:]
        self.places = {module: x for module, x in self.places.items() if not _is_own(module)}

    def _follows(self, module: Any) -> bool:
        return is_followed(module) or (self._through_users and is_users(module))

    def _module(self, module: str, names: Collection[str], within: set[str]) -> None:
        """One that is not followed has only those places that the user's own code names."""
        if module in within or (_is_own(module) and not self._follows(module)):
            return
        within.add(module)
        attributes = attributes_of(module)
        for name in sorted(attributes.keys() & names):
            self._note_native(module, attributes[name])
            if not issubclass(type(value := attributes[name]), ModuleType):
                self.places.setdefault(module, set()).add(name)
                self._visit(value)
            elif (
                self._follows(inner := _name_of(value))
                or is_users(module)
                or (package_of(inner) == package_of(module) and name[0] != "_")
            ):
                self._module(inner, names, within)

    def _follow(self, function: FunctionType) -> None:
        mentions, home = mentions_of(function.__code__), function.__globals__["__name__"]
        self.names |= mentions.names
        self.words |= mentions.words
        names = mentions.names | mentions.words if "getattr" in mentions.names else mentions.names
        modules = [
            x for x in _imported_by(function) if package_of(x) == package_of(home) or is_users(home)
        ]
        for name in sorted(mentions.globals & function.__globals__.keys()):
            self._note_native(home, function.__globals__[name])
            if issubclass(type(value := function.__globals__[name]), ModuleType):
                modules.append(_name_of(value))
            else:
                self.places.setdefault(home, set()).add(name)
                self._visit(value)
        is_users_own = is_users(home) or home == "__main__"
        self.has_library |= is_users_own and "ctypes" in {*modules, *mentions.imports}
        for module in modules if is_users(home) else filter(is_followed, modules):
            self._module(module, names, set())

    def _visit(self, x: Any, depth: int = _DEEPEST) -> None:
        kind = type(x)
        if kind in (int, float, str, bool) or depth < 0 or id(x) in self._seen:
            return
        self._seen[id(x)] = x
        if kind is BuiltinFunctionType and is_native(x):
            self.natives.add(package_of(x.__module__))
        self.has_library |= issubclass(kind, ctypes.CDLL | ctypes._CFuncPtr)  # type: ignore[attr-defined]
        inner: Iterable[Any] = ()
        if kind is FunctionType:
            if self._follows(x.__globals__.get("__name__", "sys")):
                self.functions.append(x)
            if self._follows(x.__module__):  # A decorator of any package may have wrapped it.
                self._note_definition(x)
                inner = *parts_of(x).values(), vars(x).get("__wrapped__")
        elif issubclass(kind, type):
            for cls in (y for y in (*x.__mro__, *kind.__mro__) if self._follows(y.__module__)):
                self._note_definition(cls)
                self.classes += [] if any(cls is y for y in self.classes) else [cls]
        elif kind in _WRAPPERS or kind in (MethodType, CACHED):
            inner = (getattr(x, name, None) for name in _WRAPPED)
        elif kind in (dict, list, tuple):
            inner = () if len(x) > _MOST_SEARCHED else list(x.values() if kind is dict else x)
        elif function := python_function_of(x):
            inner = [function]
            self.compiled.append((x, function))
        elif self._follows(kind.__module__):
            inner = kind, *parts_of(x).values()
        for part in inner:
            self._visit(part, depth - 1 if not callable(part) else max(depth - 1, 0))

    def _note_native(self, module: str, x: Any) -> None:
        if is_followed(module) and is_native(x):
            self.natives.add(package_of(module))

    def _note_definition(self, definition: Any) -> None:
        module, name = definition.__module__, definition.__name__
        if attributes_of(module).get(name) is definition:
            self.places.setdefault(module, set()).add(name)


def _name_of(module: ModuleType) -> str:
    return str(object.__getattribute__(module, "__dict__").get("__name__"))


def _imported_by(function: FunctionType) -> list[str]:
    """The dots before a relative import's name are not kept with it, so each number is tried."""
    names, package = mentions_of(function.__code__).imports, function.__globals__.get("__package__")
    dots = range(package.count(".") + 2 if package else 1)
    full = (importlib.util.resolve_name("." * k + x, package) for x in sorted(names) for k in dots)
    return [name for name in full if name in sys.modules]
