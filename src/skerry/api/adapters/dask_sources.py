"""The files behind one of Dask's arrays that is moved to the mesh.

Workers compute parts of its graph, at any later time and again in a recovery. So its files are
stamped now, and each read of one is checked, as if it had been opened for the mesh.
"""

from typing import Any

import numpy as np
from xarray.backends.zarr import ZarrArrayWrapper
from xarray.core import indexing

from skerry.api.adapters import xarray_files
from skerry.errors import StoreError
from skerry.io.formats import zarrs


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
    """The same array, with a check on each source that its graph names."""
    from dask.highlevelgraph import HighLevelGraph

    layers, checked = getattr(array.dask, "layers", {}), {}
    for name in (x for x in layers if str(x).startswith("original-")):
        source = layers[name].get(name)
        if (reader := _reader_of(source)) is not source:
            checked[name] = {name: reader}
    if not checked:
        return array
    graph = HighLevelGraph({**layers, **checked}, array.dask.dependencies)
    return type(array)(graph, array.name, array.chunks, meta=array._meta)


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
