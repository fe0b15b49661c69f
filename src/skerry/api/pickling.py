"""Pickling an array that is still in its files. The pickle names those files."""

from typing import Any

import numpy as np

from skerry import booting
from skerry.api import lazy
from skerry.api.array import _IMPLICIT_READ, Array
from skerry.api.calls import operation, running
from skerry.api.chunks import set_labels
from skerry.api.functions.creation import asarray
from skerry.api.time_array import ticks_of, with_dtype
from skerry.driver.data import sources
from skerry.driver.program import program
from skerry.driver.program.lineage import reads_files

_REFUSAL = "an array on a mesh cannot be pickled; use sk.save, or to_numpy()"
_Window = tuple[Any, ...]  # a file, and what is selected of it


def reduced(x: Array) -> tuple[Any, ...]:
    """Return what `__reduce__` does."""
    # An operation pickles a user's function for the workers, who have no mesh to open a file on.
    if program.running.program is not None:
        raise TypeError(_REFUSAL)
    ticks = ticks_of(x)
    return _unpickled, (_contents(ticks), x.dtype, getattr(ticks, "_labels", None), ticks._is_lazy)


@operation
def _contents(x: Array) -> _Window | np.ndarray:
    value = x._get()
    if isinstance(source := value.deferred, sources.Source) and not source.is_persisted:
        return source.opened.file, source.window, source.kept
    # `open_mfdataset` computes the coordinates that its files share, by merging them.
    if x._is_lazy and x.nbytes <= _IMPLICIT_READ and reads_files(value.node):
        return x.to_numpy()
    raise TypeError(
        f"{_REFUSAL}. Only opened files and selections of them can be, and this array of shape "
        f"{x.shape} is neither. If open_mfdataset made it by repeating a variable that has no "
        f'time, pass it data_vars="minimal", coords="minimal", compat="override"'
    )


def _unpickled(contents: _Window | np.ndarray, dtype: Any, labels: Any, is_lazy: bool) -> Array:
    if booting.is_worker:
        raise TypeError("a pickled array cannot be opened on a worker; pass it as an operand")
    ticks = asarray(contents) if isinstance(contents, np.ndarray) else _opened(*contents)
    set_labels(ticks, labels or ())
    return with_dtype(lazy.marked(ticks) if is_lazy else ticks, dtype)


@operation
def _opened(*window: Any) -> Array:
    return Array(sources.open_window(running(), *window))._as_scalar(False)
