"""Exchanging a folder for its staged write in one step, on a file system that can.

A folder cannot be exchanged with one within it. So the staged write first moves to a *lobby*, a
closed folder beside its place, where the old folder then takes its turn. The place is whole at
every moment, so either of those two is litter there. A lobby's name ends in their inodes, since
somebody may put a third folder in the place just before the exchange.
"""

import contextlib
import os
import secrets
import stat
import zlib

from skerry.io.formats.publishing import folders
from skerry.io.formats.publishing.folders import OURS, UNTOUCHED
from skerry.io.formats.zarr.publish.disk_tree import Disk
from skerry.io.formats.zarr.publish.tree import Tree
from skerry.system import beneath, linux
from skerry.system.beneath import closing

_LOBBY, _GUEST = f"{OURS}swap-", f"{OURS}node"
_FOLDER = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
_LISTS = "system.posix_acl_access", "system.posix_acl_default"


def is_lobby(name: str) -> bool:
    return name.startswith(_LOBBY)


class Lobby:
    """For the folder `place` in `parent`. It must be made under the claim on that folder."""

    def __init__(self, parent: int, place: str, *guests: os.stat_result) -> None:
        prefix = f"{_LOBBY}{zlib.crc32(os.fsencode(place)):08x}-"
        self._earlier = [name for name in beneath.names(parent) if name.startswith(prefix)]
        self._parent, self._place, self._name = parent, place, prefix + secrets.token_hex(4)
        self._name += "".join(f"-{_number_of(guest)}" for guest in guests)
        os.mkdir(self._name, 0o700, dir_fd=parent)
        self._folder = os.open(self._name, _FOLDER, dir_fd=parent)
        self._pair: tuple[os.stat_result, ...] = ()  # what is in the place, and what is here

    def admit(self, top: int, staged_write: str, new: int) -> bool:
        """Move the staged write, which is open as `new`, here from `top`, if it can take its
        place."""
        try:
            if not _is_private(self._folder):
                return False
            os.lstat(UNTOUCHED, dir_fd=new)  # or it is some other folder, which must stay closed
            self._try_exchanging()
            _make_like(top, new)
            self._pair = os.fstat(top), os.fstat(new)
            os.rename(staged_write, _GUEST, src_dir_fd=top, dst_dir_fd=self._folder)
        except OSError:  # as when the place is a mount point, or has a quota of its own
            return False
        os.unlink(UNTOUCHED, dir_fd=new)
        folders.sync(new)
        return True

    def dismiss(self, top: int, staged_write: str, new: int) -> None:
        os.close(os.open(UNTOUCHED, os.O_CREAT | os.O_EXCL, 0o666, dir_fd=new))
        os.rename(_GUEST, staged_write, src_dir_fd=self._folder, dst_dir_fd=top)

    def _try_exchanging(self) -> None:
        with contextlib.ExitStack() as stack:
            for name in "ab":
                os.mkdir(name, dir_fd=self._folder)
                stack.callback(os.rmdir, name, dir_fd=self._folder)
            linux.exchange(self._folder, "a", self._folder, "b")

    def exchange(self) -> None:
        """A colleague may have put another folder at either name, which is not ours to delete."""
        folders.check_claims()
        linux.exchange(self._folder, _GUEST, self._parent, self._place)
        found = os.lstat(_GUEST, dir_fd=self._folder), os.lstat(self._place, dir_fd=self._parent)
        if not all(map(os.path.samestat, found, self._pair)):
            linux.exchange(self._folder, _GUEST, self._parent, self._place)
            raise FileExistsError(f"{self._place} was moved by another program meanwhile")
        self._pair = self._pair[::-1]

    def sync(self) -> None:
        folders.sync(self._parent)
        folders.sync(self._folder)

    def _turn_away_stranger(self, lobby: int, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            if _number_of(os.lstat(_GUEST, dir_fd=lobby)) not in name.split("-"):
                moved = f"{self._place[:50]} (moved {secrets.token_hex(4)})"
                os.rename(_GUEST, moved, src_dir_fd=lobby, dst_dir_fd=self._parent)

    def clear(self, tree: Tree, has_replaced: bool) -> None:
        """Remove it, and those that killed writers have left for the same place."""
        assert isinstance(tree, Disk)
        with closing(self._parent) as parent:
            with closing(self._folder):
                self._turn_away_stranger(self._folder, self._name)
            for name in self._name, *(self._earlier if has_replaced else ()):
                with contextlib.suppress(OSError):
                    with beneath.opened(parent, name) as lobby:
                        if _is_private(lobby):
                            self._turn_away_stranger(lobby, name)
                        if _is_private(lobby) and _GUEST in beneath.names(lobby):
                            tree.remove_within(lobby, _GUEST, has_replaced, is_top=True)
                    os.rmdir(name, dir_fd=parent)


def _number_of(folder: os.stat_result) -> str:
    return f"i{folder.st_ino:x}"


def lobby_beside(top: int, staged_write: str) -> Lobby | None:
    """None if the folder had better stay: we work in it, or could not give a new one its owner."""
    status = os.fstat(top)
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        if os.geteuid() not in (0, status.st_uid) or os.path.samestat(status, os.stat(".")):
            return None
        parent = stack.enter_context(beneath.opened(top, ".."))
        name = os.path.basename(os.readlink(f"/proc/self/fd/{top}"))
        if os.fstat(parent).st_dev == status.st_dev:
            lobby = Lobby(parent, name, status, os.lstat(staged_write, dir_fd=top))
            stack.pop_all()
            return lobby
    return None


def _is_private(folder: int) -> bool:
    status = os.fstat(folder)
    return status.st_uid == os.geteuid() and not status.st_mode & 0o077


def _make_like(model: int, new: int) -> None:
    """It raises unless the new folder has just the same owners, rights and attributes."""
    wanted, attributes = os.fstat(model), os.listxattr(model)
    os.fchown(new, wanted.st_uid, wanted.st_gid)
    for name in set(_LISTS).intersection(os.listxattr(new)).difference(attributes):
        os.removexattr(new, name)
    for name in attributes:
        os.setxattr(new, name, os.getxattr(model, name))
    os.fchmod(new, stat.S_IMODE(wanted.st_mode))
    if os.fstat(new).st_mode != wanted.st_mode:
        raise PermissionError("the mode cannot be kept")
