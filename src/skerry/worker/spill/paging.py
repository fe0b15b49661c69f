"""Keeping down how much of the spill files is in the worker's own memory."""

import contextlib
import mmap
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import TypeVar

from skerry.errors import StoreError
from skerry.system.linux import (
    map_singly,
    sleep_until_used,
)
from skerry.units import MiB
from skerry.worker.spill.extents import (
    FEW,
)
from skerry.worker.spill.files import (
    SpillFile,
    Void,
    spill_error,
)
from skerry.worker.spill.shields import RUN, SEARCHED

_LEAST_RESIDENT = 32 * MiB  # of spilled pages, which a worker may hold even at its limit
_MARGIN = 48 * MiB  # of the 64 by which a worker may pass its limit. The pager is late by the rest
_LOOK = 0.001  # seconds between the pager's looks
_Pages = TypeVar("_Pages", bound=mmap.mmap)


class Pager:
    def __init__(self) -> None:
        self.folder = ""
        self.room: Callable[[], int] = lambda: 0  # the memory that other arrays leave
        self.limit = self._at_start = 0  # on memory, and what the worker held before any work
        self.error: StoreError | None = None  # of the running instruction
        self.mapped: dict[int, weakref.ref[mmap.mmap]] = {}
        self._may_forget = self._is_strided = False
        self._wanted = threading.Event()
        self._status = -1  # the file that tells how much is resident
        self._others = 0  # how much of that is programs and libraries
        self._writer = 0  # the thread that is `shielding`, if one is
        self._shielded = weakref.WeakSet[SpillFile]()
        self._own = 0  # the worker's own bytes, when it last held nothing to write back
        self._dropping = threading.RLock()  # Dropping the pages of a shielded file would lose them.

    @contextlib.contextmanager
    def strided(self) -> Iterator[None]:
        """For work that may take a little from each of many rows, such as a time series from maps.

        A fault usually maps a whole run, so one pass over the rows would map all of the array. It
        would be dropped, and then mapped again by the next pass.
        """
        self._set_strided(True)
        try:
            yield
        finally:
            self._set_strided(False)

    def _set_strided(self, is_strided: bool) -> None:
        self._is_strided = is_strided
        for file in self._live(SpillFile):
            self._map_singly(file, is_strided)

    def _map_singly(self, file: SpillFile, singly: bool) -> None:
        if len(file) > FEW:
            map_singly(file.address, len(file), singly)

    def trim(self, is_running: bool = False) -> None:
        """Drop the spilled pages from this process if it holds too many. That loses nothing: the
        system keeps them, or writes them to the disk. It is called between tiles and rounds, and
        by another thread while a step `is_running`, and so is mapping more."""
        if not self.mapped:
            return
        if self.error and self._may_forget:
            self._drop_pages(Void)
        is_writer = (
            bool(self._shielded) and self._writer == threading.get_ident() and not is_running
        )
        written = self._written() if is_writer else 0
        if self._resident()[1] - self._others + written > (allowance := self._allowance(written)):
            self._drop_pages(SpillFile)
            if is_writer:
                if 8 * (self._resident()[1] - self._others + written) <= 7 * allowance:
                    return  # The pages that have just gone were far cheaper to lose.
                if not self._write_back(allowance // 4):
                    return
                self._own = self._resident()[0]
            if not is_running:
                self._others = self._resident()[1]

    def _write_back(self, kept: int) -> bool:
        """Free the pages of the shielded files, and say if that was all of them.

        Without a page table, finding what was written means reading the file. So each search goes
        on from where the last one stopped, and only until no more than `kept` bytes are held.
        """
        searched = []
        for file in list(self._shielded):
            if file.has_page_table or file.is_settled:
                self._note(file.write_back)
                file.madvise(mmap.MADV_DONTNEED)
            else:
                searched.append(file)
        for start in range(0, max(map(len, searched), default=0), SEARCHED * RUN):
            if self._resident()[1] - self._others + self._written() <= kept:
                return False
            for file in (x for x in searched if start < len(x)):
                self._note(file.write_back_next)
        return True

    def _written(self) -> int:
        """Whatever the worker's own memory has gained is taken to wait for `write_back`."""
        self._own = min(self._own, own := self._resident()[0])
        return own - self._own

    def _note(self, damaged_runs: Callable[[], list[int]]) -> None:
        try:
            for run in damaged_runs()[:1]:
                self.error = self.error or self.damaged(f"its block {run} fails its checksum")
        except OSError as error:
            self.error = self.error or self.damaged(f"the system says {error.strerror!r}")

    def damaged(self, sign: str) -> StoreError:
        return spill_error(
            f"an array that was spilled to {self.folder} is damaged: {sign}. Compute it again, and "
            f"have that disk checked"
        )

    def _allowance(self, written: int = 0) -> int:
        """The spilled bytes that may be resident. Other libraries' code and buffers take from the
        same margin over the limit. If they have taken it all, thrashing would not win it back."""
        usual = _LEAST_RESIDENT + self.room() // 2
        left = self.limit + _MARGIN - (self._resident()[0] + self._others - self._at_start)
        left += written  # which the worker's own bytes include
        return min(usual, max(FEW, left)) if left > -2 * FEW else usual

    def _resident(self) -> tuple[int, int]:
        """This process's bytes that are its own, and those that are pages of files."""
        total, of_files = map(int, os.pread(self._status, 256, 0).split()[1:3])
        return (total - of_files) * mmap.PAGESIZE, of_files * mmap.PAGESIZE

    def _page_out(self, clock: int) -> None:
        """A thread trims too, since one long call of NumPy's may go through a whole array."""
        while self._wanted.wait():
            self._wanted.clear()
            while self.mapped:
                used = time.clock_gettime(clock)
                time.sleep(_LOOK)
                self.trim(is_running=True)
                if time.clock_gettime(clock) == used:
                    # Looking on would use the processor, and make a stuck worker seem busy.
                    sleep_until_used(clock)

    def _drop_pages(self, kind: type[mmap.mmap]) -> None:
        with self._dropping:
            for pages in self._live(kind):
                if not (
                    isinstance(pages, SpillFile) and pages.is_shielded and not pages.is_settled
                ):
                    pages.madvise(mmap.MADV_DONTNEED)

    def _live(self, kind: type[_Pages]) -> list[_Pages]:
        return [x for reference in list(self.mapped.values()) if isinstance(x := reference(), kind)]
