"""A chunk's bytes, as the Zarr metadata names them: little-endian in C order, then a CRC-32C.

Workers need nothing else of Zarr, so they are spared the time and memory of importing it.
"""

import google_crc32c
import numpy as np

from skerry.io.store.disks.volume import Bytes
from skerry.io.store.format.manifest import CHECKSUM, Saved


class Codec:
    def __init__(self, saved: Saved) -> None:
        self._shape, self._size = saved.chunk, saved.file_size
        self._dtype = np.dtype(saved.dtype).newbyteorder("<")

    def encode(self, chunk: np.ndarray) -> memoryview:
        """A chunk at the array's edge may be short, and is padded with zeros."""
        encoded = (np.empty if chunk.shape == self._shape else np.zeros)(self._size, np.uint8)
        data = encoded[:-CHECKSUM]
        data.view(self._dtype).reshape(self._shape)[tuple(map(slice, chunk.shape))] = chunk
        encoded.data[-CHECKSUM:] = _checksum(data)
        return encoded.data

    def decode(self, encoded: Bytes) -> np.ndarray:
        """Raises `ValueError` for a damaged chunk."""
        if len(encoded) != self._size:
            raise ValueError(f"it has {len(encoded)} bytes instead of {self._size}")
        data = np.frombuffer(encoded, np.uint8)[:-CHECKSUM]
        if _checksum(data) != bytes(encoded[-CHECKSUM:]):
            raise ValueError("it fails its checksum")
        return data.view(self._dtype).reshape(self._shape)


def _checksum(data: np.ndarray) -> bytes:
    checksum: int = google_crc32c.value(data)
    return checksum.to_bytes(CHECKSUM, "little")
