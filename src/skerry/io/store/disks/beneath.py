"""Reaching what lies beneath a folder by descriptors, so that no symbolic link is ever followed.

In a folder that a group shares, a colleague can put a link anywhere and at any moment. Checking a
path before using it would lose that race, so each step is taken from the folder before it.
"""

import contextlib
import os
import stat
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from skerry.io.store.disks.stalls import advance

_STEP = os.O_PATH | os.O_NOFOLLOW


@contextlib.contextmanager
def descending(
    root: Path, names: Sequence[str], make: Callable[[int, str], None] | None = None
) -> Iterator[int]:
    """A descriptor of `root/names...`. If it is given, `make` makes the folders that are missing.

    The way to the root is the user's own choice. The root itself may be a link only if this
    account or the superuser made it.
    """
    fd, path = os.open(root.parent, os.O_PATH | os.O_DIRECTORY), root.parent
    try:
        for name in (root.name or ".", *names):
            try:
                inner = os.open(name, _STEP, dir_fd=fd)
            except FileNotFoundError:
                if make is None:
                    raise
                make(fd, name)
                inner = os.open(name, _STEP, dir_fd=fd)
            fd, outer, path = inner, fd, path / name
            os.close(outer)
            if stat.S_ISLNK((status := os.fstat(fd)).st_mode):
                if path != root or status.st_uid not in (0, os.geteuid()):
                    raise PermissionError(f"{path} is a symbolic link, which a store never follows")
                link, fd = fd, os.open(root.parent / os.readlink("", dir_fd=fd), os.O_PATH)
                os.close(link)
        yield fd
    finally:
        os.close(fd)


@contextlib.contextmanager
def opened(folder: int, name: str = ".", flags: int = os.O_DIRECTORY) -> Iterator[int]:
    """By default the folder itself, in a form that can be listed and synced."""
    fd = os.open(name, flags | os.O_NOFOLLOW, 0o666, dir_fd=folder)
    try:
        yield fd
    finally:
        os.close(fd)


def sync(folder: int) -> None:
    with opened(folder) as fd:
        os.fsync(fd)


def remove(folder: int, name: str) -> None:
    """Remove a file, a link, or as much of a tree as can be. Others may be removing it too."""
    try:
        if not stat.S_ISDIR(os.lstat(name, dir_fd=folder).st_mode):
            os.unlink(name, dir_fd=folder)
            return
    except FileNotFoundError:
        return
    with contextlib.suppress(OSError), opened(folder, name) as tree:
        for entry in os.listdir(tree):
            with contextlib.suppress(OSError):
                remove(tree, entry)
            advance()
        os.rmdir(name, dir_fd=folder)
