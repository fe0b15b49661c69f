"""A file's names, dates and scalars, which stay on the driver when the rest goes to a mesh."""

import contextlib
import math
from typing import Any

import numpy as np
from xarray.core import indexing

from skerry.api.at_once import check_fits_driver
from skerry.integrations.xarray import files as xarray_files
from skerry.integrations.xarray import records
from skerry.integrations.xarray.layers import (
    Guarded,
    backend_of,
    innermost,
    is_unguarded,
    lazy_array_of,
    name_of,
    unscrambled,
)
from skerry.io.formats.netcdf.reader import NetcdfFile
from skerry.io.formats.versions import NoVersion

_READ_AT_ONCE = 2**16  # names or dates


class OnDriver(Guarded):
    """It is read at once if it is small or has no version. Otherwise each read is checked."""

    def __init__(self, data: Any) -> None:
        unchanging = records.use(data)
        source = xarray_files.source_of(data, unchanging)
        self._file: xarray_files.Wrapped | None = None
        self._data, self.shape, self.dtype = data, data.shape, data.dtype
        self._untried = source if isinstance(source, NetcdfFile) else None
        self._elements: np.ndarray | None = None
        if math.prod(self.shape) <= _READ_AT_ONCE:
            with contextlib.suppress(Exception):  # Whoever reads it will hear of that.
                self._load()
                return
        if source:
            source.stays_on_driver = True
        try:
            self._file = xarray_files.Wrapped(data, data.shape, source, unchanging)
        except NoVersion:
            check_fits_driver(name_of(innermost(data)), data)
            with records.loading():
                self._load()

    def _load(self) -> None:
        self._elements, self._data = self._read((slice(None),) * len(self.shape)), None

    def __getitem__(self, key: Any) -> Any:
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    def _read(self, key: tuple[Any, ...]) -> np.ndarray:
        if self._elements is not None:
            adapter = indexing.NumpyIndexingAdapter(self._elements)
            return np.array(adapter.oindex[indexing.OuterIndexer(key)], self._elements.dtype)
        positions = [np.atleast_1d(np.arange(n)[k]) for n, k in zip(self.shape, key, strict=True)]
        try:
            if self._untried:
                self._untried.rehearse()
                self._untried = None
            lazy = unscrambled(self._data)
            # xarray cannot give an outer index to characters that were picked point by point.
            if not any(isinstance(side, np.ndarray) for side in key):
                lazy = type(lazy)(lazy.array, indexing.BasicIndexer)
            return np.asarray(lazy[key])
        finally:
            if self._file:
                self._file.verify(positions)


def left_on_driver(data: Any) -> Any:
    """What xarray is to keep in place of a lazy array that does not go to the mesh."""
    if not is_unguarded(innermost(data)):
        return data.array
    lazy: Any = indexing.LazilyIndexedArray(OnDriver(data))
    return indexing.MemoryCachedArray(indexing.CopyOnWriteArray(lazy))


def keep_scalars(group: Any) -> None:
    """Read the scalars of a dataset or a tree's node, as xarray hands none to a chunk manager."""
    for variable in group.variables.values():
        if not variable.dims and is_unguarded(backend_of(variable)):
            variable._data = left_on_driver(lazy_array_of(variable))


def with_scalars_kept(chunked: Any) -> Any:
    """The same, for a new dataset that shares its scalars with the one that it was chunked from."""
    chunked._variables = {k: x if x.dims else x.copy(False) for k, x in chunked._variables.items()}
    keep_scalars(chunked)
    return chunked
