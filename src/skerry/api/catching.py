"""Raising an error in the data at the call, where the script is ready to catch it.

Workers run behind the script, so such an error usually comes at a later read. That does no harm if
it ends the script either way. But a `try` around the call would see nothing, and the script would
take the wrong branch. To wait at every call would end all fusion and streaming, so a call waits
only if the source of its callers shows a handler for its error.
"""

import ast
import builtins
import contextlib
import functools
import inspect
import linecache
import re
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FrameType, MethodType
from typing import Any

from skerry.driver.data import transfers
from skerry.driver.program import sites
from skerry.driver.program.program import running
from skerry.worker.shards import EARLY_CHECK

Names = tuple[str, ...]

# The usual names of context managers that catch errors.
_CATCHERS = re.compile("suppress|raises", re.IGNORECASE)
_ENDINGS = re.compile(r"raise$|(raise SystemExit|(sys\.|os\._)?exit|sys\.excepthook)\b")
_OUR_REFERENCES = 3  # to a frame's variables: its own, a local name, and an argument


def raise_now(result: Any) -> None:
    """Wait for any error in an array that nobody else holds. It is streamed, and not stored."""
    verdict = result.any()._get()
    del result
    transfers.raise_errors_of([verdict], EARLY_CHECK)


def checked(error: type[Exception], make: Callable[[], Any]) -> Any:
    """`make()`, which is first tried out if the script would catch an `error` in its data."""
    if is_caught(error):
        raise_now(make())
    return make()


def is_caught(error: type[Exception], *, is_usual_test: bool = False) -> bool:
    """Whether a caller has a handler that expects `error`.

    One around the opening of the mesh does not count if it only ends the program, as the error
    would have done without it. A package's handler counts if it names that very error, and the
    error is not one of Python's own, which packages catch for many other reasons.
    """
    if is_usual_test and threading.current_thread() is not threading.main_thread():
        return True  # the handler may be around a future's result, which is on another stack
    frame: FrameType | None = sys._getframe(1)
    name = None if hasattr(builtins, error.__name__) else error.__name__
    opened_at = running.program.opened_at if running.program else {}
    while frame:
        code = frame.f_code
        if not sites.is_library(code.co_filename):
            if issubclass(error, tuple(_kinds_caught_in(frame, error, opened_at.get(code, 0)))):
                return True
        elif name in code.co_names and error in _kinds_caught_in(frame, error):
            return True
        frame = frame.f_back
    return False


def _kinds_caught_in(frame: FrameType, error: type[Exception], opening: int = 0) -> Iterator[type]:
    """`opening` is the line that led to the mesh. A clause that cannot be worked out is taken to
    name `error`, as waiting is always safe."""
    if (code := frame.f_code).co_exceptiontable:
        names, managers = _around(code, code.co_filename, frame.f_lineno or 0, opening)
        if not sites.is_library(code.co_filename):
            names += tuple(x for own in managers for x in _caught_by(_look_up(own, frame)))
        for name in names:
            named = _look_up(name, frame)
            for kind in named if isinstance(named, tuple) else [named]:
                yield kind if isinstance(kind, type) else error


@functools.lru_cache(maxsize=1024)
def _around(code: CodeType, filename: str, line: int, opening: int) -> tuple[Names, Names]:
    """What the handlers around a line catch, and the other context managers there or their makers.

    With no source, as under `python -c`, any error that the code names may be meant.
    """
    if not (tree := _parsed(filename)).body:
        return tuple(name for name in code.co_names if name.endswith(("Error", "Exception"))), ()
    blocks = _blocks_around(tree, line, code)
    items = (x for own in blocks if isinstance(own, ast.With) for x in own.items)
    return _names_caught(blocks, opening), tuple(map(_name_of_manager, items))


def _name_of_manager(item: ast.withitem) -> str:
    """A stack is known by the name that it is given, since it is filled after it has been made."""
    if not isinstance(made := item.context_expr, ast.Call):
        return ast.unparse(made)
    is_a_stack = ast.unparse(made.func).endswith("ExitStack")
    return ast.unparse((is_a_stack and item.optional_vars) or made.func)


def _blocks_around(tree: ast.Module, line: int, code: CodeType) -> list[ast.AST]:
    """The statements of `code` that have the line in their bodies."""
    blocks: list[ast.AST] = []
    for node in ast.walk(tree):  # which gives a statement before those inside it
        if not _has_in_its_body(node, line):
            continue
        if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef)) and code.co_name != "<module>":
            blocks.clear()
        else:
            blocks.append(node)
    return blocks


def _names_caught(blocks: Iterable[ast.AST], opening: int = 0) -> Names:
    """The dotted names in their `except` clauses, and in such as `with suppress(...)`."""
    clauses: list[ast.expr] = []
    for node in blocks:
        if isinstance(node, (ast.Try, ast.TryStar)):
            is_guard = _has_in_its_body(node, opening)
            handlers = (x for x in node.handlers if not (is_guard and _ends_the_program(x)))
            clauses += (handler.type or ast.Name("BaseException") for handler in handlers)
        elif isinstance(node, ast.With):
            for call in (item.context_expr for item in node.items):
                if isinstance(call, ast.Call) and _CATCHERS.search(ast.unparse(call.func)):
                    clauses += call.args
    parts = (x for own in clauses for x in (own.elts if isinstance(own, ast.Tuple) else [own]))
    return tuple(map(ast.unparse, parts))


def _ends_the_program(handler: ast.ExceptHandler) -> bool:
    """Whether it takes every error only to pass it on, to exit, or to report it as Python does."""
    kind = ast.unparse(handler.type) if handler.type else "Exception"
    may_leave = any(isinstance(x, (ast.Return, ast.Continue, ast.Break)) for x in ast.walk(handler))
    ends = any(_ENDINGS.match(ast.unparse(statement)) for statement in handler.body)
    return kind in ("Exception", "BaseException") and ends and not may_leave


def _caught_by(manager: Any, depth: int = 3) -> Names:
    """What a context manager, or what a class or a function makes, may catch."""
    if isinstance(manager, (MethodType, staticmethod, classmethod)):
        manager = manager.__func__
    if isinstance(manager, contextlib.ExitStack):
        exits = (getattr(x, "__self__", x) for _, x in vars(manager)["_exit_callbacks"])
        return tuple(name for own in exits for name in _caught_by(own, depth))
    is_unknown = manager is None or isinstance(manager, property)
    if is_unknown or _CATCHERS.search(type(manager).__name__):
        return ("Exception",)
    get = functools.partial(inspect.getattr_static, manager, default=None)
    if inspect.isgenerator(generator := get("gen")):
        return _caught_in(generator.gi_code)
    if inspect.isfunction(function := get("__exit__") or get("__wrapped__")):
        return _caught_in(function.__code__)
    if depth and inspect.isfunction(manager) and not sites.is_library(manager.__code__.co_filename):
        names = manager.__code__.co_names  # It may return any manager that it names.
        if _CATCHERS.search(" ".join(names)):
            return ("Exception",)
        named = (manager.__globals__[name] for name in names if name in manager.__globals__)
        return tuple(name for own in named for name in _caught_by(own, depth - 1))
    return ()


@functools.lru_cache(maxsize=1024)
def _caught_in(code: CodeType) -> Names:
    """By the handlers around a generator's `yield`, or by an `__exit__` that may return a value."""
    if sites.is_library(code.co_filename):
        return ()
    tree = _parsed(code.co_filename)
    lines = {line for *_, line in code.co_lines()}
    own = [x for x in ast.walk(tree) if getattr(x, "lineno", 0) in lines]
    if code.co_flags & inspect.CO_GENERATOR:
        yields = (x.lineno for x in own if isinstance(x, ast.Yield))
        return _names_caught(x for line in yields for x in _blocks_around(tree, line, code))
    answers = {ast.unparse(x.value) for x in own if isinstance(x, ast.Return) and x.value}
    return ("Exception",) if answers - {"None", "False"} or not tree.body else ()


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


def _look_up(name: str, frame: FrameType) -> Any:
    """What a dotted name stands for, found without running any of the script's code."""
    first, *attributes = name.split(".")
    code = frame.f_code
    if first in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
        named = _variable(first, frame)
    else:
        named = frame.f_globals.get(first, frame.f_builtins.get(first))
    for attribute in attributes:
        named = inspect.getattr_static(named, attribute, None)
    return named


def _variable(name: str, frame: FrameType) -> Any:
    """Before Python 3.13, a frame keeps the copy that it makes of its variables, and so keeps every
    array alive until it ends. The copy is emptied, unless the script or a debugger has it."""
    code, variables = frame.f_code, frame.f_locals
    value = variables.get(name)
    is_copy = type(variables) is dict and code.co_flags & inspect.CO_OPTIMIZED
    is_shared = sys.getrefcount(variables) > _OUR_REFERENCES or frame.f_trace is not None
    if is_copy and not is_shared:
        for own in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
            variables.pop(own, None)
    return value
