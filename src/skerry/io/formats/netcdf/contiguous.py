"""Reading a NetCDF variable that has no chunks, straight from where it lies in its file.

The library describes every variable each time that it opens a file. To read each of hundreds by
a handle of its own would take a time that grows with the square of their number.
"""

import math
import os
from typing import NamedTuple

import numpy as np

from skerry.io.formats.base import Key, Part
from skerry.io.formats.netcdf import hdf5_chunks, hdf5_sources
from skerry.io.formats.reading import reader_process
from skerry.units import KiB

_SPAN = 64 * KiB  # It is quicker to read so much than to step over parts of it.


class Run(NamedTuple):
    """Elements in C order, from a position in a file."""

    path: str
    start: int
    shape: Part
    dtype: np.dtype

    def read_into(self, key: Key, out: np.ndarray) -> None:
        """Raises `ValueError` if the file is cut short."""
        with open(self.path, "rb", buffering=0) as file:
            self._read(file.fileno(), self.start, self.shape, key, out)

    def _read(self, file: int, start: int, shape: Part, key: Key, out: np.ndarray) -> None:
        rows, row = range(shape[0])[key[0]], math.prod(shape[1:]) * self.dtype.itemsize
        is_whole = rows.step == 1 and out.shape[1:] == shape[1:]
        if is_whole and out.flags.c_contiguous and out.dtype == self.dtype:
            _fill(file, start + rows.start * row, out)
        elif row > _SPAN:
            for k, into in zip(rows, out, strict=True):
                self._read(file, start + k * row, shape[1:], key[1:], into)
        else:
            count = max(1, _SPAN // (row * rows.step))
            for done in range(0, len(rows), count):
                some = rows[done : done + count]
                span = np.empty((some[-1] + 1 - some[0], *shape[1:]), self.dtype)
                _fill(file, start + some[0] * row, span)
                out[done : done + count] = span[:: rows.step, *key[1:]]


def _fill(file: int, start: int, out: np.ndarray) -> None:
    rest = out.reshape(-1).view(np.uint8).data
    while rest:
        if not (count := os.preadv(file, [rest], start)):
            raise ValueError("the file is cut short")
        rest, start = rest[count:], start + count


def run_of(path: str, variable: str, shape: Part) -> Run:
    """Return where a variable of NetCDF 4 lies. Raises `ValueError` if only the library knows."""
    try:
        if shape and hdf5_sources.has_signature(path):
            start, dtype = reader_process.call(_place_of, path, variable, shape)
            return Run(path, start, shape, dtype)
    except Exception as error:  # The library will meet it too, if it matters.
        raise ValueError(error) from None
    raise ValueError("it is a scalar, or is not in an HDF5 file")


def _place_of(path: str, variable: str, shape: Part) -> tuple[int, np.dtype]:
    import h5py

    with h5py.File(path) as file:
        stored = hdf5_chunks.stored_as(file, variable)
        if stored is None or stored.shape != shape or stored.dtype.kind not in "iuf":
            raise ValueError("it is not simply a dataset of numbers in this file")
        is_plain = stored.id.get_type() == h5py.h5t.py_create(stored.dtype)
        is_whole = stored.id.get_storage_size() == stored.nbytes
        if not (is_plain and is_whole) or (start := stored.id.get_offset()) is None:
            raise ValueError("its type is unusual, or it was never written")
        return start, stored.dtype
