"""Raising an error in the data at the call, where the script is ready to catch it.

Workers run behind the script, so such an error usually comes at a later read. That does no harm if
it ends the script either way. But a `try` around the call would see nothing, and the script would
take the wrong branch. To wait at every call would end all fusion and streaming, so a call waits
only if the source of its callers shows a handler for its error.
"""

import ast
import builtins
import functools
import inspect
import linecache
import re
import sys
import threading
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any

from skerry.driver import sites
from skerry.driver.data import transfers

# The usual names of context managers that catch errors.
_CATCHERS = re.compile("suppress|raises", re.IGNORECASE)


def raise_now(result: Any) -> None:
    """Wait for any error in an array that nobody else holds. It is streamed, and not stored."""
    verdict = result.any()._get()
    del result
    transfers.raise_errors_of([verdict])


def checked(error: type[Exception], make: Callable[[], Any]) -> Any:
    """`make()`, which is first tried out if the script would catch an `error` in its data."""
    if is_caught(error):
        raise_now(make())
    return make()


def is_caught(error: type[Exception], *, is_usual_test: bool = False) -> bool:
    """Whether a caller has a handler that expects `error`.

    One for every `Exception` mostly guards a whole program, which must not be slowed by it. So it
    counts only in the user's function that made the call, or in any of the user's functions if the
    call `is_usual_test` of its operand. A package's handler counts if it names that very error, and
    the error is not one of Python's own, which packages catch for many other reasons.
    """
    if is_usual_test and threading.current_thread() is not threading.main_thread():
        return True  # the handler may be around a future's result, which is on another stack
    frame: FrameType | None = sys._getframe(1)
    is_nearest, name = True, None if hasattr(builtins, error.__name__) else error.__name__
    while frame:
        code = frame.f_code
        if not sites.is_library(code.co_filename):
            ignored = () if is_nearest else (BaseException, *[Exception] * (not is_usual_test))
            kinds = _kinds_caught_in(frame, error)
            if any(issubclass(error, kind) and kind not in ignored for kind in kinds):
                return True
            is_nearest &= code.co_name.startswith("<")  # a lambda is part of its caller
        elif name in code.co_names and error in _kinds_caught_in(frame, error):
            return True
        frame = frame.f_back
    return False


def _kinds_caught_in(frame: FrameType, error: type[Exception]) -> Iterator[type]:
    """A clause that cannot be worked out is taken to name `error`, as waiting is always safe."""
    if frame.f_code.co_exceptiontable:
        for name in _names_caught(frame.f_code, frame.f_code.co_filename, frame.f_lineno or 0):
            named = _look_up(name, frame)
            for kind in named if isinstance(named, tuple) else [named]:
                yield kind if isinstance(kind, type) else error


@functools.lru_cache(maxsize=1024)
def _names_caught(code: CodeType, filename: str, line: int) -> tuple[str, ...]:
    """The dotted names in the `except` clauses around a line, and in such as `with suppress(...)`.

    With no source, as under `python -c`, any error that the code names may be meant.
    """
    try:
        tree = ast.parse("".join(linecache.getlines(filename)))
    except (SyntaxError, ValueError):
        tree = ast.Module([], [])
    if not tree.body:
        return tuple(name for name in code.co_names if name.endswith(("Error", "Exception")))
    clauses: list[ast.expr] = []
    for node in ast.walk(tree):  # which gives a statement before those inside it
        if not _has_in_its_body(node, line):
            continue
        if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef)) and code.co_name != "<module>":
            clauses.clear()
        elif isinstance(node, (ast.Try, ast.TryStar)):
            clauses += (handler.type or ast.Name("BaseException") for handler in node.handlers)
        elif isinstance(node, ast.With):
            for call in (item.context_expr for item in node.items):
                if isinstance(call, ast.Call) and _CATCHERS.search(ast.unparse(call.func)):
                    clauses += call.args
    parts = (x for own in clauses for x in (own.elts if isinstance(own, ast.Tuple) else [own]))
    return tuple(map(ast.unparse, parts))


def _has_in_its_body(node: ast.AST, line: int) -> bool:
    body = getattr(node, "body", None)
    return (
        isinstance(body, list)
        and isinstance(node, ast.stmt)
        and (node.lineno <= line <= (body[-1].end_lineno or line))
    )


def _look_up(name: str, frame: FrameType) -> Any:
    """What a dotted name stands for, found without running any of the script's code."""
    first, *attributes = name.split(".")
    code = frame.f_code
    # Asking for a frame's variables keeps them all alive until it ends.
    is_local = first in (*code.co_varnames, *code.co_cellvars, *code.co_freevars)
    scopes = frame.f_locals if is_local else {}, frame.f_globals, frame.f_builtins
    named = next((scope[first] for scope in scopes if first in scope), None)
    for attribute in attributes:
        named = inspect.getattr_static(named, attribute, None)
    return named
