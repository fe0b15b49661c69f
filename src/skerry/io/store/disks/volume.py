"""Named blobs in a folder, written so that a power cut keeps whatever was reported as done."""

import contextlib
import errno
import fcntl
import os
import secrets
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

Bytes = Any  # anything with the buffer protocol

_LOCK_PATIENCE = 20.0


class Conflict(OSError):
    """Someone else changed a blob between its reading and its replacing."""


class Volume(Protocol):
    """Keys are relative paths, which the caller has checked. Failures are `OSError`."""

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        """It may use the start of `into`, and then reads no more than fits."""

    def create(self, key: str, data: Bytes) -> None:
        """Write into a folder that exists. It is safe once that folder is synced."""

    def replace(self, key: str, data: Bytes) -> None:
        """Write atomically and durably, into a folder that exists."""

    def make_folder(self, key: str) -> None: ...

    def sync_folder(self, key: str) -> None: ...

    def sizes(self, key: str) -> dict[str, int]:
        """What is directly in a folder, which may be missing."""

    def age(self, key: str) -> float: ...

    def remove(self, key: str) -> None:
        """Remove a blob or a whole folder, if it is there."""

    def locked(self) -> contextlib.AbstractContextManager[None]:
        """Make the reads and replacements in a block atomic, or raise `Conflict`."""


class Folder:
    def __init__(self, root: str | Path) -> None:
        self._root = Path(root)

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        with open(self._root / key, "rb") as file:
            return file.read() if into is None else into[: file.readinto(into)]

    def create(self, key: str, data: Bytes) -> None:
        fd = os.open(self._root / key, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o666)
        try:
            rest = memoryview(data)
            while rest:
                rest = rest[os.write(fd, rest) :]
            os.fsync(fd)
        finally:
            os.close(fd)

    def replace(self, key: str, data: Bytes) -> None:
        draft = f"{key}.{secrets.token_hex(4)}.draft"
        try:
            self.create(draft, data)
            os.rename(self._root / draft, self._root / key)
        except OSError:
            (self._root / draft).unlink(missing_ok=True)
            raise
        _sync((self._root / key).parent)

    def make_folder(self, key: str) -> None:
        path = self._root / key
        missing = [folder for folder in (path, *path.parents) if not folder.is_dir()]
        for folder in reversed(missing):
            folder.mkdir(exist_ok=True)
        for folder in missing:
            _sync(folder.parent)

    def sync_folder(self, key: str) -> None:
        """Up to the root's own entry, as whoever made those may not have lived to sync them."""
        for folder in (Path(key), *Path(key).parents):
            _sync(self._root / folder)
        with contextlib.suppress(PermissionError):
            _sync(self._root.parent)

    def sizes(self, key: str) -> dict[str, int]:
        found = {}
        with contextlib.suppress(FileNotFoundError), os.scandir(self._root / key) as entries:
            for entry in entries:
                with contextlib.suppress(FileNotFoundError):
                    found[entry.name] = entry.stat().st_size
        return found

    def age(self, key: str) -> float:
        return time.time() - (self._root / key).stat().st_mtime

    def remove(self, key: str) -> None:
        path = self._root / key
        if path.is_dir():
            shutil.rmtree(path, ignore_errors=True)  # others may be removing it too
        else:
            path.unlink(missing_ok=True)

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        self.make_folder("")
        fd = os.open(self._root / "lock", os.O_RDWR | os.O_CREAT, 0o666)
        try:
            give_up = time.monotonic() + _LOCK_PATIENCE
            while not _try_lock(fd):
                if time.monotonic() > give_up:
                    # By its number, a caller over a link knows not to wait for this disk again.
                    raise OSError(errno.ETIMEDOUT, f"a stopped process holds {self._root / 'lock'}")
                time.sleep(0.002)
            yield
        finally:
            os.close(fd)


def _try_lock(fd: int) -> bool:
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _sync(folder: Path) -> None:
    fd = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)
