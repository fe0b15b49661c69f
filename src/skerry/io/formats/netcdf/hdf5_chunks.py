"""The chunks of a NetCDF 4 variable as HDF5 stores them, for workers to encode and decode.

Only one process may add to an HDF5 file. So each worker leaves its encoded chunks in a *spool*,
a file of its own beside the draft, and the driver moves them into the draft as they are.
"""

import os
import struct
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import codecs
from skerry.io.formats.codecs import Codec
from skerry.io.formats.writing import publish_steps
from skerry.io.store.format.shards import Bytes, crc
from skerry.system import nfs

_FILTERS = {1: "zlib", 2: "shuffle", 3: "fletcher32", 32015: "zstd"}


class Encoding(NamedTuple):
    grain: tuple[int, ...]
    dtype: np.dtype
    fill: Any  # for the part of a chunk that lies beyond the variable's end
    pipeline: tuple[Codec, ...]


def stored_as(file: Any, variable: str) -> Any:
    """The dataset that holds a variable in one of h5py's files, or None."""
    group, _, name = variable.rpartition("/")
    apart = f"{group}/_nc4_non_coord_{name}"  # if a dimension that it does not label has its name
    return file.get(apart if apart in file else variable)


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
    return tuple(pipeline) if is_plain else None


def encoding_to_fill(path: str, variable: str, shape: tuple[int, ...]) -> Encoding | None:
    """For an array that is to be all of a variable, in a draft. None if it cannot be spooled."""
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
    """Move every chunk of a variable from the spools beside a draft into that."""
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
