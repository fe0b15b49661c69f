"""Telling the user's own modules from installed ones, and reading which names some code uses."""

import contextlib
import dis
import functools
import os
import re
import sys
import sysconfig
from collections.abc import Iterator
from pathlib import Path
from types import CodeType
from typing import Any, NamedTuple

SHARED = {"skerry", "numpy", "cloudpickle", *sys.stdlib_module_names}  # alike on every worker
ANY_ATTRIBUTE = {"getattr", "hasattr", "vars", "dir", "__dict__", "getmembers"}
ANY_GLOBAL = {"globals", "eval", "exec", "__globals__", "f_globals"}
_INSTALLED = tuple(sysconfig.get_path(name) + os.sep for name in ("stdlib", "purelib", "platlib"))
_latest_users: list[Any] = [None, []]


def is_installed(path: str) -> bool:
    return path.startswith(_INSTALLED) or "/site-packages/" in path or "/dist-packages/" in path


def attributes_of(module: Any) -> dict[str, Any]:
    """By its name. A lazy module is not loaded by this, as it would be by `vars`."""
    try:
        return object.__getattribute__(sys.modules.get(module), "__dict__")
    except AttributeError:
        return {}


def folders_of(package: Any) -> list[str]:
    """Where it finds its modules. A namespace package asks its parent, which a failed import may
    have taken away."""
    try:
        return list(attributes_of(package).get("__path__") or ())
    except (KeyError, AttributeError):
        return []


def is_users(name: Any) -> bool:
    """Whether this names a module of the user's own, written in Python, that has been imported."""
    attributes = attributes_of(name)
    if not (file := attributes.get("__file__")):  # A namespace package has no file.
        file = next((f"{folder}/__init__.py" for folder in folders_of(name)), "")
    return isinstance(file, str) and is_users_file(name, file)


@functools.cache
def is_users_file(name: str, file: str) -> bool:
    if not file.endswith(".py") or is_installed(file) or package_of(name) in ("skerry", "numpy"):
        return False
    return installed_version(name, file) is None


def installed_version(name: str, file: str) -> str | None:
    """By the metadata that lies beside this module's package."""
    root = file.rsplit("/", 1 + name.count(".") + ("/__init__." in file))[0]
    return installed_in(root).get(package_of(name))


def users_modules() -> list[str]:
    """All but the script itself."""
    modules = dict(sys.modules)
    identities = tuple(modules), tuple(map(id, modules.values()))
    if _latest_users[0] != identities:  # Looking at thousands of modules takes milliseconds.
        names = (name for name in modules if name not in ("__main__", "__mp_main__"))
        _latest_users[:] = identities, list(filter(is_users, names))
    return list(_latest_users[1])


@functools.cache
def installed_in(folder: str) -> dict[str, str]:
    """The versions of the packages that were put in a folder of any name, as by `pip install
    --target`. `importlib.metadata` takes ten times as long to tell which files are whose."""
    names: list[str] = []
    with contextlib.suppress(OSError):
        names = os.listdir(folder or ".")
    return {
        package: path.parent.stem.partition("-")[2]
        for path in sorted(Path(folder, x, "RECORD") for x in names if x.endswith(".dist-info"))
        if os.access(path, os.R_OK)
        for package in set(re.findall(r"\n(\w+)", "\n" + path.read_text(errors="replace")))
    }


def package_of(module: Any) -> str:
    return str(module).partition(".")[0]


def is_ordinary(name: Any) -> bool:
    """Whether this is not one of the names that Python itself gives to a module or a class."""
    return isinstance(name, str) and (not name.startswith("__") or name == "__getattr__")


class Mentions(NamedTuple):
    """What some code refers to, together with the functions and classes inside it."""

    names: frozenset[str]  # of globals and attributes
    globals: frozenset[str]  # that it reads
    assigned: frozenset[str]  # the globals that it assigns to
    words: frozenset[str]  # in its strings
    imports: frozenset[str]  # as its `import` statements spell them
    compared: frozenset[str]  # the globals that it compares something with, as by `is` or `in`
    terms: frozenset[str]  # the words of formulas such as "y ~ np.sin(t)", which may be globals


@functools.lru_cache(maxsize=4096)
def mentions_of(code: CodeType) -> Mentions:
    inner = [mentions_of(x) for x in code.co_consts if isinstance(x, CodeType)]
    constants = [x for c in code.co_consts for x in (c if isinstance(c, tuple) else [c])]
    strings = [x for x in constants if isinstance(x, str)]
    steps = list(dis.get_instructions(code))
    own = Mentions(
        frozenset(part for name in code.co_names for part in name.split(".")),
        frozenset(x.argval for x in steps if x.opname == "LOAD_GLOBAL"),
        frozenset(x.argval for x in steps if x.opname == "STORE_GLOBAL"),
        frozenset(w for x in strings for w in re.findall(r"\w+", x)),
        frozenset(x.argval for x in steps if x.opname == "IMPORT_NAME"),
        frozenset(_compared_in(steps)),
        frozenset(w for x in strings if "~" in x for w in re.findall(r"\w+", x)),
    )
    return Mentions(*(frozenset[str]().union(*sets) for sets in zip(own, *inner)))


def _compared_in(steps: list[dis.Instruction]) -> Iterator[str]:
    loaded: list[str] = []
    for step in steps:
        if step.opname in ("IS_OP", "COMPARE_OP", "CONTAINS_OP"):
            yield from loaded
        if step.opname == "LOAD_GLOBAL":
            loaded.append(step.argval)
        elif not step.opname.startswith("BUILD_"):
            loaded = []
