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
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FrameType
from typing import Any

from skerry.driver import sites
from skerry.driver.data import transfers
from skerry.driver.program import running

Names = tuple[str, ...]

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

    One for every `Exception` does not count if the mesh was opened inside it. It then guards the
    whole job, which must not be slowed by it, and will see the error at a read. But it does count
    in the function that made the call, or if the call `is_usual_test` of its operand. A package's
    handler counts if it names that very error, and the error is not one of Python's own, which
    packages catch for many other reasons.
    """
    if is_usual_test and threading.current_thread() is not threading.main_thread():
        return True  # the handler may be around a future's result, which is on another stack
    frame: FrameType | None = sys._getframe(1)
    is_nearest, name = True, None if hasattr(builtins, error.__name__) else error.__name__
    opened_at = running.program.opened_at if running.program else {}
    while frame:
        code = frame.f_code
        if not sites.is_library(code.co_filename):
            ignored = () if is_nearest else (BaseException, *[Exception] * (not is_usual_test))
            kinds = [kind for kind in _kinds_caught_in(frame, error) if kind not in ignored]
            kinds += _kinds_caught_in(frame, error, opened_at.get(code, 0)) if ignored else ()
            if issubclass(error, tuple(kinds)):
                return True
            is_nearest &= code.co_name.startswith("<")  # a lambda is part of its caller
        elif name in code.co_names and error in _kinds_caught_in(frame, error):
            return True
        frame = frame.f_back
    return False


def _kinds_caught_in(frame: FrameType, error: type[Exception], but: int = 0) -> Iterator[type]:
    """It leaves out handlers that are also around the line `but`. A clause that cannot be worked
    out is taken to name `error`, as waiting is always safe."""
    if (code := frame.f_code).co_exceptiontable:
        names, managers = _around(code, code.co_filename, frame.f_lineno or 0, but)
        names += tuple(x for own in managers for x in _caught_by(code, *_definition(own, frame)))
        for name in names:
            named = _look_up(name, frame)
            for kind in named if isinstance(named, tuple) else [named]:
                yield kind if isinstance(kind, type) else error


@functools.lru_cache(maxsize=1024)
def _around(code: CodeType, filename: str, line: int, but: int) -> tuple[Names, Names]:
    """What the handlers around a line catch, and what makes the other context managers there.

    With no source, as under `python -c`, any error that the code names may be meant.
    """
    if not (tree := _parsed(filename)).body:
        names = () if but else code.co_names
        return tuple(name for name in names if name.endswith(("Error", "Exception"))), ()
    blocks: list[ast.AST] = []
    for node in ast.walk(tree):  # which gives a statement before those inside it
        if not _has_in_its_body(node, line):
            continue
        if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef)) and code.co_name != "<module>":
            blocks.clear()
        elif not _has_in_its_body(node, but):
            blocks.append(node)
    managers = [x.context_expr for own in blocks if isinstance(own, ast.With) for x in own.items]
    variables = {x.id for x in managers if isinstance(x, ast.Name)}
    for node in ast.walk(tree) if variables else ():
        if isinstance(node, ast.Assign) and ast.unparse(node.targets[0]) in variables:
            managers.append(node.value)
    makers = (x.func if isinstance(x, ast.Call) else x for x in managers)
    return _names_caught(blocks), tuple(map(ast.unparse, makers))


def _names_caught(blocks: Iterable[ast.AST]) -> Names:
    """The dotted names in their `except` clauses, and in such as `with suppress(...)`."""
    clauses: list[ast.expr] = []
    for node in blocks:
        if isinstance(node, (ast.Try, ast.TryStar)):
            clauses += (handler.type or ast.Name("BaseException") for handler in node.handlers)
        elif isinstance(node, ast.With):
            for call in (item.context_expr for item in node.items):
                if isinstance(call, ast.Call) and _CATCHERS.search(ast.unparse(call.func)):
                    clauses += call.args
    parts = (x for own in clauses for x in (own.elts if isinstance(own, ast.Tuple) else [own]))
    return tuple(map(ast.unparse, parts))


def _definition(maker: str, frame: FrameType) -> tuple[str, str]:
    """The file and the name of the function or class that makes a context manager."""
    if _is_local(maker.split(".")[0], frame.f_code):
        return frame.f_code.co_filename, maker.split(".")[-1]
    named = _look_up(maker, frame)
    if inspect.isfunction(method := inspect.getattr_static(named, "__exit__", None)):
        return method.__code__.co_filename, method.__qualname__.rpartition(".")[0].split(".")[-1]
    if inspect.isfunction(function := inspect.getattr_static(named, "__wrapped__", None)):
        return function.__code__.co_filename, function.__name__
    return "", ""


@functools.lru_cache(maxsize=1024)
def _caught_by(user: CodeType, filename: str, name: str) -> Names:
    """What a context manager of the user's own may catch. `user` only keeps the cache fresh."""
    names: Names = ()
    for node in ast.walk(_parsed(filename)) if name and not sites.is_library(filename) else ():
        if isinstance(node, ast.FunctionDef) and node.name == name:
            lines = [x.lineno for x in ast.walk(node) if isinstance(x, ast.Yield)]
            names += _names_caught(
                x for x in ast.walk(node) for k in lines if _has_in_its_body(x, k)
            )
        elif isinstance(node, ast.ClassDef) and node.name == name:
            ends = (x for own in node.body if _is_exit(own) for x in ast.walk(own))
            answers = {ast.unparse(x.value) for x in ends if isinstance(x, ast.Return) and x.value}
            names += ("Exception",) if answers - {"None", "False"} else ()
    return names


def _is_exit(node: ast.AST) -> bool:
    return isinstance(node, ast.FunctionDef) and node.name == "__exit__"


def _parsed(filename: str) -> ast.Module:
    try:
        return ast.parse("".join(linecache.getlines(filename)))
    except (SyntaxError, ValueError):
        return ast.Module([], [])


def _has_in_its_body(node: ast.AST, line: int) -> bool:
    body = getattr(node, "body", None)
    return (
        isinstance(body, list)
        and isinstance(node, ast.stmt)
        and (node.lineno <= line <= (body[-1].end_lineno or line))
    )


def _is_local(name: str, code: CodeType) -> bool:
    """Asking for a frame's variables keeps them all alive until it ends, so that is avoided."""
    return name in (*code.co_varnames, *code.co_cellvars, *code.co_freevars)


def _look_up(name: str, frame: FrameType) -> Any:
    """What a dotted name stands for, found without running any of the script's code."""
    first, *attributes = name.split(".")
    is_local = _is_local(first, frame.f_code)
    scopes = frame.f_locals if is_local else {}, frame.f_globals, frame.f_builtins
    named = next((scope[first] for scope in scopes if first in scope), None)
    for attribute in attributes:
        named = inspect.getattr_static(named, attribute, None)
    return named
