"""The file behind one of xarray's lazy variables.

xarray wraps a backend's array in layers that index and decode it. The usual layers are turned into
our own, so that workers need not import xarray. Any other stack is sent to them as it is.
"""

import contextlib
import itertools
import math
import os
import sys
import traceback
from functools import partial
from typing import Any

import numpy as np
from xarray import DataTree
from xarray.backends import BackendArray
from xarray.core import indexing

from skerry.api.adapters.wrapping import array_in
from skerry.errors import StoreError
from skerry.io.formats import netcdf, packing, plain, zarrs
from skerry.io.formats.archives import Watched
from skerry.io.formats.base import (
    ANYWHERE,
    Decoder,
    File,
    Key,
    contiguous_grain,
    location_of_file,
    stamp_of_path,
)
from skerry.io.formats.netcdf import NetcdfFile
from skerry.io.formats.zarrs import ZarrFile

_TRANSPARENT = ("ImplicitToExplicitIndexingAdapter", "MemoryCachedArray", "CopyOnWriteArray")
_HOLD_DESCRIPTORS = ("NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper", "ScipyArrayWrapper")
_READ_AT_ONCE = 2**16  # names or dates


class Wrapped(File):
    """Any array that can be sliced. If it comes from a known `source`, each read works out which of
    that file's parts it used, and checks those. Otherwise it is watched if `path` is known."""

    def __init__(self, array: Any, grain: tuple[int, ...], source: File | None, path: Any) -> None:
        self.array, self.grain, self.shape, self._path = array, grain, tuple(array.shape), path
        self.dtype = np.dtype(np.int64 if array.dtype.kind in "mM" else array.dtype)
        self.name = source.name if source else str(path or type(array).__name__)
        self.locations = source.locations if source else (location_of_file(path),) if path else ()
        if not self.locations and not isinstance(innermost(array), np.ndarray):
            self.locations = (ANYWHERE,)
        self._source = source and Watched(source)
        self.is_relative = not isinstance(source, ZarrFile) or source.is_relative

    def read(self, key: Key) -> np.ndarray:
        if self._source and isinstance(source := self._source.file, ZarrFile):
            innermost(self.array)._array = source.guarded  # in this worker's own copy
        try:
            return np.array(self.array[key], self.array.dtype).view(self.dtype)
        finally:
            self.verify([np.arange(side.start, side.stop, side.step) for side in key])

    def verify(self, positions: list[np.ndarray]) -> None:
        if self._source:
            for layer, below in itertools.pairwise(_layers(self.array)):
                positions = _positions_below(layer, below.shape, positions)
            self._source.verify(tuple(tuple(np.unique(p).tolist()) for p in positions))

    def stamp(self, part: tuple[int, ...]) -> int:
        return stamp_of_path(self._path) if self._path else 0


class OnDriver(BackendArray):
    """A file's names or dates, which stay on the driver, and are checked as any read is."""

    def __init__(self, data: Any) -> None:
        self._file = Wrapped(data, data.shape, _backend_file(data), None)
        self.shape, self.dtype = data.shape, data.dtype
        self._elements: np.ndarray | None = None
        if math.prod(self.shape) <= _READ_AT_ONCE:
            with contextlib.suppress(Exception):  # whoever reads it will hear of that
                self._elements = self._read((slice(None),) * len(self.shape))

    def __getitem__(self, key: Any) -> Any:
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    def _read(self, key: tuple[Any, ...]) -> np.ndarray:
        if self._elements is not None:
            adapter = indexing.NumpyIndexingAdapter(self._elements)
            return np.array(adapter.oindex[indexing.OuterIndexer(key)], self._elements.dtype)
        positions = [np.atleast_1d(np.arange(n)[k]) for n, k in zip(self.shape, key, strict=True)]
        try:
            return np.asarray(self._file.array[key])
        finally:
            self._file.verify(positions)


def left_on_driver(data: Any) -> Any:
    """What xarray is to keep in place of a lazy array that does not go to the mesh."""
    if type(innermost(data)).__name__ not in ("ZarrArrayWrapper", "NetCDF4ArrayWrapper"):
        return data.array
    lazy: Any = indexing.LazilyIndexedArray(OnDriver(data))
    return indexing.MemoryCachedArray(indexing.CopyOnWriteArray(lazy))


def persist_on_driver(data: Any) -> None:
    """Read the names, dates and scalars of a dataset or a tree, which xarray has not chunked."""
    nodes = data.subtree if isinstance(data, DataTree) else [data]
    variables = [x for node in nodes for x in node.variables.values()]
    backends = [innermost(x._data) for x in variables]
    is_ours = any(isinstance(x, OnDriver) or array_in([x]) is not None for x in backends)
    for variable, backend in zip(variables, backends, strict=True):
        # Nothing tells whose a dataset of scalars is, but reading those harms nobody.
        is_small = variable.size <= _READ_AT_ONCE if is_ours else not variable.ndim
        if isinstance(backend, OnDriver) or (is_small and isinstance(backend, BackendArray)):
            variable.load()


def _positions_below(
    layer: Any, shape: tuple[int, ...], read: list[np.ndarray]
) -> list[np.ndarray]:
    """For each dimension of the array that a layer wraps, the positions that a read may reach."""
    if type(layer).__name__ == "LazilyIndexedArray":
        chosen = [np.arange(size)[k] for size, k in zip(shape, layer.key.tuple, strict=True)]
        sides = iter(read)
        return [p[next(sides)] if p.ndim else p[None] for p in chosen]
    if type(layer).__name__ == "LazilyVectorizedIndexedArray":
        return [
            np.unique(k[np.ix_(*(p if n > 1 else [0] for p, n in zip(read, k.shape)))]) % size
            for size, k in zip(shape, layer.key.tuple, strict=True)
        ]
    keeps_positions = layer.shape == shape and not hasattr(layer, "key")
    return read if keeps_positions else list(map(np.arange, shape))


def innermost(data: Any) -> Any:
    return _layers(data)[-1]


def file_behind(data: Any, chunks: tuple[int, ...] | None) -> tuple[File, Any]:
    """A file, and the basic index that gives `data` from it."""
    *layers, backend = _layers(data)
    file, key, decoders = _backend_file(data), None, []
    known: list[Decoder] | None
    for layer in reversed(layers):
        if type(layer).__name__ == "LazilyIndexedArray" and key is None:
            key = layer.key.tuple
            known = [] if type(layer.key).__name__ == "BasicIndexer" else None
        else:
            known = _decoders(layer)
        if known is None or file is None or data.dtype.kind in "mM":
            break
        decoders += known
    else:
        if file is not None:
            file.dtype, file.decoders = np.dtype(data.dtype), decoders
            return file, (*(key or ()), ...)
    indexed = [layer.key.tuple for layer in layers if hasattr(layer, "key")]
    untouched = data.shape == backend.shape and all(
        isinstance(side, slice) and side.step in (None, 1) for own in indexed for side in own
    )
    grain = file.grain if file and untouched else chunks or contiguous_grain(data.shape)
    return Wrapped(data, grain, file, path_behind(backend)), ...


def _layers(data: Any) -> list[Any]:
    found = [data]
    while type(found[-1]).__module__.startswith("xarray.") and hasattr(found[-1], "array"):
        found.append(found[-1].array)
    return found


def _backend_file(data: Any) -> File | None:
    kind = type(backend := innermost(data)).__name__
    if not _is_being_opened():
        _check_is_current(data)
    if kind == "ZarrArrayWrapper":
        return plain.file_of(backend.get_array())
    # A complex number is a compound type, which only xarray's own handle knows to convert.
    if (
        kind == "NetCDF4ArrayWrapper"
        and backend.dtype.kind != "c"
        and (path := path_behind(backend))
    ):
        with backend.datastore.lock:  # HDF5 allows one thread at a time, and Dask may use several
            stored = backend.get_array(needs_lock=False)
            place = f"{stored.group().path}/{stored.name}".lstrip("/")
            return NetcdfFile(path, place, stored.shape, backend.dtype, stored.chunking())
    return None


def _is_being_opened() -> bool:
    """Whether xarray's `open_dataset` is chunking what it has only just described."""
    frames = traceback.walk_stack(sys._getframe())
    return any(frame.f_code.co_name == "_chunk_ds" for frame, _ in frames)


def _check_is_current(data: Any) -> None:
    """Workers open the file by its name, but decode it as xarray found it when it was opened."""
    if type(backend := innermost(data)).__name__ == "ZarrArrayWrapper":
        zarrs.check_is_current(backend.get_array())
    elif type(backend).__name__ in _HOLD_DESCRIPTORS and (path := path_behind(backend)):
        manager = backend.datastore._manager
        if any(map(manager._kwargs.get, ("diskless", "memory", "driver"))):
            return
        is_open = manager._key in manager._cache
        if (is_open and _is_replaced(backend, path)) or _is_packed_otherwise(data, path):
            raise StoreError(f"{path} has been replaced since it was opened; open it again")


def _is_packed_otherwise(data: Any, path: str) -> bool:
    """Descriptors tell nothing of a file that was closed, or written over. But the layers that
    `open_dataset` made, which end with one that copies on writing, still have the old scale."""
    backend, *above = reversed(_layers(data))
    place = f"{getattr(backend.datastore, '_group', None) or ''}/{backend.variable_name}"
    if backend.dtype.kind not in "iuf" or not (now := netcdf.described_now(path, place.strip("/"))):
        return False
    *_, dtype, _, attributes = now
    opening = itertools.takewhile(lambda x: not isinstance(x, indexing.CopyOnWriteArray), above)
    used = (getattr(getattr(x, "func", None), "keywords", {}) for x in opening)
    return dtype.name != backend.dtype.name or any(
        repr(np.ravel(given[name]).tolist()) != repr(np.ravel(attributes.get(name)).tolist())
        for given in used
        for name in given.keys() & {"scale_factor", "add_offset"}
    )


def _is_replaced(backend: Any, path: str) -> bool:
    """The libraries do not tell which descriptor a handle has, so all are looked at."""
    real, status, has_new, has_old = os.path.realpath(path), os.stat(path), False, False
    for descriptor in os.scandir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if (name := os.readlink(descriptor)) == f"{real} (deleted)":
                has_old = True
            elif name.startswith("/"):
                has_new |= name == real or os.path.samestat(os.stat(descriptor), status)
    if not (has_new and has_old and type(backend).__name__ == "NetCDF4ArrayWrapper"):
        return not has_new
    with backend.datastore.lock:  # both are open, and this handle may be either
        in_hand = netcdf.describe(backend.get_array(needs_lock=False))
    return repr(in_hand) != repr(netcdf.described_now(path, in_hand[0]))


def path_behind(backend: Any) -> str | None:
    manager = getattr(getattr(backend, "datastore", None), "_manager", None)
    path = next(iter(getattr(manager, "_args", ())), None)
    named = isinstance(path, (str, os.PathLike)) and os.path.isfile(path)
    return os.path.abspath(str(path)) if named else None


def _decoders(layer: Any) -> list[Decoder] | None:
    """What one layer does to the elements, or None if that is not known."""
    kind, function = type(layer).__name__, getattr(layer, "func", None)
    if kind in _TRANSPARENT:
        return []
    cast = packing.cast(dtype := np.dtype(layer.dtype))
    if kind in ("NativeEndiannessArray", "BooleanTypeArray"):
        return [cast]
    if kind != "_ElementwiseFunctionArray" or not isinstance(function, partial) or function.args:
        return None
    name, given = function.func.__name__, function.keywords
    if name == "_apply_mask":
        fills, replacement = given["encoded_fill_values"], given["decoded_fill_value"]
        return [cast, packing.mask(fills, dtype, replacement)]
    if name == "_scale_offset_decoding":
        return [cast, partial(packing.scaled, given["scale_factor"], given["add_offset"])]
    return None
