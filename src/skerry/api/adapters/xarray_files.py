"""The file behind one of xarray's lazy variables.

xarray wraps a backend's array in layers that index and decode it. The usual layers are turned into
our own, so that workers need not import xarray. Any other stack is sent to them as it is.
"""

import contextlib
import copy
import itertools
import json
import math
import os
import pickle
import sys
import time
import traceback
import weakref
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path
from types import FrameType
from typing import Any, Literal, NamedTuple

import cloudpickle
import numpy as np
from xarray import Dataset, DataTree, IndexVariable, Variable
from xarray.backends import BackendArray
from xarray.core import indexing

from skerry.errors import StoreError
from skerry.io.formats import netcdf, packing, plain, rereading, sandbox, zarrs
from skerry.io.formats.archives import Watched
from skerry.io.formats.base import (
    ANYWHERE,
    REPLACED,
    Decoder,
    File,
    Key,
    Outline,
    contiguous_grain,
    location_of_file,
    span,
    stamp_of_entry,
    stamp_of_path,
)
from skerry.io.formats.netcdf import NetcdfFile
from skerry.io.formats.zarrs import ZarrFile
from skerry.layout.tiles import tiles
from skerry.units import MiB

# What has happened to a file since xarray opened it. If "replaced", its handle is of the old one.
_Change = Literal["none", "possible", "replaced"]

_TRANSPARENT = ("ImplicitToExplicitIndexingAdapter", "MemoryCachedArray", "CopyOnWriteArray")
_USE_HDF5 = ("NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper")
_HOLD_DESCRIPTORS = (*_USE_HDF5, "ScipyArrayWrapper")
_READ_AT_ONCE = 2**16  # names or dates
_MOST_COMPARED = 2**22  # of those, in a file that may have been written over
_MOST_AT_ONCE = 128 * MiB  # from the sandbox
_FILLS, _SCALES = {"_FillValue", "missing_value"}, {"scale_factor", "add_offset"}
_FROM_FILES = ("ZarrArrayWrapper", *_HOLD_DESCRIPTORS)
_numbers = itertools.count(1)
_in_sandbox: dict[int, Any] = {}
_once_closed = weakref.WeakSet[Any]()  # xarray's managers of files


class Wrapped(File):
    """Any array that can be sliced. If it comes from a known `source`, each read works out which of
    that file's parts it used, and checks those. Otherwise it is watched if `path` is known."""

    has_index = False  # of chunks, in a local file of HDF5's
    packing = ""  # as the driver found it, in a file that is not local
    _number = 0  # of its copy in the sandbox

    def __init__(self, array: Any, grain: tuple[int, ...], source: File | None, path: Any) -> None:
        self.array, self.grain, self.shape, self.path = array, grain, tuple(array.shape), path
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
            if self.packing and self.packing != _packing_in_hand(innermost(self.array)):
                raise StoreError(REPLACED.format(self.name))
            return self._read_in_sandbox(key) if self.has_index else _sliced(self.array, key)
        finally:
            self.verify([np.arange(side.start, side.stop, side.step) for side in key])

    def _read_in_sandbox(self, key: Key) -> np.ndarray:
        """A damaged index of chunks can crash HDF5. An answer must fit in one message."""
        self._number = self._number or next(_numbers)
        pickled, sides = (
            cloudpickle.dumps(self.array),
            [range(x.start, x.stop, x.step) for x in key],
        )
        out = np.empty(tuple(map(len, sides)), self.dtype)
        for box in tiles(out.shape, _MOST_AT_ONCE // out.itemsize):
            part = tuple(span(positions[side]) for positions, side in zip(sides, box, strict=True))
            out[box] = sandbox.call(_read_there, self._number, pickled, part)
        return out

    def close(self) -> None:
        if self._number:
            sandbox.tell(_close_there, self._number)
            self._number = 0

    def verify(self, positions: list[np.ndarray]) -> None:
        if self._source:
            for layer, below in itertools.pairwise(_layers(self.array)):
                positions = _positions_below(layer, below.shape, positions)
            self._source.verify(tuple(tuple(np.unique(p).tolist()) for p in positions))

    def stamp(self, part: tuple[int, ...]) -> int:
        return stamp_of_path(self.path) if self.path else 0


class _Remote(File):
    """A file that xarray was handed open, by fsspec. It is only watched, as xarray reads it."""

    def __init__(self, opened: Any, backend: Any) -> None:
        self._fs, self.name = opened.fs, opened.path
        self.shape, self.dtype = backend.shape, backend.dtype
        self.grain = self.part_shape

    def read(self, key: Key) -> np.ndarray:
        raise NotImplementedError

    def stamp(self, part: tuple[int, ...]) -> int:
        try:
            return stamp_of_entry(self._entry())
        except FileNotFoundError:
            return 0

    def differs_from(self, details: Mapping[str, Any]) -> bool:
        """Those of an open file may say less than its file system does, as they do over HTTP."""
        now = self._entry()
        return stamp_of_entry({key: now.get(key) for key in details}) != stamp_of_entry(details)

    def _entry(self) -> Any:
        self._fs.invalidate_cache(self.name)
        return self._fs.info(self.name)


def _packing_in_hand(backend: Any) -> str:
    """A server may tell nothing of a file's version, but each worker's own handle tells this."""
    with backend.datastore.lock:
        stored = backend.get_array(needs_lock=False)
        is_netcdf4 = type(backend).__name__ == "NetCDF4ArrayWrapper"
        attributes = stored.__dict__ if is_netcdf4 else stored.attrs
        names = *packing.ATTRIBUTES, "units", "calendar"
        return repr([stored.dtype, *(_listed(attributes.get(name)) for name in names)])


def _remote_behind(backend: Any) -> _Remote | None:
    opened, fsspec = _opened_by_xarray(backend), sys.modules.get("fsspec.spec")
    is_remote = fsspec and isinstance(opened, fsspec.AbstractBufferedFile)
    return _Remote(opened, backend) if is_remote else None


class _Unscrambled(BackendArray):
    """xarray's array of a NetCDF variable, read as we read one; see `netcdf.elements`."""

    def __init__(self, backend: Any) -> None:
        self._backend, self.shape, self.dtype = backend, backend.shape, backend.dtype

    def __getitem__(self, key: Any) -> Any:
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read)

    def _read(self, key: tuple[Any, ...]) -> np.ndarray:
        sides = tuple(
            slice(*side.indices(size)) if isinstance(side, slice) else np.atleast_1d(side)
            for size, side in zip(self.shape, key, strict=True)
        )
        dropped = tuple(d for d, side in enumerate(key) if isinstance(side, (int, np.integer)))
        with self._backend.datastore.lock:
            block = netcdf.elements(self._backend.get_array(needs_lock=False), sides)
        return block.squeeze(dropped)


def _unscrambled(data: Any) -> Any:
    """A copy of the layers. Only a variable of several dimensions can be scrambled."""
    backend = innermost(data)
    is_netcdf = type(backend).__name__ == "NetCDF4ArrayWrapper"
    if not is_netcdf or len(backend.shape) < 2 or backend.datastore.is_remote:
        return data
    return layers_over(_Unscrambled(backend), data)


def layers_over(below: Any, data: Any) -> Any:
    """A copy of the layers of `data`, with `below` in place of its backend's array."""
    for layer in map(copy.copy, reversed(_layers(data)[:-1])):
        layer.array, below = below, layer
    return below


def _sliced(array: Any, key: Key) -> np.ndarray:
    lazy = _unscrambled(array)[key]
    if array.dtype.kind in "mM":
        return packing.exact_times(np.array(lazy), array.dtype).view(np.int64)
    return np.array(lazy, array.dtype)


def _read_there(number: int, pickled: bytes, key: Key) -> np.ndarray:
    if number not in _in_sandbox:
        _in_sandbox[number] = pickle.loads(pickled)
    return _sliced(_in_sandbox[number], key)


def _close_there(number: int) -> None:
    if (array := _in_sandbox.pop(number, None)) is not None:
        innermost(array).datastore.close()


def _has_index(backend: Any) -> bool:
    """If a chunk would take most of the sandbox's memory, the worker must take its chance."""
    if (kind := type(backend).__name__) not in _USE_HDF5 or not path_behind(backend):
        return False
    with backend.datastore.lock:
        stored = backend.get_array(needs_lock=False)
        chunk = stored.chunking() if kind == "NetCDF4ArrayWrapper" else stored.chunks
    is_chunked = isinstance(chunk, (list, tuple))
    return is_chunked and math.prod(chunk) * backend.dtype.itemsize <= _MOST_AT_ONCE


class OnDriver(BackendArray):
    """A file's names, dates or scalars, which stay on the driver and are checked as any read is."""

    def __init__(self, data: Any, variable: Variable | None) -> None:
        source, backend = _backend_file(data, variable), innermost(data)
        if not source and (path := path_behind(backend)):  # Another engine reads it.
            chunks = backend.shape if _has_index(backend) else None
            source = NetcdfFile(path, _place_of(backend), backend.shape, backend.dtype, chunks)
        if source:
            source.stays_on_driver = True
        self._file = Wrapped(data, data.shape, source or _remote_behind(backend), None)
        self.unguarded = data
        self._untried = source if isinstance(source, NetcdfFile) else None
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
            if self._untried:
                self._untried.rehearse()
                self._untried = None
            lazy = _unscrambled(self.unguarded)
            # xarray cannot give an outer index to characters that were picked point by point.
            if not any(isinstance(side, np.ndarray) for side in key):
                lazy = type(lazy)(lazy.array, indexing.BasicIndexer)
            return np.asarray(lazy[key])
        finally:
            self._file.verify(positions)

    def _has_changed(self) -> bool:
        try:
            self._file.verify(list(map(np.arange, self.shape)))
        except StoreError:
            return True
        return False

    @property
    def was_disturbed(self) -> bool:
        """Whether it was to be read at once, but its file changed just then."""
        is_small = math.prod(self.shape) <= _READ_AT_ONCE
        return is_small and self._elements is None and self._has_changed()

    @property
    def is_comparable(self) -> bool:
        """Whether it is worth reading again, if its file may have been written over."""
        return self._elements is not None or _READ_AT_ONCE < self.size <= _MOST_COMPARED

    def check_is_current(self, stored: np.ndarray | None, is_replaced: bool) -> None:
        """Raise if the file now has other elements. `stored` are its own, if it was read afresh.
        xarray's handle may answer from an earlier version, even if the stamp has not changed."""
        data = self.unguarded
        if stored is None:
            # If nothing is held, each read is checked against the stamps.
            is_alike = not is_replaced and (
                self._elements is None
                or not self._has_changed()
                or _are_alike(self._elements, _decoded(data, None))
            )
        elif self._elements is None:  # Many dates would take long to decode.
            bare = indexing.LazilyIndexedArray(_unscrambled(innermost(data)))
            is_alike = _are_alike(np.asarray(bare), stored)
        else:
            is_alike = _are_alike(self._elements, _decoded(data, stored))
        if not is_alike and stored is not None and _is_partly_undefined(innermost(data)):
            self.check_is_current(None, is_replaced)
        elif not is_alike:
            raise StoreError(REPLACED.format(self._file.name))


def left_on_driver(data: Any, variable: Variable | None = None) -> Any:
    """What xarray is to keep in place of a lazy array that does not go to the mesh."""
    if type(innermost(data)).__name__ not in _FROM_FILES:
        return data.array
    for _ in range(3):  # An append to a Zarr store writes each of its scalars again.
        if not (kept := OnDriver(data, variable)).was_disturbed:
            break
    lazy: Any = indexing.LazilyIndexedArray(kept)
    return indexing.MemoryCachedArray(indexing.CopyOnWriteArray(lazy))


def guard_scalars() -> None:
    """xarray hands no scalar to a chunk manager, so they are sought in what it is chunking."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        name = {"_chunk_ds": "backend_ds", "chunk": "self"}.get(frame.f_code.co_name)
        if name and isinstance(whole := frame.f_locals.get(name), (Dataset, DataTree)):
            guard_scalars_of(whole)


def guard_scalars_of(whole: Dataset | DataTree) -> None:
    nodes = whole.subtree if isinstance(whole, DataTree) else [whole]
    for variable in (x for node in nodes for x in node.variables.values() if not x.dims):
        if type(innermost(variable._data)).__name__ in _FROM_FILES:
            variable._data = left_on_driver(_lazy_array_of(variable), variable)


def has_lone_scalars(whole: Any) -> bool:
    """Whether it is a dataset with scalars in a file, and no array for a chunk manager."""
    variables = whole.variables.values() if isinstance(whole, Dataset) else ()
    others = [x for x in variables if not isinstance(x, IndexVariable)]
    is_stored = (type(innermost(x._data)).__name__ in _FROM_FILES for x in others)
    return not any(x.dims for x in others) and any(is_stored)


def _lazy_array_of(variable: Variable) -> Any:
    """In the form in which xarray gives one to a chunk manager."""
    return indexing.ImplicitToExplicitIndexingAdapter(variable._data, indexing.OuterIndexer)


def _positions_below(
    layer: Any, shape: tuple[int, ...], read: list[np.ndarray]
) -> list[np.ndarray]:
    """For each dimension of the array that a layer wraps, the positions that a read may reach."""
    if type(layer).__name__ == "LazilyIndexedArray":
        sides = iter(read)

        def reached(size: int, index: Any) -> np.ndarray:
            if isinstance(index, slice):
                start, _, step = index.indices(size)
                return start + step * next(sides)
            return positions_of(size, index[next(sides)] if np.ndim(index) else index)

        return [reached(size, k) for size, k in zip(shape, layer.key.tuple, strict=True)]
    if type(layer).__name__ == "LazilyVectorizedIndexedArray":
        return [
            np.unique(k[np.ix_(*([0] if n == 1 else p for p, n in zip(read, k.shape)))]) % size
            for size, k in zip(shape, layer.key.tuple, strict=True)
        ]
    keeps_positions = layer.shape == shape and not hasattr(layer, "key")
    return read if keeps_positions else list(map(np.arange, shape))


def positions_of(size: int, index: Any) -> np.ndarray:
    """`np.arange(size)[index]`, for a dimension that may be too long to be listed whole."""
    if isinstance(index, slice):
        return np.arange(*index.indices(size))
    listed = np.atleast_1d(index)
    return np.flatnonzero(listed) if listed.dtype == bool else listed.astype(np.intp) % size


def innermost(data: Any) -> Any:
    return _layers(data)[-1]


def has_been_read_whole(data: Any) -> bool:
    """SciPy reads all of a file object as it opens it, and workers cannot unpickle its handle."""
    is_scipys = type(backend := innermost(data)).__name__ == "ScipyArrayWrapper"
    return is_scipys and _opened_by_xarray(backend) is None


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
    wrapped = Wrapped(data, grain, file or _remote_behind(backend), path_behind(backend))
    if path := _path_to_watch(backend):
        wrapped.path = wrapped.name = path
    if type(backend).__name__ in _USE_HDF5 and not wrapped.path:
        with contextlib.suppress(Exception):  # as if its file object has been closed
            wrapped.packing = _packing_in_hand(backend)
    wrapped.has_index = bool(data.shape) and _has_index(backend)
    return wrapped, ...


def watcher_of(data: Any) -> Wrapped | None:
    """For a lazy array that another library reads. Its `verify` checks a read against the file."""
    if type(backend := innermost(data)).__name__ not in _FROM_FILES or 0 in backend.shape:
        return None
    # What is being chunked may be a formula, whose attributes tell nothing of this file's packing.
    unknown = Variable((), 0, encoding=dict.fromkeys(packing.ATTRIBUTES, 0))
    with checked_once_stamped(data):
        source = _backend_file(data, unknown) or _remote_behind(backend)
        if not source and (path := path_behind(backend) or _path_that_has_gone(backend)):
            source = Wrapped(backend, backend.shape, None, path)
        return Wrapped(data, data.shape, source, None) if source else None


@contextlib.contextmanager
def closed_again(data: Any) -> Iterator[None]:
    """For a block that may make xarray open a file that the script has closed. HDF5 would not let
    the script write that file while it stayed open."""
    backend = innermost(data)
    is_named = type(backend).__name__ in _HOLD_DESCRIPTORS and path_behind(backend)
    was_closed = is_named and not _has_descriptor(backend)
    try:
        yield
    finally:
        if was_closed and _has_descriptor(backend):
            backend.datastore.close()


def beneath_caches(data: Any) -> Any:
    """A copy of the layers that reads beneath fsspec's cache, if a Zarr array is behind one."""
    is_zarrs = type(backend := innermost(data)).__name__ == "ZarrArrayWrapper"
    if not is_zarrs or not zarrs.is_cached_by_fsspec(backend.get_array().store):
        return data
    return layers_over(type(backend)(zarrs.portable(backend.get_array())), data)


def _layers(data: Any) -> list[Any]:
    found = [data]
    while type(found[-1]).__module__.startswith("xarray.") and hasattr(found[-1], "array"):
        found.append(found[-1].array)
    return found


def _backend_file(data: Any, variable: Variable | None = None) -> File | None:
    kind = type(backend := innermost(data)).__name__
    if not opening() or _remote_behind(backend):  # A file object may be of an earlier version.
        _check_is_current(data, variable)
    if kind == "ZarrArrayWrapper":
        zarrs.check_cached_labels(backend.get_array())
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
            # The handle may have been opened again, and the file have grown since it was described.
            return NetcdfFile(path, place, backend.shape, backend.dtype, stored.chunking())
    return None


def opening() -> FrameType | None:
    """In which xarray's `open_dataset` is chunking what it has only just described, if it is."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe().f_back))
    return next((frame for frame in frames if frame.f_code.co_name == "_chunk_ds"), None)


def _path_to_watch(backend: Any) -> str | None:
    """That of a file that has gone, or the one that was given to another engine, such as one for
    GRIB or for a model's own binaries, whose arrays we know nothing about."""
    if type(backend).__module__.startswith("xarray.") or not (frame := opening()):
        return _path_that_has_gone(backend)
    return _local_file(frame.f_locals.get("filename_or_obj"))


@contextlib.contextmanager
def checked_once_stamped(data: Any) -> Iterator[None]:
    """For a block that stamps the file behind `data`. xarray described that earlier, so the stamps
    may be of a later version. A dataset that is being opened is checked by `Opened` instead."""
    backend, frame = innermost(data), opening()
    path = None if frame else path_behind(backend) or _path_that_has_gone(backend)
    stamp = path and stamp_of_path(path)
    yield
    if _remote_behind(backend) or (path and stamp != stamp_of_path(path)):
        _check_is_current(data)


def last_in(dataset: Any) -> Any:
    """The name of the last variable that we hear of: a scalar's only if there are no arrays."""
    lazy = [(name, x) for name, x in reversed(list(dataset.variables.items())) if not x._in_memory]
    return next((name for name, x in lazy if x.dims), lazy[0][0] if lazy else None)


def _backend_among(variables: Iterable[Variable]) -> Any:
    """That of any one that is still in a file, which strings of varying length are not."""
    arrays = (innermost(x._data) for x in variables)
    backends = (innermost(x.unguarded) if isinstance(x, OnDriver) else x for x in arrays)
    return next((x for x in backends if type(x).__name__ in _FROM_FILES), None)


class Opened:
    """What xarray has read of a dataset, or of one group of a tree, as it was opening that."""

    def __init__(self, frame: FrameType, chunked: Mapping[Any, Any]) -> None:
        """`chunked` has what we have made of each variable's array."""
        given = frame.f_locals
        file, self._engine = given["filename_or_obj"], given["engine"]
        self._name = "a file in memory" if isinstance(file, bytes) else str(file)
        self._dataset = given["backend_ds"]
        self._dropped = given["extra_tokens"].get("drop_variables")
        self._node = given["extra_tokens"].get("node", ".")
        self._groups, self._is_last = _before_indexing(frame)
        lineage = (self._groups[str(x)] for x in _lineage(self._node)[::-1] if self._groups)
        self._unindexed = {name: x for group in lineage for name, x in group.variables.items()}
        self._lazy = list(self._lazy_variables(chunked))

    def check(self, has_changed: bool = False) -> None:
        """Raise unless the file still holds all that. If it is not known to have changed, one
        that is older than the script is spared."""
        by_file: dict[int, list[_Lazy]] = {}  # by the identities of xarray's managers of files
        for lazy in self._lazy:
            manager = getattr(getattr(innermost(lazy.data), "datastore", None), "_manager", None)
            by_file.setdefault(id(manager), []).append(lazy)
        for variables in by_file.values():
            self._check_variables(variables, has_changed)
        if self._engine == "zarr":
            self._check_zarr_group()
        elif self._engine in ("netcdf4", "h5netcdf", "scipy") and self._is_last:
            self._check_netcdf_groups(has_changed)

    def _lazy_variables(self, chunked: Mapping[Any, Any]) -> Iterator["_Lazy"]:
        for name, variable in self._dataset.variables.items():
            index = variable if isinstance(variable, IndexVariable) else None
            # A tree shows a parent's index in place of a group's own, which may differ as stored.
            own = variable if index is None else self._unindexed.get(name, variable)
            kept = innermost(chunked.get(name, variable._data))
            kept = kept if isinstance(kept, OnDriver) else None
            data = _lazy_array_of(own) if kept is None else kept.unguarded
            if type(innermost(data)).__name__ in _FROM_FILES:
                yield _Lazy(own, data, index, kept)

    def _check_variables(self, variables: list["_Lazy"], has_changed: bool) -> None:
        """The packing, coordinates, scalars and dates of those that are in one file."""
        first = innermost(variables[0].data)
        if (change := _change_to(first, has_changed)) == "none":
            return
        is_replaced, elements = change == "replaced", {}
        if path := path_behind(first):
            held = (innermost(x.data) for x in variables if x.is_compared(is_replaced))
            reader = rereading.reader_like(first, path)
            elements = rereading.elements_now(reader, {_place_of(x): x.shape for x in held})
        for own, data, index, kept in variables:
            backend, error = innermost(data), StoreError(REPLACED.format(path or self._name))
            stored = elements.get(_place_of(backend)) if path else None
            if path:
                is_alike = not _is_packed_otherwise(data, path, own)
                if not is_alike or (is_replaced and not _has_units_of(own, backend, path)):
                    raise error
            elif index is not None and type(backend).__name__ == "ZarrArrayWrapper":
                zarrs.check_is_current(backend.get_array())  # `Watched` has seen to the others.
            if kept is not None:
                kept.check_is_current(stored, is_replaced)
            elif index is not None:
                if is_replaced and stored is None:
                    raise error
                if not _has_labels(index, IndexVariable(index.dims, _decoded(data, stored))):
                    raise error

    def _check_zarr_group(self) -> None:
        """What has no lazy array: attributes, and strings that xarray has already read."""
        backend = _backend_among(self._dataset.variables.values())
        if type(backend).__name__ != "ZarrArrayWrapper":
            return
        array, error = backend.get_array(), StoreError(REPLACED.format(self._name))
        for name, held in _strings_among(self._unindexed):
            # A coordinate may be inherited from a group further up.
            places = (str(group / name) for group in Path(array.path).parents)
            tries = (zarrs.elements_now(array, place, held.shape) for place in places)
            now = next((x for x in tries if x is not None), None)
            if now is not None and not _are_alike(held, now):
                raise error
        variables = self._dataset.variables.items()
        own = {name: self._unindexed.get(name, x).attrs for name, x in variables}
        attributes = own | {"": self._dataset.attrs}
        # xarray's own append writes a group's attributes a moment before it makes anything grow.
        for pause in 0, 0.1, 0.3, 1:
            time.sleep(pause)
            agrees = True  # if there is nothing to go by
            for outline in zarrs.outlines_now(array, array.path.rpartition("/")[0]):
                has_grown = _has_grown(self._dataset, self._dropped, outline)
                if agrees := has_grown or _has_attributes(attributes, outline):
                    break
            if agrees:
                return
        raise error

    def _check_netcdf_groups(self, has_changed: bool) -> None:
        """The same, for all of a tree's groups at once, since some may have no lazy array."""
        backends = {node: _backend_among(x.variables.values()) for node, x in self._groups.items()}
        node, backend = next((x for x in backends.items() if x[1] is not None), ("", None))
        if not (path := path_behind(backend)) or _change_to(backend, has_changed) == "none":
            return
        top = Path(_place_of(backend)).parents[len(Path(node).parts)]
        groups = {"/".join((top / node).parts): x for node, x in self._groups.items()}
        strings = {
            str(Path(group, name)): held
            for group, dataset in groups.items()
            for name, held in _strings_among(dataset.variables)
        }
        reader = rereading.reader_like(backend, path)
        shapes = {place: held.shape for place, held in strings.items()}
        error = StoreError(REPLACED.format(self._name))
        for place, now in rereading.elements_now(reader, shapes).items():
            held = strings[place]  # It may instead be what a script's own coder has made.
            if now.dtype.kind in "OU" and not _are_alike(held, now.astype(held.dtype.type)):
                raise error
        outlines = rereading.outlines_now(reader, groups)
        grown = (
            x for x, outline in outlines.items() if _has_grown(groups[x], self._dropped, outline)
        )
        # An append to a group may well lengthen the history of those above it.
        appended = {"/".join(x.parts) for group in grown for x in _lineage(group)}
        for group, outline in outlines.items():
            if not _has_attributes(_attributes_of(groups[group], group in appended), outline):
                raise error


class _Lazy(NamedTuple):
    """A variable that is still in its file, with whatever the driver has read of it."""

    variable: Variable
    data: Any
    labels: Variable | None
    kept: OnDriver | None

    def is_compared(self, is_replaced: bool) -> bool:
        if self.kept is None:
            return self.labels is not None
        return is_replaced or self.kept.is_comparable


def _lineage(group: str) -> list[Path]:
    return [Path(group), *Path(group).parents]


def _has_labels(index: Variable, now: Variable) -> bool:
    return _are_alike(index.values, now.values) or index.equals(now)


def _strings_among(variables: Mapping[Any, Variable]) -> Iterator[tuple[str, np.ndarray]]:
    """Those of varying length, which xarray reads as it opens a file."""
    for name, variable in variables.items():
        *layers, held = _layers(variable._data)
        # Once xarray has cached a variable, it has dropped the layers, and holds what they decoded.
        is_as_stored = any(isinstance(x, indexing.CopyOnWriteArray) for x in layers)
        if is_as_stored and isinstance(held, np.ndarray) and held.dtype.kind in "OTU":
            yield name, held


def _attributes_of(group: Dataset, has_grown: bool) -> dict[Any, Mapping[Any, Any]]:
    """Those that must not have changed. Even an append keeps the units."""
    if has_grown:
        variables = group.variables.items()
        return {name: {"units": x.attrs["units"]} for name, x in variables if "units" in x.attrs}
    return {name: x.attrs for name, x in group.variables.items()} | {"": group.attrs}


def _has_grown(opened: Dataset, dropped: Any, now: Outline) -> bool:
    """An append may well bring new attributes, such as a longer history."""
    known = {"", *opened.variables}
    if dropped is not None:
        known.update([dropped] if isinstance(dropped, str) else dropped)
    shapes = [(x.shape, now[name][0]) for name, x in opened.variables.items() if name in now]
    return bool(now.keys() - known) or any(a < b for pair in shapes for a, b in zip(*pair))


def _has_attributes(held: Mapping[Any, Mapping[Any, Any]], now: Outline) -> bool:
    """xarray adds some attributes and converts the packing's, so only the others are compared."""
    return all(
        _text_of(value) == _text_of(stored[key])
        for name, (_, stored) in now.items()
        for key, value in held.get(name, {}).items()
        if key in stored and key not in packing.ATTRIBUTES
    )


def _text_of(attribute: Any) -> str:
    """Zarr's may be any JSON, such as a ragged list, and NetCDF's may be an array."""
    return json.dumps(attribute, sort_keys=True, default=_listed)


def _before_indexing(frame: FrameType) -> tuple[dict[str, Dataset], bool]:
    """The callers of `_chunk_ds` still have the lazy variables from which they made its indexes.
    This gives each group by its path in the tree, and whether none is left to be chunked."""
    for caller, _ in traceback.walk_stack(frame):
        if caller.f_code.co_name == "_dataset_from_backend_dataset":
            # It is copied, as a `preprocess` may yet change the attributes of its scalars.
            return {".": caller.f_locals["backend_ds"].copy()}, True
        if caller.f_code.co_name == "_datatree_from_backend_datatree":
            nodes = caller.f_locals["backend_tree"].subtree_with_keys
            groups = {path: node.to_dataset(inherit=False) for path, node in nodes}
            indexed = caller.f_locals["tree"].subtree_with_keys
            lazy = [path for path, node in indexed if last_in(node) is not None]
            return groups, frame.f_locals["extra_tokens"]["node"] == lazy[-1]
    return {}, False


def version_of(data: Any) -> int | None:
    """A stamp that is quick to take, and changes if the file behind `data` is replaced. It is None
    if there is no such stamp. That of a Zarr array is its first chunk's."""
    if (kind := type(backend := innermost(data)).__name__) == "ZarrArrayWrapper":
        return plain.file_of(backend.get_array()).stamp((0,) * len(backend.shape))
    path = path_behind(backend) if kind in _HOLD_DESCRIPTORS else None
    return stamp_of_path(path) if path else None


def _change_to(backend: Any, has_changed: bool) -> _Change:
    if type(backend).__name__ == "ZarrArrayWrapper":
        return "possible"
    if not (path := path_behind(backend)) or backend.datastore._manager._kwargs.get("memory"):
        return "none"
    if _has_descriptor(backend) and _is_replaced(backend, path):
        return "replaced"
    return "possible" if has_changed or os.stat(path).st_ctime > _process_began() else "none"


def _is_partly_undefined(backend: Any) -> bool:
    """netCDF4 gives whatever was in memory for elements that were neither written nor filled."""
    path = path_behind(backend) if type(backend).__name__ == "NetCDF4ArrayWrapper" else None
    return path is not None and rereading.has_gaps(path, _place_of(backend))


def _has_units_of(variable: Variable, backend: Any, path: str) -> bool:
    """Whether the file that has this name now holds the variable, and in the same units."""
    now = netcdf.described_now(path, _place_of(backend))
    units = variable.attrs.get("units", variable.encoding.get("units"))
    return bool(now) and _listed(now[-1].get("units", units)) == _listed(units)


def _decoded(data: Any, stored: np.ndarray | None) -> np.ndarray:
    """What the layers of `data` make of these elements, or else of those that its handle gives."""
    if stored is not None:
        data = layers_over(indexing.NumpyIndexingAdapter(stored), data)
    return np.asarray(_unscrambled(data))


def _are_alike(held: np.ndarray, now: np.ndarray) -> bool:
    is_plain = held.dtype == now.dtype and not held.dtype.hasobject
    return (is_plain and held.tobytes() == now.tobytes()) or _listed(held) == _listed(now)


def _check_is_current(data: Any, variable: Variable | None = None) -> None:
    """Workers open a NetCDF file by its name, but decode it as xarray found it when it was opened.
    A Zarr array is checked by `Watched`."""
    if remote := _remote_behind(backend := innermost(data)):
        if remote.differs_from(_opened_by_xarray(backend).details):
            raise StoreError(REPLACED.format(remote.name))
    elif type(backend).__name__ in _HOLD_DESCRIPTORS and (path := path_behind(backend)):
        if backend.datastore._manager._kwargs.get("memory"):
            return
        if not (is_open := _has_descriptor(backend)):
            _once_closed.add(backend.datastore._manager)  # Chunking a variable opens it again.
        variable = _being_chunked() if variable is None else variable
        if (is_open and _is_replaced(backend, path)) or _is_packed_otherwise(data, path, variable):
            raise StoreError(REPLACED.format(path))


def _has_descriptor(backend: Any) -> bool:
    manager = backend.datastore._manager
    if any(map(manager._kwargs.get, ("diskless", "driver"))):
        return False
    if hasattr(manager, "_cache"):
        return manager._key in manager._cache
    return not getattr(_opened_by_xarray(backend), "closed", False)


def _is_packed_otherwise(data: Any, path: str, variable: Variable | None) -> bool:
    """Descriptors tell nothing of a file that was closed, or written over. But the layers that
    `open_dataset` made, which end with one that copies on writing, still decode as for the old."""
    backend = innermost(data)
    if backend.dtype.kind not in "iuf" or not (
        now := netcdf.described_now(path, _place_of(backend))
    ):
        return False
    _, shape, dtype, _, attributes = now
    if netcdf.has_shrunk(backend.shape, shape) or not _is_described_as(backend.dtype, dtype):
        return True
    if not _decodes_otherwise(data, path, variable, dtype, attributes):
        return False
    if type(backend).__name__ != "H5NetCDFArrayWrapper":
        return True
    # NetCDF's library leaves out an attribute that is a half float, so h5netcdf has the last word.
    group, _, name = _place_of(backend).rpartition("/")
    own = rereading.outlines_now(rereading.reader_like(backend, path), [group]).get(group, {})
    return name not in own or _decodes_otherwise(data, path, variable, dtype, own[name][1])


def _decodes_otherwise(
    data: Any, path: str, variable: Variable | None, dtype: np.dtype, attributes: Mapping[str, Any]
) -> bool:
    """Whether the layers of `data` are not those for a variable that is now stored like this."""
    backend, *above = reversed(_layers(data))
    first = itertools.takewhile(lambda x: not isinstance(x, indexing.CopyOnWriteArray), above)
    used = _keywords_of(first)
    times = (name for name in ("units", "calendar") if used.get(name) and name in attributes)
    if any(_listed(used[name]) != _listed(attributes[name]) for name in times):
        return True
    fills = _bits([x for name in _FILLS for x in np.ravel(attributes.get(name, []))], dtype)
    if used.keys() & {"encoded_fill_values", *_SCALES}:
        return fills != _bits(used.get("encoded_fill_values", ()), dtype) or any(
            _listed(used.get(name)) != _listed(attributes.get(name)) for name in _SCALES
        )
    # Either the old file had none, or it was opened with `mask_and_scale=False`.
    if os.stat(path).st_ctime <= _process_began() or variable is None:
        return False
    gained = attributes.keys() & (_SCALES | _FILLS if fills else _SCALES)
    decoded = {name for name in gained if _listed(variable.encoding.get(name, np.nan)) != "[nan]"}
    if gained - decoded - variable.attrs.keys():
        return True
    # A script may correct an attribute before it decodes, so an open descriptor is trusted more.
    was_closed = backend.datastore._manager in _once_closed
    undecoded = {} if "_FillValue" in variable.encoding else variable.attrs
    carried = _keywords_of(above) | undecoded if was_closed else {}
    names = carried.keys() & (_SCALES | _FILLS)
    return any(_listed(carried[name]) != _listed(attributes.get(name)) for name in names)


def _is_described_as(dtype: np.dtype, described: np.dtype) -> bool:
    """h5netcdf reads two kinds of float that NetCDF's library takes for strings."""
    is_unknown = dtype.name in ("float16", "float128") and described.kind == "U"
    return is_unknown or dtype.name == described.name


def _keywords_of(layers: Iterable[Any]) -> dict[str, Any]:
    functions = (getattr(layer, "func", None) for layer in layers)
    return {name: x for own in functions for name, x in getattr(own, "keywords", {}).items()}


def _place_of(backend: Any) -> str:
    return f"{getattr(backend.datastore, '_group', None) or ''}/{backend.variable_name}".strip("/")


def _listed(value: Any) -> str:
    return repr(np.ravel(value).tolist())


def _bits(fills: Any, dtype: np.dtype) -> set[Any]:
    """Fill values, in a form that is the same whether or not they were taken to be unsigned."""
    numbers = (x for x in np.ravel(list(fills)).tolist() if isinstance(x, (int, float)) and x == x)
    return {x % 256**dtype.itemsize if dtype.kind in "iu" else x for x in numbers}


def _being_chunked() -> Variable | None:
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name in ("_maybe_chunk", "chunk"):
            variable = frame.f_locals.get("var", frame.f_locals.get("self"))
            if isinstance(variable, Variable):
                return variable
    return None


def _process_began() -> float:
    """No file that has not changed since can have been replaced since it was opened."""
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
    return time.time() - age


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


def _opened_by_xarray(backend: Any) -> Any:
    """The path or the file object."""
    manager = getattr(getattr(backend, "datastore", None), "_manager", None)
    return next(iter(getattr(manager, "_args", ())), None)


def path_behind(backend: Any) -> str | None:
    path = _opened_by_xarray(backend)
    if type(path).__name__ == "LocalFileOpener" and path.mode == "rb" and not path.compression:
        path = path.path  # which fsspec opens again on each worker
    return _local_file(path)


def _path_that_has_gone(backend: Any) -> str | None:
    """Another file may yet take its name, and must not be read in its place."""
    path = _opened_by_xarray(backend) if type(backend).__name__ in _HOLD_DESCRIPTORS else None
    if not isinstance(path, str) or backend.datastore._manager._kwargs.get("memory"):
        return None
    return path if os.path.isabs(path) and not os.path.exists(path) else None


def _local_file(path: Any) -> str | None:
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
