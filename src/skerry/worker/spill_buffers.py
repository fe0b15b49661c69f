"""Parts of a spill file in the worker's own memory, moved by plain reads and writes.

A run is checked after it has been read, and its checksum is taken before it is written. So what is
computed on is what was checked, and no damage to the disk can fall between the two.
"""

import contextlib
import mmap
from collections.abc import Iterator, Sequence

import numpy as np

from skerry.errors import StoreError
from skerry.system.linux import MAP_NORESERVE
from skerry.worker.addresses import address
from skerry.worker.shields import RUN, File
from skerry.worker.spill import SHIELD_MARGIN, pages_of, runs_of, spill

_AT_ONCE = 4  # runs in one read, which are still in the cache when they are checked


class SpillBuffer:
    """Holds a few runs of one file at a time, as far apart as they are in the file.

    An array therefore keeps its strides, and code that was compiled for it in memory runs on it
    here. The first run that is held always goes to the same address, so that one batch after
    another uses the same pages. All else is addresses, which take no memory.
    """

    def __init__(self, nbytes: int) -> None:
        self._count = -(-nbytes // RUN)
        # A vector may be loaded from just outside an array, so there is a run to spare at each end.
        size = 2 * (self._count + 1) * RUN
        self._pages = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | MAP_NORESERVE)
        with contextlib.suppress(OSError):  # a kernel that has no huge pages
            self._pages.madvise(mmap.MADV_NOHUGEPAGE)
        self._everything = np.frombuffer(self._pages, np.uint8)
        self._resident = set[int]()  # runs, counted from the first that is held
        self._held, self._changed, self._first = set[int](), set[int](), 0
        self.bytes = self._everything[:0]  # the file, of which only the runs held mean anything
        self.error: StoreError | None = None  # the first damage, or the first write that failed

    def open(self, array: np.ndarray, is_new: bool = False) -> None:
        """Take the file of an array. One that `is_new` has nothing to read until it is written."""
        file = pages_of(array)
        assert isinstance(file, File)
        self._file, self._is_blank = file, bytearray([is_new]) * self._count

    def hold(self, runs: np.ndarray, changing: np.ndarray | None = None) -> None:
        """Hold these runs, given in order, in place of any others. A damaged one reads as zeros.
        The caller may write to those that are `changing`, which go to the disk as they leave."""
        wanted, old = set(numbers := runs.tolist()), self.bytes
        self._write(self._changed - wanted)
        first = numbers[0] if numbers else self._first
        self.bytes = self._everything[(self._count + 1 - first) * RUN :][: len(self._file)]
        places = {run - first for run in numbers}
        for run in sorted(self._held & wanted, reverse=first < self._first):
            if first != self._first:
                self.bytes[run * RUN : (run + 1) * RUN] = old[run * RUN : (run + 1) * RUN]
        # Batches differ a little, so some pages are kept for the next.
        if 2 * len(unused := self._resident - places) > len(places) + 32:
            for place in unused:
                self._pages.madvise(mmap.MADV_DONTNEED, (self._count + 1 + place) * RUN, RUN)
            self._resident = set()
        self._resident |= places
        self._read([run for run in numbers if not (run in self._held or self._is_blank[run])])
        self._held, self._first = wanted, first
        self._changed.update(() if changing is None else changing.tolist())

    def flush(self) -> None:
        self._write(set(self._changed))

    def _read(self, runs: list[int]) -> None:
        for stretch in _stretches(runs):
            into = self.bytes[stretch.start * RUN : stretch.stop * RUN]
            try:
                if not (damaged := self._file.read_runs(stretch.start, into)):
                    continue
                sign = f"its block {damaged[0]} fails its checksum"
            except OSError as cause:
                sign = f"the system says {cause.strerror!r}"
            into[:], self.error = 0, self.error or spill.damaged(sign)

    def _write(self, runs: set[int]) -> None:
        self._changed -= runs
        try:
            for run in sorted(runs):
                self._file.write_run(run, self.bytes[run * RUN : (run + 1) * RUN])
                self._is_blank[run] = False
        except OSError as cause:
            self.error = self.error or spill.refused(len(self._file), cause)

    def shown(self, view: np.ndarray) -> np.ndarray:
        """The elements that a view of the file has, in this buffer."""
        offset = address(view) - self._file.address
        return np.ndarray(view.shape, view.dtype, self.bytes, offset, view.strides)

    def ends(self, stretch: np.ndarray) -> tuple[int, int]:
        """The first run of a contiguous view of the file, and the one after its last."""
        start = address(stretch) - self._file.address
        return start // RUN, -(-(start + stretch.nbytes) // RUN)

    def runs_of(self, views: Sequence[np.ndarray]) -> np.ndarray:
        return runs_of(self._file, views)


def _stretches(runs: list[int]) -> Iterator[range]:
    """Runs that follow one another, a few at a time."""
    start = 0
    for k, run in enumerate(runs):
        if k + 1 == len(runs) or runs[k + 1] != run + 1 or k + 1 - start == _AT_ONCE:
            yield range(runs[start], run + 1)
            start = k + 1


def can_be_buffered(array: np.ndarray) -> bool:
    """Whether an array is all of a spill file that can be read by calls."""
    file = pages_of(array)
    if not isinstance(file, File) or file.descriptor < 0 or file.is_shielded:
        return False
    return array.nbytes == len(file) and array.flags.c_contiguous


def reserved(sizes: dict[int, int]) -> dict[int, SpillBuffer] | None:
    """A buffer for each of these sizes of file, unless a cap on memory leaves too few addresses."""
    if 4 * sum(sizes.values()) + spill.limit + SHIELD_MARGIN > spill.mappable():
        return None
    try:
        return {key: SpillBuffer(nbytes) for key, nbytes in sizes.items()}
    except OSError:
        return None
