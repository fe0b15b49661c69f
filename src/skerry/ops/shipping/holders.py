"""One way to read and to change whatever holds state: a module, a class, an object, a collection,
a closure or a variable of the context."""

import contextlib
import contextvars
import dis
import functools
import itertools
import sys
import threading
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from types import CodeType, FrameType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any

from skerry.ops.shipping.fingerprints import closure_of

MISSING = object()
CONTENTS = ("contents",)  # The key for all of a list, a set or a dict at once.
_DEFAULTS = {"its defaults": "__defaults__", "its keywords": "__kwdefaults__"}
CACHED = type(functools.cache(abs))


def parts_of(holder: Any) -> dict[Any, Any]:
    """It runs none of the holder's own code, which could load or make something. The exception is a
    cached function of no arguments, whose result is its one part."""
    kind: Any = type(holder)
    if issubclass(kind, dict):
        return dict(dict.items(holder))
    if kind is list:
        return dict(enumerate(holder))
    if kind is contextvars.ContextVar:
        return {} if (value := holder.get(MISSING)) is MISSING else {"value": value}
    if kind is FunctionType:
        if is_dispatcher(holder):
            return dict(holder.registry)
        parts = closure_of(holder) | {k: x for k, x in vars(holder).items() if k[:2] != "__"}
        return parts | {key: x for key, name in _DEFAULTS.items() if (x := getattr(holder, name))}
    if kind is CACHED:
        with contextlib.suppress(Exception):
            return {"()": holder()}
        return {}
    if issubclass(kind, type):
        return dict(vars(holder))
    parts = dict(_dict_of(holder) or {})
    for name, slot in _slots_of(kind).items():
        with contextlib.suppress(AttributeError):
            parts[name] = slot.__get__(holder)
    return parts


def is_dispatcher(function: FunctionType) -> bool:
    """Whether `functools.singledispatch` made it."""
    return "_clear_cache" in vars(function) and "registry" in closure_of(function.register)  # type: ignore[attr-defined]


def _dict_of(holder: Any) -> dict[str, Any] | None:
    base: Any = threading.local if issubclass(type(holder), threading.local) else object
    with contextlib.suppress(AttributeError):
        attributes = base.__getattribute__(holder, "__dict__")
        return attributes if type(attributes) is dict else None
    return None


@functools.lru_cache(maxsize=1024)
def _slots_of(kind: type) -> dict[str, Any]:
    own = (x for cls in kind.__mro__ if "__slots__" in vars(cls) for x in vars(cls).items())
    return {name: x for name, x in own if type(x) is MemberDescriptorType}


def get_part(holder: Any, key: Any) -> Any:
    if key is CONTENTS:
        return holder.copy()
    if type(holder) is ModuleType:
        return vars(holder).get(key, MISSING)
    return parts_of(holder).get(key, MISSING)


def put_part(holder: Any, key: Any, value: Any) -> None:
    kind: Any = type(holder)
    if key is CONTENTS:
        holder.clear()
        (holder.extend if kind is list else holder.update)(value)
    elif kind is list:
        holder[key : key + 1] = [] if value is MISSING else [value]
    elif kind is FunctionType and is_dispatcher(holder):
        put_part(closure_of(holder.register)["registry"], key, value)
        holder._clear_cache()
    elif kind is FunctionType and key in _DEFAULTS:
        setattr(holder, _DEFAULTS[key], None if value is MISSING else value)
    elif kind is FunctionType and key in holder.__code__.co_freevars:
        if value is not MISSING:
            holder.__closure__[holder.__code__.co_freevars.index(key)].cell_contents = value
    elif issubclass(kind, type) or (not issubclass(kind, dict) and key in _slots_of(kind)):
        base: Any = type if issubclass(kind, type) else object
        if value is not MISSING:
            base.__setattr__(holder, key, value)
        elif key in parts_of(holder):
            base.__delattr__(holder, key)
    elif kind is not CACHED:
        mapping: Any = holder if issubclass(kind, dict) else _dict_of(holder)
        base = OrderedDict if issubclass(kind, OrderedDict) else dict
        if value is MISSING:
            base.pop(mapping, key, None)
        else:
            base.__setitem__(mapping, key, value)


class Change:
    """A part of a holder that has another value for as long as one snapshot is entered."""

    def __init__(self, holder: Any, key: Any, value: Any) -> None:
        self._holder, self._key, self._value = holder, key, value

    def is_to(self, holder: Any) -> bool:
        return self._holder is holder

    def make(self, undo: contextlib.ExitStack) -> None:
        if type(self._holder) is contextvars.ContextVar:
            undo.callback(self._holder.reset, self._holder.set(self._value))
            return
        undo.callback(put_part, self._holder, self._key, get_part(self._holder, self._key))
        put_part(self._holder, self._key, self._value)
        undo.callback(self._keep)

    def _keep(self) -> None:
        """It may be a cache, which the function's next block should not have to fill again."""
        self._value = get_part(self._holder, self._key)


class Relisting(Change):
    """Makes a deque list a dict's keys, once other changes to the dict are made or are undone."""

    def __init__(self, order: deque[Any], entries: dict[Any, Any], is_for_undoing: bool) -> None:
        super().__init__(order, CONTENTS, entries)
        self.is_for_undoing = is_for_undoing

    def make(self, undo: contextlib.ExitStack) -> None:
        undo.callback(self._relist) if self.is_for_undoing else self._relist()

    def _relist(self) -> None:
        with contextlib.suppress(TypeError):  # Here it holds something other than keys.
            keys = [*dict.fromkeys(x for x in (*self._holder, *self._value) if x in self._value)]
            self._holder.clear()
            self._holder.extend(keys)


class Awaited(Change):
    """The changes to an object that a worker has yet to make. A copy would skip what its
    constructor does, and asking for it could start a client that the function never uses. So they
    are made as soon as one of its `makers` has finished making it."""

    def __init__(
        self,
        holder: Any,
        key: str,
        makers: list[FunctionType],
        changes_to: Callable[[Any], Iterable[Change]],
    ) -> None:
        super().__init__(holder, key, None)
        self._makers, self._changes_to = makers, changes_to
        self._changes: list[Change] = []

    def make(self, undo: contextlib.ExitStack) -> None:
        def changed() -> bool:
            if (made := get_part(self._holder, self._key)) is None or made is MISSING:
                return False
            if made is not self._value:
                self._value, self._changes = made, list(self._changes_to(made))
            for change in self._changes:
                change.make(undo)
            return True

        def call(maker: FunctionType, /, *arguments: Any, **keywords: Any) -> Any:
            if is_over:
                return maker(*arguments, **keywords)
            uses, tracer, is_done = _after_making(maker.__code__, self._key), sys.gettrace(), False

            def trace(frame: FrameType, event: str, _: Any) -> Any:
                nonlocal is_done
                if frame.f_code is not maker.__code__ or is_done:
                    return None
                if is_done := event == "line" and frame.f_lineno in uses and changed():
                    stop_tracing()
                return trace

            def stop_tracing() -> None:
                if sys.gettrace() is trace:  # A cancellation may have put its own there.
                    sys.settrace(tracer)

            vars(trace)["earlier"] = getattr(tracer, "earlier", tracer)  # for `net.catching`
            sys.settrace(trace)
            try:
                result = maker(*arguments, **keywords)
            finally:
                stop_tracing()
            if is_done or changed():
                is_over.append(True)
                if codes == [x.__code__ for x in self._makers]:  # Or else another has diverted one.
                    diverted.close()
            return result

        diverted, is_over = undo.enter_context(contextlib.ExitStack()), list[bool]()
        for maker in () if changed() else self._makers:
            divert(maker, call, diverted)
        codes = [x.__code__ for x in self._makers]


@functools.lru_cache(maxsize=256)
def _after_making(code: CodeType, name: str) -> set[int]:
    """The lines that return something, and those after the `if` statement in which it assigns to
    `name`. Any other may still be setting the object up."""
    steps = [x for x in dis.get_instructions(code) if x.positions]
    line = {x.offset: x.positions.lineno or 0 for x in steps}  # type: ignore[union-attr]
    returns = (y for x, y in itertools.pairwise(steps) if x.argrepr != "None")
    lines = {line[x.offset] for x in returns if x.opname == "RETURN_VALUE"}
    stores = [x.offset for x in steps if x.opname.startswith("STORE") and x.argval == name]
    made = max(stores, default=0)
    if test := next((x for x in steps if "_IF_" in x.opname and x.offset < made <= x.argval), None):
        last = max(k for offset, k in line.items() if test.offset <= offset < test.argval)
        lines |= {k for k in line.values() if k > last}
    return lines


def divert(function: FunctionType, call: Callable[..., Any], undo: contextlib.ExitStack) -> None:
    """`call` is given a copy of the function, and its arguments. It is the code that is replaced,
    since other modules may hold the function."""
    parts = function.__code__, function.__globals__, None, function.__defaults__
    copy = FunctionType(*parts, function.__closure__)
    copy.__kwdefaults__ = function.__kwdefaults__
    code = _forwarding(function.__code__.co_freevars)
    constants = (functools.partial(call, copy) if x is ... else x for x in code.co_consts)
    undo.callback(setattr, function, "__code__", function.__code__)
    function.__code__ = code.replace(co_consts=tuple(constants))


@functools.cache
def _forwarding(closure: tuple[str, ...]) -> CodeType:
    """Code that calls the constant `...`. It must have the closure of what it replaces."""
    names = ", ".join(closure)
    forward = f"lambda *_given_, **_named_: (lambda: [{names}], ...)[1](*_given_, **_named_)"
    return eval(f"(lambda {names}: {forward})(*{closure})").__code__
