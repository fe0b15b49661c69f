"""The new files of a rehearsal, which are there for it alone.

Each is really made, but in a temporary folder, under the whole path that it was meant to have.
"""

import contextlib
import errno
import os
import secrets
import shutil
import struct

from skerry.units import MiB

_MOST_LINKS = 40  # in one path, as in Linux
_MOST_WRITTEN = 256 * MiB
_ENTRY = struct.Struct("QqHB")  # the start of a `linux_dirent64`


class Overlay:
    def __init__(self) -> None:
        places = os.environ.get("TMPDIR", ""), "/tmp", "/dev/shm"
        usable = next((x for x in places if os.access(x, os.W_OK | os.X_OK)), "/tmp")
        self._folder = f"{os.path.realpath(usable)}/skerry-rehearsal-{secrets.token_hex(8)}"
        self._added: set[str] = set()  # They and all below them are kept here.
        self._written = 0
        self._unlisted: dict[tuple[int, str], list[str]] = {}  # see `entries_for`

    @property
    def is_used(self) -> bool:
        return bool(self._added)

    def close(self) -> None:
        if self._added:
            shutil.rmtree(self._folder, ignore_errors=True)

    def enter(self) -> None:
        """In the copy. No process can change another's current folder, so it goes there itself."""

        def chdir(path: str | int) -> None:
            folder = os.dup(path) if isinstance(path, int) else os.open(path, os.O_PATH)
            os.fchdir(folder)
            os.close(folder)

        getcwd = os.getcwd
        vars(os).update(chdir=chdir, getcwd=lambda: getcwd().removeprefix(self._folder) or "/")

    def add(self, path: str) -> None:
        """It raises as making the file there would."""
        above = os.path.dirname(path)
        if not os.access(above, os.W_OK):
            raise OSError(errno.EACCES if os.path.exists(above) else errno.ENOENT, above)
        if not self._added:
            os.mkdir(self._folder, 0o700)
        self._added.add(path)
        os.makedirs(self._folder + above, exist_ok=True)

    def has(self, path: str) -> bool:
        while path.startswith("/") and path not in self._added:
            path = path.rpartition("/")[0]
        return path in self._added

    def holds(self, real: str) -> bool:
        return real.startswith(self._folder + "/")

    def has_room_for(self, size: int) -> bool:
        self._written += size
        return self._written <= _MOST_WRITTEN

    def place_of(self, path: str) -> str:
        return self._folder + path if self.has(path) else path

    def resolved(self, path: str, follows: bool) -> tuple[str, bool]:
        """What a path of the copy's means, and whether the way there is through the overlay.
        `follows` says whether its last name stands for what that may be a link to."""
        found, links, is_diverted = "", 0, self.holds(path)
        names = path.removeprefix(self._folder).split("/")
        while names:
            if (name := names.pop(0)) in ("", ".", ".."):
                found = found.rpartition("/")[0] if name == ".." else found
                continue
            above, found = found, f"{found}/{name}"
            is_diverted |= found in self._added
            with contextlib.suppress(OSError):
                if (names or follows) and links < _MOST_LINKS:
                    target = os.readlink(self.place_of(found))
                    found, links = "" if target.startswith("/") else above, links + 1
                    names[:0] = target.split("/")
        return found or "/", is_diverted

    def entries_for(self, descriptor: int, folder: str, is_at_start: bool, room: int) -> bytes:
        """What `getdents64` gives for a real folder before its own entries, call by call."""
        key = descriptor, folder
        if key not in self._unlisted and is_at_start:
            added = (x for x in self._added if os.path.dirname(x) == folder)
            there = (x for x in added if os.path.lexists(self.place_of(x)))
            self._unlisted[key] = [os.path.basename(x) for x in there if not os.path.lexists(x)]
        if not self._unlisted.get(key):
            self._unlisted.pop(key, None)
            return b""
        name = os.fsencode(self._unlisted[key].pop()) + b"\0"
        size = (_ENTRY.size + len(name) + 7) // 8 * 8
        return (_ENTRY.pack(1, 0, size, 0) + name).ljust(size, b"\0") if size <= room else b""
