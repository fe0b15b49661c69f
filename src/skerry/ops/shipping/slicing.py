"""Choosing the statements of a module that some others depend on, so that no more need be run.

It goes by the global names that each statement uses, and keeps a statement if in doubt.
"""

import ast
import dis
from collections.abc import Collection, Iterator
from pathlib import PurePath
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from skerry.ops.shipping.owners import ANY_GLOBAL, is_ordinary, is_users, package_of

_OTHER_MODULES = "<other modules>"  # It is the one name for all that the user's others hold.
_CONSTANT = bool, int, float, complex, str, bytes, PurePath, type(None)
_IMPORTS = ast.Import, ast.ImportFrom


class _Statement(NamedTuple):
    bound: set[str]
    used: set[str]  # as it runs
    held: set[str]  # by the code in it, which may run later
    is_always_kept: bool


class Slice(NamedTuple):
    statements: frozenset[int]  # by their numbers
    imports_users: bool  # If so, the user's modules that this one imports are run in full.


class Slicer:
    def __init__(self, tree: ast.Module, values: dict[str, Any]) -> None:
        """`values` are the module's globals, now that it has run."""
        self._statements = [_read(x) for x in tree.body]
        self._held: dict[str, set[str]] = {}
        rebound = {name for x in ast.walk(tree) if isinstance(x, ast.Global) for name in x.names}
        for node, statement in zip(tree.body, self._statements, strict=True):
            rebound |= set() if isinstance(node, _IMPORTS) else statement.bound & self._held.keys()
            for name in statement.bound:
                self._held.setdefault(name, set()).update(statement.held)
        for name in filter(is_ordinary, values.keys() - self._held.keys()):  # as by `import *`
            self._held[name] = {_OTHER_MODULES}
        self._homes = {name: home for name, x in values.items() if (home := _installed_home(x))}
        constants = {name for name, x in values.items() if issubclass(type(x), _CONSTANT)}
        self._variables = {*self._held, _OTHER_MODULES} - ({*constants, *self._homes} - rebound)

    def needed_by(self, wanted: Collection[int], packages: Collection[str], end: int) -> Slice:
        """The `wanted` statements, and those before `end` that they may depend on. Any that uses
        one of `packages` counts, as a setter need not look like one."""
        statements = self._statements[:end]
        reach = [self._with_held(x.used) for x in statements]
        changes = [x.bound | reach[k] & self._variables for k, x in enumerate(statements)]
        names, kept, more = set[str](), set[int](), set(wanted)
        for k, statement in enumerate(statements):
            if statement.is_always_kept or any(self._homes.get(x) in packages for x in reach[k]):
                more.add(k)
        while more:
            kept |= more
            # What a statement binds may be another name for what it uses.
            names = names.union(*(reach[k] | changes[k] & self._variables for k in more))
            is_anything = not names.isdisjoint(ANY_GLOBAL)
            more = {k for k, x in enumerate(changes) if is_anything or x & names} - kept
        return Slice(frozenset(kept), _OTHER_MODULES in names)

    def _with_held(self, names: set[str]) -> set[str]:
        found, left = set(names), list(names)
        while left:
            more = self._held.get(left.pop(), set()) - found
            found |= more
            left += more
        return found


def is_for_scripts(node: ast.AST) -> bool:
    return isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'"


def _imports_users(tree: ast.AST) -> bool:
    for node in ast.walk(tree):
        if isinstance(node, ast.ImportFrom) and (node.level or is_users(package_of(node.module))):
            return True
        if isinstance(node, ast.Import) and any(is_users(package_of(x.name)) for x in node.names):
            return True
    return False


def _read(node: ast.stmt) -> _Statement:
    body = node.orelse if isinstance(node, ast.If) and is_for_scripts(node) else [node]
    code = compile(ast.Module(body, []), "<statement>", "exec")
    steps = list(dis.get_instructions(code))
    bound = {x.argval for x in steps if x.opname in ("STORE_NAME", "STORE_GLOBAL", "DELETE_NAME")}
    used = {x.argval for x in steps if x.opname in ("LOAD_NAME", "LOAD_GLOBAL")}
    held = set(_inner_names(code))
    if is_users_import := any(map(_imports_users, body)):
        held.add(_OTHER_MODULES)
    if not isinstance(node, ast.FunctionDef) or node.decorator_list:
        used |= held
    if any(x.opname == "DELETE_NAME" for x in steps):
        used |= bound
    is_starred = any(isinstance(x, ast.alias) and x.name == "*" for x in ast.walk(node))
    # An installed package may register itself with another as it is imported.
    is_installed_import = isinstance(node, _IMPORTS) and not is_users_import
    binds_anything = is_starred or not used.isdisjoint(("globals", "exec", "vars", "locals"))
    return _Statement(bound, used, held, is_installed_import or binds_anything)


def _inner_names(code: CodeType) -> Iterator[str]:
    for inner in (x for x in code.co_consts if isinstance(x, CodeType)):
        steps = dis.get_instructions(inner)
        yield from (x.argval for x in steps if x.opname.endswith(("_GLOBAL", "LOAD_NAME")))
        yield from _inner_names(inner)


def _installed_home(value: Any) -> str | None:
    """The package of an installed module, class or function."""
    if issubclass(type(value), ModuleType):
        home = object.__getattribute__(value, "__dict__").get("__name__")
    elif issubclass(type(value), type | FunctionType | BuiltinFunctionType):
        home = value.__module__
    else:
        return None
    return None if not home or is_users(home) else package_of(home)
