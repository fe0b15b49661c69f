"""What has been put into the modules and classes of listed packages, such as an accessor."""

import functools
import operator
import sys
from collections.abc import Collection, Iterator
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from skerry.shipping.packages import LISTED, TESTED
from skerry.shipping.pickling.fingerprints import is_plain
from skerry.shipping.pickling.owners import SHARED, attributes_of, is_users, package_of

Place = tuple[Any, str]  # a module or a class, and a name in it
IMMUTABLE = 1 << 8  # the flag of a type that no Python code has defined

# Their own code may call a patch that the user's never names.
_SEARCHED_WHOLE = {"xarray", "pandas"}
_OWN = SHARED | _SEARCHED_WHOLE
_SETTINGS = bool, int, float, str
_CODE = FunctionType, BuiltinFunctionType, type, np.ufunc, type(np.sum)
_PARTIALS = functools.partial, functools.partialmethod
_unpatched: dict[Any, list[Any]] = {}  # by owner, the attributes that `are_any_in` has passed


def owners_in(packages: Collection[str]) -> Iterator[Any]:
    """The modules and classes of those that are tested."""
    for package in sorted(TESTED.intersection(packages) - {"skerry"}):
        yield from _owners_in(package, len(sys.modules))


@functools.lru_cache(maxsize=32)
def _owners_in(package: str, count: int) -> list[Any]:
    """It is kept until the `count` of all modules changes."""
    names = [x for x in list(sys.modules) if package_of(x) == package and not is_users(x)]
    owners: list[Any] = [sys.modules[x] for x in names if type(sys.modules.get(x)) is ModuleType]
    for name in names:
        classes = (x for x in list(attributes_of(name).values()) if issubclass(type(x), type))
        owners += (x for x in classes if x.__module__ == name and _is_at_home(x))
    return owners


def unnamed_in(package: str) -> Iterator[Place]:
    """The user's functions that have been put there, which the package's own code may call."""
    for owner in owners_in(_SEARCHED_WHOLE & {package}):
        for name, x in list(vars(owner).items()):
            if type(x) in (FunctionType, property) and _is_users(origin_of(x)):
                yield owner, name


def are_any_in(packages: Collection[str]) -> bool:
    """Whether their own code could call anyone else's, even by a patch that no worker is sent."""
    for owner in owners_in(packages):
        attributes, passed = vars(owner).copy(), _unpatched.get(owner, ())
        if len(attributes) != len(passed) or any(map(operator.is_not, attributes.values(), passed)):
            if any(callable(x) and _is_stranger(name, x) for name, x in attributes.items()):
                return True
            _unpatched[owner] = list(attributes.values())
    return False


def _is_stranger(name: str, function: Any) -> bool:
    if type(function) in _PARTIALS:
        is_namesake = getattr(inner := function.func, "__name__", None) == name
        return (is_namesake and not _is_at_home(inner)) or _is_stranger(name, inner)
    if type(function) is MethodType:
        return _is_stranger(name, function.__func__)
    if (origin := origin_of(function)) in ("__main__", "unittest.mock"):
        return True
    is_in_python = str(attributes_of(origin).get("__file__")).endswith(".py")
    if is_in_python and package_of(origin) not in LISTED:
        return True
    wrapped = getattr(function, "__dict__", {}).get("__wrapped__", function)
    return wrapped is not function and _is_stranger(name, wrapped)


def named_values(modules: Collection[str], names: Collection[str]) -> Iterator[tuple[Place, bool]]:
    """The public data and aliases that code refers to, as in `scipy.constants.g`, and whether each
    replaces a worker's own. Collections do not, nor the standard library's data, most of which
    describes a process. A worker takes those only if it has none."""
    due = sorted({*modules, *map(package_of, modules)})
    for home in due:
        attributes, is_standard = attributes_of(home), package_of(home) in sys.stdlib_module_names
        for name in sorted(x for x in attributes.keys() & names if x[0] != "_"):
            if type(x := attributes[name]) is ModuleType:
                is_inner = package_of(x.__name__) == package_of(home)
                due += [x.__name__] if is_inner and x.__name__ not in due else []
            elif issubclass(type(x), _CODE) and _is_at_home(x):
                if (x.__name__, package_of(x.__module__)) != (name, package_of(home)):
                    yield (sys.modules[home], name), True
            elif is_plain(x) and package_of(home) not in ("sys", "os", "skerry"):
                is_number = type(x) is not str and x is not None and is_plain(x, mutable=False)
                yield (sys.modules[home], name), is_number and (home == "math" or not is_standard)


def is_patch(owner: Any, name: str, is_host: bool, names: Collection[str]) -> bool:
    """A host is a class that takes accessors. `names` are those that the code uses, with the
    packages of what it holds. What a package has put there itself may pass, and does no harm."""
    attribute, package = vars(owner)[name], package_of(home_of(owner))
    if _is_users(origin := origin_of(attribute)):
        return True
    if type(attribute) in _PARTIALS:  # as when a method is given other defaults
        is_method = type(attribute.func) is FunctionType and attribute.func.__name__ == name
        return is_method or _is_users(origin_of(attribute.func))
    if not isinstance(owner, type):
        return False
    is_public = name[0] != "_" and package in names
    if type(attribute) in _SETTINGS:
        return is_public and owner.__name__ in names and not owner.__flags__ & IMMUTABLE
    if package not in _SEARCHED_WHOLE:
        return False
    if type(attribute) is FunctionType and attribute.__name__ != name and _is_at_home(attribute):
        return is_public or package_of(origin) not in _OWN  # as `DataFrame.iteritems` may be
    is_code = is_host or type(attribute) is FunctionType
    return is_code and package_of(origin) not in _OWN


def _is_users(module: Any) -> bool:
    return module == "__main__" or is_users(module)


def _is_at_home(definition: Any) -> bool:
    """Whether a worker can find it by its name."""
    found = sys.modules.get(getattr(definition, "__module__", ""))
    for name in getattr(definition, "__qualname__", definition.__name__).split("."):
        found = getattr(found, "__dict__", {}).get(name)
    return found is definition


def home_of(owner: Any) -> Any:
    return owner.__name__ if isinstance(owner, ModuleType) else owner.__module__


def origin_of(attribute: Any) -> Any:
    """The module whose code an attribute of a module or a class would run."""
    if isinstance(attribute, ModuleType):
        return "builtins"
    if type(attribute).__name__.endswith("Accessor"):
        attribute = getattr(attribute, "_accessor", attribute)
    if type(attribute) in (property, classmethod, staticmethod):
        attribute = getattr(attribute, "fget", None) or getattr(attribute, "__func__", None)
    if type(attribute) is FunctionType:
        return attribute.__globals__.get("__name__")
    return (attribute if isinstance(attribute, type) else type(attribute)).__module__
