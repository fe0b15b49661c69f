"""A spill file: making and mapping one, and finding the one that holds an array."""

import contextlib
import itertools
import math
import mmap
import os
import resource
import tempfile
from collections.abc import Callable

import numpy as np

from skerry.errors import StoreError
from skerry.system.linux import (
    MAP_NORESERVE,
    is_in_memory,
    map_over,
)
from skerry.worker.spill.extents import (
    runs_of,
)
from skerry.worker.spill.shields import RUN, File, checksums_of_zeros

_CACHED = 32  # a file this many times smaller than the free memory will stay in the cache


class SpillFile(File):
    faults = math.inf  # that had gone to the disk by the time that it was written
    is_borrowing = False  # its descriptor, which it may have only while it is shielded
    note: Callable[[Callable[[], list[int]]], None]  # which is told of damage, once it is shielded

    def expect_reading(self) -> None:
        self.madvise(mmap.MADV_NORMAL)  # or what has left the cache comes back page by page
        self.faults = major_faults()

    def end_writing(self, written: np.ndarray) -> np.ndarray:
        """Returns the runs of these elements that the running step has not given a checksum."""
        runs = runs_of(self, [written])
        if self.finished is not None:
            runs, self.finished = runs[self.finished[runs] != RUN], None
        self.expect_reading()
        return runs

    def return_descriptor(self) -> None:
        if self.is_borrowing:
            os.close(self.descriptor)
            self.descriptor, self.is_borrowing = -1, False

    def __del__(self) -> None:
        if self.is_shielded:  # It was a step's scratch, and some of it may have been read.
            self.note(self.damaged_runs)
        self.return_descriptor()


class Void(mmap.mmap):
    """Takes the place of a file that could not be made, and forgets what is written to it. The
    worker can then play its part in a collective, whose result carries the error."""

    error: StoreError


def pages_of(array: object) -> mmap.mmap | None:
    """The spill file that holds an array, if one does."""
    while (base := getattr(array, "base", None)) is not None:
        array = base
    return array if isinstance(array, (SpillFile, Void)) else None


def failure_of(array: object) -> StoreError | None:
    """Why an array that should be on disk is nowhere, if that is so."""
    return pages.error if isinstance(pages := pages_of(array), Void) else None


def prepare(descriptor: int, nbytes: int) -> None:
    """Writing the file in runs has the system cache it in runs, so that one fault maps a whole run.
    Zeros that would be pushed out to the disk before they were replaced would only waste time."""
    if _CACHED * nbytes < os.sysconf("SC_AVPHYS_PAGES") * mmap.PAGESIZE:
        zeros = bytes(RUN)
        for start in range(0, nbytes - RUN + 1, RUN):
            os.pwrite(descriptor, zeros, start)


def map_file(descriptor: int, nbytes: int) -> SpillFile:
    """Python keeps a descriptor for each mapping, under which the system's tools show the file.
    Once half of the descriptors are taken, the rest are left for sockets and the user's files."""
    keeps = descriptor < resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2
    flags = mmap.MAP_SHARED if keeps else mmap.MAP_PRIVATE | MAP_NORESERVE
    os.close(lowest_free := os.dup(descriptor))
    file = SpillFile(descriptor if keeps else -1, nbytes, flags=flags)
    file.address = np.frombuffer(file, np.uint8).ctypes.data
    file.checksums = checksums_of_zeros(nbytes)
    if keeps:
        file.descriptor = _twin(descriptor, lowest_free)
    else:
        map_over(file.address, nbytes, descriptor)
    use_small_pages(file)
    return file


def _twin(descriptor: int, likely: int) -> int:
    """The copy that Python has made of it. Another thread may have taken the `likely` number."""
    for other in itertools.chain([likely], range(resource.getrlimit(resource.RLIMIT_NOFILE)[0])):
        with contextlib.suppress(OSError):
            if other != descriptor and os.path.sameopenfile(descriptor, other):
                return other
    return -1


def use_small_pages(file: SpillFile) -> None:
    # Reading ahead would bring huge pages, of which a strided pass maps too many at once.
    file.madvise(mmap.MADV_RANDOM)
    # It is turned on again once the file is written, and one fault must still map only small pages.
    with contextlib.suppress(OSError):  # a kernel that has no huge pages
        file.madvise(mmap.MADV_NOHUGEPAGE)


def major_faults() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_majflt


def spill_error(message: str, kind: type[StoreError] = StoreError) -> StoreError:
    error = kind(message)
    error.is_of_spill = True
    return error


def default_folder() -> str:
    for folder in (tempfile.gettempdir(), "/var/tmp"):
        if not is_in_memory(folder):
            return folder
    raise FileNotFoundError
