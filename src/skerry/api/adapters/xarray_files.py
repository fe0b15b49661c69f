"""The file behind one of xarray's lazy variables.

xarray wraps a backend's array in layers that index and decode it. The usual layers are turned into
our own, so that workers need not import xarray. Any other stack is sent to them as it is.
"""

import itertools
import os
from functools import partial
from typing import Any

import numpy as np

from skerry.io.formats import packing, plain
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

_TRANSPARENT = ("ImplicitToExplicitIndexingAdapter", "MemoryCachedArray", "CopyOnWriteArray")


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

    def read(self, key: Key) -> np.ndarray:
        try:
            return np.array(self.array[key], self.array.dtype).view(self.dtype)
        finally:
            if self._source:
                positions = [np.arange(side.start, side.stop, side.step) for side in key]
                for layer, below in itertools.pairwise(_layers(self.array)):
                    positions = _positions_below(layer, below.shape, positions)
                self._source.verify(tuple(tuple(np.unique(p).tolist()) for p in positions))

    def stamp(self, part: tuple[int, ...]) -> int:
        return stamp_of_path(self._path) if self._path else 0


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
    file, key, decoders = _backend_file(backend), None, []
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


def _backend_file(backend: Any) -> File | None:
    kind = type(backend).__name__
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
