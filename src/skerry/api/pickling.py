"""Pickling an array that is still in its files. The pickle names those files."""

import multiprocessing
from typing import Any, NoReturn

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from skerry import booting
from skerry.api import dtype_metadata, lazy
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


def _unpickled(*pickled: Any) -> Any:
    """A pool's process that raises as it unpickles a task loses it, and its parent waits for ever.
    So there the error is left for the task itself to meet."""
    if booting.is_worker:
        raise TypeError("a pickled array cannot be opened on a worker; pass it as an operand")
    try:
        return _array_of(*pickled)
    except Exception as error:
        if multiprocessing.parent_process() is None:
            raise
        return _Unopened(error)


def _array_of(contents: _Window | np.ndarray, dtype: Any, labels: Any, is_lazy: bool) -> Array:
    ticks = asarray(contents) if isinstance(contents, np.ndarray) else _opened(*contents)
    set_labels(ticks, labels or ())
    ticks = lazy.marked(ticks) if is_lazy else ticks
    return with_dtype(ticks, dtype) if dtype.kind in "mM" else dtype_metadata.given(ticks, dtype)


class _Unopened(NDArrayOperatorsMixin):
    """It stands for an array that could not be unpickled, and any use of it raises the reason."""

    def __init__(self, error: Exception) -> None:
        self._error = error

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        raise self._error

    __array__ = __array_function__ = __array_ufunc__ = __getattr__ = __getitem__ = _refuse
    __bool__ = __float__ = __int__ = __len__ = __reduce__ = _refuse


@operation
def _opened(*window: Any) -> Array:
    return Array(sources.open_window(running(), *window))._as_scalar(False)
