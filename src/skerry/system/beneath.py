"""Reaching what lies beneath a folder by descriptors, so that nobody can lead us elsewhere.

In a folder that a group shares, a colleague can put a link anywhere, or move a tree there, at any
moment. Checking a path before using it would lose that race, so each step is taken from the folder
before it, and each check is made on the descriptor that is then used.
"""

import contextlib
import errno
import os
import stat
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from skerry.system import rights

_T = TypeVar("_T")
_FOLDER = getattr(os, "O_PATH", 0) | os.O_DIRECTORY  # A dry run imports this on macOS too.
_MOST_LINKS = 40  # as in the kernel


class PlantedLink(PermissionError):
    """Another person's link would have us change what they cannot."""


class Cursor:
    """A descriptor of one folder, which is moved a step at a time."""

    def __init__(self, path: Path) -> None:
        """The way there is the user's own choice, so it may have links; see `follow`."""
        self.path, self._links = path, 0
        try:
            self.fd = os.open(path, _FOLDER)
        except FileNotFoundError:  # The absence may be cached, so it is sought a step at a time.
            self.fd = os.open("/", _FOLDER)
        try:
            if os.readlink(f"/proc/self/fd/{self.fd}") != str(path):
                self._move(os.open("/", _FOLDER), Path("/"))
                self.follow(path)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        os.close(self.fd)

    def copy(self) -> "Cursor":
        clone = object.__new__(Cursor)
        clone.path, clone._links, clone.fd = self.path, self._links, os.dup(self.fd)
        return clone

    def enter(self, name: str, fits: Callable[[int, int], bool] | None = None) -> None:
        """Go one level down, and never through a link. `fits` is asked of that folder and this."""
        try:
            inner = _open(self.fd, check_name(name), _FOLDER)
        except NotADirectoryError:
            if stat.S_ISLNK(os.lstat(name, dir_fd=self.fd).st_mode):
                raise PermissionError(
                    f"{self.path / name} is a symbolic link, which a store never follows"
                ) from None
            raise
        outer, self.fd, self.path = self.fd, inner, self.path / name
        with closing(outer):
            if fits and not fits(inner, outer):
                raise PermissionError(
                    f"{self.path} is not open to the same people as the folder above it, so it "
                    f"may not be the store's own. If it is, give it that folder's group and mode"
                )

    def _move(self, fd: int, path: Path) -> None:
        self.fd, self.path, former = fd, path, self.fd
        os.close(former)

    def follow(self, path: Path) -> set[int]:
        """Go along a path and its links. Another person's link must not lead to a folder that we
        can change and they cannot. It returns the other people whose links lead to the very end."""
        authors = set[int]()
        for name in path.parts:
            try:
                inner = _open(self.fd, name, _FOLDER)
            except NotADirectoryError:
                authors = self._follow_link(name)
            else:
                self._move(inner, Path(os.path.normpath(self.path / name)))
                authors = set()
        return authors

    def _follow_link(self, name: str) -> set[int]:
        where, self._links = self.path / name, self._links + 1
        if self._links > _MOST_LINKS:
            raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), str(where))
        with opened(self.fd, name, os.O_PATH) as link:
            if not stat.S_ISLNK((status := os.fstat(link)).st_mode):
                raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), str(where))
            text = os.readlink("", dir_fd=link)
        authors = self.follow(Path(text))
        if not rights.is_anothers(status):
            return authors
        here = f"/proc/self/fd/{self.fd}"
        is_theirs_too = rights.is_open_to(status.st_uid, here, os.W_OK, where.parent)
        if os.access(here, os.W_OK) and not is_theirs_too:
            raise PlantedLink(
                f"{where} is another person's symbolic link to {self.path}, which they may not "
                f"change. If you mean that folder, give its own path"
            )
        return authors | {status.st_uid}


def check_name(name: str) -> str:
    if name in ("", "..") or "/" in name:
        raise PermissionError(f"{name!r} is not a name that the store uses")
    return name


class closing:
    """Like `contextlib.closing`, for a descriptor."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def __enter__(self) -> int:
        return self._descriptor

    def __exit__(self, *_: object) -> None:
        os.close(self._descriptor)


def opened(folder: int, name: str = ".", flags: int = os.O_DIRECTORY, mode: int = 0o666) -> closing:
    """Open an entry for a block, through no link. By default that is the folder itself, in a form
    that can be listed and synced."""
    return closing(_open(folder, name, flags, mode))


def _open(folder: int, name: str, flags: int, mode: int = 0o666) -> int:
    return looked_up(folder, lambda: os.open(name, flags | os.O_NOFOLLOW, mode, dir_fd=folder))


def looked_up(folder: int, look_up: Callable[[], _T]) -> _T:
    """A name counts as missing only if it still is once its folder has been refreshed."""
    with contextlib.suppress(FileNotFoundError):
        return look_up()
    refresh(folder)
    return look_up()


def refresh(folder: int) -> None:
    """NFS remembers for up to a minute which file a name has, or that it has none. Opening the
    folder makes it ask the server whether that has changed."""
    with contextlib.suppress(PermissionError):
        os.close(os.open(".", os.O_DIRECTORY, dir_fd=folder))


def names(folder: int) -> list[str]:
    """List a folder as it is now. By an older descriptor, btrfs and NFS may show no newer entry."""
    with opened(folder) as fresh:
        return os.listdir(fresh)


def sync(folder: int) -> None:
    with opened(folder) as fd:
        os.fsync(fd)
