"""Arrays that live on this machine's disk, as mapped files, so that every kernel works on them.

A spill file never has a name. Nobody else can open it, and the system removes it however the
worker ends. The worker's own memory holds only the pages that it has touched lately.
"""

import contextlib
import mmap
import os
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Collection, Iterator

import google_crc32c
import numpy as np
from numpy.lib.array_utils import byte_bounds

from skerry.errors import StoreError
from skerry.linux import is_in_memory, sleep_until_used
from skerry.units import KiB, MiB, format_bytes

_BLOCK = 2 * MiB  # each has a checksum
_LEAST_RESIDENT = 8 * MiB  # of spilled pages, which a worker may hold even at its limit
_LOOK = 0.001  # seconds between the pager's looks
_SLOW_CHECK, _TRUST = 0.05, 10  # a check that took longer holds for this many times as long
_RUN = 64 * KiB  # as much as the system maps at a fault in any case
_CACHED = 32  # a file this many times smaller than the free memory will stay in the cache
_MAP_NORESERVE = 0x4000


class _File(mmap.mmap):
    checksums: dict[int, int]  # by block
    trusted_until = 0.0


class _Void(mmap.mmap):
    """Takes the place of a file that could not be made, and forgets what is written to it. The
    worker can then play its part in a collective, whose result carries the error."""


class Spill:
    def __init__(self) -> None:
        self.folder = ""
        self.nbytes = 0  # written so far
        self.room: Callable[[], int] = lambda: 0  # the memory that other arrays leave
        self.error: StoreError | None = None  # of the running instruction
        self.mapped: dict[int, weakref.ref[mmap.mmap]] = {}
        self._sizes: Collection[int] = ()
        self._may_forget = False
        self._wanted = threading.Event()
        self._status = -1  # the file that tells how much is resident
        self._others = 0  # how much of that is programs and libraries

    def open(self, folder: str) -> int:
        """Choose the folder, and return the bytes that are free there."""
        try:
            self.folder = os.path.expanduser(folder) or default_folder()
            os.makedirs(self.folder, 0o700, exist_ok=True)
            return shutil.disk_usage(self.folder).free
        except OSError:
            return 0

    @contextlib.contextmanager
    def results_of(self, sizes: Collection[int], may_forget: bool) -> Iterator[None]:
        """Within it, arrays of these sizes are made on disk, as are any others nearly as large.

        If the disk is full, a step that `may_forget` can lose what it has written and still end.
        """
        self._sizes, self._may_forget = sizes, may_forget
        try:
            yield
        finally:
            if self.error:
                self._drop_pages(_Void)
            self._sizes, self.error = (), None

    def takes(self, nbytes: int) -> bool:
        sizes = self._sizes
        return bool(sizes and nbytes) and (nbytes in sizes or nbytes >= max(MiB, max(sizes) // 2))

    def allocate(self, nbytes: int) -> mmap.mmap:
        if self._status < 0:
            self._status = os.open("/proc/self/statm", os.O_RDONLY)
            self._others = self._resident()
            clock = time.pthread_getcpuclockid(threading.get_ident())
            threading.Thread(target=self._page_out, args=(clock,), daemon=True).start()
        pages: mmap.mmap
        try:
            with tempfile.TemporaryFile(dir=self.folder) as file:
                # Otherwise a full disk would be found by a write to memory, which is fatal.
                os.posix_fallocate(file.fileno(), 0, nbytes)
                _prepare(file.fileno(), nbytes)
                pages = _File(file.fileno(), nbytes)
            pages.checksums = {}
            # Reading ahead would bring huge pages, of which a strided pass maps too many at once.
            pages.madvise(mmap.MADV_RANDOM)
        except OSError as error:
            self.error = StoreError(
                f"{format_bytes(nbytes)} could not be spilled to {self.folder}: {error.strerror}. "
                f"Free some of that disk, or open the mesh with spill= on another"
            )
            pages = _Void(-1, nbytes, flags=mmap.MAP_PRIVATE | _MAP_NORESERVE)
        key, mapped = id(pages), self.mapped
        mapped[key] = weakref.ref(pages, lambda _: mapped.pop(key))
        self._wanted.set()
        return pages

    def seal(self, written: np.ndarray) -> None:
        """Take the checksums of the blocks that hold these elements, if they are on disk."""
        if isinstance(file := pages_of(written), _File):
            file.checksums.update(_checksums(file, written))
            file.trusted_until = 0
            file.madvise(mmap.MADV_NORMAL)

    def damage(self, array: np.ndarray) -> StoreError | None:
        """What is wrong with an array that is about to be read, if it is on disk."""
        file, start = pages_of(array), time.monotonic()
        if not isinstance(file, _File) or start < file.trusted_until:
            return None
        for block, found in _checksums(file, array):
            if found != file.checksums[block]:
                return StoreError(
                    f"an array that was spilled to {self.folder} is damaged: its block {block} "
                    f"fails its checksum. Compute it again, and have that disk checked"
                )
        # Many small reads of a large array must not each read all of it.
        if (took := time.monotonic() - start) > _SLOW_CHECK:
            file.trusted_until = start + _TRUST * took
        return None

    def trim(self) -> None:
        """Drop the spilled pages from this process if it holds too many. That loses nothing: the
        system keeps them, or writes them to the disk. It is called between tiles and rounds."""
        if not self.mapped:
            return
        if self.error and self._may_forget:
            self._drop_pages(_Void)
        if self._resident() - self._others > max(_LEAST_RESIDENT, self.room() // 2):
            self._drop_pages(_File)
            self._others = self._resident()

    def _resident(self) -> int:
        return int(os.pread(self._status, 256, 0).split()[2]) * mmap.PAGESIZE

    def _page_out(self, clock: int) -> None:
        """A thread trims too, since one long call of NumPy's may go through a whole array."""
        while self._wanted.wait():
            self._wanted.clear()
            while self.mapped:
                used = time.clock_gettime(clock)
                time.sleep(_LOOK)
                self.trim()
                if time.clock_gettime(clock) == used:
                    # Looking on would use the processor, and make a stuck worker seem busy.
                    sleep_until_used(clock)

    def _drop_pages(self, kind: type[mmap.mmap]) -> None:
        for reference in list(self.mapped.values()):
            if isinstance(pages := reference(), kind):
                pages.madvise(mmap.MADV_DONTNEED)


spill = Spill()


def pages_of(array: object) -> mmap.mmap | None:
    """The spill file that holds an array, if one does."""
    while isinstance(array, np.ndarray):
        array = array.base
    return array if isinstance(array, (_File, _Void)) else None


def _prepare(descriptor: int, nbytes: int) -> None:
    """Writing the file in runs has the system cache it in runs, so that one fault maps a whole run.
    Zeros that would be pushed out to the disk before they were replaced would only waste time."""
    if _CACHED * nbytes < os.sysconf("SC_AVPHYS_PAGES") * mmap.PAGESIZE:
        zeros = bytes(_RUN)
        for start in range(0, nbytes - _RUN + 1, _RUN):
            os.pwrite(descriptor, zeros, start)


def _checksums(file: _File, array: np.ndarray) -> Iterator[tuple[int, int]]:
    everything = np.frombuffer(file, np.uint8)
    start, stop = (end - everything.ctypes.data for end in byte_bounds(array))
    for block in range(start // _BLOCK, -(-stop // _BLOCK)):
        yield block, google_crc32c.value(everything[block * _BLOCK : (block + 1) * _BLOCK])
        file.madvise(mmap.MADV_DONTNEED, block * _BLOCK, _BLOCK)


def default_folder() -> str:
    for folder in (tempfile.gettempdir(), "/var/tmp"):
        if not is_in_memory(folder):
            return folder
    raise FileNotFoundError
