"""Wrapping another package's function, where it has no hook that would let us in.

A wrapper acts only on calls that involve our arrays, so other data in the same program is left
alone. If the package has changed, those calls raise, and say so.
"""

import functools
import inspect
import pkgutil
import sys
import warnings
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from typing import Any

import skerry
from skerry.api.array import Array
from skerry.api.wrappers import is_wrapper

sk: Any = skerry  # its names are found at run time
Function = Callable[..., Any]


def arrays_in(x: Any) -> Iterator[Array]:
    """Our arrays in an argument: itself, a container, one of xarray's objects or a quantity."""
    if isinstance(x, Array):
        yield x
    elif isinstance(x, (list, tuple)):
        for item in x if x and not isinstance(x[0], (int, float)) else ():
            yield from arrays_in(item)
    elif type(x) is dict:
        yield from arrays_in(list(x.values()))
    elif is_wrapper(type(x)):
        yield from arrays_in(getattr(x, "__dict__", {}).get("_magnitude"))
    elif any(kind.__module__.startswith("xarray.") for kind in type(x).__mro__):
        for name in ("_variables", "_variable", "_data", "_original_obj", "array", "_key"):
            if hasattr(type(x), name) or name in getattr(x, "__dict__", ()):
                yield from arrays_in(getattr(x, name, None))
                break


def mesh_of(*things: Any) -> Any:
    """The mesh of the first of our arrays in `things`, or None if there are none."""
    return next((x.mesh for x in arrays_in(things)), None)


def setting(variable: ContextVar[Any], value: Any = True) -> Function:
    """A wrapper that makes the call as it is, with `variable` set."""

    def wrapper(original: Function, /, *args: Any, **kwargs: Any) -> Any:
        token = variable.set(value)
        try:
            return original(*args, **kwargs)
        finally:
            variable.reset(token)

    return wrapper


def wraps(*places: str, always: bool = False) -> Callable[[Function], Function]:
    """Send calls that involve our arrays, or `always` all, to `wrapper(original, ...)` instead.

    Each place is "module:name" or "module:Class.name". The wrapper's named parameters must be the
    original's first ones, which is how a change in the package is noticed.
    """

    def decorate(wrapper: Function) -> Function:
        for place in places:
            _install(wrapper, place, always)
        return wrapper

    return decorate


def _install(wrapper: Function, place: str, always: bool) -> None:
    module, _, path = place.partition(":")
    package, (*classes, name) = module.partition(".")[0], path.split(".")
    changed = (
        f"{module}.{path} is not what Skerry's adapter for {package} expects. Install the version "
        f"of {package} that is listed in Skerry's page on other packages"
    )
    try:
        owner = pkgutil.resolve_name(f"{module}:{'.'.join(classes)}")
        original = getattr(owner, name)
    except (ImportError, AttributeError):
        # There is no call to refuse, and raising here would stop the import for everybody.
        warnings.warn(changed, RuntimeWarning, stacklevel=2)
        return
    fits = _fits(wrapper, original)

    @functools.wraps(original)
    def wrapped(*args: Any, **kwargs: Any) -> Any:
        ours = (always and fits) or mesh_of(args, kwargs) is not None
        if ours and not fits:
            raise RuntimeError(changed)
        return wrapper(original, *args, **kwargs) if ours else original(*args, **kwargs)

    setattr(owner, name, wrapped)
    if not classes and getattr(original, "__module__", "").partition(".")[0] == package:
        # The package's own modules have imported the function by name.
        for key, other in list(sys.modules.items()):
            if key.startswith(package) and getattr(other, "__dict__", {}).get(name) is original:
                setattr(other, name, wrapped)


def _fits(wrapper: Function, original: Function) -> bool:
    try:
        theirs: Mapping[str, inspect.Parameter] = inspect.signature(original).parameters
    except (TypeError, ValueError):
        return True
    _, *ours = inspect.signature(wrapper).parameters.values()
    leading = [p.name for p in ours if p.kind is p.POSITIONAL_OR_KEYWORD]
    return list(theirs)[: len(leading)] == leading
