"""h5py is never handed one of our arrays. It would read that while it held its own lock, for which
a thread that has the mesh's may be waiting."""

from typing import Any

import numpy as np

from skerry.integrations.wrapping import Function, array_in, wraps


def _holds_ours(x: Any) -> bool:
    """`array_in` passes over slices, and whatever begins with a number, as keys often do."""
    if isinstance(x, slice):
        x = x.start, x.stop, x.step
    if isinstance(x, (list, tuple)):
        return not {int, float, type(None)}.issuperset(map(type, x)) and any(map(_holds_ours, x))
    return array_in([x]) is not None


@wraps(
    *(f"h5py:Dataset.{x}" for x in ("__setitem__", "__getitem__", "resize")),
    *(f"h5py:Group.{x}" for x in ("__setitem__", "create_dataset", "require_dataset")),
    *(f"h5py:AttributeManager.{x}" for x in ("__setitem__", "create", "modify")),
    applies=lambda args, kwargs: _holds_ours((*args[1:], *kwargs.values())),
)
def _read_first(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    return original(*map(_read, args), **{name: _read(x) for name, x in kwargs.items()})


def _read(x: Any) -> Any:
    if not _holds_ours(x):
        return x
    if isinstance(x, slice):
        return slice(*map(_read, (x.start, x.stop, x.step)))
    if isinstance(x, (list, tuple)):
        return (list if isinstance(x, list) else tuple)(map(_read, x))
    # h5py casts xarray's arrays itself, and leaves NumPy's to HDF5, which has other rules.
    if hasattr(type(x), "dims"):
        return x.copy(False, np.asarray(x))
    return np.asarray(x)[()] if getattr(x, "_is_scalar", True) else np.asarray(x)
