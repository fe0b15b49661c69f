"""A delayed write to NetCDF fills a private copy of its template, which then takes its place.

No library ever has the template itself open for writing. One that had would write its header again
as it closed, over whatever was in the file by then.
"""

import contextlib
import os
import posixpath
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats.netcdf import contents, openers, staged_writes

_pending: "weakref.WeakSet[PendingFill]" = weakref.WeakSet()


def opener_of(target: Any) -> openers.Opener | None:
    """What opens the file of one of xarray's targets, if that is a staged write."""
    manager = getattr(getattr(target, "datastore", None), "_manager", None)
    opener = getattr(manager, "_opener", None)
    return opener if isinstance(opener, openers.Opener) and opener.staged_write else None


def close_writers(path: str) -> None:
    """A delayed write of xarray's own keeps its template open, which would stop ours joining it."""
    _close_handles(path, [key for key in _handles() if key[2] == "a"])


def _handles() -> set[Any]:
    """The keys of xarray's cache of open files."""
    from xarray.backends.file_manager import FILE_CACHE

    return set(FILE_CACHE)


def _close_handles(path: str, keys: Iterable[Any]) -> None:
    """Close those of these entries in xarray's cache that were opened on `path`. xarray opens a
    file by its name again when it next needs it, and so finds the copy that has taken its place."""
    from xarray.backends import file_manager, locks
    from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

    final = os.path.realpath(path)
    for key in keys:
        name = next(iter(key[1]), None)  # A key has the opener, its arguments and then the mode.
        if isinstance(name, str) and os.path.realpath(name) == final:
            with locks.combine_locks([NETCDF4_PYTHON_LOCK, locks.get_write_lock(name)]):
                if (file := file_manager.FILE_CACHE.pop(key, None)) is not None:
                    file_manager._close_unless_pinned(key, file)


class PendingFill:
    """For xarray's `targets`, while the staged write of their template is being made through
    `opener`."""

    def __init__(self, opener: openers.Opener, targets: Sequence[Any]) -> None:
        assert opener.staged_write
        self._opener, self._store, staged_write = opener, targets[0].datastore, opener.staged_write
        self.path = staged_write.final
        # A write that has joined another's has none of its own.
        self.template = staged_write.template
        self._names = {
            posixpath.join("/", getattr(x.datastore, "_group", None) or "", x.variable_name)
            for x in targets
        }
        if type(self._store).__name__ == "ScipyDataStore":
            self._blank_scipys(self._store.ds)
        self._store.close()
        self._lineage = staged_writes.Lineage(staged_write.own_path)
        self._digests = self._read(staged_write.own_path)
        self._older = _handles()  # These cannot have the template open.
        _pending.add(self)

    def _blank_scipys(self, file: Any) -> None:
        """Its new variables have stray bytes, which may look like data."""
        file.sync()  # The first one gives the wrong size for records that were missing.
        for name in self._names if file.mode == "w" else ():
            variable = file.variables[name.lstrip("/")]
            blank = np.frombuffer(variable._get_encoded_fill_value(), variable.data.dtype)
            variable.data[...] = blank[0]

    def _read(self, path: str, names: Iterable[str] = ()) -> dict[str, Any]:
        with self._store.lock:  # HDF5 allows one thread at a time
            return contents.digests(path, names or self._names)

    def _filled_by_others(self, now: dict[str, Any]) -> dict[str, Any]:
        """An append may have filled a coordinate that it shares with us. That does no harm if we
        then write the very same bytes there. Any other change raises."""
        changed = {name for name, old in self._digests.items() if now.get(name) != old}
        are_alike = all(name in now and now[name][0] == self._digests[name][0] for name in changed)
        if not (are_alike and changed < self._names):
            raise self._gone("written over")
        return {name: now[name] for name in changed}

    @contextlib.contextmanager
    def filling(self) -> Iterator[None]:
        """In the block, the targets are those of the copy. A failure brings back any file that the
        template replaced."""
        with self.template.filled() if self.template else contextlib.nullcontext():
            self._check_is_in_place()
            self._close_handles()
            with staged_writes.staged_write_of_file(self.path, copy=True, is_fill=True) as copy:
                if not (staged_write := staged_writes.staged_writes.get(copy)):
                    raise StoreError(f"the template at {self.path} has been made read-only")
                self._check_is_in_place()  # as it was copied
                filled = self._filled_by_others(self._read(copy))
                self._opener.move_to(staged_write)
                staged_write.closers.append(self._store.close)
                yield
                if filled:
                    self._store.close()
                    if not filled.items() <= self._read(copy, filled).items():
                        raise self._gone("written over")
        self._lineage.let_go()
        self._close_handles()
        for other in [x for x in list(_pending) if x.path == self.path]:  # The change is our own.
            other._digests = {k: x for k, x in other._digests.items() if k not in self._names}

    def _close_handles(self) -> None:
        _close_handles(self.path, _handles() - self._older)

    def _check_is_in_place(self) -> None:
        if not self._lineage.is_at(self.path):
            raise self._gone("replaced")

    def _gone(self, how: str) -> StoreError:
        return StoreError(f"the template at {self.path} has been {how}; write it anew")
