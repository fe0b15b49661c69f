"""Numba's functions, which freeze the values that they refer to when they are compiled.

Numba's own pickles hide those values from us, and a worker would go on using its first copy. So the
function is taken apart, and a worker uses an earlier copy only if it froze the same values.
"""

import contextlib
import hashlib
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from skerry.errors import PlanError
from skerry.shipping.pickling import machine_code
from skerry.shipping.pickling.fingerprints import SCALARS, Digester, closure_of, python_function_of
from skerry.shipping.pickling.owners import SHARED, is_users, mentions_of, package_of, users_modules

Attribute = tuple[Any, str, Any]  # an owner, a name and a value

_MOST_KEPT = 64
_copies: OrderedDict[str, Any] = OrderedDict()  # on a worker
# On the driver: what each function referred to when it was last sent, and its machine code then.
_sent: weakref.WeakKeyDictionary[FunctionType, tuple[dict[str, bytes], list[Any]]]
_sent = weakref.WeakKeyDictionary()


class OutOfDate(PlanError, ValueError):
    """The driver's machine code has other values than a worker's would have."""


class Frozen:
    """All that Numba would freeze if it compiled `compiled` now."""

    def __init__(self, compiled: Any, function: FunctionType) -> None:
        self._compiled, self._function = compiled, function
        self._digester, self._seen = Digester({*users_modules(), function.__module__}), set[int]()
        self.attributes: list[Attribute] = []  # of the user's modules
        self.constants: list[Attribute] = []  # of installed ones
        # Numba notes the values neither of arrays nor of what the functions that it calls use.
        self._has_unnoted = False
        self._has_data = False
        self.needs_import: list[str] = []  # modules that have registered its helpers with Numba
        self._options = [_options_of(compiled)]  # and those of the functions that it calls
        self.digests = dict(self._of_function(function, ""))

    def key(self) -> str:
        return hashlib.sha256(repr((self.digests, self._options)).encode()).hexdigest()

    def require_current(self) -> None:
        builder = getattr(self._compiled, "gufunc_builder", None)
        inner = getattr(self._compiled, "_dispatcher", self._compiled)
        dispatcher = getattr(builder, "nb_func", inner)
        code = list(getattr(dispatcher, "overloads", {}).values())
        digests, earlier = _sent.get(self._function, (self.digests, []))
        if earlier and not any(x is y for x in earlier for y in code):  # It has been recompiled.
            digests = self.digests
        for name, digest in (*digests.items(), *self._in_machine_code(code)):
            if self.digests.get(name, digest) != digest:
                raise OutOfDate(
                    f"{name} has changed since Numba froze it in {self._function.__name__}. Define "
                    f"that function again, or pass the value as an argument"
                )
        for result in (x for x in code if not any(x is y for y in earlier)):
            self._compare(dispatcher, result)
        _sent[self._function] = self.digests, code

    def _compare(self, dispatcher: Any, result: Any) -> None:
        """Code that came from Numba's cache has no notes at all."""
        is_cached = not hasattr(result.type_annotation, "blocks")
        has_data = any(_is_data(x) for _, _, x in (*self.attributes, *self.constants))
        is_unknown = self._has_unnoted or has_data or (is_cached and self._has_data)
        if is_unknown and not machine_code.is_current(dispatcher, result):
            raise OutOfDate(
                f"a value has changed since Numba froze it in {self._function.__name__}. Define "
                f"that function again, without `cache=True`, or pass the value as an argument"
            )

    def _in_machine_code(self, results: list[Any]) -> Iterator[tuple[str, bytes]]:
        """The values that Numba's notes on a compilation show it to have frozen."""
        for name, value in _noted_in(results):
            if not (callable(value) or isinstance(value, ModuleType)):
                yield name, self._digester.digest(value)

    def _of_function(self, function: FunctionType, prefix: str) -> Iterator[tuple[str, bytes]]:
        if id(function) in self._seen:
            return
        self._seen.add(id(function))
        names = sorted(mentions_of(function.__code__).names)
        yield f"{prefix}its code", self._digester.digest((function.__code__, function.__defaults__))
        values = {x: function.__globals__[x] for x in _globals_of(function)} | closure_of(function)
        for name, value in values.items():
            yield from self._of_value(prefix + name, value, names)

    def _of_value(self, path: str, value: Any, names: list[str]) -> Iterator[tuple[str, bytes]]:
        if isinstance(value, ModuleType):
            yield path, value.__name__.encode()
            if path.count(".") < 8:  # Modules may form a ring.
                yield from self._of_module(path, value, names)
            return
        function, module = python_function_of(value), getattr(value, "__module__", None)
        is_own = module == "__main__" or is_users(module)
        if function and is_own:
            self._options.append(_options_of(value))
        elif is_own and (isinstance(value, FunctionType) or hasattr(value, "class_type")):
            self.needs_import.append(str(module))
            function = value if isinstance(value, FunctionType) else None
        if function and is_own:
            yield from self._of_function(function, f"{path}: ")
        else:
            self._has_unnoted |= _is_a_packages_function(value) or _holds_array(value)
            self._has_data |= _is_data(value)
            self._has_unnoted |= _is_data(value) and ": " in path  # It is a helper's.
            yield path, self._digester.digest(value)

    def _of_module(
        self, path: str, module: ModuleType, names: list[str]
    ) -> Iterator[tuple[str, bytes]]:
        home = module.__name__
        for name in (x for x in names if x in vars(module) and package_of(home) not in SHARED):
            value = vars(module)[name]
            if is_users(home):
                self.attributes.append((module, name, value))
            elif _is_data(value):
                self.constants.append((module, name, value))
            elif not (type(value) is ModuleType and value.__name__ == f"{home}.{name}"):
                self._has_unnoted |= _is_a_packages_function(value)
                continue
            yield from self._of_value(f"{path}.{name}", value, names)


def _noted_in(results: Iterable[Any]) -> Iterator[tuple[str, Any]]:
    notes = (getattr(result, "type_annotation", None) for result in results)
    for block in (block for x in notes for block in getattr(x, "blocks", {}).values()):
        nodes: list[Any] = [x.value for x in block.body if type(x).__name__ == "Assign"]
        yield from ((x.name, x.value) for x in nodes if type(x).__name__ in ("Global", "FreeVar"))


def _is_a_packages_function(x: Any) -> bool:
    function = python_function_of(x) or x
    is_function = type(function) is FunctionType
    return is_function and package_of(function.__module__) not in {*SHARED, "numba"}


def _holds_array(x: Any) -> bool:
    return isinstance(x, np.ndarray) or (isinstance(x, tuple) and any(map(_holds_array, x)))


def _is_data(x: Any) -> bool:
    return type(x) in SCALARS or isinstance(x, np.generic | np.ndarray | tuple)


def _options_of(compiled: Any) -> str:
    states = compiled._reduce_states() if hasattr(type(compiled), "_reduce_states") else {}
    options = {"targetoptions": getattr(compiled, "__dict__", {}).get("targetoptions")} | states
    return repr(sorted((k, str(x)) for k, x in options.items() if k in _OPTIONS))


_OPTIONS = {
    *("locals", "targetoptions", "can_compile", "sigs", "siglist", "typesigs", "signature"),
    *("identity", "frozen", "is_dynamic", "writable_args"),
}


def _globals_of(function: FunctionType) -> list[str]:
    names = mentions_of(function.__code__).globals
    return sorted(name for name in names if name in function.__globals__)


def taken_apart(compiled: Any, frozen: Frozen, attributes: list[Attribute]) -> Any:
    """As `__reduce__` gives it. The modules' `attributes` are set before it is compiled again."""
    states = compiled._reduce_states()
    key = f"{type(compiled).__name__} {frozen.key()}"
    # A copy has no file of its own to be cached beside.
    states |= {name: x for name, x in (("uuid", key), ("cache", False)) if name in states}
    return _rebuilt, (key, attributes, frozen.constants, compiled._reduce_class()._rebuild, states)


def _rebuilt(
    key: str,
    attributes: list[Attribute],
    constants: list[Attribute],
    build: Callable[..., Any],
    states: Any,
) -> Any:
    for module, name, value in attributes:
        setattr(module, name, value)
    with contextlib.ExitStack() as undo:
        for module, name, value in constants:  # One with signatures is compiled before any patch.
            undo.callback(setattr, module, name, getattr(module, name, value))
            setattr(module, name, value)
        if key.startswith("UFuncDispatcher"):  # The ufunc that has it must find it uncompiled.
            return build(**states)
        _copies[key] = _copies.pop(key) if key in _copies else build(**states)
    if len(_copies) > _MOST_KEPT:
        _copies.popitem(last=False)
    return _copies[key]
