"""The driver's copies of what `asarray` was given, from which an array can be made again.

They are kept in memory while the lineage has room, and after that in files with no name.
"""

import contextlib
import shutil
import tempfile
import weakref
from collections.abc import Callable
from functools import partial

import google_crc32c
import numpy as np

from skerry.driver.graph import Value
from skerry.driver.program import Program
from skerry.driver.recovery.lineage import Source
from skerry.errors import StoreError
from skerry.units import GiB, MiB
from skerry.worker.spill import default_folder

Put = Callable[[np.ndarray, Program], Value]

MOST_ON_DISK = 16 * GiB  # for all the meshes of one process
_SHARE = 0.5  # of the disk's free room, which others need too
_SMALLEST, _MOST_FILES = 4 * MiB, 128  # Each file takes a descriptor.
_BLOCK = 2**20  # elements that are written or checked at a time


def in_memory(data: np.ndarray, put: Put) -> Source:
    copy = data.copy()
    return Source(partial(put, copy), copy.nbytes, move_to_disk=partial(on_disk, copy, put))


def on_disk(data: np.ndarray, put: Put) -> Source | None:
    """None if there is no room for it."""
    used = [file.nbytes for file in _files]
    with contextlib.suppress(OSError):
        free = shutil.disk_usage(folder := default_folder()).free
        room = min(MOST_ON_DISK, _SHARE * (free + sum(used))) - sum(used)
        if _SMALLEST < data.nbytes <= room and len(used) < _MOST_FILES:
            return Source(partial(_File(data, folder).fetch, put))
    return None


class _File:
    """Its room is given back when nothing refers to it, or when the process ends in any way."""

    def __init__(self, data: np.ndarray, folder: str) -> None:
        self.nbytes, self._checksum = data.nbytes, 0
        with tempfile.TemporaryFile(dir=folder) as file:
            for block in np.nditer(
                data, ["external_loop", "buffered"], order="C", buffersize=_BLOCK
            ):
                file.write(piece := np.asarray(block).tobytes())
                self._checksum = google_crc32c.extend(self._checksum, piece)
            file.flush()
            self._data = np.asarray(np.memmap(file, data.dtype, "r", shape=data.shape))
        _files.add(self)

    def fetch(self, put: Put, program: Program) -> Value:
        flat, checksum = self._data.reshape(-1), 0
        for start in range(0, flat.size, _BLOCK):
            checksum = google_crc32c.extend(checksum, flat[start : start + _BLOCK].tobytes())
        if checksum != self._checksum:
            raise StoreError("the driver's copy of it has been damaged on disk")
        return put(self._data, program)


_files: weakref.WeakSet[_File] = weakref.WeakSet()
