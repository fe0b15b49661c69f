"""Using files that other machines use too.

An NFS client remembers for up to a minute what a name led to, or that it led nowhere, and a file's
size and times. It promises only *close-to-open* consistency: to open a file or a folder makes it
ask the server about that one. So a path is up to date once each part of it has been opened, from
the top down. That is done on every file system alike. See journal/nfs.md.
"""

import contextlib
import errno
import os
from collections.abc import Iterator
from stat import S_ISREG
from typing import BinaryIO

from skerry.system.beneath import closing
from skerry.system.linux import is_local

_MOST_LINKS = 40  # The kernel follows no more in one path.


def revalidate(path: str | os.PathLike[str], done: set[str] | None = None) -> None:
    """From now on, `path` leads to what the server had at this call, or to something later.

    The folders in `done` are passed over, and the others are added to it. That is for a caller
    who needs many paths to be only as new as they were when it made the set.
    """
    _revalidate(os.fspath(path), set() if done is None else done, set())


def _revalidate(path: str, done: set[str], links: set[str]) -> None:
    if path in done:
        return
    if (above := os.path.dirname(path)) != path:
        _revalidate(above or "/proc/self/cwd", done, links)
    try:
        os.close(os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW))
    except NotADirectoryError:
        with contextlib.suppress(OSError):  # It is a file, and not a link.
            target = os.readlink(path)
            if len(links) < _MOST_LINKS and path not in links:
                links.add(path)
                _revalidate(os.path.join(above, target), done, links)
        return
    except OSError:  # The caller meets this itself, if it matters.
        pass
    done.add(path)


@contextlib.contextmanager
def suppress_stale() -> Iterator[None]:
    """For a block that will be tried again if another machine deletes a file that it has open."""
    try:
        yield
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise


def opened(path: str, flags: int, done: set[str]) -> int:
    """`os.open`, after `revalidate`. A file that is no link needs only its folder revalidated."""
    revalidate(os.path.dirname(path), done)
    with contextlib.suppress(OSError):
        return os.open(path, flags | os.O_NOFOLLOW)
    revalidate(path, done)
    return os.open(path, flags)


def local_status(path: str, done: set[str] | None) -> os.stat_result | None:
    """Return the status of a plain file on a block device, as nothing of NFS's is, or else None."""
    if done is None or not (folder := path.rpartition("/")[0]):
        return None
    if folder not in done:
        revalidate(folder, done)
    try:
        status = os.lstat(path)
    except OSError:
        return None
    return status if S_ISREG(status.st_mode) and os.major(status.st_dev) else None


def stat(path: str, done: set[str] | None = None) -> os.stat_result:
    """`os.stat`, from the server. `done` is as for `revalidate`."""
    if status := local_status(path, done):
        return status
    revalidate(path, done)
    if S_ISREG((status := os.stat(path)).st_mode):  # To open a pipe or a device may have effects.
        with (
            contextlib.suppress(PermissionError, BlockingIOError),
            closing(os.open(path, os.O_RDONLY | os.O_NONBLOCK)) as file,
        ):
            return os.fstat(file)
    return status


def open_to_share(path: str) -> BinaryIO:
    """Open a file to write some of its bytes, while other machines write their neighbours.

    A client that has a page in its cache sends all of that back, however little was changed, and
    so undoes the others' work. With `O_DSYNC` it sends only what was written. That takes a sync
    for each write, which a local file system is spared.
    """
    if not is_local(file := os.open(path, os.O_WRONLY)):
        os.close(file)
        file = os.open(path, os.O_WRONLY | os.O_DSYNC)
    return open(file, "wb")
