"""Named blobs in a folder, written so that a power cut keeps whatever was reported as done."""

import contextlib
import errno
import itertools
import math
import os
import random
import re
import secrets
import stat
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from skerry.io.store.disks import beneath, direct, rights, warm
from skerry.io.store.disks.keys import VERSION, VERSION_FILE, draft_of
from skerry.io.store.disks.stalls import advance
from skerry.io.store.format.shards import LONGEST_READ
from skerry.net import rooms
from skerry.system.watchdog import Watchdog
from skerry.units import KiB, MiB

Bytes = Any  # anything with the buffer protocol

FULL = errno.ENOSPC, errno.EDQUOT
_WRITERS, _BALLAST, _OTHERS = "writers", "ballast", "folders"
MANIFESTS = "manifests"
_OWNER = "of "  # begins the line of `_OTHERS` that says which folder the list was written in
NODE_FILE = ".node"  # is locked by the folder's server. In a first folder it holds the disk's name
_SPARE = "ballast.spare"  # A commit makes two entries, and a quota may count files, not bytes.
_LEAST_BALLAST = 64 * KiB
_HEADROOM = 256 * MiB  # chunks leave this free for all else on the disk, or a hundredth if less
_TURN = 3.0  # seconds that one writer of records may keep the others waiting
_LOST_TURN = "this writer was silent for so long that it lost its turn"
_PIECE = 1 * MiB  # is moved between one sign of progress and the next
_SLOW_WRITE = 2.0  # seconds
# The folders that a store makes for itself, in the one that its user has named.
_OWN_ROOT = re.compile(r"\.skerry|machine-\d+")
# The names of all that is ever removed from within a folder.
_TURN_NAME, _TURN_FILE = re.compile(r"[0-9a-f]{16}"), re.compile("draft")
_VERSION_FILE = re.compile(rf"(?:{VERSION_FILE.pattern})(\.[0-9a-f]{{8}}\.draft)?")
_MANIFEST_FILE = re.compile(r"-?\d+(\.[0-9a-f]{8}\.draft)?")
_ANY_FILE = re.compile(".*")


class Conflict(OSError):
    """Someone else changed a blob between its reading and its replacing."""


class NotPrivate(PermissionError):
    """A private folder turns out to be another account's, or everybody's."""


class Append(NamedTuple):
    """Where a piece of a file goes."""

    nonce: str  # of its draft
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
        """Add to a draft. Its last piece gives it the name `key`, and it is then as safe as if it
        had been `create`d. One that fails removes it."""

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

    Args:
        is_private: It holds many people's saves for one account, as a `--data` folder does. It is
            then used only while it is that account's own, and all in it is closed to others.
    """

    def __init__(self, root: str | Path, is_private: bool = False) -> None:
        self._root, self._is_private = Path(root).absolute(), is_private
        self._here = threading.local()  # a thread's state within `locked`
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

    def read_part(
        self, key: str, start: int, length: int, is_direct: bool, into: memoryview | None
    ) -> Bytes:
        """If `is_direct`, it is one of many, and what is not in the page cache stays out of it."""
        opened, twin = partial(self._opened, key, os.O_RDONLY), None
        if is_direct and start >= 0:
            file = warm.file((self._run, key, False), opened)
            if not direct.is_cached(file, start, length):
                twin = warm.file((self._run, key, True), opened)
        else:
            with opened() as fd:
                file = warm.OpenFile(fd)
            start = max(0, os.fstat(file.fd).st_size + start) if start < 0 else start
        return direct.read(file, start, (into or rooms.take(length))[:length], twin)

    def append(self, key: str, where: Append, data: Bytes) -> str:
        """The token shows that the draft is still the file that we made, and that this process has
        not been restarted, as by a power cut that took some of what it had not yet synced."""
        draft = draft_of(key, where.nonce)
        name = self._run, draft
        try:
            if where.start:
                file = warm.file(name, partial(self._opened, draft, os.O_WRONLY))
            else:
                warm.forget(name)
                file = warm.file(name, partial(self._for_writing, draft))
            token = f"{self._run} {(status := os.fstat(file.fd)).st_ino}"
            is_same = (token, status.st_size) == (where.token, where.start) and status.st_nlink
            if where.start and not is_same:
                raise OSError(errno.ESTALE, "a file was lost or changed as it was written")
            self._write_piece(file, where, memoryview(data))
            if where.is_last:
                warm.forget(name)
                self._rename(draft, key)
        except OSError as error:
            warm.forget(name)
            with contextlib.suppress(OSError):
                Folder.remove(self, draft)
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

    def replace(self, key: str, data: Bytes) -> None:
        def write(draft: str) -> None:
            try:
                if turn and not os.path.lexists(self._root / key):
                    self._put_by_spare()  # A new record keeps its inode, so it may not have this.
                self.create(draft, data)
                self._rename(draft, key)
            except OSError:
                Folder.remove(self, draft)
                raise

        if turn := getattr(self._here, "turn", None):
            self._here.largest = max(self._here.largest, len(data))
            with _in_turn():
                self._using_ballast(partial(write, f"{turn}/draft"))
        else:
            write(draft_of(key, secrets.token_hex(4)))
        with self._entry(key) as (folder, _):
            beneath.sync(folder)

    def make_folder(self, key: str) -> None:
        with self._descending(Path(key).parts, makes=True):
            pass

    def sync_folder(self, key: str) -> None:
        """Up to the root's own entry, as whoever made those may not have lived to sync them."""
        for each in (Path(key), *Path(key).parents):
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

    def age(self, key: str) -> float:
        advance()
        with self._entry(key) as (folder, name):
            # NFS gives a time that it has cached, unless the file has just been opened.
            with contextlib.suppress(OSError), beneath.opened(folder, name, os.O_NONBLOCK):
                pass
            return time.time() - os.lstat(name, dir_fd=folder).st_mtime

    def room(self) -> float:
        disk = os.statvfs(self._nearest())
        kept = min(_HEADROOM, disk.f_blocks * disk.f_frsize // 100)
        # Some network file systems give no size at all.
        return max(0, disk.f_bavail * disk.f_frsize - kept) if disk.f_blocks else math.inf

    def remove(self, key: str) -> None:
        with contextlib.suppress(FileNotFoundError), self._place(key) as (folder, name):
            beneath.remove(folder, name, self._contents(key))

    def set_aside(self, key: str) -> str:
        """Give an entry another name in its folder, and return that."""
        with self._entry(key) as (folder, name):
            new = f"{name[:200]} (copy {secrets.token_hex(4)})"
            os.rename(name, new, src_dir_fd=folder, dst_dir_fd=folder)
        return new

    def link(self, key: str, target: str | None, among: str) -> None:
        """Make, move or remove a link to an entry of the folder `among`, and nothing else."""
        with contextlib.suppress(FileNotFoundError):  # Its folder may be pruned just now.
            return self._link(key, target, among)
        return self._link(key, target, among)

    def _link(self, key: str, target: str | None, among: str) -> None:
        *names, name = map(beneath.check_name, key.split("/"))
        way = self._descending(names, makes=bool(target), for_links=True)
        with self._entry(among) as (drafts, _), way as folder:
            with contextlib.suppress(FileNotFoundError):
                if f"{among}/" not in os.readlink(name, dir_fd=folder):
                    return
                if target is None:
                    os.unlink(name, dir_fd=folder)
                    self._prune(names)
            if target:
                draft = f"link-{secrets.token_hex(4)}"
                os.symlink("../" * key.count("/") + f"{among}/{target}", draft, dir_fd=drafts)
                try:
                    os.rename(draft, name, src_dir_fd=drafts, dst_dir_fd=folder)
                finally:
                    beneath.remove(drafts, draft)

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
            self._put_by(_LEAST_BALLAST + 3 * self._here.largest)

    def _put_by(self, size: int) -> None:
        with self._entry(_BALLAST) as (root, name):
            with contextlib.suppress(OSError):
                self._put_by_spare()
            with contextlib.suppress(FileNotFoundError):
                if os.lstat(name, dir_fd=root).st_size >= size:
                    return
            try:
                with self._for_writing(draft := f"{name}.draft") as fd:
                    os.posix_fallocate(fd, 0, size)
                os.rename(draft, name, src_dir_fd=root, dst_dir_fd=root)
            except OSError:
                beneath.remove(root, draft)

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
            self.remove(_SPARE)
            write()

    def _has_failed(self) -> bool:
        """Whether its drive is broken, or has gone and left a folder of another's in its place."""
        try:
            with self._descending(()):
                return False
        except OSError as error:
            return error.errno in (errno.EACCES, errno.EIO)

    def _nearest(self) -> Path:
        return next(path for path in (self._root, *self._root.parents) if path.exists())

    def _contents(self, key: str) -> list[re.Pattern[str]]:
        """What the store keeps in a folder, level by level; see `beneath.remove`."""
        top, *below = key.split("/")
        if top == "versions":  # A server's guests choose the names of their own files.
            return [_ANY_FILE if self._is_private else _VERSION_FILE] * (3 - len(below))
        if top == MANIFESTS and len(below) == 1:
            return [_MANIFEST_FILE]
        return [_TURN_FILE] if top == _WRITERS and len(below) == 1 else []

    @contextlib.contextmanager
    def _descending(
        self,
        names: Sequence[str],
        makes: bool = False,
        changes: bool = False,
        for_links: bool = False,
    ) -> Iterator[int]:
        """A descriptor of `root/names...`. Every path that the store uses passes through here.

        Args:
            makes: Make the folders that are missing.
            changes: Files in it are about to be replaced or removed.
            for_links: The names are a part of a saved array's, which anybody may have chosen.
        """
        with contextlib.closing(self._above_root(makes)) as cursor:
            self._enter_root(cursor, makes)
            for depth, name in enumerate(names):
                if makes and _is_to_be_made(cursor.fd, beneath.check_name(name)):
                    is_a_disk = not depth and _OWN_ROOT.fullmatch(name)  # A store is being founded.
                    (self._make_root if is_a_disk else self._make_inside)(cursor.fd, name)
                    beneath.sync(cursor.fd)
                if self._is_private:
                    cursor.enter(name, _is_own)
                elif for_links:
                    cursor.enter(name, _may_hold_links)
                else:  # The names in the topmost folders are unlike any of other people's.
                    is_checked = depth and (makes or changes)
                    cursor.enter(name, rights.could_be_made_in if is_checked else None)
            yield cursor.fd

    def _above_root(self, makes: bool) -> beneath.Cursor:
        nearest = above = self._root.parent
        while makes and _is_to_be_made(None, str(nearest)):
            nearest = nearest.parent
        cursor = beneath.Cursor(nearest)
        try:
            for name in above.relative_to(nearest).parts:
                is_shared = rights.is_shared(os.fstat(cursor.fd))
                self._make(cursor.fd, name, cursor.fd if is_shared else None)
                beneath.sync(cursor.fd)
                cursor.enter(name)
        except BaseException:
            cursor.close()
            raise
        return cursor

    def _enter_root(self, cursor: beneath.Cursor, makes: bool) -> None:
        name = self._root.name or "."
        if makes and _is_to_be_made(cursor.fd, name):
            self._make_root(cursor.fd, name)
            beneath.sync(cursor.fd)
        entry = beneath.looked_up(cursor.fd, partial(os.lstat, name, dir_fd=cursor.fd))
        outer, is_named_by_user = os.fstat(cursor.fd), not _OWN_ROOT.fullmatch(name)
        # A link's owner does not say who put it here, as any who can write here can rename it.
        if name == ".." or (
            stat.S_ISLNK(entry.st_mode) and (is_named_by_user or rights.is_settled(entry, outer))
        ):
            cursor.follow(Path(name))
        else:
            cursor.enter(name)
        is_public = not is_named_by_user and outer.st_mode & 0o1002 == 0o1002  # as /tmp is
        is_anothers = entry.st_uid not in (0, os.geteuid(), outer.st_uid)
        if self._is_private:
            self._close_root(cursor.fd)
        elif makes and is_public and is_anothers and rights.umask() & stat.S_IWOTH:
            raise PermissionError(
                f"{self._root} was made by another person, in a folder where anybody may. "
                f"Give the store a folder of its own, inside that one"
            )

    def _close_root(self, root: int) -> None:
        """It may have been removed since it was last used, and made again by anybody."""
        status = os.fstat(root)
        is_common = status.st_mode & 0o077 and status.st_mode & stat.S_ISVTX
        if status.st_uid != os.geteuid() or is_common:
            raise NotPrivate(
                errno.EACCES, f"others use {self._root}; a disk needs a folder of its own"
            )
        if status.st_mode & 0o077:
            with beneath.opened(root) as fd:
                os.fchmod(fd, 0o700)

    def _make_root(self, parent: int, name: str) -> None:
        """A stand-in disk that is new, or was lost, is as open as the store's others."""
        model = parent if rights.is_shared(os.fstat(parent)) else None
        with contextlib.ExitStack() as stack:
            if model is None and _OWN_ROOT.fullmatch(name):
                with contextlib.suppress(OSError, ValueError), beneath.opened(parent) as folder:
                    other = min(filter(_OWN_ROOT.fullmatch, os.listdir(folder)))
                    sibling = stack.enter_context(beneath.opened(parent, other))
                    status = os.fstat(sibling)
                    is_ours = status.st_uid in (os.geteuid(), os.fstat(parent).st_uid)
                    if is_ours and not rights.is_unfinished(status):
                        model = sibling
            self._make(parent, name, model)

    def _make_inside(self, parent: int, name: str) -> None:
        self._make(parent, name, parent if rights.is_inherited(os.fstat(parent)) else None)

    def _make(self, parent: int, name: str, model: int | None) -> None:
        """Make a folder that is as open as `model`, or else as the umask says."""
        mode = 0o700 if self._is_private else 0o777 if model is None else rights.UNFINISHED
        is_new = False
        with contextlib.suppress(FileExistsError):
            os.mkdir(name, mode, dir_fd=parent)
            is_new = True
        if model is not None and not self._is_private:
            # By now a colleague may have given this name to some closed folder of ours.
            with contextlib.suppress(OSError), beneath.opened(parent, name) as fd:
                status = os.fstat(fd)
                is_ours = is_new and status.st_uid == os.geteuid()  # A server may drop the mark.
                if (is_ours or rights.is_unfinished(status)) and not os.listdir(fd):
                    rights.inherit(fd, model)

    @contextlib.contextmanager
    def _entry(self, key: str, changes: bool = False) -> Iterator[tuple[int, str]]:
        """The folder that a key is in, and its name there."""
        *names, name = key.split("/")
        with self._descending(names, changes=changes) as folder:
            yield folder, beneath.check_name(name)

    def _place(self, key: str) -> contextlib.AbstractContextManager[tuple[int, str]]:
        """Like `_entry`, for one that is to be written or removed."""
        return self._entry(key, changes=True)

    @contextlib.contextmanager
    def _opened(self, key: str, flags: int = os.O_DIRECTORY) -> Iterator[int]:
        with self._entry(key) as (folder, name):
            if not key.startswith("versions/"):  # A chunk's name always has the same contents.
                beneath.refresh(folder)
            with beneath.opened(folder, name, flags) as fd:
                yield fd

    @contextlib.contextmanager
    def _for_writing(self, key: str, is_empty: bool = False) -> Iterator[int]:
        """A file that is there already may have been moved or linked in from somebody's home, so
        it is never written to. Leases and pins are empty, and are renewed by changing their age."""
        with self._place(key) as (folder, name), contextlib.ExitStack() as stack:
            inherits = not self._is_private and rights.is_inherited(os.fstat(folder))
            mode = 0o600 if inherits or self._is_private else 0o666
            while True:
                with contextlib.suppress(FileExistsError):
                    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
                    fd = stack.enter_context(beneath.opened(folder, name, flags, mode))
                    if inherits:
                        rights.inherit(fd, folder)
                    break
                with contextlib.suppress(FileNotFoundError):
                    fd = stack.enter_context(beneath.opened(folder, name, os.O_WRONLY))
                    if is_empty and not os.fstat(fd).st_size:
                        os.utime(fd)
                        break
                    os.unlink(name, dir_fd=folder)
            yield fd


def _is_own(folder: int, _: int) -> bool:
    return os.fstat(folder).st_uid in (0, os.geteuid())


def _may_hold_links(folder: int, above: int) -> bool:
    """A link to a colleague's version could pass for a module among somebody's own files. But a
    folder that the store made before it was shared is less open too, and has only links."""
    if rights.could_be_made_in(folder, above):
        return True
    with beneath.opened(folder) as listed, os.scandir(listed) as entries:
        return not any(entry.is_file(follow_symlinks=False) for entry in entries)


def _is_to_be_made(folder: int | None, name: str) -> bool:
    """Whoever began to make it may be dead or suspended, so any who need it finish the work."""
    try:
        return rights.is_unfinished(os.lstat(name, dir_fd=folder))
    except FileNotFoundError:
        return True


@contextlib.contextmanager
def _in_turn() -> Iterator[None]:
    """Another writer may remove this one's folder, which on NFS is then stale, and not missing."""
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ESTALE):
            raise Conflict(_LOST_TURN) from None
        raise


def _turns_in(writers: int) -> list[str]:
    beneath.refresh(writers)
    return list(filter(_TURN_NAME.fullmatch, os.listdir(writers)))


class Folders(Folder):
    """A folder that may list others, such as one on each of a machine's drives.

    The records stay in the first. A version has its folders in all, and each file in any one.
    A copy of the first, such as a restored backup, has the original's list, and must not use it.
    A further one may be given to another disk, so it has an empty list that names its first.
    """

    def __init__(self, root: str | Path, is_private: bool = False) -> None:
        super().__init__(root, is_private)
        # Each process begins its turns at another drive.
        self._credits = defaultdict[Folder, float](lambda: random.random() / 2)
        self._choosing = threading.Lock()

    def add(self, others: Sequence[Path], claim: Callable[[Path], bool]) -> list[str]:
        """They are remembered, since chunks in a folder that was left out would count as lost.

        Returns the remembered ones that have become other disks', and are now forgotten.

        Args:
            claim: Locks a remembered folder, or returns False if another server has.
        """
        (owner, listed), given = self._listed(), list(map(str, others))
        is_ours = self._is_at(owner)
        # It may also have been moved, copied alone to a new drive, or listed by an older release.
        has_original = owner and os.path.exists(os.path.join(owner, _OTHERS))
        if not is_ours and not (has_original and len(given) >= len(listed)):
            self._refuse_doubtful(listed, given)
        for path in map(os.path.realpath, given):
            part = Folder(path, self._is_private)
            is_listed = path in map(os.path.realpath, listed)
            if not is_listed or (is_ours and self._is_named_otherwise(_owner_of(part))):
                self._refuse_in_use(part)
        locked = set(map(os.path.realpath, [str(self._root), *given]))
        gone = []
        for path in filter(os.path.isdir, listed * is_ours):
            if (real := os.path.realpath(path)) in locked:
                continue
            if self._is_anothers(Folder(path, self._is_private)) or not claim(Path(path)):
                gone.append(path)
            else:
                locked.add(real)
        kept = [x for x in dict.fromkeys([*listed * is_ours, *given]) if x not in gone]
        signature = f"{_OWNER}{self._root}"
        # All name it as it is given now, since a link by which it once was may be removed.
        if kept != listed or ((kept or owner) and owner != str(self._root)):
            self.replace(_OTHERS, os.fsencode("\n".join([*kept, signature])))
        for part in (Folder(x, self._is_private) for x in kept if os.path.realpath(x) in locked):
            try:
                if _owner_of(part) != str(self._root):
                    part.replace(_OTHERS, os.fsencode(signature))
            except OSError:  # A drive that is full or has failed must not stop the server.
                if self._is_anothers(part):
                    raise
        return gone

    def renew_own_files(self, older_than: float) -> None:
        """They are written once, so a purge of old files would take them before any save."""
        if not self._is_private:
            return
        for part, name in itertools.product(self._parts("versions"), (NODE_FILE, _OTHERS)):
            with contextlib.suppress(OSError), part._entry(name) as (root, _):
                if part.age(name) > older_than:
                    os.utime(name, dir_fd=root, follow_symlinks=False)

    def _refuse_in_use(self, part: Folder) -> None:
        """A repair would clear away the chunks of a disk whose server is only stopped."""
        if not (owner := _owner_of(part)) or self._is_at(owner):
            return
        with contextlib.suppress(OSError):
            theirs = map(os.path.realpath, Folders(owner)._listed()[1])
            if str(part._root) in theirs and part.sizes("versions"):
                raise ValueError(
                    f"{part._root} has chunks of the disk in {owner}, which would be cleared away. "
                    f"If that disk no longer needs them, delete {part._root / _OTHERS}"
                )

    def _is_named_otherwise(self, first: str | None) -> bool:
        """Whether that folder is surely another disk's, and not this one or a copy of it."""
        with contextlib.suppress(OSError):
            names = [Folder(x).read(NODE_FILE) for x in (self._root, first or self._root)]
            return all(names) and names[0] != names[1]
        return False

    def _is_anothers(self, part: Folder) -> bool:
        """Whether a listed folder has become part of another disk, whose versions are not ours."""
        if os.path.exists(part._root / "records"):
            return True
        if owner := _owner_of(part):
            return owner != str(self._root) and not self._is_at(owner)
        with contextlib.suppress(OSError):
            return os.lstat(part._root / NODE_FILE).st_size > 0
        return False

    def _refuse_doubtful(self, listed: Sequence[str], given: Sequence[str]) -> None:
        named = set(map(os.path.realpath, given))
        for path in listed:
            if os.path.realpath(path) not in named and os.path.isdir(f"{path}/versions"):
                raise ValueError(
                    f"{self._root} lists {path} as a further drive, but may be a copy of the disk "
                    f"that uses it. If it is that disk, give --data {path} too, this once. If it "
                    f"is a copy, delete {self._root / _OTHERS} and give only the copies' folders"
                )

    def _is_at(self, path: str | None) -> bool:
        try:
            return path is not None and self._root.samefile(path)
        except OSError:
            return False

    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        return self._from_any(Folder.read, key, into)

    def read_part(
        self, key: str, start: int, length: int, is_direct: bool, into: memoryview | None
    ) -> Bytes:
        return self._from_any(Folder.read_part, key, start, length, is_direct, into)

    def age(self, key: str) -> float:
        age: float = self._from_any(Folder.age, key)
        return age

    def _from_any(self, look: Callable[..., Any], key: str, *arguments: Any) -> Any:
        *others, last = self._parts(key)
        for part in others:
            with contextlib.suppress(FileNotFoundError):
                return look(part, key, *arguments)
        return look(last, key, *arguments)

    def append(self, key: str, where: Append, data: Bytes) -> str:
        """A file stays on the drive that it begins on, and replaces any copy on another."""
        draft, parts = draft_of(key, where.nonce), self._parts(key)
        if where.start:
            own = next((part for part in parts[1:] if (part._root / draft).exists()), parts[0])
        else:
            own = self._choose(key, len(data))
        token = Folder.append(own, key, where, data)
        for part in parts if where.is_last else ():
            if part is not own and (part._root / key).exists():
                Folder.remove(part, key)
        return token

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
        first, *others = self._all if key.startswith("versions") else [self]
        return [first, *(x for x in others if not (x._has_failed() or self._is_anothers(x)))]

    @cached_property
    def _all(self) -> list[Folder]:
        owner, listed = self._listed()
        others = filter(os.path.isdir, listed) if owner is None or self._is_at(owner) else ()
        return [Folder(path, self._is_private) for path in (str(self._root), *others)]

    def _listed(self) -> tuple[str | None, list[str]]:
        """The folder that the list was written in, if it says, and the further ones."""
        try:
            with self._opened(".") as root, beneath.opened(root, _OTHERS, os.O_RDONLY) as fd:
                status, author = os.fstat(root), os.fstat(fd).st_uid
                with open(fd, "rb", closefd=False) as file:
                    listed = os.fsdecode(file.read()).splitlines()
        except FileNotFoundError:
            return None, []
        if {status.st_uid, author} != {os.geteuid()} or status.st_mode & 0o022:
            raise PermissionError(f"{self._root / _OTHERS} is not believed: others can change it")
        owners = [line.removeprefix(_OWNER) for line in listed if line.startswith(_OWNER)]
        return next(iter(owners), None), [line for line in listed if not line.startswith(_OWNER)]

    def _choose(self, key: str, size: int) -> Folder:
        """In turns that go by their room, so that the drives work at once and fill up together."""
        if len(parts := self._parts(key)) == 1:
            return parts[0]
        parts = [part for part in parts if (part._root / key).parent.is_dir()] or parts[:1]
        rooms = [min(room, 2**60) * (room >= size) for room in map(Folder.room, parts)]
        if not any(rooms):
            return parts[0]
        with self._choosing:
            for part, room in zip(parts, rooms):
                self._credits[part] += room / sum(rooms)
            chosen = max(itertools.compress(parts, rooms), key=self._credits.__getitem__)
            self._credits[chosen] -= 1
        return chosen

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


def is_further_drive(path: Path) -> bool:
    """Whether it has a folder of nothing but versions, and no list of folders but the store's."""
    with contextlib.suppress(OSError):
        if all(map(VERSION.fullmatch, os.listdir(path / "versions"))):
            return not os.path.lexists(path / _OTHERS) or bool(_owner_of(Folder(path)))
    return False


def _owner_of(part: Folder) -> str | None:
    """The first folder of the disk that this one belongs to, if it says."""
    with contextlib.suppress(OSError):
        return Folders(part._root, part._is_private)._listed()[0]
    return None
