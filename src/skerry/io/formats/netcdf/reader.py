"""NetCDF 3 and 4, through the netCDF4 package."""

import contextlib
import copy
import functools
import itertools
import math
import sys
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import versions
from skerry.io.formats.base import (
    File,
    Key,
    NoSuchVariable,
    absolute,
    advise_reading,
    contiguous_grain,
    location_of_file,
    opening,
)
from skerry.io.formats.netcdf import classic, contiguous, hdf5_chunks, hdf5_sources
from skerry.io.formats.reading import handles, reader_process
from skerry.io.formats.reading.packing import ATTRIBUTES, unpacking
from skerry.layout.tiles import extent
from skerry.units import KiB, MiB

_MOST_IN_SANDBOX = 240 * MiB  # of one read, whose answer must fit in one message
_MOST_REHEARSED = 2**22  # elements
# To list a chunk takes about as long as the library takes over this many bytes.
_LISTING, _MOST_LISTED = KiB, 2**18
_LARGEST_DECODED = 32 * MiB  # A chunk that is cut takes one buffer more than its read is allowed.
_numbers = itertools.count(1)
_handles: dict[int, Any] = {}  # in the sandbox


class Inspection(NamedTuple):
    """What all the variables of a file share, as it was found at one moment."""

    sources: tuple[str, ...]
    locations: tuple[str, ...]
    version: int


def inspect(path: str, variable: str, unchanging: bool) -> Inspection:
    """Raises as making and checking that variable's `NetcdfFile` would."""
    sources = () if unchanging else hdf5_sources.sources_of(str(absolute(path)))
    with opening(f"{path}:{variable}"):
        classic.check_length(str(absolute(path)))
    locations = tuple(map(location_of_file, (path, *sources)))
    return Inspection(sources, locations, _version_of(str(absolute(path)), sources))


class NetcdfFile(File):
    """One variable. `variable` is its path, which may lead through groups."""

    is_local = True
    noted = 0  # the version of the file just before we described it

    def __init__(
        self,
        path: str,
        variable: str,
        shape: tuple[int, ...],
        dtype: np.dtype,
        chunks: Any,
        unchanging: bool = False,
        inspection: Inspection | None = None,
    ) -> None:
        self.path, self.variable, self.name = str(absolute(path)), variable, f"{path}:{variable}"
        self.shape, self.dtype = shape, dtype
        self.grain = tuple(chunks) if isinstance(chunks, (list, tuple)) else contiguous_grain(shape)
        self._chunk_bytes = math.prod(self.grain) * dtype.itemsize
        self._dataset: Any = None
        if inspection:
            self._sources, self.locations, self._inspected = inspection
            self.is_inspected = True
        else:
            self._sources = () if unchanging else hdf5_sources.sources_of(self.path)
            self.locations = tuple(map(location_of_file, (path, *self._sources)))
        self.paths = self.path, *self._sources
        self.is_relative = unchanging or bool(self._sources)
        self.has_index = isinstance(chunks, (list, tuple))
        self._number: int | None = None  # of its handle in the sandbox
        self._stored_dtype, self._asked = dtype.newbyteorder("="), 0  # bytes of chunks, so far

    def clone(self, path: str, version: int, location: str) -> "NetcdfFile":
        """The same variable, stored alike in a file that has been inspected and has no sources."""
        clone = copy.copy(self)
        clone.path, clone.paths, clone.name = path, (path,), f"{path}:{self.variable}"
        clone._sources, clone.locations, clone._inspected = (), (location,), version
        clone.is_inspected = True
        vars(clone).pop("_index", None)
        return clone

    def check(self) -> None:
        super().check()
        if not self.is_inspected:
            classic.check_length(self.path)

    def survey(self) -> np.ndarray:
        version = self._inspected if self.is_inspected else self.file_version(())
        return np.full((1,) * len(self.shape), version, np.uint32)

    def read(self, key: Key) -> np.ndarray:
        out = np.empty(tuple(map(_length, key)), self._stored_dtype)
        return out if self._by_index(key, out) else self._by_library(key)

    def read_into(self, key: Key, out: np.ndarray) -> bool:
        if out.dtype != self._stored_dtype:
            return False
        if not self._by_index(key, out):
            out[...] = self._by_library(key)
        return True

    def _by_index(self, key: Key, out: np.ndarray) -> bool:
        """Whether it could decode the chunks itself. They are listed once that has come to pay."""
        is_unsuited = self._chunk_bytes > _LARGEST_DECODED or any(side.step != 1 for side in key)
        if not out.size or (self.has_index and is_unsuited):
            return False
        self._asked += max(out.nbytes, self._chunk_bytes)
        count = math.prod(-(-size // side) for size, side in zip(self.shape, self.grain))
        has_paid = not self.has_index or count <= min(self._asked // _LISTING, _MOST_LISTED)
        with contextlib.suppress(ValueError):
            if has_paid and self._index:
                self._index.read_into(key, out)
                return True
        return False

    @functools.cached_property
    def _index(self) -> hdf5_chunks.Index | contiguous.Run | None:
        with contextlib.suppress(ValueError):
            if not self.has_index:
                return contiguous.run_of(self.path, self.variable, self.shape)
            return hdf5_chunks.Index(self.path, self.variable, self.shape, self.grain)
        return None

    def _by_library(self, key: Key) -> np.ndarray:
        with hdf5_sources.within_reach(self._sources):
            return self._elements(key)

    def _elements(self, key: Key) -> np.ndarray:
        """A damaged index of chunks can crash the library, so those are read in the sandbox."""
        nbytes = math.prod(map(_length, key)) * max(8, self.dtype.itemsize)
        if self.has_index and max(nbytes, self._chunk_bytes) <= _MOST_IN_SANDBOX:
            self._number = self._number or next(_numbers)
            where = self._number, self.paths, self.variable, self._chunk_bytes
            return np.require(reader_process.call(_read, *where, key), requirements="W")
        if self.has_index and nbytes:  # That is too much for it, so it only meets each chunk first.
            for point in itertools.product(*map(_one_in_each_chunk, key, self.grain)):
                reader_process.call(_rehearse, self.path, self.variable, self._chunk_bytes, point)
        # Every chunk is asked for once. But with no cache at all, the library does not notice that
        # its index gives a chunk the wrong size, and reads other bytes.
        self._dataset = _kept_open(self._dataset, self.paths, self._chunk_bytes)
        return elements(self._dataset[self.variable], key)

    def rehearse(self) -> None:
        """Raise if reading it could crash this process, by letting the sandbox go first."""
        if self.has_index and math.prod(self.shape) <= _MOST_REHEARSED:
            with opening(self.name):
                reader_process.call(_rehearse, self.path, self.variable, self._chunk_bytes)

    def read_ahead(self, key: Key) -> None:
        """Only the library knows where a chunk lies, so it helps only if all is wanted at once."""
        if extent(key) == self.shape:
            advise_reading(self.path)

    def file_version(self, part: tuple[int, ...]) -> int:
        return _version_of(self.path, self._sources)

    def check_is_current(self) -> None:
        if self.file_version(()) != self.noted:
            raise versions.Changed(versions.REPLACED.format(self.path))

    def close(self) -> None:
        if self._number:
            reader_process.tell(_close, self._number)
            self._number = None
        handles.close(self._dataset)


def _version_of(path: str, sources: tuple[str, ...]) -> int:
    own, others = versions.of_path(path), list(map(versions.of_path, sources))
    return versions.version_of(None, (own, others)) if own and others else own


def has_shrunk(before: tuple[int, ...], now: tuple[int, ...]) -> bool:
    return len(now) != len(before) or any(np.less(now, before))


def _positions(side: Any) -> Any:
    return range(side.start, side.stop, side.step or 1) if isinstance(side, slice) else side


def _length(side: Any) -> int:
    return len(_positions(side))


def _kept_open(dataset: Any, paths: tuple[str, ...], cache: int) -> Any:
    if handles.is_open(dataset):
        return dataset
    return handles.opened(paths, lambda: open_raw(paths[0], cache))


def _read(number: int, paths: tuple[str, ...], variable: str, cache: int, key: Key) -> np.ndarray:
    _handles[number] = _kept_open(_handles.get(number), paths, cache)
    return elements(_handles[number][variable], key)


def elements(stored: Any, key: tuple[Any, ...]) -> np.ndarray:
    """Each side of the key is a slice with both its ends, or an array of positions."""
    if (axis := _axis_to_cut(stored, key)) is None:
        return np.asarray(stored[key or ...])
    steps = (_step_of(key, axis, k) for k in range(_length(key[axis])))
    return np.concatenate([elements(stored, step) for step in steps], axis)


def _axis_to_cut(stored: Any, key: Key) -> int | None:
    """Along which a read must go step by step, for the library to get it right.

    A variable may end before an unlimited dimension does. If a read passes its end along any but
    the first, the library packs the rows together. If along two, it leaves some elements unset.
    """
    shape = list(map(_length, key))
    unlimited = [d for d, dimension in enumerate(stored.get_dims()) if dimension.isunlimited()]
    if not unlimited or 0 in shape:
        return None
    *others, d = unlimited
    if long := [k for k in others if shape[k] > 1]:
        return long[0]
    if 1 in (shape[d], rows := math.prod(shape[:d])):
        return None
    last = np.asarray(stored[_step_of(key, d, shape[d] - 1)])
    if last.tobytes() != last.flat[:1].tobytes() * last.size:  # so it is not all fill
        return None
    return d if shape[d] < rows else next(k for k, length in enumerate(shape) if length > 1)


def _step_of(key: Key, axis: int, number: int) -> Key:
    position = _positions(key[axis])[number]
    return (*key[:axis], slice(position, position + 1, 1), *key[axis + 1 :])


def _one_in_each_chunk(side: slice, length: int) -> range:
    if (side.step or 1) >= length:
        return range(side.start, side.stop, side.step or 1)
    return range(side.start - side.start % length, _positions(side)[-1] + 1, length)


def _rehearse(path: str, variable: str, cache: int, key: Any = ...) -> None:
    """Any error but a crash is left for its real reader to meet."""
    with contextlib.suppress(Exception), open_raw(path, cache) as dataset:
        dataset[variable][key]


def rehearse_coordinates(path: str) -> None:
    """Raise if reading the coordinates and dates, as xarray will, could crash this process."""
    if hdf5_sources.has_signature(path):
        with opening(path):
            reader_process.call(_read_coordinates, path)


def _read_coordinates(path: str) -> None:
    """Any error but a crash is left for xarray to meet. It reads only the ends of other dates."""
    with contextlib.suppress(Exception), open_raw(path) as dataset:
        for x in _variables_in(dataset):
            with contextlib.suppress(Exception):
                if x.dimensions[:1] == (x.name,):
                    x[...]
                elif "units" in x.ncattrs() and " since " in x.units:
                    x[(0,) * x.ndim], x[(-1,) * x.ndim]


def _variables_in(dataset: Any) -> list[Any]:
    groups = [dataset]
    for group in groups:
        groups.extend(group.groups.values())
    return [x for group in groups for x in group.variables.values()]


def _close(number: int) -> None:
    handles.close(_handles.pop(number, None))


def open_netcdf(
    path: str, variable: str | None, decode: bool, unchanging: bool = False
) -> File | dict[str, File]:
    def file_of(place: str, shape: Any, dtype: np.dtype, chunks: Any, attributes: Any) -> File:
        file = NetcdfFile(path, place, shape, dtype, chunks, unchanging)
        file.noted = noted
        if decode:
            file.dtype, file.decoders = unpacking(dtype, attributes)
        return file

    with opening(path := str(absolute(path))):
        if not unchanging and versions.is_among(path, versions.being_written()):
            raise StoreError(
                f"this script has {path} open for writing, so its latest values may not be on the "
                f"disk. Close it first, or sync it and pass unchanging=True"
            )
        noted = _version_of(path, () if unchanging else hdf5_sources.sources_of(path))
        described = reader_process.call(_describe, path, variable)
        if isinstance(described, dict):
            return {name: file_of(*fields) for name, fields in described.items()}
        return file_of(*described)


def describe(stored: Any) -> tuple[Any, ...]:
    place = f"{stored.group().path}/{stored.name}".lstrip("/")
    packing = {name: x for name, x in stored.__dict__.items() if name in ATTRIBUTES}
    return place, stored.shape, np.dtype(stored.dtype), stored.chunking(), packing


def _describe(path: str, variable: str | None) -> Any:
    """A variable's place, shape, dtype, chunks and packing, or a dict of those for a group."""
    import netCDF4

    with open_raw(path) as dataset:
        try:
            node = dataset if variable is None else dataset[variable]
        except (IndexError, KeyError):
            names = ", ".join([*dataset.variables, *dataset.groups])
            raise NoSuchVariable(f"{path} has no {variable!r}; it has {names}") from None
        if isinstance(node, netCDF4.Variable):
            return describe(node)
        plain = {n: v for n, v in node.variables.items() if isinstance(v.datatype, np.dtype)}
        return {name: describe(found) for name, found in plain.items()}


def open_raw(path: str, cache: int = sys.maxsize) -> Any:
    """`cache` is the most bytes of chunks to keep. It is set beforehand, as a variable whose own
    cache is resized is mistaken for any dimension of the same name."""
    import netCDF4

    usual = netCDF4.get_chunk_cache()[0]
    netCDF4.set_chunk_cache(min(usual, cache))
    try:
        dataset = netCDF4.Dataset(path)
    finally:
        netCDF4.set_chunk_cache(usual)
    dataset.set_auto_maskandscale(False)
    return dataset
