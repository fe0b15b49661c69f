"""The moment at which a function is applied, by the clocks that files get their times from."""

import contextlib
import functools
import itertools
import os
import tempfile
import time
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from skerry.shipping.checks.files.log import checksum_of, version_of_names
from skerry.system import syscalls
from skerry.system.linux import flush_shared_maps, is_local

SECOND = 10**9
_LONGEST_TICK = 0.05  # seconds, of a clock that counts fractions of them
_MOST_ENTRIES, _MOST_SENT, _MOST_FOLDERS = 10**5, 500, 64


class Listing(NamedTuple):
    """A folder's entries, in little memory."""

    version: int
    names: np.ndarray  # the checksum of each
    inodes: np.ndarray

    def inode_of(self, name: str) -> int:
        """0 if it has no such entry."""
        return int(self.inodes[self.names == checksum_of(name)].max(initial=0))


_latest: dict[str, tuple[tuple[int, int], Listing]] = {}


def listing_of(folder: str, mark: int = 0) -> Listing | None:
    """It is kept for later calls if the folder has not changed since `mark`."""
    with contextlib.suppress(OSError):
        file_version = (status := os.stat(folder)).st_ino, status.st_ctime_ns
        if folder in _latest and _latest[folder][0] == file_version:
            return _latest[folder][1]
        with os.scandir(folder) as entries:
            found = {x.name: x.inode() or 1 for x in itertools.islice(entries, _MOST_ENTRIES)}
        if len(found) < _MOST_ENTRIES:
            names = np.fromiter(map(checksum_of, found), np.uint32)
            listing = Listing(
                version_of_names(found), names, np.fromiter(found.values(), np.uint64)
            )
            if latest_meant_by(status.st_ctime_ns) < mark:
                if len(_latest) >= _MOST_FOLDERS:
                    _latest.clear()
                _latest[folder] = file_version, listing
            return listing
    return None


def latest_meant_by(ctime: int) -> int:
    """Some file systems, such as Lustre, count in whole seconds."""
    return ctime + (SECOND - 1 if ctime and not ctime % SECOND else 0)


class Moment:
    """Whatever changed before it has an earlier ctime than its mark, and nothing else has.

    A folder's ctime does not tell which of its entries has come or gone. So the current and the
    home folder are listed now, in which libraries look for settings, and so are any `others`.
    """

    def __init__(self, others: Iterable[str]) -> None:
        flush_shared_maps()
        self.mark = mark_now()
        self._marks: dict[int, int] = {}  # by device, of those that may have clocks of their own
        folders = list(others)
        with contextlib.suppress(OSError):  # It may have been deleted.
            folders.append(os.getcwd())
        for folder in folders:
            self._read_clock_of(folder)
        folders.append(os.path.realpath(os.path.expanduser("~")))
        self.listings = {x: listing_of(x, self.mark_of(x)) for x in folders}

    def __getstate__(self) -> dict[str, Any]:
        """Another process has other numbers for devices, and is sent only the short listings."""
        short = {k: x for k, x in self.listings.items() if x and x.names.size <= _MOST_SENT}
        return {"mark": self.mark, "_marks": {}, "listings": short}

    def mark_of(self, path: str, skew: int = 0) -> int:
        """`skew` is how far the clock of the machine that has the path is ahead of ours."""
        for place in (path, os.path.dirname(path)) if self._marks else ():
            with contextlib.suppress(OSError):
                return self._marks.get(os.lstat(place).st_dev) or self.mark + skew
        return self.mark + skew

    def _read_clock_of(self, folder: str) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, opened := os.open(folder, os.O_PATH))
            status = os.fstat(opened)
            if status.st_ctime_ns % SECOND and not (
                is_local(opened) or status.st_dev in self._marks
            ):
                file = stack.enter_context(tempfile.TemporaryFile(prefix=".skerry-", dir=folder))
                self._marks[status.st_dev] = _next_time(file.fileno())


def mark_now() -> int:
    """Return a time that separates the ctimes of earlier changes from those of later ones."""
    return _next_time(_file_in_memory(os.getpid())) or time.time_ns()


@functools.cache
def _file_in_memory(process: int) -> int:
    return syscalls.memfd_create("clock")


def _next_time(file: int) -> int:
    """Touch a file until its ctime moves on, and return that, or 0 if it does not.

    From Linux 6.13 it does so at once. Before, that takes a tick of up to 10 ms.
    """
    first, end = 0, time.monotonic() + _LONGEST_TICK
    for turn in itertools.count():
        is_last = turn > 1 and time.monotonic() > end
        os.utime(file)
        now = os.fstat(file).st_ctime_ns
        if now > (first := first or now):
            return now
        if is_last:
            break
        if turn:
            time.sleep(0.0005)
    return 0
