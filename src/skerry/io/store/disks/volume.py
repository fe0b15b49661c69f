"""Named blobs in a folder, written so that a power cut keeps whatever was reported as done."""

import contextlib
import errno
import math
import os
import random
import re
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple, Protocol

from skerry.io.store.disks import direct, warm
from skerry.io.store.disks.stalls import Queue, advance, on_behalf
from skerry.io.store.disks.tree import Tree, remove_own
from skerry.io.store.format.keys import VERSION_FILE, staged_write_of
from skerry.io.store.format.shards import LONGEST_READ
from skerry.net import rooms
from skerry.system import beneath
from skerry.system.linux import birth_of, is_on_xfs
from skerry.system.threads import in_parallel
from skerry.system.watchdog import Watchdog
from skerry.units import KiB, MiB

Bytes = Any  # anything with the buffer protocol

FULL = errno.ENOSPC, errno.EDQUOT
_WRITERS, _BALLAST = "writers", "ballast"
MANIFESTS = "manifests"
_SPARE = "ballast.spare"  # A commit makes two entries, and a quota may count files, not bytes.
_LEAST_BALLAST = 64 * KiB
_XFS_BALLAST = 4 * MiB  # XFS makes a file or a folder only if it has room for the worst case.
_HEADROOM = 256 * MiB  # chunks leave this free for all else on the disk, or a hundredth if less
_TURN = 3.0  # seconds that one writer of records may keep the others waiting
_MOST_CONFLICTS = 32
_LOST_TURN = "this writer was silent for so long that it lost its turn"
_PIECE = 1 * MiB  # is moved between one sign of progress and the next
_SLOW_WRITE = 2.0  # seconds
_SYNCED_TOGETHER = 64  # files. A file system commits the syncs that are waiting as one.
_SYNCING_THREADS = 8
# The names of all that is ever removed from within a folder.
_TURN_NAME, _TURN_FILE = re.compile(r"[0-9a-f]{16}"), re.compile(r"draft\d*")
_VERSION_FILE = re.compile(rf"(?:{VERSION_FILE.pattern})(\.[0-9a-f]{{8}}\.draft)?")
_MANIFEST_FILE = re.compile(r"-?\d+(\.[0-9a-f]{8}\.draft)?")
_ANY_FILE = re.compile(".*")


class Conflict(OSError):
    """Someone else changed a blob between its reading and its replacing."""


class Append(NamedTuple):
    """Where a piece of a file goes."""

    nonce: str  # of its staged write
    token: str  # what the piece before it returned
    start: int
    is_last: bool
    is_direct: bool  # whether to pass the page cache by


class Volume(Protocol):
    """Keys are relative paths, which the caller has checked. Failures are `OSError`."""

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        """It may use the start of `into`, and then reads no more than fits."""

    def read_part(
        self, key: str, start: int, length: int, is_direct: bool, into: memoryview | None
    ) -> Bytes:
        """As much of it as there is. A negative `start` is counted from the end."""

    def append(self, key: str, where: Append, data: Bytes) -> str:
        """Add to a staged write. Its last piece gives it the name `key`, and it is then as safe as
        if it had been `create`d. One that fails removes it."""

    def create(self, key: str, data: Bytes) -> None:
        """Write into a folder that exists. It is safe once that folder is synced."""

    def create_all(self, blobs: Mapping[str, Bytes]) -> None:
        """`create` each of these, in a folder that is made if need be."""

    def replace(self, key: str, data: Bytes) -> None:
        """Write atomically and durably, into a folder that exists."""

    def replace_all(self, blobs: Mapping[str, Bytes]) -> None:
        """Within `locked`, `replace` each of these, which are all in one folder."""

    def make_folder(self, key: str) -> None: ...

    def sync_folder(self, *keys: str) -> None: ...

    def sizes(self, key: str) -> dict[str, int]:
        """What is directly in a folder, which may be missing."""

    def names(self, key: str) -> list[str]:
        """The same without the sizes, which may cost more than the listing."""

    def age(self, key: str) -> float: ...

    def room(self) -> float:
        """The bytes of chunks that may yet be written."""

    def remove(self, key: str) -> None:
        """Remove a blob or a whole folder, if it is there."""

    def locked(self) -> contextlib.AbstractContextManager[None]:
        """Make the reads and replacements in a block atomic, or raise `Conflict`."""


def atomically(volume: Volume, change: Callable[[], Any]) -> Any:
    for _ in range(_MOST_CONFLICTS):
        with contextlib.suppress(Conflict), volume.locked():
            return change()
    raise Conflict("too many others are saving under this name")


class Folder(Tree):
    """Any number of processes, of any members of the folder's group, may use it at once."""

    def __init__(self, root: str | Path, is_private: bool = False) -> None:
        super().__init__(root, is_private)
        self._here = threading.local()  # a thread's state within `locked`
        self._writers = Queue()  # Threads are never suspended alone, so none takes another's turn.
        self._is_slow, self._run = False, secrets.token_hex(8)

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        with self._opened(key, os.O_RDONLY) as fd, open(fd, "rb", closefd=False) as file:
            if into is None:  # A version's large files are read in parts.
                is_large = key.startswith("versions/") and os.fstat(fd).st_size > LONGEST_READ
                return file.read(LONGEST_READ if is_large else -1)
            filled = 0
            while count := file.readinto(into[filled : filled + _PIECE]):
                filled += count
                advance()
            return into[:filled]

    def uncache(self, key: str) -> None:
        """The next read then shows what is on the drive."""
        with contextlib.suppress(OSError), self._opened(key, os.O_RDONLY) as fd:
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)

    def read_part(
        self, key: str, start: int, length: int, is_direct: bool, into: memoryview | None
    ) -> Bytes:
        """If `is_direct`, it is one of many, and what is not in the page cache stays out of it."""
        opened, clone = partial(self._opened, key, os.O_RDONLY), None
        if is_direct and start >= 0:
            file = warm.file((self._run, key, False), opened)
            if not direct.is_cached(file, start, length):
                clone = warm.file((self._run, key, True), opened)
        else:
            with opened() as fd:
                file = warm.OpenFile(fd)
            start = max(0, os.fstat(file.fd).st_size + start) if start < 0 else start
        return direct.read(file, start, (into or rooms.take(length))[:length], clone)

    def append(self, key: str, where: Append, data: Bytes) -> str:
        """The token shows that the staged write is still the file that we made, and that this
        process has not been restarted, as by a power cut that took some of what it had not yet
        synced."""
        staged_write = staged_write_of(key, where.nonce)
        name = self._run, staged_write
        try:
            if where.start:
                file = warm.file(name, partial(self._opened, staged_write, os.O_WRONLY))
            else:
                warm.forget(name)
                file = warm.file(name, partial(self._for_writing, staged_write))
            token = f"{self._run} {(status := os.fstat(file.fd)).st_ino}"
            is_same = (token, status.st_size) == (where.token, where.start) and status.st_nlink
            if where.start and not is_same:
                raise OSError(errno.ESTALE, "a file was lost or changed as it was written")
            self._write_piece(file, where, memoryview(data))
            if where.is_last:
                warm.forget(name)
                self._rename(staged_write, key)
        except OSError as error:
            warm.forget(name)
            with contextlib.suppress(OSError):
                Folder.remove(self, staged_write)
            if isinstance(error, FileNotFoundError) and where.start:  # Its folder may be there.
                raise OSError(errno.ESTALE, "a file was removed as it was written") from None
            raise
        return token

    def _write_piece(self, file: warm.OpenFile, where: Append, data: memoryview) -> None:
        began, step = time.monotonic(), _PIECE if self._is_slow else max(1, len(data))
        for start in range(0, len(data), step):
            direct.write(file, where.start + start, data[start : start + step], where.is_direct)
            # An error in writing the cache back may be told only to those who have the file open.
            if not file.is_direct:
                os.fsync(file.fd)
        if where.is_last and file.is_direct:
            os.fsync(file.fd)
        self._is_slow = time.monotonic() - began > _SLOW_WRITE

    def _rename(self, key: str, new_key: str) -> None:
        with self._place(key) as (source, old), self._place(new_key) as (target, new):
            os.rename(old, new, src_dir_fd=source, dst_dir_fd=target)
        for is_direct in False, True:
            warm.forget((self._run, new_key, is_direct))

    def create(self, key: str, data: Bytes) -> None:
        began, rest = time.monotonic(), memoryview(data)
        with self._for_writing(key, is_empty=not rest) as fd:
            while rest:
                rest = rest[os.write(fd, rest[:_PIECE]) :]
                if self._is_slow:  # one long sync could not be told from a hung one
                    os.fsync(fd)
                advance()
            os.fsync(fd)
        self._is_slow = time.monotonic() - began > _SLOW_WRITE

    def create_all(self, blobs: Mapping[str, Bytes]) -> None:
        """All are written before any is synced, so that they share the waits for the drive."""
        keys = list(blobs)
        for start in range(0, len(keys), _SYNCED_TOGETHER):
            with contextlib.ExitStack() as stack:
                files = []
                for key in keys[start : start + _SYNCED_TOGETHER]:
                    self.make_folder(key.rpartition("/")[0], syncs=False)
                    with self._part_for(key, len(blobs[key]))._for_writing(key) as fd:
                        files.append(stack.enter_context(open(os.dup(fd), "wb")))
                    files[-1].write(blobs[key])
                    files[-1].flush()
                    advance()
                for error in in_parallel(on_behalf(_sync), files, _SYNCING_THREADS):
                    if error:
                        raise error

    def _part_for(self, key: str, size: int) -> "Folder":
        """Return the folder that is to have a new file."""
        return self

    def replace(self, key: str, data: Bytes) -> None:
        def write(staged_write: str) -> None:
            try:
                if turn and not os.path.lexists(self._root / key):
                    self._put_by_spare()  # A new record keeps its inode, so it may not have this.
                    self._put_by(self._least_ballast() // 2)  # Nor the room that a removal needs.
                self.create(staged_write, data)
                self._rename(staged_write, key)
            except OSError:
                Folder.remove(self, staged_write)
                raise

        if turn := getattr(self._here, "turn", None):
            self._here.largest = max(self._here.largest, len(data))
            self.write_in_turn(write)
        else:
            write(staged_write_of(key, secrets.token_hex(4)))
        with self._entry(key) as (folder, _):
            beneath.sync(folder)

    def replace_all(self, blobs: Mapping[str, Bytes]) -> None:
        keys = list(blobs)
        self._here.largest = max(self._here.largest, *map(len, blobs.values()))
        for start in range(0, len(keys), _SYNCED_TOGETHER):
            batch = {key: blobs[key] for key in keys[start : start + _SYNCED_TOGETHER]}
            try:
                with _in_turn():
                    self._replace_together(batch)
            except OSError as error:
                if error.errno not in FULL:
                    raise
                for (
                    key,
                    data,
                ) in batch.items():  # One staged write at a time fits in the ballast's room.
                    self.replace(key, data)
        with self._entry(keys[0]) as (folder, _):
            beneath.sync(folder)

    def _replace_together(self, blobs: Mapping[str, Bytes]) -> None:
        """Write and sync all the staged writes at once, and then rename them. The folder is not
        synced."""

        def write(staged_write: str) -> None:
            self.create(staged_write, blobs[staged_writes[staged_write]])
            advance()

        staged_writes = {f"{self._here.turn}/draft{k}": key for k, key in enumerate(blobs)}
        self._put_by_spare()
        self._put_by(self._least_ballast() // 2)
        try:
            for error in in_parallel(on_behalf(write), staged_writes, len(staged_writes)):
                if error:
                    raise error
            for staged_write, key in staged_writes.items():
                self._rename(staged_write, key)
        except OSError:
            for staged_write in staged_writes:
                Folder.remove(self, staged_write)
            raise

    def make_folder(self, key: str, syncs: bool = True) -> None:
        with self._descending(Path(key).parts, makes=True, syncs=syncs):
            pass

    def sync_folder(self, *keys: str) -> None:
        """Up to the root's own entry, as whoever made those may not have lived to sync them."""
        paths = {each for key in map(Path, keys) for each in (key, *key.parents)}
        for each in sorted(paths, reverse=True):
            with self._descending(each.parts) as folder:
                beneath.sync(folder)
            advance()
        with (
            contextlib.suppress(PermissionError),
            contextlib.closing(beneath.Cursor(self._root.parent)) as above,
        ):
            beneath.sync(above.fd)

    def sizes(self, key: str) -> dict[str, int]:
        sizes = {}
        with contextlib.suppress(FileNotFoundError), self._opened(f"{key}/.") as folder:
            for name in os.listdir(folder):
                with contextlib.suppress(FileNotFoundError):
                    sizes[name] = os.lstat(name, dir_fd=folder).st_size
                advance()
        return sizes

    def size(self, key: str) -> int:
        with self._entry(key) as (folder, name):
            return os.lstat(name, dir_fd=folder).st_size

    def names(self, key: str) -> list[str]:
        names = list[str]()
        with contextlib.suppress(FileNotFoundError), self._opened(f"{key}/.") as folder:
            names = os.listdir(folder)
        advance()
        return names

    def age(self, key: str) -> float:
        advance()
        with self._entry(key) as (folder, name):
            # NFS gives a time that it has cached, unless the file has just been opened.
            with contextlib.suppress(OSError), beneath.opened(folder, name, os.O_NONBLOCK):
                pass
            return time.time() - os.lstat(name, dir_fd=folder).st_mtime

    def mark(self, key: str, is_original: bool) -> None:
        with contextlib.suppress(OSError), self._entry(key) as (folder, name):
            earlier = os.lstat(name, dir_fd=folder).st_mtime - 2
            times = None if is_original else (earlier, earlier)
            os.utime(name, times, dir_fd=folder, follow_symlinks=False)

    def is_original(self, key: str) -> bool:
        """A copy may keep a file's date, but has another time of change."""
        with self._entry(key) as (folder, name):
            status = os.lstat(name, dir_fd=folder)
        return status.st_mtime_ns == status.st_ctime_ns

    def is_copied(self, key: str) -> bool:
        """`chmod` and `ln` give another time of change too, but only a copy is younger than its
        date. Not every file system can say."""
        born = birth_of(path := str(self._root / key))
        return born > os.lstat(path).st_mtime_ns if born else not self.is_original(key)

    def room(self) -> float:
        disk = os.statvfs(self._nearest())
        kept = min(_HEADROOM, disk.f_blocks * disk.f_frsize // 100)
        # Some network file systems give no size at all.
        return max(0, disk.f_bavail * disk.f_frsize - kept) if disk.f_blocks else math.inf

    def remove(self, key: str) -> None:
        with contextlib.suppress(FileNotFoundError), self._place(key) as (folder, name):
            remove_own(folder, name, self._contents(key))

    def set_aside(self, key: str) -> str:
        """Give an entry another name in its folder, and return that."""
        with self._entry(key) as (folder, name):
            new = f"{name[:200]} (copy {secrets.token_hex(4)})"
            os.rename(name, new, src_dir_fd=folder, dst_dir_fd=folder)
        return new

    def link(self, key: str, target: str | None, among: str, staged_write: str) -> None:
        """Make, move or remove a link to an entry of the folder `among`, and nothing else.

        Each is a rename from `staged_write` or to it, and so fails if that one's folder has gone.
        """
        with contextlib.suppress(FileNotFoundError):  # Its folder may be pruned just now.
            return self._link(key, target, among, staged_write)
        return self._link(key, target, among, staged_write) if target else None

    def _link(self, key: str, target: str | None, among: str, staged_write_key: str) -> None:
        *names, name = map(beneath.check_name, key.split("/"))
        way = self._descending(names, makes=bool(target), for_links=True)
        ours = "../" * len(names) + f"{among}/"  # Other stores' links climb more or less.
        with self._entry(staged_write_key) as (staged_writes, staged_write), way as folder:
            with contextlib.suppress(*[FileNotFoundError] * bool(target)):
                if not os.readlink(name, dir_fd=folder).startswith(ours):
                    return
            try:
                if target:
                    os.symlink(ours + target, staged_write, dir_fd=staged_writes)
                    os.rename(staged_write, name, src_dir_fd=staged_writes, dst_dir_fd=folder)
                else:
                    os.rename(name, staged_write, src_dir_fd=folder, dst_dir_fd=staged_writes)
            finally:
                remove_own(staged_writes, staged_write)
            beneath.sync(folder)
        if not target:
            self._prune(names)

    def write_in_turn(self, write: Callable[[str], None]) -> None:
        """Within `locked`, give `write` a key that can be used only for as long as the lock is
        held. On a full disk it is called again, with the ballast's room."""
        with _in_turn():
            self._using_ballast(partial(write, f"{self._here.turn}/draft"))

    def _prune(self, names: Sequence[str]) -> None:
        """Remove the folders that a link has left empty, which would keep out a shorter name's."""
        with contextlib.suppress(OSError):
            for depth in reversed(range(len(names))):
                with self._descending(names[:depth], for_links=True) as above:
                    os.rmdir(names[depth], dir_fd=above)

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        """A lock that can safely be taken from a holder who is suspended or dead.

        The holder is whoever has the only folder in `writers`, and every replacement is a rename
        out of that folder. So once another has removed it, the old holder can change nothing.
        """
        with self._writers.turn(), self._holding_the_turn():
            yield

    @contextlib.contextmanager
    def _holding_the_turn(self) -> Iterator[None]:
        advance()
        # If the disk is only slow, writers must not take the lock from one another for ever.
        losses = getattr(self._here, "losses", 0)
        turn = self._here.turn = self._take_turn(_TURN * 2**losses)
        self._here.largest, self._here.losses = 0, losses + 1
        try:
            yield
        finally:
            self._here.turn = None
            with _in_turn(), self._entry(turn) as (writers, name):
                os.rmdir(name, dir_fd=writers)
        self._here.losses = 0
        # Even removing an array means writing its record, so a full disk needs room put by.
        with contextlib.suppress(OSError):
            self._put_by(self._least_ballast() + 3 * self._here.largest)

    def _least_ballast(self) -> int:
        return _XFS_BALLAST if is_on_xfs(str(self._root)) else _LEAST_BALLAST

    def _put_by(self, size: int) -> None:
        with self._entry(_BALLAST) as (root, name):
            with contextlib.suppress(OSError):
                self._put_by_spare()
            kept = 0
            with contextlib.suppress(FileNotFoundError):
                kept = os.lstat(name, dir_fd=root).st_size
            while size > kept:  # What a write has left of it must be taken back, though it is less.
                try:
                    with self._for_writing(staged_write := f"{name}.draft") as fd:
                        os.posix_fallocate(fd, 0, size)
                    os.rename(staged_write, name, src_dir_fd=root, dst_dir_fd=root)
                    return
                except OSError as error:
                    remove_own(root, staged_write)
                    size = size - max(size // 8, 4 * KiB) if error.errno in FULL else 0

    def _put_by_spare(self) -> None:
        """It raises only if there is no room."""
        try:
            if not os.path.lexists(self._root / _SPARE):
                with self._for_writing(_SPARE):
                    pass
        except OSError as error:
            if error.errno in FULL:
                raise

    def _take_turn(self, patience: float) -> str:
        self._using_ballast(partial(self.make_folder, _WRITERS))
        seen = dict[str, Watchdog]()
        while True:
            with self._opened(f"{_WRITERS}/.") as writers:
                if not (others := _turns_in(writers)):
                    turn = secrets.token_hex(8)
                    self._using_ballast(partial(self._make_inside, writers, turn))
                    if _turns_in(writers) == [turn]:
                        return f"{_WRITERS}/{turn}"
                    remove_own(writers, turn)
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
            self.remove(_SPARE)
            write()

    def _contents(self, key: str) -> list[re.Pattern[str]]:
        """What the store keeps in a folder, level by level; see `remove_own`."""
        top, *below = key.split("/")
        if top == "versions":  # A server's guests choose the names of their own files.
            return [_ANY_FILE if self._is_private else _VERSION_FILE] * (3 - len(below))
        if top == MANIFESTS and len(below) == 1:
            return [_MANIFEST_FILE]
        return [_TURN_FILE] if top == _WRITERS and len(below) == 1 else []


@contextlib.contextmanager
def _in_turn() -> Iterator[None]:
    """Another writer may remove this one's folder, which on NFS is then stale, and not missing."""
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ESTALE):
            raise Conflict(_LOST_TURN) from None
        raise


def _sync(file: BinaryIO) -> None:
    os.fsync(file.fileno())
    advance()


def _turns_in(writers: int) -> list[str]:
    return list(filter(_TURN_NAME.fullmatch, beneath.names(writers)))
