"""Noticing that a worker's folder of the script's name is another folder, which lacks its files.

With `pure=False` nothing is watched, so a function that tests for a file there would go without it.
"""

import contextlib
import itertools
import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, Self

_MOST_ENTRIES = 1000  # that are compared. A folder may have millions.


class Folder(NamedTuple):
    """The script's current one, at a call."""

    path: str
    identity: object
    inodes: dict[str, int]  # of its entries, by their names

    @classmethod
    def current(cls) -> Self | None:
        with contextlib.suppress(OSError):  # It may have been deleted.
            path = os.getcwd()
            return cls(path, _identity(path), dict(itertools.islice(_listed(path), _MOST_ENTRIES)))
        return None

    def lacked(self, names: Iterable[str]) -> list[str]:
        """On a worker: return those of these entries that it lacks, if its folder may be another.

        A file server's client may remember that a name was absent, until the folder is listed.
        """
        if not (names := list(names)) or _identity(self.path) == self.identity:
            return []
        absent = {x for x in names if not os.path.lexists(os.path.join(self.path, x))}
        return sorted(absent and absent.difference(x for x, _ in _listed(self.path)))

    def first_still_here(self, names: Iterable[str]) -> str | None:
        """In the script: return one that has not been removed or replaced since the call."""
        if not (wanted := {(x, self.inodes.get(x)) for x in names}):
            return None
        return min((entry[0] for entry in _listed(self.path) if entry in wanted), default=None)


def _identity(path: str) -> object:
    """It is the same only for one folder on one machine."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return Path("/proc/sys/kernel/random/boot_id").read_text(), status.st_dev, status.st_ino
    return object()


def _listed(path: str) -> Iterable[tuple[str, int]]:
    with contextlib.suppress(OSError), os.scandir(path) as entries:
        yield from ((x.name, x.inode()) for x in entries)
