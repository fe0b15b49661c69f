"""A file with no name that is only added to, and that its writer hardly ever waits for."""

import contextlib
import errno
import mmap
import os
import queue
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterator

from skerry.system.threads import in_background
from skerry.system.watchdog import TICK
from skerry.units import GiB, MiB, format_bytes

LARGEST = 8 * GiB
_SHARE = 4  # A machine's logs together take one part in so many of their disk's free room.
_BLOCK, _BLOCKS = MiB, 8  # so much may be on its way to the disk
# It begins with two, and may take another for each so many that it has filled. So a move of a small
# array takes hardly more memory than it would without a log.
_FIRST_BLOCKS, _EARNS_A_BLOCK = 2, 16
_CACHED = 128 * MiB  # What follows passes the page cache by, whose first touch costs the most.
_STALL, _STALL_SHARE = 2.0, 0.02  # seconds of waiting for the disk, and a share of the log's age
_LONG_STALL = 10.0  # seconds, for a writer that can show meanwhile that it is alive
_MORE_ROOM = "Free some room there, or name a larger folder with spill="
_newest: list[weakref.ref["LogFile"]] = []  # that has reached the disk. A worker has one at a time.


def give_way(spilled: int) -> None:
    """This process is about to have so many bytes on the disk, which the job cannot do without."""
    if log := _newest and _newest[0]():
        log._room = min(log._room, log._share - spilled)
        if log.size > log._room:
            log.error = OSError(f"its room was needed for spilling. {_MORE_ROOM}")
            log.is_readable = False
            os.ftruncate(log._fd, 0)


class LogFile:
    """One thread at a time may append, while any number read what has been appended.

    `on_wait` is called once a tick while an append waits for the disk.
    """

    def __init__(
        self, folder: str, sharers: int = 1, on_wait: Callable[[], None] | None = None
    ) -> None:
        self.folder, self._sharers, self._on_wait, self.size = folder, sharers, on_wait, 0
        self._lock = threading.Lock()
        self._unwritten: dict[int, memoryview] = {}  # blocks, by number
        self._full, self._empty = queue.SimpleQueue[int | None](), queue.SimpleQueue[memoryview]()
        self._began, self._stalled = time.monotonic(), 0.0
        self.error: OSError | None = None
        self.is_readable = True
        self._share = self._room = 0  # bytes of the disk: its process's, and of those its own
        for _ in range(_FIRST_BLOCKS):
            self._empty.put(_new_block())

    def append(self, data: bytes | bytearray | memoryview) -> None:
        """Raises `OSError` if the log is too long, or its disk is failing or slow."""
        if self.error:
            raise self.error
        rest = memoryview(data)
        while rest:
            number, start = divmod(self.size, _BLOCK)
            if not start:
                self._unwritten[number] = self._next_block(number)
            count = min(len(rest), _BLOCK - start)
            self._unwritten[number][start : start + count] = rest[:count]
            self.size, rest = self.size + count, rest[count:]

    def read(self, offset: int, size: int) -> bytes:
        try:
            return b"".join(self._pieces(offset, offset + size))
        except OSError as error:
            self.is_readable, self.error = False, OSError(*error.args)
            raise

    def close(self) -> None:
        """The disk is freed once the last reader has let go."""
        self._full.put(None)

    def _pieces(self, offset: int, end: int) -> Iterator[bytes]:
        while offset < end:
            number, start = divmod(offset, _BLOCK)
            count = min(end - offset, _BLOCK - start)
            with self._lock:
                block = self._unwritten.get(number)
                piece = bytes(block[start : start + count]) if block else None
            if len(piece := piece or os.pread(self._fd, count, offset)) < count:
                raise OSError(errno.EIO, "a log has been cut short")
            yield piece
            offset += count

    def _next_block(self, number: int) -> memoryview:
        if self.error:
            raise self.error
        if number == 1:
            try:
                in_background(self._write_behind)
            except RuntimeError as error:  # The user may have no more threads.
                raise OSError(str(error)) from None
        if number:
            self._full.put(number - 1)
        allowed = min(_BLOCKS, _FIRST_BLOCKS + number // _EARNS_A_BLOCK)
        if self._empty.empty() and len(self._unwritten) < allowed:
            return _new_block()
        began = time.monotonic()
        patience = (_LONG_STALL if self._on_wait else _STALL) + _STALL_SHARE * (began - self._began)
        while True:
            try:
                return self._empty.get(timeout=min(TICK, max(0.0, patience - self._stalled)))
            except queue.Empty:
                if self._stalled >= patience:
                    raise TimeoutError(
                        f"its disk has held the job up for {self._stalled:.0f} s. See what else "
                        f"uses that disk, or name a folder on a quicker one with spill="
                    ) from None
            finally:
                now = time.monotonic()
                self._stalled, began = self._stalled + now - began, now
            if self._on_wait:
                self._on_wait()

    def _write_behind(self) -> None:
        try:
            self._share = shutil.disk_usage(self.folder).free // self._sharers
            self._room = min(LARGEST, self._share // _SHARE)
            with tempfile.TemporaryFile(dir=self.folder) as file:
                self._fd = direct = os.dup(file.fileno())
            weakref.finalize(self, os.close, self._fd)
            _newest[:] = [weakref.ref(self)]
            with contextlib.suppress(OSError):  # The file system may have no such thing.
                direct = os.open(f"/proc/self/fd/{self._fd}", os.O_WRONLY | os.O_DIRECT)
                weakref.finalize(self, os.close, direct)
            while (number := self._full.get()) is not None:
                fd = direct if (offset := number * _BLOCK) >= _CACHED else self._fd
                if offset >= self._room or os.pwrite(fd, self._unwritten[number], offset) < _BLOCK:
                    room = format_bytes(max(0, min(offset, self._room)))
                    advice = _MORE_ROOM if offset < LARGEST else "A checkpoint empties it"
                    raise OSError(f"it has filled its share of the disk, {room}. {advice}")
                with self._lock:
                    self._empty.put(self._unwritten.pop(number))
        except OSError as error:
            self.error = self.error or error.with_traceback(None)
            self._empty.put(memoryview(bytearray(_BLOCK)))  # for an append that is waiting


def _new_block() -> memoryview:
    return memoryview(mmap.mmap(-1, _BLOCK, mmap.MAP_PRIVATE | mmap.MAP_POPULATE))
