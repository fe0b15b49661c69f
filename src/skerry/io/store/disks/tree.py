"""Opening and making the entries under a store's folder, with the rights that they should have."""

import contextlib
import errno
import os
import re
import stat
import threading
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

from skerry.io.store.disks.stalls import advance
from skerry.io.store.format.keys import HEADER
from skerry.system import beneath, nfs, rights

# The folders that a store makes for itself, in the one that its user has named.
_OWN_ROOT = re.compile(r"\.skerry|machine-\d+")


_here = threading.local()


@contextlib.contextmanager
def browsing() -> Iterator[None]:
    """Let this thread find and check each root only once, for the many reads of one request."""
    _here.roots = {}
    try:
        yield
    finally:
        for cursor in vars(_here).pop("roots").values():
            cursor.close()


class NotPrivate(PermissionError):
    """A private folder turns out to be another account's, or everybody's."""


class Tree:
    """Whatever others leave in it, nothing outside it is read, changed or removed; see `beneath`.

    Args:
        is_private: It holds many people's saves for one account, as a `--data` folder does. It is
            then used only while it is that account's own, and all in it is closed to others.
    """

    _is_revalidated = False

    def __init__(self, root: str | Path, is_private: bool = False) -> None:
        self._root, self._is_private = Path(root).absolute(), is_private

    def _has_failed(self) -> bool:
        """Whether its drive is broken, or has gone and left a folder of another's in its place."""
        try:
            with self._descending(()):
                return False
        except OSError as error:
            return error.errno in (errno.EACCES, errno.EIO)

    def _nearest(self) -> Path:
        return next(path for path in (self._root, *self._root.parents) if path.exists())

    @contextlib.contextmanager
    def _descending(
        self,
        names: Sequence[str],
        makes: bool = False,
        changes: bool = False,
        for_links: bool = False,
        syncs: bool = True,
    ) -> Iterator[int]:
        """A descriptor of `root/names...`. Every path that the store uses passes through here.

        Args:
            makes: Make the folders that are missing.
            changes: Files in it are about to be replaced or removed.
            for_links: The names are a part of a saved array's, which anybody may have chosen.
            syncs: Sync each new folder's name now. Otherwise that is left to the caller.
        """
        with contextlib.closing(self._at_root(makes)) as cursor:
            for depth, name in enumerate(names):
                if makes and _is_to_be_made(cursor.fd, beneath.check_name(name)):
                    is_a_disk = not depth and _OWN_ROOT.fullmatch(name)  # A store is being founded.
                    (self._make_root if is_a_disk else self._make_inside)(cursor.fd, name)
                    if syncs:
                        beneath.sync(cursor.fd)
                if self._is_private:
                    cursor.enter(name, _is_own)
                elif for_links:
                    cursor.enter(name, _may_hold_links)
                else:  # The names in the topmost folders are unlike any of other people's.
                    is_checked = depth and (makes or changes)
                    cursor.enter(name, rights.could_be_made_in if is_checked else None)
            yield cursor.fd

    def _at_root(self, makes: bool) -> beneath.Cursor:
        roots: dict[Tree, beneath.Cursor] | None = getattr(_here, "roots", None)
        if roots and self in roots:
            return roots[self].copy()
        cursor = self._above_root(makes)
        try:
            self._enter_root(cursor, makes)
            if roots is not None:
                roots[self] = cursor.copy()
        except BaseException:
            cursor.close()
            raise
        return cursor

    def _above_root(self, makes: bool) -> beneath.Cursor:
        if not self._is_revalidated:  # Another machine may have just put a backup in its place.
            nfs.revalidate(self._root)
            self._is_revalidated = True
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
                    if inherits and is_empty:  # or its later time of change would be a copy's
                        with contextlib.suppress(OSError):
                            os.utime(fd)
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


def remove_own(folder: int, name: str, contents: Sequence[re.Pattern[str]] = ()) -> None:
    """Remove a file or a link, or as much of a folder as is ours. Others may be removing it too.

    Args:
        contents: What the store calls its files in that folder, then one level below, and so on.
            Anything else was not made by the store, and stays, as do the folders above it.
    """
    try:
        if not stat.S_ISDIR(os.lstat(name, dir_fd=folder).st_mode):
            os.unlink(name, dir_fd=folder)
            return
    except FileNotFoundError:
        return
    with contextlib.suppress(OSError):
        if contents:
            with contextlib.suppress(PermissionError), beneath.opened(folder, name) as tree:
                if rights.could_be_made_in(tree, folder):
                    _empty(tree, contents)
        os.rmdir(name, dir_fd=folder)


def _empty(folder: int, contents: Sequence[re.Pattern[str]]) -> None:
    for name in sorted(os.listdir(folder), key=HEADER.__ne__):
        with contextlib.suppress(OSError):
            if contents[0].fullmatch(name) or (
                contents[1:] and stat.S_ISDIR(os.lstat(name, dir_fd=folder).st_mode)
            ):
                remove_own(folder, name, contents[1:])
        advance()
