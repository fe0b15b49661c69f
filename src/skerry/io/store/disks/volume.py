"""Named blobs in a folder, written so that a power cut keeps whatever was reported as done."""

import contextlib
import errno
import math
import os
import random
import secrets
import stat
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, partial
from pathlib import Path
from typing import Any, Protocol

from skerry.io.store.disks import beneath
from skerry.io.store.disks.stalls import advance
from skerry.net.watchdog import Watchdog
from skerry.units import KiB, MiB

Bytes = Any  # anything with the buffer protocol

FULL = errno.ENOSPC, errno.EDQUOT
_WRITERS, _BALLAST, _OTHERS = "writers", "ballast", "folders"
_LEAST_BALLAST = 64 * KiB
_HEADROOM = 256 * MiB  # chunks leave this free for all else on the disk, or a hundredth if less
_TURN = 3.0  # seconds that one writer of records may keep the others waiting
_LOST_TURN = "this writer was silent for so long that it lost its turn"
_PIECE = 1 * MiB  # is moved between one sign of progress and the next
_SLOW_WRITE = 2.0  # seconds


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

    def room(self) -> float:
        """The bytes of chunks that may yet be written."""

    def remove(self, key: str) -> None:
        """Remove a blob or a whole folder, if it is there."""

    def locked(self) -> contextlib.AbstractContextManager[None]:
        """Make the reads and replacements in a block atomic, or raise `Conflict`."""


class Folder:
    """Any number of processes, of any members of the folder's group, may use it at once.

    Whatever they leave in it, nothing outside it is read, changed or removed; see `beneath`.
    """

    def __init__(self, root: str | Path) -> None:
        self._root = Path(root)
        self._here = threading.local()  # a thread's state within `locked`
        self._is_slow = False

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        with self._opened(key, os.O_RDONLY) as fd, open(fd, "rb", closefd=False) as file:
            if into is None:
                return file.read()
            filled = 0
            while count := file.readinto(into[filled : filled + _PIECE]):
                filled += count
                advance()
            return into[:filled]

    def create(self, key: str, data: Bytes) -> None:
        began, rest = time.monotonic(), memoryview(data)
        with self._for_writing(key) as fd:
            if os.fstat(fd).st_size:
                os.ftruncate(fd, 0)
            elif not rest:  # leases and pins are empty, and say something by their age
                os.utime(fd)
            while rest:
                rest = rest[os.write(fd, rest[:_PIECE]) :]
                if self._is_slow:  # one long sync could not be told from a hung one
                    os.fsync(fd)
                advance()
            os.fsync(fd)
        self._is_slow = time.monotonic() - began > _SLOW_WRITE

    def replace(self, key: str, data: Bytes) -> None:
        def write(draft: str) -> None:
            try:
                self.create(draft, data)
                with self._entry(draft) as (source, old), self._entry(key) as (target, new):
                    os.rename(old, new, src_dir_fd=source, dst_dir_fd=target)
            except OSError:
                Folder.remove(self, draft)
                raise

        if turn := getattr(self._here, "turn", None):
            self._here.largest = max(self._here.largest, len(data))
            try:
                self._using_ballast(partial(write, f"{turn}/draft"))
            except FileNotFoundError:  # another writer has begun to remove this one's folder
                raise Conflict(_LOST_TURN) from None
        else:
            write(f"{key}.{secrets.token_hex(4)}.draft")
        with self._entry(key) as (folder, _):
            beneath.sync(folder)

    def make_folder(self, key: str) -> None:
        def make(parent: int, name: str) -> None:
            self._make(parent, name)
            beneath.sync(parent)

        nearest = self._nearest()
        if above := self._root.relative_to(nearest).parts[:-1]:
            with beneath.descending(nearest.resolve(), above, make):
                pass
        with beneath.descending(self._root, Path(key).parts, make):
            pass

    def sync_folder(self, key: str) -> None:
        """Up to the root's own entry, as whoever made those may not have lived to sync them."""
        for each in (Path(key), *Path(key).parents):
            with beneath.descending(self._root, each.parts) as folder:
                beneath.sync(folder)
            advance()
        above = beneath.descending(self._root.parent.resolve(), ())
        with contextlib.suppress(PermissionError), above as folder:
            beneath.sync(folder)

    def sizes(self, key: str) -> dict[str, int]:
        sizes = {}
        with contextlib.suppress(FileNotFoundError), self._opened(f"{key}/.") as folder:
            for name in os.listdir(folder):
                with contextlib.suppress(FileNotFoundError):
                    sizes[name] = os.lstat(name, dir_fd=folder).st_size
                advance()
        return sizes

    def age(self, key: str) -> float:
        with self._entry(key) as (folder, name):
            return time.time() - os.lstat(name, dir_fd=folder).st_mtime

    def room(self) -> float:
        disk = os.statvfs(self._nearest())
        kept = min(_HEADROOM, disk.f_blocks * disk.f_frsize // 100)
        # Some network file systems give no size at all.
        return max(0, disk.f_bavail * disk.f_frsize - kept) if disk.f_blocks else math.inf

    def remove(self, key: str) -> None:
        with contextlib.suppress(FileNotFoundError), self._entry(key) as (folder, name):
            beneath.remove(folder, name)

    def set_aside(self, key: str) -> str:
        """Give an entry another name in its folder, and return that."""
        with self._entry(key) as (folder, name):
            new = f"{name[:200]} (copy {secrets.token_hex(4)})"
            os.rename(name, new, src_dir_fd=folder, dst_dir_fd=folder)
        return new

    def link(self, key: str, target: str | None, among: str) -> None:
        """Make, move or remove a link to an entry of the folder `among`, and nothing else."""
        if target:
            self.make_folder(os.path.dirname(key))
        with self._entry(key) as (folder, name), self._entry(among) as (drafts, _):
            with contextlib.suppress(FileNotFoundError):
                if f"{among}/" not in os.readlink(name, dir_fd=folder):
                    return
                if target is None:
                    os.unlink(name, dir_fd=folder)
            if target:
                draft = f"link-{secrets.token_hex(4)}"
                os.symlink("../" * key.count("/") + f"{among}/{target}", draft, dir_fd=drafts)
                try:
                    os.rename(draft, name, src_dir_fd=drafts, dst_dir_fd=folder)
                finally:
                    beneath.remove(drafts, draft)

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        """A lock that can safely be taken from a holder who is suspended or dead.

        The holder is whoever has the only folder in `writers`, and every replacement is a rename
        out of that folder. So once another has removed it, the old holder can change nothing.
        """
        # If the disk is only slow, writers must not take the lock from one another for ever.
        losses = getattr(self._here, "losses", 0)
        turn = self._here.turn = self._take_turn(_TURN * 2**losses)
        self._here.largest, self._here.losses = 0, losses + 1
        try:
            yield
        finally:
            self._here.turn = None
            try:
                with self._entry(turn) as (writers, name):
                    os.rmdir(name, dir_fd=writers)
            except FileNotFoundError:
                raise Conflict(_LOST_TURN) from None
        self._here.losses = 0
        # Even removing an array means writing its record, so a full disk needs room put by.
        with contextlib.suppress(OSError), self._for_writing(_BALLAST) as fd:
            if os.fstat(fd).st_size < (wanted := _LEAST_BALLAST + 3 * self._here.largest):
                os.posix_fallocate(fd, 0, wanted)

    def _take_turn(self, patience: float) -> str:
        self._using_ballast(partial(self.make_folder, _WRITERS))
        seen = dict[str, Watchdog]()
        while True:
            with self._opened(f"{_WRITERS}/.") as writers:
                if not (others := os.listdir(writers)):
                    turn = secrets.token_hex(8)
                    self._using_ballast(partial(self._make, writers, turn))
                    if os.listdir(writers) == [turn]:
                        return f"{_WRITERS}/{turn}"
                    beneath.remove(writers, turn)
            for other in others:
                if other not in seen:
                    advance()
                if seen.setdefault(other, Watchdog(patience)).expired():
                    self.remove(f"{_WRITERS}/{other}")
            time.sleep(random.uniform(0.001, 0.004))

    def _using_ballast(self, write: Callable[[], None]) -> None:
        try:
            write()
        except OSError as error:
            if error.errno not in FULL:
                raise
            self.remove(_BALLAST)
            write()

    def _nearest(self) -> Path:
        return next(path for path in (self._root, *self._root.parents) if path.exists())

    @cached_property
    def _shared(self) -> os.stat_result | None:
        """The nearest folder that exists, if it is one that a group works in together."""
        status = self._nearest().stat()
        return status if status.st_mode & (stat.S_IWGRP | stat.S_ISVTX) == stat.S_IWGRP else None

    def _make(self, parent: int, name: str) -> None:
        """In a group's folder, all is made as open as that folder is, whatever the umask."""
        shared = self._shared
        with contextlib.suppress(FileExistsError):
            os.mkdir(name, dir_fd=parent)
            if shared:  # but some file systems have no such permissions
                with contextlib.suppress(OSError), beneath.opened(parent, name) as fd:
                    os.fchown(fd, -1, shared.st_gid)
                    os.fchmod(fd, stat.S_IMODE(shared.st_mode) | stat.S_ISGID)

    @contextlib.contextmanager
    def _entry(self, key: str) -> Iterator[tuple[int, str]]:
        """The folder that a key is in, and its name there."""
        *names, name = key.split("/")
        with beneath.descending(self._root, names) as folder:
            yield folder, name

    @contextlib.contextmanager
    def _opened(self, key: str, flags: int = os.O_DIRECTORY) -> Iterator[int]:
        with self._entry(key) as (folder, name), beneath.opened(folder, name, flags) as fd:
            yield fd

    @contextlib.contextmanager
    def _for_writing(self, key: str) -> Iterator[int]:
        """A file that is there already may have been moved or linked in from somebody's home. So
        it keeps its permissions, and is left to its other name if it has one."""
        with self._entry(key) as (folder, name), contextlib.ExitStack() as stack:
            while True:
                with contextlib.suppress(FileExistsError):
                    new = beneath.opened(folder, name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
                    fd = stack.enter_context(new)
                    with contextlib.suppress(OSError):
                        if self._shared:
                            os.fchmod(fd, self._shared.st_mode & 0o666)
                    break
                with contextlib.suppress(FileNotFoundError):
                    fd = stack.enter_context(beneath.opened(folder, name, os.O_WRONLY))
                    if os.fstat(fd).st_nlink == 1:
                        break
                    os.unlink(name, dir_fd=folder)
            yield fd


class Folders(Folder):
    """A folder that may list others, such as one on each of a machine's drives.

    The records stay in the first. A version has its folders in all, and each file in any one.
    """

    def add(self, others: Sequence[Path]) -> None:
        """They are remembered, since chunks in a folder that was left out would count as lost."""
        listed = dict.fromkeys([*self._listed(), *map(str, others)])
        if list(listed) != self._listed():
            self.replace(_OTHERS, os.fsencode("\n".join(listed)))

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        *others, last = self._parts(key)
        for part in others:
            with contextlib.suppress(FileNotFoundError):
                return Folder.read(part, key, into)
        return Folder.read(last, key, into)

    def create(self, key: str, data: Bytes) -> None:
        Folder.create(self._choose(key, len(data)), key, data)

    def replace(self, key: str, data: Bytes) -> None:
        holders = [part for part in self._parts(key) if (part._root / key).exists()]
        for part in holders or [self._choose(key, len(data))]:
            Folder.replace(part, key, data)

    def make_folder(self, key: str) -> None:
        self._on_any(Folder.make_folder, key)

    def sync_folder(self, key: str) -> None:
        having = [part for part in self._parts(key) if (part._root / key).exists()]
        for part in having or [self]:
            Folder.sync_folder(part, key)

    def sizes(self, key: str) -> dict[str, int]:
        parts = reversed(self._parts(key))
        return {name: size for part in parts for name, size in Folder.sizes(part, key).items()}

    def remove(self, key: str) -> None:
        self._on_any(Folder.remove, key)

    def room(self) -> float:
        parts = self._parts("versions")
        return sum({part._nearest().stat().st_dev: Folder.room(part) for part in parts}.values())

    def _parts(self, key: str) -> list[Folder]:
        return self._all if key.startswith("versions") else [self]

    @cached_property
    def _all(self) -> list[Folder]:
        others = [Folder(path) for path in self._listed() if os.path.isdir(path)]
        return [Folder(self._root), *others]

    def _listed(self) -> list[str]:
        try:
            with self._opened(".") as root:
                status, listed = os.fstat(root), os.fsdecode(self.read(_OTHERS)).splitlines()
        except FileNotFoundError:
            return []
        if status.st_uid != os.geteuid() or status.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
            raise PermissionError(f"{self._root / _OTHERS} is not believed: others can change it")
        return listed

    def _choose(self, key: str, size: int) -> Folder:
        """At random by their room, so that the drives work at once and fill up together."""
        if len(parts := self._parts(key)) == 1:
            return parts[0]
        parts = [part for part in parts if (part._root / key).parent.is_dir()] or parts[:1]
        rooms = [min(room, 2**60) * (room >= size) for room in map(Folder.room, parts)]
        return random.choices(parts, rooms)[0] if any(rooms) else parts[0]

    def _on_any(self, action: Callable[[Folder, str], None], key: str) -> None:
        """One drive that is full or has failed must not stop the rest."""
        parts, errors = self._parts(key), []
        for part in parts:
            try:
                action(part, key)
            except OSError as error:
                errors.append(error)
        if len(errors) == len(parts):
            raise errors[0]
