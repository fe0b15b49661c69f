"""Letting a worker open what a package opens when first needed, and checking what it has opened.

A *guard* is code like `if self.path is None: self.open(DEFAULT)`, and `path` is its *note*. A
worker is sent the note, but not the connection. So the note is empty, at least while a guard runs,
and the function is refused unless the guard comes to the script's values.
"""

import contextlib
import functools
import inspect
from collections.abc import Callable, Collection, Generator, Iterator
from pathlib import PurePath
from types import FunctionType
from typing import Any

from skerry.ops.shipping import refusals
from skerry.ops.shipping.guards import Opening, full_name_of
from skerry.ops.shipping.holders import MISSING, Change, divert, get_part, put_part
from skerry.ops.shipping.reach import Reach

_waiting: dict[FunctionType, list["Unopened"]] = {}  # by guard, in the snapshot that is entered


def is_due(holder: Any, note: str, opening: Opening) -> bool:
    """An option is simply set if the worker has a lock of its own already."""
    is_lacking = any(_is_empty(get_part(holder, x)) for x in opening.lost)
    return _is_empty(get_part(holder, note)) and (opening.is_default or is_lacking)


def _is_empty(x: Any) -> bool:
    return x is None or x is False or x is MISSING


class Unopened(Change):
    """A note that a worker lacks. `scripts` has the script's values, of that and of whatever else
    the opening writes. The `names` lead to its guards."""

    def __init__(
        self,
        holder: Any,
        key: str,
        opening: Opening,
        names: Collection[str],
        scripts: dict[str, Any],
        is_same: Callable[[Any, Any], bool],
    ) -> None:
        super().__init__(holder, key, scripts[key])
        self._opening, self._scripts, self._is_same = opening, scripts, is_same
        functions = Reach({module for module, _ in opening.guards}, [holder], names).functions
        self._guards = [x for x in functions if full_name_of(x) in opening.guards]
        self._unopened: dict[str, Any] = {}
        self._is_pending = self._has_opened = False

    def make(self, undo: contextlib.ExitStack) -> None:
        if not _is_empty(ours := get_part(self._holder, self._key)):
            if not self._is_same(ours, self._value):  # Another function has opened it since.
                Change(self._holder, self._key, self._value).make(undo)
            return
        self._unopened = {x: get_part(self._holder, x) for x in (self._key, *self._opening.lost)}
        self._shown = self._value if self._opening.is_shown else ours
        undo.callback(self._leave)
        self._fill()
        for guard in self._guards:
            if guard not in _waiting:
                undo.callback(_waiting.pop, guard, None)
                divert(guard, functools.partial(_call, guard), undo)
            _waiting.setdefault(guard, []).append(self)

    def _fill(self) -> None:
        put_part(self._holder, self._key, self._shown)
        self._is_pending, self._has_opened = True, False

    def _leave(self) -> None:
        """Only what a guard has opened stays open for other functions."""
        if not (self._has_opened and self._is_same(get_part(self._holder, self._key), self._value)):
            put_part(self._holder, self._key, self._unopened[self._key])
        self._is_pending = False

    def is_pending(self) -> bool:
        """Not once the function has opened, closed or set it for itself."""
        if self._is_pending:
            expected = self._unopened | {self._key: self._shown}
            self._is_pending = all(get_part(self._holder, k) is x for k, x in expected.items())
        return self._is_pending

    @contextlib.contextmanager
    def emptied(self, guard: FunctionType, arguments: list[Any]) -> Iterator[None]:
        before = {x: get_part(self._holder, x) for x in self._scripts} | self._unopened
        put_part(self._holder, self._key, self._unopened[self._key])
        self._is_pending = False
        try:
            yield
        finally:
            if _is_empty(get_part(self._holder, self._key)):
                self._fill()
            else:
                self._check(before, arguments if self._opening.guards[full_name_of(guard)] else [])

    def _check(self, before: dict[str, Any], chosen: list[Any]) -> None:
        """A value may also be one that the function has `chosen`. A refusal leaves nothing open."""
        found = {name: get_part(self._holder, name) for name in self._scripts}
        others = {k: x for k, x in found.items() if not self._is_same(x, self._scripts[k])}
        self._has_opened = not others
        if not others or any(_is_as_given(x, y) for x in others.values() for y in chosen):
            return
        for name, x in before.items():
            put_part(self._holder, name, x)
        self._fill()
        refusals.refuse(
            f"{self._opening.module} has been set up on the driver in a way that cannot be sent. A "
            f"worker that sets it up for itself comes to another `{min(others)}`. Set it up inside "
            f"the function"
        )


def _is_as_given(x: Any, argument: Any) -> bool:
    return x is argument or (isinstance(argument, str | PurePath) and str(x) == str(argument))


def _call(guard: FunctionType, copy: FunctionType, /, *arguments: Any, **keywords: Any) -> Any:
    def emptied() -> contextlib.ExitStack:
        stack = contextlib.ExitStack()
        for note in (x for x in _waiting.get(guard, ()) if x.is_pending()):
            stack.enter_context(note.emptied(guard, [*arguments, *keywords.values()]))
        return stack

    def generate() -> Generator[Any, Any, Any]:
        with emptied():
            return (yield from copy(*arguments, **keywords))

    async def await_it() -> Any:
        with emptied():
            return await copy(*arguments, **keywords)

    if inspect.iscoroutinefunction(copy):
        return await_it()
    if inspect.isgeneratorfunction(copy):
        return generate()
    with emptied():
        return copy(*arguments, **keywords)
