"""Settings that a compiled library keeps, where they can be neither read nor sent.

All that shows of one is the line that makes it. If a module of the user's has such a line for a
library that the function uses, the function needs something that cannot be sent, so workers import
that module. A script cannot be imported, so then the function is refused.
"""

import ast
import contextlib
import functools
import inspect
import re
import sys
import textwrap
import tokenize
import warnings
from collections.abc import Collection, Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from skerry.ops.shipping.owners import attributes_of, is_users, package_of
from skerry.ops.shipping.reach import Reach, is_followed, is_native

# All that they keep in C, and that can change a result, is among the `options` and `transforms`.
_WITHOUT_SETTINGS = {"scipy", "sklearn", "netCDF4", "cftime", "gsw", "numcodecs", "statsmodels"}
_WITHOUT_SETTINGS |= {"numbagg", "numpy_groupies", "flox"}  # xarray calls these itself.
_MOST_WRAPPERS = 6  # functions between a line and the compiled code that it is taken to act on
_SETTER = re.compile(
    r"_*([Ss]et|[Ii]nit|initiali[sz]e|setup|configure|enable|disable|use)(_|[A-Z]|$)"
)
_OF_THE_PROCESS = re.compile(
    r"thread|cpu|log|verbos|debug|cache|memory|signal_handler", re.IGNORECASE
)


class Line(NamedTuple):
    package: str
    text: str
    name: str  # of what it calls or assigns to
    is_plain: bool  # It is an assignment, or a call of a setter whose result is thrown away.


_read: dict[str, tuple[Any, list[Line]]] = {}  # Loading a module again gives it a new spec.


def lines_for(packages: Collection[str], module: str) -> Iterator[Line]:
    """What a module or the script does to the compiled code of `packages`, as it runs."""
    if packages:
        names = attributes_of(module)
        spec, lines = _read.get(module, (None, None))
        if lines is None or spec is not names.get("__spec__") or module == "__main__":
            trees = map(_parsed, _sources_of(names))
            lines = [x for tree in trees for x in _lines(tree, dict(names), set())]
            if not getattr(names.get("__spec__"), "_initializing", False):
                _read[module] = names.get("__spec__"), lines
        yield from (x for x in lines if x.package in packages)


def may_set(function: Any) -> bool:
    """Whether a function of the user's calls compiled code that may keep what it is told."""
    reach = Reach((), [function], (), _MOST_WRAPPERS, through_users=True)
    return reach.has_library or may_keep_settings(reach.natives)


def may_keep_settings(packages: set[str]) -> bool:
    return not packages <= _WITHOUT_SETTINGS


def _sources_of(names: dict[str, Any]) -> list[str]:
    unreadable = contextlib.suppress(OSError, SyntaxError, KeyError, ValueError, TypeError)
    with unreadable, tokenize.open(names["__file__"]) as file:
        return [file.read()]
    cells = names.get("_ih")  # a notebook's
    return cells if type(cells) is list else []


@functools.lru_cache(maxsize=64)
def _parsed(source: str) -> ast.Module:
    with warnings.catch_warnings(action="ignore"), contextlib.suppress(SyntaxError, ValueError):
        return ast.parse(source)
    return ast.parse("")


def _lines(node: ast.AST, names: dict[str, Any], followed: set[Any]) -> Iterator[Line]:
    """It goes on into the user's functions that are called."""
    children = list(ast.iter_child_nodes(node))
    if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda):
        return
    if isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'":
        children = [*(node.body if names.get("__name__") == "__main__" else node.orelse)]
    elif isinstance(node, ast.Import | ast.ImportFrom):
        _bind(node, names)
    elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
        yield from _acting(node.value, node.value.func, names, _is_setter(node.value))
    elif isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store):
        owner = _path_of(node.value, names)[-1]
        is_hidden = is_native(owner) and not isinstance(owner, ModuleType)
        yield from _acting(node, node.value, names, True) if is_hidden else ()
    elif isinstance(node, ast.Call):
        if _is_setter(node):
            yield from _acting(node, node.func, names, False)
        called = _path_of(node.func, names)[-1]
        if type(called) is FunctionType and called not in followed:
            followed.add(called)
            own = dict(called.__globals__)
            yield from (x for y in _body_of(called) for x in _lines(y, own, followed))
    for child in children:
        yield from _lines(child, names, followed)


def _is_setter(call: ast.Call) -> bool:
    return bool(_SETTER.match(ast.unparse(call.func).rpartition(".")[2]))


def _acting(
    node: ast.AST, target: ast.expr, names: dict[str, Any], is_plain: bool
) -> Iterator[Line]:
    path, text = _path_of(target, names), ast.unparse(node)
    if not issubclass(type(path[0]), ModuleType | type) and not inspect.isroutine(path[0]):
        return  # It is an object of the user's own, which is sent with its state.
    homes = [x.__name__ if type(x) is ModuleType else getattr(x, "__module__", "") for x in path]
    home = next(filter(None, reversed(homes)), "builtins")
    name = text.partition("(")[0].rpartition(".")[2]
    is_known = package_of(home) in _WITHOUT_SETTINGS
    if is_followed(home) and not (is_known or _OF_THE_PROCESS.search(name)):
        package = package_of(home)
        if is_native(path[-1]) or package in Reach((), path[-1:], (), _MOST_WRAPPERS).natives:
            yield Line(package, text, name, is_plain)


def _bind(node: ast.Import | ast.ImportFrom, names: dict[str, Any]) -> None:
    """An import inside a function binds a name that is not among the globals."""
    for alias in node.names:
        if isinstance(node, ast.Import):
            bound = alias.name if alias.asname else package_of(alias.name)
            names.setdefault(alias.asname or bound, sys.modules.get(bound))
        else:
            above = (names.get("__package__") or "").rsplit(".", node.level - 1)[0]
            home = ".".join(filter(None, [above if node.level else "", node.module]))
            names.setdefault(alias.asname or alias.name, attributes_of(home).get(alias.name))


def _path_of(node: ast.expr, names: dict[str, Any]) -> list[Any]:
    """The values of `a`, `a.b` and `a.b.c`. It ends early at an object of compiled code."""
    if not isinstance(node, ast.Attribute):
        return [names.get(node.id) if isinstance(node, ast.Name) else None]
    path = _path_of(node.value, names)
    if is_native(path[-1]) and not isinstance(path[-1], ModuleType):
        return path
    return [*path, inspect.getattr_static(path[-1], node.attr, None)]


def _body_of(function: FunctionType) -> list[ast.stmt]:
    if function.__module__ == "__main__" or is_users(function.__module__):
        with contextlib.suppress(OSError, TypeError, IndexError, AttributeError):
            return list(_parsed(textwrap.dedent(inspect.getsource(function))).body[0].body)  # type: ignore[attr-defined]
    return []
