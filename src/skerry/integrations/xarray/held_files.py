"""xarray's lazy arrays that a user's function holds, as in a closure or in `kwargs`.

Such an array is pickled as the name of its file, and a worker would read whatever had that name
later. So a small one is read as the function is applied, and each read of another is checked.
One that has no version to check is read at once too, or else refused.
"""

import copy
import io
import sys
from contextlib import ExitStack, suppress
from types import SimpleNamespace
from typing import Any

import numpy as np
from xarray import DataArray, Dataset, DataTree
from xarray.backends import BackendArray, ScipyDataStore, ZarrStore
from xarray.core import indexing

from skerry.api import files
from skerry.errors import MeshError, StoreError
from skerry.integrations.xarray import files as xarray_files
from skerry.integrations.xarray import layers, records
from skerry.io.formats.versions import NoVersion
from skerry.io.formats.zarr import stores
from skerry.shipping.checks.files.watcher import unwatched
from skerry.units import MiB

_SMALL = 2**16  # elements
_MOST_READ = 4 * MiB  # for one function, which may hold far more than it uses
_MOST_WITHOUT_VERSION = 64 * MiB  # the same, of arrays whose reads could not be checked
_NO_VERSION = (
    "{}, and is too large to be sent with the function that holds it. Load what the function needs "
    "of it first, or open it with unchanging=True"
)


class _Checked(layers.Guarded):
    """`watcher` is the reason to refuse every read, if the file had already been replaced."""

    def __init__(self, backend: Any, watcher: xarray_files.Wrapped | str) -> None:
        self._backend, self._watcher = backend, watcher
        self.shape, self.dtype = backend.shape, backend.dtype

    def __getstate__(self) -> dict[str, Any]:
        """Only this process reads through the script's own handle."""
        return vars(self) | {"_backend": None}

    def __getitem__(self, key: Any) -> Any:
        if isinstance(self._watcher, str):
            raise StoreError(self._watcher)
        with unwatched(in_all_threads=True):  # The version that is read is checked instead.
            try:
                if self._backend is not None:
                    return layers.unscrambled(self._backend)[key]
                with self._watcher.reading() as array:
                    return array[key]
            finally:
                self._watcher.verify(list(map(layers.positions_of, self.shape, key.tuple)))

    async def async_getitem(self, key: Any) -> Any:
        return self[key]


class _Read(layers.Guarded):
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
        self._taken = 0  # bytes
        self._proofs: dict[int, str] = {}  # by backend: why its dataset is refused, or else ""

    def __call__(self, x: Any) -> Any:
        if issubclass(type(x), (DataArray, Dataset, DataTree)):
            self._prove(x._to_temp_dataset() if isinstance(x, DataArray) else x)
        if type(x) is ZarrStore:  # A dataset's `close` holds it, and so all of its group's arrays.
            self._watched |= {id(own): own for own in x._members.values()}
        is_zarrs = type(x) is getattr(sys.modules.get("zarr"), "Array", None)
        if is_zarrs and id(x) not in self._watched:
            files.held_by_functions.add(stores.location(x.store_path))
        if issubclass(type(x), xarray_files.Wrapped):
            backend = layers.innermost(x.array)
            self._watched[id(backend)] = backend
        # We are not asked about an object of the script's own class, so its layer stands for it.
        is_layer = type(x) in (indexing.LazilyIndexedArray, indexing.LazilyVectorizedIndexedArray)
        is_foreign = is_layer and _is_xarrays_backend(x.array) and not layers.is_known(x.array)
        if is_foreign and (reduced := self(x.array)):
            return type(x), (reduced[0](*reduced[1]), x.key)
        if type(x) is ScipyDataStore and not hasattr(x._manager, "_args"):
            # Its arrays are sent whole. A dataset holds only its `close`, which uses this.
            return SimpleNamespace, (), {"_manager": io.BytesIO()}
        if _is_xarrays_backend(x) and layers.has_been_read_whole(x):
            with suppress(Exception):  # as if it has been closed
                return _Read, (np.array(x.get_duck_array()), x.dtype)
        if not _is_xarrays_backend(x) or id(x) in self._watched or _is_in_memory(x):
            return None
        return self._reduce(x)

    def _prove(self, dataset: Any) -> None:
        """A dataset is pickled before its arrays, and only it has their coordinates."""
        scope, reason = records.Scope(holders=[dataset]), ""
        try:
            with scope.checked():
                records.use_all(dataset)
        except (OSError, KeyError) as error:
            reason = _reason_for(error)
        self._proofs |= dict.fromkeys(scope.selected, reason)

    def _reduce(self, x: Any) -> Any:
        self._stack.enter_context(layers.closed_again(x))
        clone = copy.copy(x)
        records.attach(layers.handle_of(clone), records.record_of(x))
        self._watched[id(clone)] = clone
        if reason := self._proofs.get(id(x)):
            return _as_checked(clone, reason)
        try:
            with records.checking(is_proved=id(x) in self._proofs):
                return self._stand_in_for(clone)
        except (OSError, KeyError) as error:  # Another file may have its name, and lack it.
            return _as_checked(clone, _reason_for(error))

    def _stand_in_for(self, x: Any) -> Any:
        try:
            watcher = xarray_files.watcher_of(x)
        except NoVersion as error:
            if (elements := self._read(x, _MOST_WITHOUT_VERSION)) is None:
                raise StoreError(_NO_VERSION.format(error)) from None
            return _Read, (elements, x.dtype)
        most = _MOST_READ if x.size <= _SMALL else 0
        if (elements := self._read(_Checked(x, watcher), most)) is not None:
            return _Read, (elements, x.dtype)
        files.held_by_functions.update(watcher.locations)
        return _as_checked(x, watcher)

    def _read(self, x: Any, most: int) -> np.ndarray | None:
        if self._taken + x.size * x.dtype.itemsize > most:
            return None
        try:
            with records.loading():
                elements = np.array(x.get_duck_array())
        except (MeshError, StoreError):
            raise
        except Exception:  # Whoever reads it will hear of that.
            return None
        self._taken += elements.nbytes
        return elements if elements.shape == x.shape else None


def _as_checked(backend: Any, watcher: xarray_files.Wrapped | str) -> Any:
    return copy.copy, (_Checked(backend, watcher),)


def _is_xarrays_backend(x: Any) -> bool:
    """Whether it is any engine's array, with elements that are still in its source."""
    is_lazy = issubclass(type(x), BackendArray) and not issubclass(type(x), layers.Guarded)
    return is_lazy and 0 not in x.shape


def _is_in_memory(backend: Any) -> bool:
    """Such a store is sent with the function. Each watcher would take another copy of it all."""
    is_zarrs = type(backend).__name__ == "ZarrArrayWrapper"
    return is_zarrs and stores.FileVersions(backend.get_array().store).kind == "MemoryStore"


def _reason_for(error: Exception) -> str:
    if isinstance(error, StoreError):
        return str(error)
    return f"a variable that the function holds could not be read as it was applied: {error!r}"
