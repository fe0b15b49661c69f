"""The statements of a module of the user's that set an installed package's options.

A package may keep its options and registries anywhere, even in C, so they can be neither sent nor
compared. A worker instead runs the statements that seem to set any, with those that they depend on,
and that is kept `harmless`. Nothing else is run for its effects.
"""

import ast
import functools
import inspect
import os
import re
import sys
import tokenize
import warnings
from collections.abc import Callable, Collection, Iterator
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

from skerry.ops.shipping.owners import attributes_of, is_ordinary, is_users, package_of
from skerry.ops.shipping.settings import is_plain
from skerry.ops.shipping.slicing import Slice, Slicer, is_for_scripts

# The names of the functions that change options, and of the objects that hold them.
_SETTER = re.compile(
    r"_*(set(?!default$|ting)|(un)?register|configure|use(_|$)|enable|disable|define"
    r"|load_definitions|install(_|$)|patch|.*_limits?$)"
)
_HOLDER = re.compile(r".*(config|option|setting|regist|default|param|context).*", re.IGNORECASE)
_OUTPUT = re.compile(r"(save|dump|write|to_|close|show|print|retrieve|download).*")
# Their options go with each function, or are the process's own affair.
_LEFT_OUT = {
    *("skerry", "numpy", "xarray", "pandas", "warnings", "decimal", "os", "builtins", "__main__"),
    *("logging", "atexit", "signal", "faulthandler", "multiprocessing", "functools", "abc"),
    "cloudpickle",
}
_DRAWING = {"matplotlib", "seaborn", "cartopy", "cmocean", "holoviews", "plotly", "bokeh", "tqdm"}
_DEFINITIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef, ast.Lambda


class Preamble(NamedTuple):
    module: str
    file: str
    source: str
    statements: frozenset[int]  # the numbers of those of its top level that are to be run
    version: bytes  # It is new each time that the driver loads the module.
    packages: frozenset[str] = frozenset()  # whose options they set
    # If it hands a package code of its own, that code gets these globals.
    data: dict[str, Any] | None = None


class _Effect(NamedTuple):
    package: str
    is_setting: bool  # If not, it is some other call whose result is thrown away.
    statement: int  # of the top level
    hands_over_code: bool


class _Reading(NamedTuple):
    spec: Any  # Loading a module again gives it a new one.
    whole: Preamble
    effects: list[_Effect]
    imports: set[str]
    needed_by: Callable[[frozenset[int], frozenset[str], int], Slice]


_readings: dict[str, _Reading] = {}


def preambles_of(users: list[str], reached: set[str], used: Collection[str]) -> list[Preamble]:
    """For a function that has `reached` some of the user's modules, and `used` some packages.

    A setting of another package counts if one of those modules makes it, or one that they import,
    since one package may call another.
    """
    readings = {name: _reading_of(name) for name in users}
    reached = _with_imported(reached, readings)
    preambles, imported = [], set[str]()
    for name, reading in readings.items():
        effects = [
            x
            for x in reading.effects
            if x.package in used or (x.is_setting and name in reached and x.package not in _DRAWING)
        ]
        if not effects:
            continue
        wanted = frozenset(x.statement for x in effects)
        packages = frozenset(x.package for x in effects)
        end, data = max(wanted) + 1, None
        if any(x.hands_over_code for x in effects):  # That may use what is defined further down.
            end = len(reading.whole.statements)
            data = {k: x for k, x in attributes_of(name).items() if is_ordinary(k) and is_plain(x)}
        statements, imports_users = reading.needed_by(wanted, packages, end)
        imported |= _with_imported(reading.imports, readings) - {name} if imports_users else set()
        preambles.append(
            reading.whole._replace(statements=statements, packages=packages, data=data)
        )
    # One that another needs is run in full at once, or it would register things twice.
    return [
        x._replace(statements=readings[x.module].whole.statements) if x.module in imported else x
        for x in preambles
    ]


def _with_imported(modules: set[str], readings: dict[str, _Reading]) -> set[str]:
    left = list(found := modules & readings.keys())
    while left:
        more = readings[left.pop()].imports & readings.keys() - found
        found |= more
        left += more
    return found


def _reading_of(name: str) -> _Reading:
    attributes = attributes_of(name)
    spec, file = attributes.get("__spec__"), attributes.get("__file__") or ""
    if name in _readings and _readings[name].spec is spec:
        return _readings[name]
    with warnings.catch_warnings(action="ignore"):  # A filter may make errors of the parser's.
        reading = _read(name, spec, file)
    if not getattr(spec, "_initializing", False):  # Until then, some of its names are unbound.
        _readings[name] = reading
    return reading


def _read(name: str, spec: Any, file: str) -> _Reading:
    attributes = attributes_of(name)
    try:
        with tokenize.open(file) as text:
            tree = ast.parse(source := text.read())
    except (OSError, SyntaxError, ValueError):  # as for a namespace package, which has no file
        tree = ast.parse(source := "")
    reader, effects = _Reader(name), list[_Effect]()
    names = dict(attributes)
    for number, statement in enumerate(tree.body):
        reader.followed.clear()
        if found := set(reader.effects_of(statement, names)):
            has_code = _may_hand_over_code(statement, names)
            effects += (_Effect(*x, number, has_code) for x in found)
    whole = Preamble(name, file, source, frozenset(range(len(tree.body))), os.urandom(8))
    slicer = Slicer(tree if effects else ast.parse(""), attributes)
    return _Reading(spec, whole, effects, reader.imports, functools.cache(slicer.needed_by))


class _Reader:
    """It follows what runs as a module is imported, into the user's functions that this calls."""

    def __init__(self, module: str) -> None:
        self.imports = set(_with_parents(module))
        self.followed: set[int] = set()  # the functions that one statement has led to

    def effects_of(self, node: ast.AST, names: dict[str, Any]) -> Iterator[tuple[str, bool]]:
        """Each package that it acts on, and whether that seems to be a setting."""
        children = list(ast.iter_child_nodes(node))
        if isinstance(node, ast.Import | ast.ImportFrom):
            self._note_import(node, names)
        elif isinstance(node, ast.If) and is_for_scripts(node):
            children = [*node.orelse]
        elif isinstance(node, ast.withitem) and isinstance(call := node.context_expr, ast.Call):
            if _package_behind(call.func, names):  # What it sets ends with the block.
                children = list(ast.iter_child_nodes(call))
        elif isinstance(node, _DEFINITIONS):
            for decorator in getattr(node, "decorator_list", ()):
                yield from self._of_call(getattr(decorator, "func", decorator), names, False)
            children = children if isinstance(node, ast.ClassDef) else []
        elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
            yield from self._of_call(node.value.func, names, True)
        elif isinstance(node, ast.Call):
            yield from self._of_call(node.func, names, False)
        elif isinstance(node, ast.Attribute | ast.Subscript) and type(node.ctx) is not ast.Load:
            package = _package_behind(node.value, names)
            yield from [(package, True)] if package and not _is_standard(package) else []
        for child in children:
            yield from self.effects_of(child, names)

    def _of_call(
        self, callee: ast.expr, names: dict[str, Any], is_bare: bool
    ) -> Iterator[tuple[str, bool]]:
        if package := _package_behind(callee, names):
            path = _path_of(callee)
            is_holders = is_bare and not _is_standard(package) and any(map(_HOLDER.match, path))
            is_setting = is_holders or bool(_SETTER.match(path[-1]))
            is_plainly_not = _is_standard(package) or package in _DRAWING or _OUTPUT.match(path[-1])
            if is_setting or (is_bare and not is_plainly_not):
                yield package, is_setting
        called = _value_of(_path_of(callee), names)
        called = vars(called).get("__init__") if isinstance(called, type) else called
        if type(called) is not FunctionType or id(called) in self.followed:
            return
        self.followed.add(id(called))
        if is_users((called := inspect.unwrap(called)).__module__):
            names = dict(getattr(called, "__globals__", {}))
            for statement in _body_of(called):
                yield from self.effects_of(statement, names)

    def _note_import(self, node: ast.Import | ast.ImportFrom, names: dict[str, Any]) -> None:
        """One inside a function binds a name that is not among the globals."""
        for alias in node.names:
            if isinstance(node, ast.Import):
                self.imports.update(_with_parents(alias.name))
                bound = alias.name if alias.asname else package_of(alias.name)
                names.setdefault(alias.asname or bound, sys.modules.get(bound))
                continue
            above = (names.get("__package__") or "").rsplit(".", node.level - 1)[0]
            home = ".".join(filter(None, [above if node.level else "", node.module]))
            self.imports.update(_with_parents(f"{home}.{alias.name}"))
            names.setdefault(alias.asname or alias.name, attributes_of(home).get(alias.name))


def _may_hand_over_code(statement: ast.stmt, names: dict[str, Any]) -> bool:
    for node in ast.walk(statement):
        value = names.get(node.id) if isinstance(node, ast.Name) else None
        owner = value if issubclass(type(value), type | FunctionType) else type(value)
        if isinstance(node, _DEFINITIONS) or is_users(getattr(owner, "__module__", None)):
            return True
    return False


def _body_of(function: Any) -> list[ast.stmt]:
    try:  # The `if` lets a method keep its indentation.
        source = inspect.getsource(function)
        tree = ast.parse(f"if 1:\n{source}" if source[0].isspace() else source)
    except (OSError, SyntaxError, TypeError):
        return []
    return next((x.body for x in ast.walk(tree) if isinstance(x, ast.FunctionDef)), [])


def _with_parents(module: str) -> Iterator[str]:
    while module:
        yield module
        module = module.rpartition(".")[0]


def _path_of(node: ast.expr) -> list[str]:
    """The names in such an expression as `a.b().c[0].d`."""
    if isinstance(node, ast.Attribute):
        return [*_path_of(node.value), node.attr]
    if isinstance(node, ast.Subscript | ast.Call):
        return _path_of(node.func if isinstance(node, ast.Call) else node.value)
    return [node.id if isinstance(node, ast.Name) else ""]


def _value_of(path: list[str], names: dict[str, Any]) -> Any:
    value: Any = names.get(path[0])
    for name in path[1:]:
        value = inspect.getattr_static(value, name, None)
    return value.__func__ if type(value) in (staticmethod, classmethod) else value


def _package_behind(node: ast.expr, names: dict[str, Any]) -> str | None:
    """The installed package whose state an expression leads to. An object that the user's module
    has made for itself is no such state, as it is sent."""
    root = names.get(first := _path_of(node)[0])
    if issubclass(type(root), ModuleType):
        home = object.__getattribute__(root, "__dict__").get("__name__")
    elif issubclass(type(root), type | FunctionType | BuiltinFunctionType):
        home = root.__module__
    else:
        home = _holder_of(root, first)
    return None if not home or is_users(home) or package_of(home) in _LEFT_OUT else package_of(home)


def _holder_of(value: Any, name: str) -> str | None:
    """The installed module that has an object among its globals, as `mpmath` has `mp`."""
    if value is None or type(value) in (bool, int, float, str):
        return None
    maker = package_of(type(value).__module__)
    if maker in _LEFT_OUT - {"builtins"}:
        return None
    for module in [x for x in sys.modules if x not in ("__main__", "__mp_main__")]:
        attributes = attributes_of(module)
        held = list(attributes.values()) if package_of(module) == maker != "builtins" else ()
        if (attributes.get(name) is value or any(x is value for x in held)) and not is_users(
            module
        ):
            return module
    return None


def _is_standard(package: str) -> bool:
    return package in sys.stdlib_module_names
