"""The chunks of a NetCDF 4 variable as HDF5 stores them, for workers to encode and decode.

Only one process may add to an HDF5 file. So each worker leaves its encoded chunks in a *spool*,
a file of its own beside the staged write, and the driver moves them into the staged write as they
are.
"""

import array
import ctypes
import functools
import math
import os
import struct
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import codecs
from skerry.io.formats.base import Key, Part, chunks_in
from skerry.io.formats.codecs import Codec
from skerry.io.formats.publishing import publish_steps
from skerry.io.formats.reading import reader_process
from skerry.io.store.format.shards import Bytes, crc
from skerry.layout.tiles import relative
from skerry.system import nfs
from skerry.units import KiB

_FILTERS = {1: "zlib", 2: "shuffle", 3: "fletcher32", 32015: "zstd"}
_OLD_TREE, _SINGLE_CHUNK, _FIXED_ARRAY, _GROWING_ARRAY, _NEW_TREE = 0, 1, 3, 4, 5  # kinds of index


class Encoding(NamedTuple):
    grain: tuple[int, ...]
    dtype: np.dtype
    fill: Any  # for the part of a chunk that lies beyond the variable's end
    pipeline: tuple[Codec, ...]


def stored_as(file: Any, variable: str) -> Any:
    """The dataset that holds a variable in one of h5py's files. None unless its bytes are in that
    very file, at the addresses that HDF5 gives, which a user block would upset."""
    import h5py

    def member(group: Any, name: str) -> Any:
        link = group.get(name, getlink=True) if isinstance(group, h5py.Group) else None
        return group[name] if isinstance(link, h5py.HardLink) else None

    *groups, name = filter(None, variable.split("/"))
    group = functools.reduce(member, groups, file)
    # It is kept apart if a dimension that it does not label has its name.
    stored = member(group, f"_nc4_non_coord_{name}") or member(group, name)
    if file.userblock_size or not isinstance(stored, h5py.Dataset):
        return None
    return None if stored.external or stored.is_virtual else stored


def _asked(function: str, about: Any) -> int | None:
    """The answer of a function of HDF5's that h5py does not wrap, or None if it fails."""
    from h5py import h5p

    ask, answer = ctypes.PyDLL(h5p.__file__)[function], ctypes.c_int()
    with h5p.phil:  # h5py's own lock
        return None if ask(ctypes.c_int64(about.id), ctypes.byref(answer)) else answer.value


def _has_a_known_index(dataset: Any) -> bool:
    """If an array grows along a later dimension, HDF5 lists its chunks in the wrong places."""
    kind = _asked("H5Dget_chunk_index_type", dataset.id)
    if kind == _GROWING_ARRAY:
        return dataset.maxshape == (None, *dataset.shape[1:])
    if kind == _FIXED_ARRAY:
        return dataset.maxshape == dataset.shape
    return kind in (_OLD_TREE, _SINGLE_CHUNK, _NEW_TREE)


def pipeline_of(dataset: Any) -> tuple[Codec, ...] | None:
    """None unless its chunks are ordinary numbers, encoded in a usual way."""
    from h5py import h5t

    how, pipeline = dataset.id.get_create_plist(), []
    for number, _, settings, _ in map(how.get_filter, range(how.get_nfilters())):
        name, setting = _FILTERS.get(number, ""), int(np.uint32([*settings, 0][0]).view(np.int32))
        if name == "shuffle" and setting != dataset.dtype.itemsize:
            return None
        pipeline.append(Codec(name, {"level": setting} if name == "zstd" else setting))
    is_plain = dataset.chunks and dataset.dtype.kind in "iuf" and codecs.is_usual(pipeline)
    is_plain = is_plain and dataset.id.get_type() == h5t.py_create(dataset.dtype)
    is_plain = is_plain and _asked("H5Pget_chunk_opts", how) == 0  # such as unfiltered edges
    return tuple(pipeline) if is_plain else None


class Index:
    """Where a variable's chunks are. A damaged file could crash HDF5, so the sandbox finds that."""

    def __init__(self, path: str, variable: str, shape: Part, grain: Part) -> None:
        """Raises `ValueError` if only the library can read the variable."""
        try:
            found = reader_process.call(_index_of, path, variable, shape, grain)
        except Exception as error:  # The library will meet it too, if it matters.
            raise ValueError(error) from None
        pipeline, self._dtype, self._spans = found
        self._path, self._grain, self._pipeline = path, grain, [Codec(*x) for x in pipeline]

    def read_into(self, key: Key, out: np.ndarray) -> None:
        """Raises `ValueError` if a chunk is damaged, or was never written."""
        with open(self._path, "rb", buffering=0) as file:
            for part, box, common in chunks_in(key, self._grain):
                start, length = self._spans[part].tolist()
                if not length:
                    raise ValueError("the chunk is absent")
                stored, into = os.pread(file.fileno(), length, start), out[relative(common, key)]
                codecs.decode_part(self._pipeline, stored, self._dtype, box, common, into)


def _index_of(path: str, variable: str, shape: Part, grain: Part) -> tuple[Any, ...]:
    import h5py

    def note(chunk: Any) -> None:
        found.extend((*chunk.chunk_offset, chunk.filter_mask, chunk.byte_offset, chunk.size))

    with h5py.File(path) as file:
        stored, found = stored_as(file, variable), array.array("Q")
        if stored is None or (stored.shape, stored.chunks) != (shape, grain):
            raise ValueError("it is not simply a dataset of this file")
        if (pipeline := pipeline_of(stored)) is None or not _has_a_known_index(stored):
            raise ValueError("its filters or its index are unusual")
        stored.id.chunk_iter(note)
        dtype, table = stored.dtype, np.frombuffer(found, np.int64).reshape(-1, len(shape) + 3)
    corners, (starts, lengths) = table[:, :-3], table[:, -2:].T
    most = min(2 * math.prod(grain) * dtype.itemsize + KiB, size := os.path.getsize(path))
    is_odd = (table < 0).any() or (corners % grain).any() or (corners >= shape).any()
    if is_odd or (lengths > most).any() or (starts > size - lengths).any():
        raise ValueError("its index makes no sense")
    spans = np.zeros((*-(-np.array(shape) // grain), 2), np.int64)
    spans[tuple((corners // grain).T)] = table[:, -2:]
    if np.count_nonzero(spans[..., 1]) < len(table) or table[:, -3].any():
        raise ValueError("its index has a chunk twice, or one that skips a filter")
    return list(map(tuple, pipeline)), dtype, spans


def encoding_to_fill(path: str, variable: str, shape: tuple[int, ...]) -> Encoding | None:
    """For an array that is to be all of a variable, in a staged write. None if it cannot be
    spooled."""
    import h5py

    with h5py.File(path) as file:
        stored = stored_as(file, variable)
        if stored is None or (pipeline := pipeline_of(stored)) is None:
            return None
        sides = zip(stored.shape, shape, stored.maxshape, strict=True)
        if not all(now <= size <= (most or size) for now, size, most in sides):
            return None
        return Encoding(stored.chunks, stored.dtype, stored.fillvalue, pipeline)


def _header(ndim: int) -> struct.Struct:
    """It comes before each chunk in a spool: its length, its checksum, and where it begins."""
    return struct.Struct(f"<QI{ndim}Q")


def _checksum(corner: Sequence[int], chunk: Bytes) -> int:
    return crc(np.array([*corner, crc(chunk)], "<u8"))


class Spool:
    def __init__(self, path: str) -> None:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600))
        self.path, self._status, self._size = path, os.lstat(path), 0

    def add(self, corner: Sequence[int], chunk: Bytes) -> None:
        header = _header(len(corner)).pack(len(chunk), _checksum(corner, chunk), *corner)
        with open(os.open(self.path, os.O_WRONLY | os.O_NOFOLLOW), "wb") as file:
            if not os.path.samestat(os.fstat(file.fileno()), self._status):
                raise StoreError(f"{self.path} was replaced by another program meanwhile")
            file.seek(self._size)
            file.writelines([header, chunk])
        self._size += len(header) + len(chunk)


def unspool(path: str, variable: str, shape: tuple[int, ...], spools: Sequence[str]) -> None:
    """Move every chunk of a variable from the spools beside a staged write into that."""
    import h5py

    nfs.revalidate(folder := os.path.dirname(path))
    with h5py.File(path, "r+") as file:
        (stored := stored_as(file, variable)).resize(shape)
        missing = np.prod(-(-np.array(shape) // stored.chunks))
        for spool in (os.path.join(folder, os.path.basename(name)) for name in spools):
            for corner, chunk in _sound_chunks(spool, len(shape)):
                publish_steps.check_is_wanted()
                stored.id.write_direct_chunk(corner, chunk)
                missing -= 1
            os.unlink(spool)
    if missing:
        raise StoreError(f"what a worker wrote for {variable} has been damaged; write it again")


def _sound_chunks(spool: str, ndim: int) -> Iterator[tuple[tuple[int, ...], bytes]]:
    form, size = _header(ndim), nfs.stat(spool).st_size
    with open(spool, "rb") as file:
        while len(header := file.read(form.size)) == form.size:
            length, checksum, *corner = form.unpack(header)
            if length > size or _checksum(corner, chunk := file.read(length)) != checksum:
                return
            yield tuple(corner), chunk
