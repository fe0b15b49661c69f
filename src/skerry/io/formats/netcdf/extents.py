"""Where the bytes of a NetCDF variable with no chunks lie, for the workers to write them."""

import io
import math
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats.netcdf import classic, contents
from skerry.io.formats.netcdf.hdf5_chunks import stored_as
from skerry.io.formats.netcdf.reader import open_raw


class Extent(NamedTuple):
    """Where the bytes of a variable without chunks are. `stride` is along its first dimension."""

    start: int
    stride: int
    dtype: np.dtype

    def is_one_run(self, shape: tuple[int, ...]) -> bool:
        return self.stride == math.prod(shape[1:]) * self.dtype.itemsize


def allocated(path: str, variable: str, shape: tuple[int, ...]) -> Extent | None:
    """Of a variable in a staged write, or None if that cannot be told. All of it must then be
    written, as any room that is made for it is not filled."""
    if contents.is_classic(path):
        with open_raw(path) as dataset:
            dtype = dataset[variable.lstrip("/")].dtype.newbyteorder(">")
        start, stride = classic.place_of(path, variable.lstrip("/"))
        return Extent(start, stride or math.prod(shape[1:]) * dtype.itemsize, dtype)
    import h5py

    with _Unfilled(path, "r+") as raw, h5py.File(raw, "r+") as file:
        stored = stored_as(file, variable)
        if stored is None or stored.shape != shape:
            return None
        if stored.id.get_offset() is None:
            raw.spare_from = raw.seek(0, io.SEEK_END)
            stored[(0,) * len(shape)] = stored.fillvalue
            raw.spare_from = math.inf
        start, size, dtype = stored.id.get_offset(), stored.nbytes, stored.dtype
    if not all(start and start <= a and b <= start + size for a, b in raw.spared):
        raise StoreError(f"HDF5 wrote beyond {variable}, which is a bug in Skerry")
    return start and Extent(start, size // shape[0], dtype)


class _Unfilled(io.FileIO):
    """HDF5 writes the fill value all over a variable as it makes room, and cannot be told not to
    once the variable exists. So it is given a file that ignores those writes."""

    def __init__(self, path: str, mode: str) -> None:
        super().__init__(path, mode)
        self.spare_from, self.spared = math.inf, list[tuple[int, int]]()

    def write(self, data: Any) -> int:
        start, rest = self.tell(), memoryview(data).cast("B")
        if start >= self.spare_from:
            self.spared.append((start, self.seek(len(rest), io.SEEK_CUR)))
        else:
            while rest:
                rest = rest[super().write(rest) :]
        return self.tell() - start
