"""The file behind one of xarray's lazy variables, as workers read it.

The usual layers are turned into our own decoders, so that workers need not import xarray. Any other
stack of xarray's own is sent to them as it is. Another engine may depend on any file and on any of
the script's state, so it has no version, and is sent only if the user vouches for it.
"""

import contextlib
import itertools
import math
import pickle
import weakref
from collections.abc import Iterator
from typing import Any

import cloudpickle
import numpy as np

from skerry.integrations.xarray import layers as xarray_layers
from skerry.integrations.xarray import records
from skerry.integrations.xarray.layers import (
    decoders_of,
    innermost,
    layers_of,
    path_behind,
    unscrambled,
)
from skerry.io.formats import versions
from skerry.io.formats.base import (
    Decoder,
    File,
    Key,
    contiguous_grain,
    span,
)
from skerry.io.formats.netcdf import hdf5_sources
from skerry.io.formats.netcdf.reader import NetcdfFile
from skerry.io.formats.reading import handles, reader_process, web
from skerry.io.formats.reading.archives import Watched
from skerry.io.formats.sliced import Sliced, numbers_of
from skerry.io.formats.versions import NoVersion
from skerry.io.formats.zarr import plain, stores
from skerry.io.formats.zarr.arrays import ZarrFile
from skerry.layout.tiles import tiles
from skerry.shipping.capture import Captured
from skerry.shipping.packages import LISTED
from skerry.shipping.pickling import owners
from skerry.units import MiB

_MOST_AT_ONCE = 128 * MiB  # from the sandbox
_FOREIGN_CHUNK = 4 * MiB
_numbers = itertools.count(1)
_in_sandbox: dict[int, "Wrapped"] = {}
_has_version = weakref.WeakKeyDictionary[Any, bool]()  # by xarray's managers of remote files


class Wrapped(Sliced):
    """A stack of layers. Each read works out which parts of `source` it used, and checks those.

    Raises `NoVersion` if they could not be checked, unless the source is `unchanging`.
    """

    may_crash = False  # its reader, if the file is damaged or is cut short meanwhile
    more_copies = 3
    _number = 0  # of its copy in the sandbox

    def __init__(
        self, array: Any, grain: tuple[int, ...], source: File | None, unchanging: bool
    ) -> None:
        super().__init__(array, grain)
        self.name = source.name if source else xarray_layers.name_of(innermost(array))
        if not (source or unchanging or isinstance(innermost(array), xarray_layers.Guarded)):
            raise NoVersion(f"{self.name} has no version")
        if source and source.locations:
            self.locations, self.paths = source.locations, source.paths
        self._source = source and Watched(source, unchanging)
        if isinstance(source, ZarrFile):  # The script's own store may not be fit to send.
            self.array = xarray_layers.layers_over(type(innermost(array))(source.array), array)
        self.is_relative = not isinstance(source, ZarrFile) or source.is_relative

    @contextlib.contextmanager
    def reading(self) -> Iterator[Any]:
        """It gives the layers to read from, for a block that `verify` will follow."""
        source, backend = self._source and self._source.file, innermost(self.array)
        if isinstance(source, ZarrFile):
            backend._array = source.guarded  # in this worker's own copy
        elif isinstance(source, NetcdfFile):
            _note_handle(backend, self.paths)
        opened = xarray_layers.opened_by(getattr(backend, "datastore", None))
        heard = source.heard(opened) if isinstance(source, _Remote) else web.heard(opened)
        sources = self.paths[1:] if isinstance(source, NetcdfFile) else ()
        with hdf5_sources.within_reach(sources), heard:
            yield unscrambled(self.array)

    def read(self, key: Key) -> np.ndarray:
        if self.may_crash:
            return self._read_in_sandbox(key)
        try:
            with self.reading() as array:
                return numbers_of(array, key)
        finally:
            self._verify_read(key)

    def _verify_read(self, key: Key) -> None:
        has_parts = self._source and isinstance(self._source.file, ZarrFile)
        sides = (range(x.start, x.stop, x.step)[: None if has_parts else 1] for x in key)
        self.verify([np.arange(x.start, x.stop, x.step) for x in sides])

    def _read_in_sandbox(self, key: Key) -> np.ndarray:
        """A copy of this file reads there, and checks what it has read. An answer must fit in one
        message."""
        self._number = self._number or next(_numbers)
        pickled, sides = cloudpickle.dumps(self), [range(x.start, x.stop, x.step) for x in key]
        out = np.empty(tuple(map(len, sides)), self.dtype)
        for box in tiles(out.shape, _MOST_AT_ONCE // out.itemsize):
            part = tuple(span(positions[side]) for positions, side in zip(sides, box, strict=True))
            try:
                out[box] = reader_process.call(_read_there, self._number, pickled, part)
            except RuntimeError:  # A change to the file may be what has crashed it.
                self._verify_read(key)
                raise
        return out

    def close(self) -> None:
        if self._number:
            reader_process.tell(_close_there, self._number)
            self._number = 0

    def verify(self, positions: list[np.ndarray]) -> None:
        if self._source:
            positions = xarray_layers.positions_in_backend(self.array, positions)
            self._source.verify(tuple(tuple(np.unique(p).tolist()) for p in positions))

    def file_version(self, part: tuple[int, ...]) -> int:
        source = self._source and self._source.file
        return source.file_version(()) if isinstance(source, NetcdfFile) else 0


class _Remote(File):
    """A file that xarray was handed open, by fsspec. It is only watched, as xarray reads it."""

    def __init__(self, opened: Any, backend: Any) -> None:
        self._fs, self.name = opened.fs, opened.path
        self.shape, self.dtype = backend.shape, backend.dtype
        self.grain, self._options = self.part_shape, xarray_layers.options_of(opened)
        self._is_unread, self._pinned = True, xarray_layers.pinned_version(opened)
        self._answered = set[int]()  # the versions that came with its bytes

    def heard(self, opened: Any) -> contextlib.AbstractContextManager[None]:
        is_first, self._is_unread = self._is_unread, False
        return web.heard(opened, self._answered, afresh=is_first)

    def read(self, key: Key) -> np.ndarray:
        raise NotImplementedError

    def file_version(self, part: tuple[int, ...]) -> int:
        """Not every answer tells its version."""
        now = self._pinned or stores.version_of_url(self._fs, self.name, **self._options)
        return versions.of_answers([now, *self._answered])


class _Shipped:
    """Another engine's array, which goes to workers with the script's state, as functions do."""

    def __init__(self, array: Any, name: str) -> None:
        self.shape, self.dtype = array.shape, array.dtype
        home = type(innermost(array)).__module__
        is_installed = home != "__main__" and not owners.is_users(home)
        imports = [home] if is_installed and owners.package_of(home) not in LISTED else []
        self._read = Captured.of(lambda key: np.asanyarray(array[key]), name, imports=imports)

    def __getitem__(self, key: Key) -> Any:
        return self._read(key)


def _note_handle(backend: Any, paths: tuple[str, ...]) -> None:
    """xarray is about to read these files, which it opens if need be."""
    if not handles.is_open(manager := xarray_layers.handle_of(backend)):
        handles.opened(paths, lambda: manager)


def _read_there(number: int, pickled: bytes, key: Key) -> np.ndarray:
    if number not in _in_sandbox:
        _in_sandbox[number] = pickle.loads(pickled)
        _in_sandbox[number].may_crash = False
    return _in_sandbox[number].read(key)


def _close_there(number: int) -> None:
    if (file := _in_sandbox.pop(number, None)) is not None:
        innermost(file.array).datastore.close()


def source_of(data: Any, unchanging: bool) -> File | None:
    """The stored array that `data` reads, if it is of a kind whose version we can ask for."""
    if xarray_layers.is_zarrs(backend := innermost(data)):
        return plain.file_of(backend.get_array())
    if not xarray_layers.is_known(backend):
        return None
    if path := path_behind(backend):
        if not unchanging and records.is_being_written(path):
            return None  # Only xarray's own handle shares the writer's cache.
        place = xarray_layers.path_within(backend)
        described = place, backend.shape, backend.dtype, _chunks(backend)
        return NetcdfFile(
            path, *described, unchanging, records.inspection_of(path, place, unchanging)
        )
    if not (remote := xarray_layers.remote_file_of(backend.datastore)) or unchanging:
        return None
    if (manager := backend.datastore._manager) not in _has_version:
        _has_version[manager] = bool(xarray_layers.remote_version(backend))
    return _Remote(remote, backend) if _has_version[manager] else None


def _chunks(backend: Any) -> Any:
    if (kind := type(backend).__name__) == "ScipyArrayWrapper":
        return None
    with backend.datastore.lock:  # HDF5 allows one thread at a time, and Dask may use several.
        stored = backend.get_array(needs_lock=False)
        return stored.chunking() if kind == "NetCDF4ArrayWrapper" else stored.chunks


def file_behind(data: Any, chunks: tuple[int, ...], unchanging: bool) -> tuple[File, Any]:
    """A file, and the basic index that gives `data` from it."""
    if xarray_layers.has_foreign_code(data):
        return _foreign_file(data, chunks or contiguous_grain(data.shape), unchanging), ...
    *layers, backend = layers_of(data)
    source, key, decoders = source_of(data, unchanging), None, []
    # A complex number is a compound type, which only xarray's own handle knows to convert.
    is_netcdf4s = type(backend).__name__ == "NetCDF4ArrayWrapper" and backend.dtype.kind != "c"
    file = source if is_netcdf4s or isinstance(source, ZarrFile) else None
    known: list[Decoder] | None
    for layer in reversed(layers):
        if type(layer).__name__ == "LazilyIndexedArray" and key is None:
            key = layer.key.tuple
            known = [] if type(layer.key).__name__ == "BasicIndexer" else None
        else:
            known = decoders_of(layer)
        if known is None or file is None or data.dtype.kind in "mM":
            break
        decoders += known
    else:
        if file is not None:
            file.dtype, file.decoders = np.dtype(data.dtype), decoders
            return file, ... if _is_whole(data) else (*(key or ()), ...)
    grain = file.grain if file and _is_whole(data) else chunks or contiguous_grain(data.shape)
    wrapped = Wrapped(data, grain, source, unchanging)
    wrapped.may_crash = bool(data.shape) and _may_crash(backend, source)
    return wrapped, ...


def _foreign_file(data: Any, grain: tuple[int, ...], unchanging: bool) -> File:
    name = xarray_layers.name_of(innermost(data))
    if not unchanging:
        raise NoVersion(f"{name} has no version")
    file = Sliced(_Shipped(data, name), _in_whole_maps(grain, data.dtype.itemsize))
    file.name, file.more_copies = name, Wrapped.more_copies
    return file


def _in_whole_maps(grain: tuple[int, ...], itemsize: int) -> tuple[int, ...]:
    """Cut the leading sides of a large chunk. An engine that states none gets one for the whole
    file, though it reads a map at a time, as that for GRIB does."""
    sides = list(grain)
    for d in range(len(sides) - 2):
        sides[d] = max(1, min(sides[d], _FOREIGN_CHUNK // (itemsize * math.prod(sides[d + 1 :]))))
    return tuple(sides)


def _may_crash(backend: Any, source: File | None) -> bool:
    """Whether a damaged file could crash its reader, and the sandbox can read it instead."""
    if isinstance(source, NetcdfFile):
        if type(backend).__name__ == "ScipyArrayWrapper":  # It maps the file.
            return True
        chunks: Any = source.has_index and source.grain
    else:
        is_remote = xarray_layers.remote_file_of(getattr(backend, "datastore", None))
        chunks = is_remote and xarray_layers.is_known(backend) and _chunks(backend)
    # If a chunk would take most of the sandbox's memory, the worker must take its chance.
    return bool(chunks) and math.prod(chunks) * backend.dtype.itemsize <= _MOST_AT_ONCE


def _is_whole(data: Any) -> bool:
    """Whether its layers select all of the stored array, in order."""
    *layers, backend = layers_of(data)
    indexed = [layer.key.tuple for layer in layers if hasattr(layer, "key")]
    return data.shape == backend.shape and all(
        isinstance(side, slice) and side.step in (None, 1) for own in indexed for side in own
    )


def watcher_of(backend: Any) -> Wrapped:
    """For a backend array that xarray reads. Its `verify` checks a read against the file."""
    with records.checking():
        unchanging = records.use(backend)
        return Wrapped(backend, backend.shape, source_of(backend, unchanging), unchanging)
