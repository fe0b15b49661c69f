"""What a Zarr group's consolidated metadata may tell of its members.

A colleague can make a group of any folder that they may write to, and we cannot tell it from a real
one. If we brought all its metadata up to date, they would read there the attributes of our closed
stores. So the entry of a member that one of them cannot read stays as it is, or stays out.
"""

import contextlib
import functools
import json
import os
import posixpath
from collections.abc import Callable, Container, Iterable
from pathlib import Path, PurePosixPath
from typing import Any

from skerry.system import rights
from skerry.system.beneath import closing

_PLACE = getattr(os, "O_PATH", 0) | os.O_DIRECTORY  # A dry run imports this on macOS too.


class Audience:
    """The others who may write in a folder, and could read a file that we made there, or else in
    the folder `top` above it."""

    def __init__(self, folder: str, top: str | None = None) -> None:
        real = Path(os.path.realpath(folder))
        self._reached = [os.stat(path) for path in (real, *real.parents)]
        writers = rights.other_writers(str(real))
        self.people = [x for x in writers if _could_read_in(x, top or str(real))]

    def is_kept_out_of(self, folder: str) -> bool:
        with closing(os.open(folder, _PLACE)) as opened:
            return not self._can_reach(opened)

    def could_read_all(self, files: Iterable[str]) -> bool:
        """By their own rights, wherever they are moved."""
        return all(person.may_use(file, os.R_OK) for file in files for person in self.people)

    def read(self, path: str, is_ours: bool) -> bytes | None:
        """None unless they could all read it, or it `is_ours` to tell and no link leads to it. It
        is the very file whose rights were looked at."""
        above, name = os.path.split(os.path.realpath(path))
        with closing(os.open(above, _PLACE)) as folder:
            flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
            with open(os.open(name, flags, dir_fd=folder), "rb") as file:
                if is_ours and os.readlink(f"/proc/self/fd/{file.fileno()}") == path:
                    return file.read()
                is_open = self._can_use(file.fileno(), os.R_OK) and self._can_reach(folder)
                return file.read() if is_open else None

    def _can_reach(self, folder: int) -> bool:
        status = os.fstat(folder)
        if any(os.path.samestat(status, reached) for reached in self._reached):
            return True
        with closing(os.open("..", _PLACE, dir_fd=folder)) as above:
            return self._can_use(folder, os.X_OK) and self._can_reach(above)

    def _can_use(self, entry: int, wanted: int) -> bool:
        return all(person.may_use(f"/proc/self/fd/{entry}", wanted) for person in self.people)


def may_list_members(path: str, content: bytes) -> bool:
    return path.endswith(".zmetadata") or b'"consolidated_metadata"' in content


def without_secrets(
    path: str, old: bytes | None, new: bytes, is_ours: Callable[[str], bool], held: Container[str]
) -> bytes:
    """What to write in the file of metadata at `path`, in place of `new`. The members that we have
    been asked to write into this group are listed, whoever can read them. The files in `held` are
    yet to be written. Whoever may write anywhere on the way to a member can have left a link there.
    """
    folder, name = os.path.split(path)
    if not (entries := _entries(name, document := json.loads(new))):
        return new
    if not os.path.isdir(folder):
        return new
    top = os.path.realpath(folder)

    @functools.cache
    def audiences_of(member: PurePosixPath) -> list[Audience]:
        above = audiences_of(member.parent) if member.parts else []
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            audience = Audience(os.path.join(top, member), top)
            return [*above, audience] if audience.people else above
        return above

    before, secret = _entries(name, json.loads(old or b"{}")), set[str]()
    for key, entry in entries.items():
        member, file = (key, name) if name == "zarr.json" else posixpath.split(key)
        source = os.path.join(top, member, file)
        if _text(entry) == _text(before.get(key)):
            continue
        if os.path.join(folder, member, file) in held and not os.path.islink(source):
            continue
        audiences = audiences_of(PurePosixPath(member))
        if not all(_is_known_to(x, source, entry, is_ours(member)) for x in audiences):
            secret.add(member)
    if not secret:
        return new

    def is_secret(key: str) -> bool:  # zarr cannot open a list that has members without their group
        return any(f"{key}/".startswith(f"{member}/") for member in secret)

    told = {key: entry for key, entry in entries.items() if not is_secret(key)}
    entries.clear()
    entries |= told | {key: entry for key, entry in before.items() if is_secret(key)}
    return json.dumps(document, indent=2).encode()


def _entries(name: str, document: Any) -> dict[str, Any]:
    """Zarr 2 has an entry for each file of metadata, and Zarr 3 one for each member."""
    if name == "zarr.json":
        document = document.get("consolidated_metadata") or {}
    elif name != ".zmetadata":
        return {}
    entries: dict[str, Any] = document.get("metadata") or {}
    return entries


def _is_known_to(audience: Audience, path: str, entry: Any, is_ours: bool) -> bool:
    """The file is read again, since another may have been at its path when zarr read it."""
    name = os.path.basename(path)
    if name == ".zattrs" and not entry and not os.path.lexists(path):  # zarr lists it all the same
        return is_ours or not audience.is_kept_out_of(os.path.dirname(path))
    with contextlib.suppress(OSError, ValueError):
        if (content := audience.read(path, is_ours)) is not None:
            stored = json.loads(content)
            if name == ".zattrs":
                return _text(stored) == _text(entry)
            fields = "attributes", "shape"  # zarr may spell the others in its own way
            return all(_text(stored.get(x) or None) == _text(entry.get(x) or None) for x in fields)
    return False


def _text(value: Any) -> str:
    """In which NaN is equal to itself."""
    return json.dumps(value, sort_keys=True)


def _could_read_in(person: rights.Person, folder: str) -> bool:
    """Whether they could read our new file there. A default access list overrides the umask."""
    with contextlib.suppress(OSError):
        return bool(os.getxattr(folder, "system.posix_acl_default"))
    umask, status = rights.umask(), os.stat(folder)
    group = status.st_gid if status.st_mode & 0o2000 else os.getegid()
    return not umask & 0o004 or (not umask & 0o040 and person.is_in(group))
