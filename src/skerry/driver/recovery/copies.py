"""The driver's copies of arrays, from which they can be made again without a store.

What `asarray` was given is kept in memory while the lineage has room, and after that in files with
no name. So is an array that has been persisted from its files, or whose lineage has grown too long,
if no store will take it.
"""

import contextlib
import errno
import math
import mmap
import os
import shutil
import tempfile
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import IO

import google_crc32c
import numpy as np

from skerry.driver.data import transfers
from skerry.driver.display import progress
from skerry.driver.program.graph import Value
from skerry.driver.program.lineage import Source
from skerry.driver.program.program import Program
from skerry.errors import StoreError
from skerry.io.store.versions import Label
from skerry.system.linux import map_over
from skerry.units import GiB, MiB, format_bytes
from skerry.worker import stripes
from skerry.worker.spill import default_folder

Put = Callable[[np.ndarray, Program], Value]
_Checksums = dict[tuple[int, int], int]  # by the bounds of their bytes

# Of each kind, for all the meshes of one process. More would keep the driver busy for half an hour.
MOST_ON_DISK = 1024 * GiB
_MOST_WITH_NO_DISK = 1 * GiB  # The temporary folder is then in memory, as on many compute nodes.
# Of the disk's free room, which others need too. A persisted array may still have its files.
_SHARE, _SHARE_OF_PERSISTED = 0.5, 0.25
_SMALLEST, _MOST_FILES = 4 * MiB, 2**13  # Each file takes one of the process's mappings.
_SHORTEST_STRIPE, _MOST_STRIPES = 64 * MiB, 16  # So does each stripe.
_BLOCK = 2**20  # elements that are written at a time


def in_memory(data: np.ndarray, put: Put) -> Source:
    copy = data.copy()
    return Source(partial(put, copy), copy.nbytes, move_to_disk=partial(on_disk, copy, put))


def on_disk(data: np.ndarray, put: Put, poll: Callable[[], None] = lambda: None) -> Source | None:
    """None if there is no room for it. It may take minutes, so `poll` is called as it goes."""

    def pieces() -> Iterator[tuple[int, np.ndarray]]:
        start = 0
        for block in np.nditer(data, ["external_loop", "buffered"], order="C", buffersize=_BLOCK):
            poll()
            yield start, (piece := np.asarray(block))
            start += piece.size

    with contextlib.suppress(OSError):
        if _SMALLEST < data.nbytes <= _room(_given, _SHARE):
            _given.add(file := _File(data.shape, data.dtype, pieces()))
            return Source(partial(file.fetch, put), is_intact=file.is_intact)
    return None


def check_room(nbytes: int) -> None:
    """Raise `OSError` if `write_checkpoint` would have no room for so many bytes."""
    if nbytes > (room := _room(_persisted, _SHARE_OF_PERSISTED)):
        raise OSError(errno.ENOSPC, f"the driver's disk can spare only {format_bytes(room)}")


def write_checkpoint(program: Program, values: Mapping[Label, Value]) -> list[Source]:
    """Copy values of one dimension to the driver's disk. Raises `OSError` if there is no room."""
    sources = []
    for x in values.values():
        check_room(x.spec.nbytes)
        _persisted.add(file := _File(x.shape, x.dtype, transfers.pieces_of(x), x))
        fetch = partial(file.fetch, transfers.uploader(x.spec))
        sources.append(Source(fetch, is_intact=file.is_intact))
    return sources


def _room(files: Iterable["_File"], share: float) -> int:
    used = [file.nbytes for file in files]
    folder, most = _place()
    room = int(min(most, share * (shutil.disk_usage(folder).free + sum(used)))) - sum(used)
    return max(0, room) if len(used) < _MOST_FILES else 0


def _place() -> tuple[str, int]:
    """The folder for the files, and the most bytes that they may take there."""
    try:
        return default_folder(), MOST_ON_DISK
    except FileNotFoundError:
        return tempfile.gettempdir(), _MOST_WITH_NO_DISK


class _File:
    """Its room is given back when nothing refers to it, or when the process ends in any way."""

    def __init__(
        self,
        shape: tuple[int, ...],
        dtype: np.dtype,
        pieces: Iterable[tuple[int, np.ndarray]],
        value: Value | None = None,
    ) -> None:
        """Each piece comes with the position of its first element, in any order. None is asked for
        if the workers can write the `value` themselves."""
        self.nbytes = math.prod(shape) * dtype.itemsize
        # An ordinary mapping keeps a descriptor, and a job may persist thousands of arrays.
        self._pages = mmap.mmap(-1, self.nbytes, mmap.MAP_PRIVATE, mmap.PROT_READ)
        self._data = np.frombuffer(self._pages, dtype).reshape(shape)
        self._checksums = (value and self._by_workers(value)) or self._by_driver(pieces)

    def _by_driver(self, pieces: Iterable[tuple[int, np.ndarray]]) -> _Checksums:
        checksums = {}
        with tempfile.TemporaryFile(dir=_place()[0]) as file:
            for position, piece in pieces:
                file.seek(start := position * self._data.itemsize)
                file.write(content := piece.tobytes())
                checksums[start, start + len(content)] = google_crc32c.value(content)
            file.flush()
            map_over(self._data.ctypes.data, self.nbytes, file.fileno())
        return checksums

    def _by_workers(self, value: Value) -> _Checksums | None:
        """None if any of them is on another machine, or cannot write for some other reason."""
        dim, page = value.layout.dims[0], mmap.PAGESIZE
        count = max(1, min(dim.parts, _MOST_STRIPES, self.nbytes // _SHORTEST_STRIPE))
        cuts = [*(self.nbytes * k // count // page * page for k in range(count)), self.nbytes]
        sizes, checksums = np.diff(dim.cuts) * value.dtype.itemsize, _Checksums()
        with contextlib.ExitStack() as stack, progress.job("keeping a copy", self.nbytes) as job:
            files = [stack.enter_context(tempfile.TemporaryFile(dir=_place()[0])) for _ in cuts[1:]]
            own = list(map(_stripe, files, cuts, cuts[1:]))
            for turn, due in enumerate(range(0, sizes.max(), stripes.TURN)):
                replies = value.program.ask(stripes.WRITE, [value], (value.layout, own, turn))
                written = {bounds: x for reply in replies.values() for bounds, x in reply.items()}
                nbytes = sum(stop - start for start, stop in written)
                if nbytes != (sizes - due).clip(0, stripes.TURN).sum():
                    return None
                checksums |= written
                job.stage(nbytes)
            for file, start, stop in zip(files, cuts, cuts[1:]):
                map_over(self._data.ctypes.data + start, stop - start, file.fileno())
        return checksums

    def is_intact(self, program: Program) -> bool:
        content = self._data.reshape(-1).view(np.uint8)
        try:
            for (start, stop), checksum in self._checksums.items():
                program.poll()
                if google_crc32c.value(content[start:stop].tobytes()) != checksum:
                    return False
            return True
        finally:
            self._pages.madvise(mmap.MADV_DONTNEED)

    def fetch(self, put: Put, program: Program) -> Value:
        if not self.is_intact(program):
            raise StoreError("the driver's copy of it has been damaged on disk")
        try:
            return put(self._data, program)
        finally:
            self._pages.madvise(mmap.MADV_DONTNEED)


def _stripe(file: IO[bytes], start: int, stop: int) -> stripes.Stripe:
    os.pwrite(number := file.fileno(), token := os.urandom(16), stop - start)
    identity = (status := os.fstat(number)).st_dev, status.st_ino
    return stripes.Stripe(f"/proc/{os.getpid()}/fd/{number}", identity, token, start, stop)


_given: weakref.WeakSet[_File] = weakref.WeakSet()
_persisted: weakref.WeakSet[_File] = weakref.WeakSet()
