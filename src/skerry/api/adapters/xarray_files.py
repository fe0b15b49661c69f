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
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path
from types import FrameType
from typing import Any, Literal

import cloudpickle
import numpy as np
from xarray import Dataset, DataTree, IndexVariable, Variable
from xarray.backends import BackendArray
from xarray.core import indexing

from skerry.api.adapters.wrapping import array_in
from skerry.driver import looks
from skerry.errors import StoreError
from skerry.io.formats import netcdf, packing, plain, sandbox, zarrs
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
    return _layers_over(_Unscrambled(backend), data)


def _layers_over(below: Any, data: Any) -> Any:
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

    def check_is_current(self, is_replaced: bool) -> None:
        """Raise if the file has changed since this was stamped, and now has other elements.
        `is_replaced` says that xarray's handle is of an earlier file, whatever the stamp."""
        if not is_replaced and (self._elements is None or not self._has_changed()):
            return  # If nothing is held, each read is checked against the stamps.
        data = self.unguarded
        held = np.asarray(_unscrambled(data)) if self._elements is None else self._elements
        if (now := _elements_now(data, is_replaced)) is None or not _are_alike(held, now):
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
        if not name or not isinstance(whole := frame.f_locals.get(name), (Dataset, DataTree)):
            continue
        nodes = whole.subtree if isinstance(whole, DataTree) else [whole]
        for variable in (x for node in nodes for x in node.variables.values() if not x.dims):
            if type(innermost(variable._data)).__name__ in _FROM_FILES:
                variable._data = left_on_driver(_lazy_array_of(variable), variable)


def _lazy_array_of(variable: Variable) -> Any:
    """In the form in which xarray gives one to a chunk manager."""
    return indexing.ImplicitToExplicitIndexingAdapter(variable._data, indexing.OuterIndexer)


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
            np.unique(k[np.ix_(*([0] if n == 1 else p for p, n in zip(read, k.shape)))]) % size
            for size, k in zip(shape, layer.key.tuple, strict=True)
        ]
    keeps_positions = layer.shape == shape and not hasattr(layer, "key")
    return read if keeps_positions else list(map(np.arange, shape))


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
    may be of a later version. A dataset that is being opened is checked after its last variable."""
    backend, frame = innermost(data), opening()
    path = None if frame else path_behind(backend) or _path_that_has_gone(backend)
    stamp = path and stamp_of_path(path)
    yield
    if _remote_behind(backend) or (path and stamp != stamp_of_path(path)):
        _check_is_current(data)
    # In a look, xarray may have been given a private copy in place of the file at that path.
    if frame and not looks.binding():
        backwards = reversed(list(frame.f_locals["backend_ds"].variables.items()))
        last = next((name for name, x in backwards if x.dims and not x._in_memory), None)
        if frame.f_locals["name"] == last:
            _check_opened(frame)
            _check_group(frame, backend)


def _check_opened(frame: FrameType) -> None:
    """Raise unless the file still has the packing, coordinates and scalars that xarray has read."""
    unindexed, chunked = _before_indexing(frame), frame.f_locals["variables"]
    changes: dict[int, _Change] = {}  # by the identities of xarray's stores
    for name, variable in frame.f_locals["backend_ds"].variables.items():
        is_index = isinstance(variable, IndexVariable)
        # A tree shows a parent's index in place of a group's own, which may be stored otherwise.
        own = unindexed.get(name, variable) if is_index else variable
        data = _lazy_array_of(own)
        if isinstance(kept := innermost(chunked.get(name, variable)._data), OnDriver):
            data = kept.unguarded
        if type(backend := innermost(data)).__name__ not in _FROM_FILES:
            continue
        if (store := id(getattr(backend, "datastore", None))) not in changes:
            changes[store] = _change_to(backend)
        if changes[store] == "none":
            continue
        is_replaced = changes[store] == "replaced"
        if path := path_behind(backend):
            is_alike = not _is_packed_otherwise(data, path, own)
            if not is_alike or (is_replaced and not _has_units_of(own, backend, path)):
                raise StoreError(REPLACED.format(path))
        elif is_index and type(backend).__name__ == "ZarrArrayWrapper":
            zarrs.check_is_current(backend.get_array())  # `Watched` has seen to the others.
        if isinstance(kept, OnDriver):
            kept.check_is_current(is_replaced)
        elif is_index:
            now = _elements_now(data, is_replaced)
            if now is None or not _has_labels(variable, IndexVariable(name, now)):
                raise StoreError(REPLACED.format(path or frame.f_locals["filename_or_obj"]))


def _has_labels(index: Variable, now: Variable) -> bool:
    return _are_alike(index.values, now.values) or index.equals(now)


def _check_group(frame: FrameType, backend: Any) -> None:
    """The same for what has no lazy array: attributes, and strings of varying length, which xarray
    reads as it opens a file. `backend` is that of any variable in their group."""
    engine, kind = frame.f_locals["engine"], type(backend).__name__
    outlines: Callable[[str], Iterable[Outline]]
    if engine == "zarr" and kind == "ZarrArrayWrapper":
        array = backend.get_array()
        place, read = array.path, partial(zarrs.elements_now, array)
        outlines = partial(zarrs.outlines_now, array)
    elif engine in ("netcdf4", "h5netcdf", "scipy") and _change_to(backend) == "replaced":
        path = path_behind(backend) or ""
        place, read = _place_of(backend), partial(netcdf.elements_now, path)
        outlines = partial(netcdf.outlines_now, path)
    else:
        return
    error = StoreError(REPLACED.format(frame.f_locals["filename_or_obj"]))
    for name, variable in (unindexed := _before_indexing(frame)).items():
        *layers, held = _layers(variable._data)
        # Once xarray has cached a variable, it has dropped the layers, and holds what they decoded.
        is_as_stored = any(isinstance(x, indexing.CopyOnWriteArray) for x in layers)
        if is_as_stored and isinstance(held, np.ndarray) and held.dtype.kind in "OTU":
            # A coordinate may be inherited from a group further up.
            tries = (read(str(group / name), held.shape) for group in Path(place).parents)
            now = next((x for x in tries if x is not None), None)
            if now is not None and not _are_alike(held, now):
                raise error
    opened = frame.f_locals["backend_ds"]
    own = {name: unindexed.get(name, x).attrs for name, x in opened.variables.items()}
    attributes = own | {"": opened.attrs}
    dropped = frame.f_locals["extra_tokens"].get("drop_variables")
    # xarray's own append writes a Zarr group's attributes a moment before it makes anything grow.
    for pause in (0, 0.1, 0.3, 1) if engine == "zarr" else (0,):
        time.sleep(pause)
        agrees = True  # if there is nothing to go by
        for outline in outlines(place.rpartition("/")[0]):
            agrees = _has_grown(opened, dropped, outline) or _has_attributes(attributes, outline)
            if agrees:
                break
        if agrees:
            return
    raise error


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


def _before_indexing(frame: FrameType) -> Mapping[Any, Variable]:
    """The callers of `_chunk_ds` still have the lazy variables from which they made its indexes."""
    for caller, _ in traceback.walk_stack(frame):
        if caller.f_code.co_name == "_dataset_from_backend_dataset":
            return dict(caller.f_locals["backend_ds"].variables)
        if caller.f_code.co_name == "_datatree_from_backend_datatree":
            node = caller.f_locals["backend_tree"][frame.f_locals["extra_tokens"]["node"]]
            lineage = *reversed(node.parents), node
            return {name: x for group in lineage for name, x in group.variables.items()}
    return {}


def _change_to(backend: Any) -> _Change:
    if type(backend).__name__ == "ZarrArrayWrapper":
        return "possible"
    if not (path := path_behind(backend)) or backend.datastore._manager._kwargs.get("memory"):
        return "none"
    if _has_descriptor(backend) and _is_replaced(backend, path):
        return "replaced"
    return "possible" if os.stat(path).st_ctime > _process_began() else "none"


def _has_units_of(variable: Variable, backend: Any, path: str) -> bool:
    """Whether the file that has this name now holds the variable, and in the same units."""
    now = netcdf.described_now(path, _place_of(backend))
    units = variable.attrs.get("units", variable.encoding.get("units"))
    return bool(now) and _listed(now[-1].get("units", units)) == _listed(units)


def _elements_now(data: Any, is_replaced: bool) -> np.ndarray | None:
    """What the layers of `data` make of what is stored now, or None if that cannot be read."""
    backend = innermost(data)
    # A handle may answer from its cache. But two libraries can read one file differently, so
    # another engine's handle is asked unless it is known to be of an earlier file.
    if is_replaced or type(backend).__name__ == "NetCDF4ArrayWrapper":
        stored = netcdf.elements_now(path_behind(backend) or "", _place_of(backend), backend.shape)
        if stored is not None:
            data = _layers_over(indexing.NumpyIndexingAdapter(stored), data)
        elif is_replaced:
            return None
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
    backend, *above = reversed(_layers(data))
    if backend.dtype.kind not in "iuf" or not (
        now := netcdf.described_now(path, _place_of(backend))
    ):
        return False
    _, shape, dtype, _, attributes = now
    if netcdf.has_shrunk(backend.shape, shape) or not _is_described_as(backend.dtype, dtype):
        return True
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
