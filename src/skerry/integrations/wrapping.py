"""Wrapping another package's function, where it has no hook that would let us in.

A wrapper acts only on calls that involve our arrays, so other data in the same program is left
alone. `patching` puts the wrappers in place.
"""

import functools
import inspect
import sys
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from typing import Any

import skerry
from skerry.api import tracebacks
from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.api.wrappers import is_wrapper
from skerry.integrations.patching import Function, Patch, declared
from skerry.units import MiB

sk: Any = skerry  # its names are found at run time
# The attributes in which xarray's objects keep what they hold.
_CONTENTS = ("_variables", "_variable", "_data", "_original_obj", "array", "_key")
# With SciPy and Numba, flox takes a worker about 170 MiB, and with xarray, pandas takes about 80,
# as does `scipy.stats`. The rest of each fits in the margin by which it may pass its limit.
_IMPORTS = {"flox": 128 * MiB, "pandas": 32 * MiB, "scipy.stats": 32 * MiB}
# These take about 180 MiB (with the libraries of arrays that xarray looks for), 130 and 115.
_IMPORTS |= {"xarray": 128 * MiB, "numbagg": 80 * MiB, "scipy.interpolate": 64 * MiB}


def array_in(things: Iterable[Any]) -> Array | None:
    """The first of our arrays among `things`, or in their containers, xarray's objects or
    quantities. Every call of a wrapped function pays for this search, so it is kept short."""
    for x in things:
        if isinstance(x, Array):
            return x
        if (contents := _opener(x.__class__)) and (inner := array_in(contents(x))) is not None:
            return inner
    return None


@functools.lru_cache(maxsize=1024)
def _opener(kind: type) -> Callable[[Any], Iterable[Any]] | None:
    """What lists the contents of this type, if it may hold one of our arrays."""
    if issubclass(kind, (list, tuple)):
        return lambda x: () if x and isinstance(x[0], (int, float)) else x
    if kind is dict:
        return dict.values
    if is_wrapper(kind):
        return lambda x: [getattr(x, "__dict__", {}).get("_magnitude")]
    if any(base.__module__.startswith("xarray.") for base in kind.__mro__):
        if name := next((name for name in _CONTENTS if hasattr(kind, name)), None):
            return lambda x: [getattr(x, name, None)]
        return lambda x: map(getattr(x, "__dict__", {}).get, _CONTENTS)
    return None


def mesh_of(*things: Any) -> Any:
    """The mesh of the first of our arrays in `things`, or None if there are none."""
    return None if (x := array_in(things)) is None else x.mesh


@operation
def count_import(x: Array, library: str) -> None:
    """The workers of `x` are about to be sent a function that imports this library."""
    x._program.count_import(library, _IMPORTS[library])


def holds_a_lock(*locks: Any) -> bool:
    """Whether this thread is known to hold any of these, or h5py's, as while it visits a file.
    A call that needs that lock cannot then be moved to another thread."""
    h5pys: Any = getattr(sys.modules.get("h5py._objects"), "phil", None)
    return any(lock._is_owned() for lock in (*locks, h5pys) if hasattr(lock, "_is_owned"))


def by_name(function: Function, /, *args: Any, **kwargs: Any) -> dict[str, Any]:
    """A call's arguments with their defaults, as keywords that would make the same call."""
    bound = inspect.signature(function).bind(*args, **kwargs)
    bound.apply_defaults()
    extra = bound.arguments.pop("kwargs", {})
    return bound.arguments | extra


def setting(variable: ContextVar[Any], value: Any = True) -> Function:
    """A wrapper that makes the call as it is, with `variable` set."""

    def wrapper(original: Function, /, *args: Any, **kwargs: Any) -> Any:
        token = variable.set(value)
        try:
            return original(*args, **kwargs)
        finally:
            variable.reset(token)

    return wrapper


def has_ours(args: Any, kwargs: Any) -> bool:
    return array_in((*args, *kwargs.values())) is not None


def wraps(
    *places: str,
    always: bool = False,
    applies: Function = has_ours,
    name: str | None = None,
    in_place: bool = False,
) -> Callable[[Function], Function]:
    """Declare that calls which involve our arrays, or `always` all, go to `wrapper(original, ...)`.

    Each place is "module:name" or "module:owner.name". An owner that is a module is not changed:
    the first module alone gets an overlay of it. The wrapper's named parameters must be the
    original's first ones, or the calls raise. Each patch needs an entry in `patches.toml`, under
    its `name` or else its first place. `applies(args, kwargs)` is for a call that can be meant for
    us without having our arrays. `in_place` changes the functions themselves, and not their names.
    """
    patches = declared[sys._getframe(1).f_globals["__name__"]]

    def declare(wrapper: Function) -> Function:
        if always:
            patch = Patch(wrapper, places, lambda *_: True, in_place)
        else:
            patch = Patch(tracebacks.shortened(wrapper), places, applies, in_place)
        patches[name or places[0]] = patch
        return wrapper

    return declare
