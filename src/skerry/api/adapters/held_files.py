"""xarray's lazy arrays that a user's function holds, as in a closure or in `kwargs`.

Such an array is pickled as the name of its file, and a worker would read whatever had that name
later. So a small one is read as the function is applied, and each read of another is checked.
"""

import copy
import io
from contextlib import ExitStack, suppress
from types import SimpleNamespace
from typing import Any

import numpy as np
from xarray.backends import BackendArray, ScipyDataStore
from xarray.core import indexing

from skerry.api import files
from skerry.api.adapters import xarray_files
from skerry.errors import MeshError, StoreError
from skerry.io.formats import zarrs
from skerry.units import MiB

_SMALL = 2**16  # elements
_MOST_READ = 4 * MiB  # for one function, which may hold far more than it uses


class _Checked(BackendArray):
    """`watcher` is the reason to refuse every read, if the file had already been replaced."""

    def __init__(self, backend: Any, watcher: xarray_files.Wrapped | str) -> None:
        self._backend, self._watcher = backend, watcher
        self.shape, self.dtype = backend.shape, backend.dtype

    def __getitem__(self, key: Any) -> Any:
        if isinstance(self._watcher, str):
            raise StoreError(self._watcher)
        try:
            return self._backend[key]
        finally:
            self._watcher.verify(list(map(xarray_files.positions_of, self.shape, key.tuple)))

    async def async_getitem(self, key: Any) -> Any:
        return self[key]


class _Read(BackendArray):
    def __init__(self, elements: np.ndarray, dtype: np.dtype) -> None:
        self._elements, self.shape, self.dtype = elements, elements.shape, dtype

    def __getitem__(self, key: Any) -> Any:
        adapter = indexing.NumpyIndexingAdapter(self._elements)
        return np.array(indexing.apply_indexer(adapter, key))

    async def async_getitem(self, key: Any) -> Any:
        return self[key]


class Reducer:
    """For one pickle. It gives what is to be sent in an object's place, if anything."""

    def __init__(self, stack: ExitStack) -> None:
        self._stack = stack
        self._watched: dict[int, Any] = {}  # xarray's own arrays, which something already checks
        self._room = _MOST_READ

    def __call__(self, x: Any) -> Any:
        if issubclass(type(x), xarray_files.Wrapped):
            backend = xarray_files.innermost(x.array)
            self._watched[id(backend)] = backend
        if type(x) is ScipyDataStore and not hasattr(x._manager, "_args"):
            # Its arrays are sent whole. A dataset holds only its `close`, which uses this.
            return SimpleNamespace, (), {"_manager": io.BytesIO()}
        if _is_xarrays_backend(x) and xarray_files.has_been_read_whole(x):
            with suppress(Exception):  # as if it has been closed
                return _Read, (np.array(x.get_duck_array()), x.dtype)
        if not _is_xarrays_backend(x) or id(x) in self._watched or _is_in_memory(x):
            return None
        self._stack.enter_context(xarray_files.closed_again(x))
        try:
            watcher = xarray_files.watcher_of(twin := copy.copy(x))
        except (OSError, KeyError) as error:  # Another file may have its name, and lack it.
            self._watched[id(twin)] = twin
            return _Checked, (twin, _reason_for(error))
        if not watcher:
            return None
        self._watched[id(twin)] = twin
        if (elements := self._read(_Checked(twin, watcher))) is not None:
            return _Read, (elements, x.dtype)
        files.held_by_functions.update(watcher.locations)
        return _Checked, (twin, watcher)

    def _read(self, x: _Checked) -> np.ndarray | None:
        if x.size > _SMALL or x.size * x.dtype.itemsize > self._room:
            return None
        try:
            elements = np.array(x.get_duck_array())
        except MeshError:
            raise
        except Exception:  # Whoever reads it will hear of that.
            return None
        self._room -= elements.nbytes
        return elements if elements.shape == x.shape else None


def _is_xarrays_backend(x: Any) -> bool:
    return issubclass(type(x), BackendArray) and type(x).__module__.startswith("xarray.")


def _is_in_memory(backend: Any) -> bool:
    """Such a store is sent with the function. Each watcher would take another copy of it all."""
    is_zarrs = type(backend).__name__ == "ZarrArrayWrapper"
    return is_zarrs and zarrs.Stamps(backend.get_array().store).kind == "MemoryStore"


def _reason_for(error: Exception) -> str:
    if isinstance(error, StoreError):
        return str(error)
    return f"a variable that the function holds could not be read as it was applied: {error!r}"
