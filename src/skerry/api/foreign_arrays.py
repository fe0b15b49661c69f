"""Reading other libraries' arrays before an operation takes the mesh's lock.

To read one may take its library's lock, as for h5py, or wait for other threads, as for Dask. Those
may be waiting for the mesh, so the mesh must be free meanwhile.
"""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from skerry.api.at_once import computed_together
from skerry.api.wrappers import PLAIN, is_dasks, is_sparse, is_wrapper, unmasked, unusual
from skerry.driver.mesh import Mesh

Arguments = tuple[tuple[Any, ...], dict[str, Any]]
# Given an operation's mesh and arguments, a reader returns them with its foreign operands read.
Reader = Callable[[Mesh, tuple[Any, ...], dict[str, Any]], Arguments]

_IN_MEMORY = "numpy", "pandas", "skerry"  # packages


def all_arguments(mesh: Mesh, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Arguments:
    arguments: Arguments = read((args, kwargs), mesh)
    return arguments


def first(count: int | None) -> Reader:
    """For an operation whose other arguments, and keywords, are not operands."""
    return lambda mesh, args, kwargs: (read(args[:count], mesh) + args[len(args[:count]) :], kwargs)


def read(given: Any, mesh: Mesh, is_moved: bool = False, dtype: Any = None) -> Any:
    """`given`, with NumPy's arrays in place of the foreign ones within it. Dask's are computed
    together, so that a task which they share runs once. A dry run leaves those as they are."""
    if not (found := {id(x): x for x in _within(given)}):
        return given
    lazy = {key: x for key, own in found.items() for x in unusual([own]) if is_dasks(x)}
    arrays = {key: np.asarray(unmasked(x), dtype) for key, x in found.items() if key not in lazy}
    if lazy and not mesh.dry_run:
        computed = computed_together(list(lazy.values()), mesh, is_moved)
        arrays.update(zip(lazy, map(unmasked, computed), strict=True))
    return _replaced(given, {key: _read_only(x) for key, x in arrays.items()})


def held_by(x: Any) -> Any:
    """Return the array inside one of xarray's, without reading it, or else `x` itself."""
    return getattr(getattr(x, "variable", x), "_data", x) if hasattr(type(x), "dims") else x


def _read_only(x: Any) -> Any:
    """A write to the copy, as by `out=`, would never reach the original, and so must raise."""
    if isinstance(x, np.ndarray):
        x = x.view()
        x.flags.writeable = False
    return x


def _within(x: Any) -> Iterator[Any]:
    if type(x) in (list, tuple, dict):
        items = x.values() if type(x) is dict else x
        for item in () if PLAIN.issuperset(map(type, items)) else items:
            yield from _within(item)
    elif type(x) not in PLAIN and hasattr(type(x), "__array__"):
        held = held_by(x)
        if hasattr(kind := type(held), "__array__") and not (is_wrapper(kind) or is_sparse(kind)):
            is_in_memory = kind.__module__.partition(".")[0] in _IN_MEMORY
            if not (is_in_memory or isinstance(held, (np.ndarray, np.generic))):
                yield x


def _replaced(x: Any, arrays: dict[int, Any]) -> Any:
    if type(x) is dict:
        return {key: _replaced(item, arrays) for key, item in x.items()}
    if type(x) in (list, tuple):
        return type(x)(_replaced(item, arrays) for item in x)
    return arrays.get(id(x), x)
