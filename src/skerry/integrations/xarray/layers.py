"""The inside of one of xarray's lazy variables.

An engine gives xarray a *backend* array, which xarray wraps in *layers* that index and decode it.
"""

import contextlib
import copy
import itertools
import os
import sys
import weakref
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from functools import partial
from typing import Any

import numpy as np
from xarray import Variable
from xarray.backends import BackendArray
from xarray.backends.h5netcdf_ import H5NetCDFArrayWrapper
from xarray.backends.netCDF4_ import NetCDF4ArrayWrapper
from xarray.backends.scipy_ import ScipyArrayWrapper
from xarray.backends.zarr import ZarrArrayWrapper
from xarray.core import indexing

from skerry.io.formats import versions
from skerry.io.formats.base import Decoder, absolute
from skerry.io.formats.netcdf import reader as netcdf
from skerry.io.formats.reading import packing, web
from skerry.io.formats.zarr import stores

_TRANSPARENT = ("ImplicitToExplicitIndexingAdapter", "MemoryCachedArray", "CopyOnWriteArray")
_NETCDF = NetCDF4ArrayWrapper, H5NetCDFArrayWrapper, ScipyArrayWrapper


class _WeakVariable:
    """A context variable that keeps nothing alive. asyncio copies the context into each request,
    and a file that fsspec's own thread let go of would wait there for h5py's lock."""

    def __init__(self, name: str) -> None:
        self._variable = ContextVar[Any](name, default=None)
        self.reset = self._variable.reset

    def get(self) -> Any:
        return (reference := self._variable.get()) and reference()

    def set(self, value: Any) -> Any:
        return self._variable.set(value and weakref.ref(value))


# This has the `records.Scope` of the call that is opening or chunking, if one is.
recorder: Any = _WeakVariable("recorder")


class Guarded(BackendArray):
    """A backend array of our own, which holds its elements or checks each read of them."""


def is_unguarded(backend: Any) -> bool:
    return isinstance(backend, BackendArray) and not isinstance(backend, Guarded)


def reported_read(backend: Any, key: Any, read: Callable[[Any], Any]) -> Any:
    """`read(key)`, by way of the `recorder` if there is one."""
    scope = recorder.get()
    return scope.read(backend, key, read) if scope else read(key)


def layers_of(data: Any) -> list[Any]:
    found = [data]
    while type(found[-1]).__module__.startswith("xarray.") and hasattr(found[-1], "array"):
        found.append(found[-1].array)
    return found


def innermost(data: Any) -> Any:
    return layers_of(data)[-1]


def layers_over(below: Any, data: Any) -> Any:
    """A copy of the layers of `data`, with `below` in place of its backend's array."""
    for layer in map(copy.copy, reversed(layers_of(data)[:-1])):
        layer.array, below = below, layer
    return below


def lazy_array_of(variable: Variable) -> Any:
    """In the form in which xarray gives one to a chunk manager."""
    return indexing.ImplicitToExplicitIndexingAdapter(variable._data, indexing.OuterIndexer)


def is_from_an_opener(data: Any) -> bool:
    return any(isinstance(x, indexing.CopyOnWriteArray) for x in layers_of(data))


def is_lazy_array(x: Any) -> bool:
    return type(x) is indexing.ImplicitToExplicitIndexingAdapter


def backend_of(variable: Variable) -> Any:
    return innermost(variable._data)


def is_zarrs(backend: Any) -> bool:
    return type(backend) is ZarrArrayWrapper


def is_known(backend: Any) -> bool:
    """Whether it is from one of xarray's own engines for Zarr and NetCDF."""
    return is_zarrs(backend) or type(backend) in _NETCDF


def has_foreign_code(data: Any) -> bool:
    """Whether a lazy array is read or decoded by an engine that is not xarray's own."""
    *layers, backend = layers_of(data)
    if isinstance(backend, Guarded) or not is_lazy_array(data):
        return False
    decoders = (getattr(x.func, "func", x.func) for x in layers if hasattr(x, "func"))
    homes = (str(getattr(x, "__module__", "")).partition(".")[0] for x in decoders)
    return not is_known(backend) or any(x not in ("numpy", "skerry", "xarray") for x in homes)


def handle_of(backend: Any) -> Any:
    """An object that belongs to one opening of its source, and that its copies share."""
    if is_zarrs(backend):
        return backend.get_array()
    return backend.datastore._manager if is_known(backend) else backend


def place_of(backend: Any) -> Any:
    """A Zarr array's path, or a NetCDF variable's group and name."""
    if type(backend) in _NETCDF:
        return getattr(backend.datastore, "_group", None), backend.variable_name
    return backend.get_array().path if is_zarrs(backend) else None


def path_within(backend: Any) -> str:
    """The path to a NetCDF variable, through its file's groups."""
    group, name = place_of(backend)
    return f"{group or ''}/{name}".strip("/")


def name_of(backend: Any) -> str:
    """What to call its source in an error."""
    if is_zarrs(backend):
        return str(backend.get_array().store_path)
    opened = opened_by(getattr(backend, "datastore", None))
    name = getattr(opened, "path", opened)
    return name if isinstance(name, str) else f"this {type(backend).__name__}"


def opened_by(store: Any) -> Any:
    """The path, URL or file object that one of xarray's stores has opened."""
    manager: Any = getattr(store, "_manager", None)
    if getattr(manager, "_kwargs", {}).get("memory"):
        return None
    return next(iter(getattr(manager, "_args", ())), None)


def local_file(path: Any) -> str | None:
    if not isinstance(path, (str, os.PathLike)):
        return None
    path = os.path.expanduser(os.fsdecode(path))
    return str(absolute(path)) if os.path.isfile(path) else None


def path_of(store: Any) -> str | None:
    path = opened_by(store)
    if type(path).__name__ == "LocalFileOpener" and path.mode == "rb" and not path.compression:
        path = path.path  # which fsspec opens again on each worker
    return local_file(path)


def path_behind(backend: Any) -> str | None:
    return path_of(getattr(backend, "datastore", None))


def remote_file_of(store: Any) -> Any:
    """The file object, if it is one of fsspec's for a remote file."""
    opened, fsspec = opened_by(store), sys.modules.get("fsspec.spec")
    return opened if fsspec and isinstance(opened, fsspec.AbstractBufferedFile) else None


def remote_version(backend: Any) -> int | None:
    """None if its server tells none, or tells another each time, as mirrors may."""
    if remote := remote_file_of(backend.datastore):
        with contextlib.suppress(versions.NoVersion):
            if pinned := pinned_version(remote):
                return pinned
            ask = partial(stores.version_of_url, remote.fs, remote.path, **options_of(remote))
            return first if (first := ask()) == ask() != versions.UNKNOWN else None
    return None


def pinned_version(remote: Any) -> int | None:
    """Return the version of a remote file that was opened at one, which can never change.

    s3fs leaves that out of a file's pickle, whose copy would read the latest. So this also adds it
    to the keywords with which a copy is opened."""
    if (name := getattr(remote, "version_id", None)) not in (None, "null"):
        remote.kwargs = {**remote.kwargs, "version_id": name}
    elif not getattr(remote, "generation", None):
        return None
    return versions.of_entry(remote.details)


def options_of(remote: Any) -> dict[str, Any]:
    """Those that a file on the web was opened with, such as a token, if its client lacks them."""
    is_own = web.is_client(remote.fs) and remote.kwargs != remote.fs.kwargs
    return dict(remote.kwargs) if is_own else {}


def can_reopen(backend: Any) -> bool:
    """Whether a NetCDF file is reached by a name, which another file could take."""
    store = backend.datastore
    return isinstance(opened_by(store), str) or bool(path_of(store) or remote_file_of(store))


def is_open(backend: Any) -> bool:
    """Whether xarray has a NetCDF file open. If not, it opens it by name for the next read."""
    if type(backend) not in _NETCDF:
        return False
    if hasattr(manager := backend.datastore._manager, "_cache"):
        return manager._key in manager._cache
    return not getattr(opened_by(backend.datastore), "closed", False)


def has_been_read_whole(data: Any) -> bool:
    """SciPy reads all of a file object as it opens it, and workers cannot unpickle its handle."""
    is_scipys = type(backend := innermost(data)) is ScipyArrayWrapper
    return is_scipys and opened_by(backend.datastore) is None


@contextlib.contextmanager
def closed_again(data: Any) -> Iterator[None]:
    """For a block that may make xarray open a file that the script has closed. HDF5 would not let
    the script write that file while it stayed open."""
    backend = innermost(data)
    is_named = type(backend) in _NETCDF and path_behind(backend)
    was_closed = is_named and not is_open(backend)
    try:
        yield
    finally:
        if was_closed and is_open(backend):
            backend.datastore.close()


class _Unscrambled(BackendArray):
    """xarray's array of a NetCDF variable, read as we read one; see `netcdf.elements`."""

    def __init__(self, backend: Any) -> None:
        self._backend, self.shape, self.dtype = backend, backend.shape, backend.dtype

    def __getitem__(self, key: Any) -> Any:
        return reported_read(self._backend, key, self._elements)

    def _elements(self, key: Any) -> Any:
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


def unscrambled(data: Any) -> Any:
    """A copy of the layers. Only a variable of several dimensions can be scrambled."""
    backend = innermost(data)
    is_netcdf = type(backend).__name__ == "NetCDF4ArrayWrapper"
    if not is_netcdf or len(backend.shape) < 2 or backend.datastore.is_remote:
        return data
    return layers_over(_Unscrambled(backend), data)


def with_exact_gaps(data: Any) -> Any:
    """xarray may make singles of long integers before it looks for their fill value, which it then
    misses. In this copy of the layers, they are narrowed only by the next, which scales them."""
    for depth, (layer, below) in enumerate(itertools.pairwise(layers_of(data))):
        if "encoded_fill_values" in getattr(getattr(layer, "func", None), "keywords", ()):
            wide = np.result_type(below.dtype, layer.dtype)
            if layer.dtype == np.float32 != wide:
                own = layers_of(data := layers_over(innermost(data), data))[depth]
                own.func, own._dtype = partial(own.func, dtype=wide), wide
    return data


def positions_in_backend(data: Any, read: list[np.ndarray]) -> list[np.ndarray]:
    for layer, below in itertools.pairwise(layers_of(data)):
        read = _positions_below(layer, below.shape, read)
    return read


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


def decoders_of(layer: Any) -> list[Decoder] | None:
    """What one layer does to the elements, or None if that is not known."""
    kind, function = type(layer).__name__, getattr(layer, "func", None)
    if kind in _TRANSPARENT:
        return []
    cast = packing.Cast(dtype := np.dtype(layer.dtype))
    if kind in ("NativeEndiannessArray", "BooleanTypeArray"):
        return [cast]
    if kind != "_ElementwiseFunctionArray" or not isinstance(function, partial) or function.args:
        return None
    name, given = function.func.__name__, function.keywords
    if name == "_apply_mask":
        fills, replacement = given["encoded_fill_values"], given["decoded_fill_value"]
        if dtype.kind in "iu" and replacement != replacement:
            return [partial(packing.as_integers, tuple(fills), dtype)]
        return [cast, packing.mask(fills, dtype, replacement)]
    if name == "_scale_offset_decoding":
        return [cast, partial(packing.scaled, given["scale_factor"], given["add_offset"])]
    return None


def decoding_of(data: Any) -> dict[str, Any]:
    """The arguments of the decoders that xarray set up as it opened a variable."""
    _, *above = reversed(layers_of(data))
    opened = itertools.takewhile(lambda x: not isinstance(x, indexing.CopyOnWriteArray), above)
    functions = (getattr(layer, "func", None) for layer in opened)
    return {name: x for own in functions for name, x in getattr(own, "keywords", {}).items()}


def unpacks(data: Any) -> bool:
    return bool(decoding_of(data).keys() & {"encoded_fill_values", "scale_factor"})


def decodes_by(data: Any, attributes: Mapping[str, Any]) -> bool:
    backend, used = innermost(data), decoding_of(data)
    names = [name for name in ("units", "calendar") if used.get(name) and name in attributes]
    if unpacks(data):
        names += "scale_factor", "add_offset"
        given = (np.ravel(attributes.get(name, [])) for name in ("_FillValue", "missing_value"))
        fills = itertools.chain(*given), used.get("encoded_fill_values", ())
        if _bits(fills[0], backend.dtype) != _bits(fills[1], backend.dtype):
            return False
    pairs: Any = ((used.get(name), attributes.get(name)) for name in names)
    return all(np.array_equal(np.ravel(a), np.ravel(b)) for a, b in pairs)


def _bits(fills: Any, dtype: np.dtype) -> set[Any]:
    """Fill values, in a form that is the same whether or not they were taken to be unsigned."""
    numbers = (x for x in np.ravel(list(fills)).tolist() if isinstance(x, (int, float)) and x == x)
    return {x % 256**dtype.itemsize if dtype.kind in "iu" else x for x in numbers}
