"""Holding another engine of xarray's to the files that were there when it opened a dataset.

Such an engine may read more files than it was given, and only the kernel can tell which.
"""

import contextlib
import os
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import PurePath
from typing import NamedTuple, Self

from skerry import booting
from skerry.errors import StoreError
from skerry.shipping.checks.files import watcher
from skerry.system import syscalls
from skerry.system.linux import is_local

_SECOND = 10**9
_LONGEST_TICK = 0.05  # seconds, of a clock that counts fractions of them
_MOST_NAMES = 500  # of one folder
_MOST_KEPT = 1024  # openings. An engine may keep a file open from one read to the next.
_used: dict[int, set[str]] = {}  # by the marks of their openings, with the latest last
_lock = threading.Lock()


class Moment(NamedTuple):
    """When a dataset was opened."""

    mark: int  # Whatever changed before has an earlier ctime than this, and nothing else has.
    names: dict[str, frozenset[str]]  # in small folders, whose ctimes do not tell which has gone

    @classmethod
    def beside(cls, paths: Iterable[str]) -> Self:
        folders = list(dict.fromkeys(os.path.dirname(os.path.realpath(x)) for x in paths))
        names = dict[str, frozenset[str]]()
        for folder in folders:
            with contextlib.suppress(OSError), os.scandir(folder) as entries:
                found = frozenset(x.name for x, _ in zip(entries, range(_MOST_NAMES)))
                names |= {folder: found} if len(found) < _MOST_NAMES else {}
        return cls(_now_in(folders[0]), names)

    def has_changed(self, path: str) -> bool:
        real = os.path.realpath(path)
        links = [x for x in (path, *map(str, PurePath(path).parents)) if os.path.islink(x)]
        while not os.path.exists(real):
            real, name = os.path.split(real)
            if real in self.names:
                return name in self.names[real]
            links.append(real)
        if os.path.isdir(real) and real not in links:  # Other entries may come and go.
            return any(map(self._is_newer, links))
        return any(map(self._is_newer, filter(os.path.lexists, [real, *links])))

    def _is_newer(self, path: str) -> bool:
        """Some file systems, such as Lustre, count in whole seconds."""
        ctime = os.lstat(path).st_ctime_ns
        return ctime + (0 if ctime % _SECOND else _SECOND - 1) >= self.mark


@contextlib.contextmanager
def unchanged_since(opening: Moment | None, name: str) -> Iterator[None]:
    """For a worker's read through an engine. Raise if it uses a file that has changed."""
    with _lock if opening else contextlib.nullcontext():
        if not (opening and booting.is_worker and (own := watcher.current())):
            yield
            return
        used = _used[opening.mark] = _used.pop(opening.mark, set())
        if len(_used) > _MOST_KEPT:
            del _used[next(iter(_used))]
        own.begin(only_notes=True)
        try:
            yield
        finally:
            paths = {x for x in own.end() if x.startswith("/")}
            changed = min(filter(opening.has_changed, paths | used), default=None)
            used.update(filter(os.path.isfile, paths))
            if changed:
                raise StoreError(
                    f"{name} needs {changed}, which has changed since it was opened. Open it "
                    f"again, or pass unchanging=True if its values are steady"
                )


def _now_in(folder: str) -> int:
    """Return a time that separates the ctimes of a folder's earlier changes from its later ones."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback(os.close, opened := os.open(folder, os.O_PATH))
        if os.fstat(opened).st_ctime_ns % _SECOND and not is_local(opened):  # It has its own clock.
            file = stack.enter_context(tempfile.TemporaryFile(prefix=".skerry-", dir=folder))
            if mark := _next_time(file.fileno()):
                return mark
    with open(syscalls.memfd_create("clock"), "rb") as memory:
        return _next_time(memory.fileno()) or time.time_ns()


def _next_time(file: int) -> int:
    """Touch a file until its ctime moves on, and return that, or 0 if it does not.

    From Linux 6.13 it does so at once. Before, that takes a tick of up to 10 ms.
    """
    os.utime(file)
    first, end = os.fstat(file).st_ctime_ns, time.monotonic() + _LONGEST_TICK
    while True:
        is_last = time.monotonic() > end
        os.utime(file)
        if (now := os.fstat(file).st_ctime_ns) > first or is_last:
            return now if now > first else 0
        time.sleep(0.0005)
