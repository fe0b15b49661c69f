"""xarray 2026.9 takes a file's locks in the order of their addresses. Each of Dask's tasks has its
own copy of a `Client`'s lock, so two threads of one worker can each wait for the other."""

from collections.abc import Iterable, Sequence
from typing import Any

from xarray.backends.locks import CombinedLock, SerializableLock


class _FileFirstLock(CombinedLock):
    """It takes the file's own lock before those of the process."""

    def __init__(self, locks: Sequence[Any]) -> None:
        super().__init__(locks)
        self.locks = tuple(sorted(self.locks, key=lambda x: isinstance(x, SerializableLock)))


def fix_for_copies(targets: Iterable[Any]) -> None:
    """The lock is changed where it lies, as a store shares it with its manager of the file."""
    for target in targets:
        lock = getattr(getattr(target, "datastore", None), "lock", None)
        if type(lock) is CombinedLock:
            lock.__class__ = _FileFirstLock
