"""The files behind one of Dask's arrays that is moved to the mesh.

Workers compute parts of its graph, at any later time and again in a recovery. So its files are
stamped now, and each read of one is checked, as if it had been opened for the mesh.
"""

import io
import operator
import pickle
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from xarray.backends.zarr import ZarrArrayWrapper
from xarray.core import indexing

from skerry.api.adapters import xarray_files
from skerry.errors import StoreError
from skerry.io.formats import zarrs

_PLAIN = {tuple, list, dict, str, int}
_STRUCTURE = {"dask._task_spec", "dask.blockwise", "dask.highlevelgraph"}  # modules


class _Checked:
    """It stands in the graph for an array that Dask slices."""

    def __init__(self, array: Any, watcher: xarray_files.Wrapped) -> None:
        self._array, self._watcher = array, watcher
        self.shape, self.dtype, self.ndim = array.shape, array.dtype, len(array.shape)

    def __getitem__(self, key: Any) -> Any:
        sides = indexing.expanded_indexer(key, self.ndim)
        positions = list(map(xarray_files.positions_of, self.shape, sides))
        try:
            return np.asarray(self._array[key])
        finally:
            self._watcher.verify(positions)


class _Refused:
    """The same, for one that was replaced before the move. A selection may never come to it."""

    def __init__(self, reason: str) -> None:
        self._reason = reason

    def __getitem__(self, key: Any) -> Any:
        raise StoreError(self._reason)


def watched(array: Any) -> Any:
    """The same array, with a check on each source that its graph holds."""
    from dask.blockwise import Blockwise
    from dask.highlevelgraph import HighLevelGraph

    readers: dict[int, Any] = {}  # by the identities of the sources, which the graph keeps alive

    def replace(x: Any, slices_zarrs: bool) -> Any:
        """xarray makes this adapter only for Dask to slice. A function may want more of zarr's."""
        is_source = isinstance(x, indexing.ImplicitToExplicitIndexingAdapter)
        if not is_source and not (slices_zarrs and _is_zarrs(x)):
            return x
        if id(x) not in readers:
            readers[id(x)] = _reader_of(x)
        return readers[id(x)]

    layers, checked = getattr(array.dask, "layers", {}), {}
    for name, layer in layers.items():
        if str(name).startswith("original-") and (source := layer.get(name)) is not None:
            if (reader := _reader_of(source)) is not source:
                checked[name] = {name: reader}
        else:
            is_zarrs = isinstance(layer, Blockwise) and str(name).startswith("from-zarr-")
            if (new := _substituted(layer, partial(replace, slices_zarrs=is_zarrs))) is not layer:
                checked[name] = new
    if not checked:
        return array
    graph = HighLevelGraph({**layers, **checked}, array.dask.dependencies)
    return type(array)(graph, array.name, array.chunks, meta=array._meta)


def _substituted(layer: Any, replace: Callable[[Any], Any]) -> Any:
    """The layer with other objects in its tasks, where `inline_array=True` and `dask.optimize` put
    sources. Pickling copies Dask's own structure, and the copy shares the functions and data."""
    held: list[Any] = []

    class Pickler(pickle.Pickler):
        def persistent_id(self, x: Any) -> int | None:
            if type(x) in _PLAIN or str(type(x).__module__) in _STRUCTURE:
                return None
            held.append(x)
            return len(held) - 1

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, number: int) -> Any:
            return replaced[number]

    Pickler(pickled := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(layer)
    if all(map(operator.is_, held, replaced := list(map(replace, held)))):
        return layer
    pickled.seek(0)
    return Unpickler(pickled).load()


def _reader_of(source: Any) -> Any:
    """What is to stand for it in the graph. That is itself, if it cannot be checked."""
    try:
        watcher = xarray_files.watcher_of(ZarrArrayWrapper(source) if _is_zarrs(source) else source)
    except StoreError as error:
        return _Refused(str(error))
    if not watcher:
        return source
    direct = zarrs.portable(source) if _is_zarrs(source) else xarray_files.beneath_caches(source)
    return _Checked(direct, watcher)


def _is_zarrs(source: Any) -> bool:
    """`dask.array.from_zarr` keeps zarr's own array."""
    return type(source).__module__.startswith("zarr.") and type(source).__name__ == "Array"
